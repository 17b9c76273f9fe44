package netpoll

import "testing"

// Without it every Yield goes through the poller, which is right but slow, and no other test would tell.
func TestGosPollerIsFound(t *testing.T) {
	if runtimeSet() < 0 {
		t.Error("no descriptor is the runtime's epoll set")
	}
}
