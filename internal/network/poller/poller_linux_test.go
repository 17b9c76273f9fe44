package poller

import (
	"testing"

	"golang.org/x/sys/unix"
)

type wakes int

func (w *wakes) Wake() { *w++ }

func TestAnOldSocketIsStillWokenOnceIDsHaveComeRound(t *testing.T) {
	p := NewManual(rounds(0))
	defer p.Close()
	var woken wakes
	old, other := connect(t)
	check(t, p.Watch(old, &woken))
	p.Poll()

	p.lastID-- // as after 2^32 - 1 more connections
	brief, _ := connect(t)
	check(t, p.Watch(brief, new(wakes)))
	brief.Close()

	woken = 0
	_, err := other.Write([]byte("PING"))
	check(t, err)
	for tries := 0; woken == 0 && tries < 1000; tries++ {
		unix.Poll([]unix.PollFd{{Fd: int32(p.sockets), Events: unix.POLLIN}}, 20)
		p.Poll()
	}
	if woken == 0 {
		t.Error("the socket has input, and was not woken")
	}
}
