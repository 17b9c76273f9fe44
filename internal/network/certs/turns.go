package certs

import (
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const maxHandshakeWait = 10 * time.Second

// turns decides whose handshake is computed next. A hello of 400 bytes can cost ten milliseconds, so one queue for all
// would let anyone keep peers and probes out. Instead each host has lines of its own, and only their heads queue.
//
// The newest in a line becomes its head. In a crowd the oldest are about to give up, and to serve those would let nobody in.
type turns struct {
	computing chan struct{} // a semaphore
	// Beyond maxWaiting a handshake fails unless its line is empty, and beyond twice as many in any case.
	waiting    atomic.Int64
	maxWaiting int64

	mu    sync.Mutex
	lines map[line][]chan struct{} // those that have a head, and who is behind it, oldest first
}

// line names one. Handshakes that have been answered do not wait behind those that have yet to begin.
type line struct {
	host     string
	answered bool
}

func hostOf(addr net.Addr) string {
	host, _, _ := net.SplitHostPort(addr.String())
	return host
}

// take waits for a place in the semaphore, and reports whether it got one.
func (t *turns) take(l line) bool {
	defer t.waiting.Add(-1)
	timeout := time.After(maxHandshakeWait)
	if !t.lead(l, t.waiting.Add(1), timeout) {
		return false
	}
	defer t.leave(l)
	select {
	case t.computing <- struct{}{}:
		return true
	case <-timeout:
		return false
	}
}

// lead waits to be the head of a line, and reports whether it is.
func (t *turns) lead(l line, waiting int64, timeout <-chan time.Time) bool {
	t.mu.Lock()
	behind, headed := t.lines[l]
	if waiting > t.maxWaiting && (headed || waiting-t.maxWaiting > t.maxWaiting) {
		t.mu.Unlock()
		return false
	}
	if !headed {
		t.lines[l] = nil
		t.mu.Unlock()
		return true
	}
	called := make(chan struct{})
	t.lines[l] = append(behind, called)
	t.mu.Unlock()
	select {
	case <-called:
		return true
	case <-timeout:
	}
	if !t.withdraw(l, called) {
		t.leave(l)
	}
	return false
}

// withdraw takes a handshake out of its line, unless it has just been called to the head.
func (t *turns) withdraw(l line, called chan struct{}) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	i := slices.Index(t.lines[l], called)
	if i >= 0 {
		t.lines[l] = slices.Delete(t.lines[l], i, i+1)
	}
	return i >= 0
}

// leave is for the head of a line.
func (t *turns) leave(l line) {
	t.mu.Lock()
	defer t.mu.Unlock()
	behind := t.lines[l]
	if last := len(behind) - 1; last >= 0 {
		close(behind[last])
		t.lines[l] = behind[:last]
	} else {
		delete(t.lines, l)
	}
}
