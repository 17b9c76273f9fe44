package slowclient

import (
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/budget"
)

// Otherwise the newcomer would wait until each of them had had its turn, and had been found to stall.
func TestANewcomerPassesACrowdOnceOneOfItHasStalled(t *testing.T) {
	const crowd, valueBytes = 300, 1 << 20
	b := budget.New(512 << 20)
	var claims []*budget.Claim
	for range crowd {
		claims = append(claims, b.Requests.Ask(valueBytes, func() {}))
	}
	found := make(chan struct{}, 1)
	stop := NewWatcher(b, 300*time.Millisecond).Watch(nil, func() (Stall, uint64) { return Shared, 0 }, func() {
		select {
		case found <- struct{}{}:
		default:
		}
	})
	<-found
	stop()
	holders := b.Requests.Limit() / valueBytes
	for _, c := range claims[:holders] {
		c.Release()
	}
	if !b.Requests.Ask(valueBytes, func() {}).Granted() {
		t.Error("it waits behind them all")
	}
	for i, c := range claims[holders:] {
		if !c.Granted() {
			t.Fatalf("claim %d of the crowd does not get its turn", holders+i)
		}
		c.Release()
	}
	if b.Used() != valueBytes || b.Waiting() != 0 {
		t.Errorf("%d bytes are left, and %d claims wait", b.Used(), b.Waiting())
	}
}
