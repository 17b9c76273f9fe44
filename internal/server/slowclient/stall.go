// Package slowclient finds the clients that hold memory, and neither finish their
// requests nor take their replies.
//
// A client is judged by the bytes that its connection has moved, as the kernel
// counts them. A blocked write would be a poor judge: it is not woken until a
// third of the socket's buffer is free, which can take a slow reader a minute.
package slowclient

import (
	"cmp"
	"net"
	"time"

	"github.com/larchkv/larch/internal/base/budget"
	"github.com/larchkv/larch/internal/network/watchdog"
	"github.com/larchkv/larch/internal/sys/rawconn"
)

const (
	// DefaultTimeout is how long a connection that is waited for may take to move stepBytes.
	DefaultTimeout = 30 * time.Second
	stepBytes      = 32 << 10
	// hurry divides the patience for one that holds what others are waiting for.
	hurry = 6
	// looks is how often connections are looked at within the patience.
	looks = 30
)

// Stall is what the node is waiting for a client to do.
type Stall int

const (
	None    Stall = iota
	Private       // it delays nobody else
	Shared        // it keeps a claim on a budget.Pool
)

// Watcher closes the connections that have stalled.
type Watcher struct {
	budget   *budget.Budget
	patience time.Duration
	watchdog *watchdog.Watchdog
}

// NewWatcher returns a Watcher with no connections.
func NewWatcher(b *budget.Budget, patience time.Duration) *Watcher {
	return &Watcher{budget: b, patience: patience, watchdog: watchdog.New(patience / looks)}
}

// Watch follows a socket until stop. look returns its client's debt, and the bytes that it has moved, for where the kernel does not count them.
func (w *Watcher) Watch(socket net.Conn, look func() (Stall, uint64), hangUp func()) (stop func()) {
	var steps, mark uint64 // of progress, and what had moved at the last
	indebted := false      // at the last look
	return w.watchdog.Watch(func() (progress uint64, patience time.Duration) {
		debt, moved := look()
		if debt != None {
			moved = cmp.Or(rawconn.Moved(socket), moved)
		}
		if debt == None || !indebted || moved-mark >= stepBytes {
			steps, mark = steps+1, moved
		}
		indebted = debt != None
		if debt == Shared && w.budget.Contended() {
			return steps, w.patience / hurry
		}
		return steps, w.patience
	}, hangUp)
}
