// Package stall finds the clients that hold memory, and neither finish their
// requests nor take their replies.
//
// A client is judged by the bytes that its connection has moved, as the kernel
// counts them. A blocked write would be a poor judge: it is not woken until a
// third of the socket's buffer is free, which can take a slow reader a minute.
package stall

import (
	"cmp"
	"net"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/budget"
	"github.com/larchkv/larch/internal/nonblock"
	"github.com/larchkv/larch/internal/watchdog"
)

const (
	// DefaultPatience is how long a connection that is waited for may take to move stepBytes.
	DefaultPatience = 30 * time.Second
	stepBytes       = 32 << 10
	// hurry divides the patience for one that holds what others are waiting for.
	hurry = 6
	// looks is how often connections are looked at within the patience.
	looks = 30
)

// Debt is what the node is waiting for a client to do.
type Debt int

const (
	None    Debt = iota
	Private      // it delays nobody else
	Shared       // it keeps a claim on a budget.Pool
)

// Conn is a connection that is watched.
type Conn struct {
	Socket net.Conn
	Debt   func() Debt
	Close  func()

	counted atomic.Uint64
	// These belong to the watchdog.
	steps    uint64 // of progress
	mark     uint64 // what had moved at the last
	indebted bool   // at the last look
}

// Moved counts bytes that were read or written, for where the kernel does not.
func (c *Conn) Moved(bytes int) { c.counted.Add(uint64(bytes)) }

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

// Watch follows c until stop.
func (w *Watcher) Watch(c *Conn) (stop func()) {
	return w.watchdog.Watch(func() (uint64, time.Duration) { return w.look(c) }, c.Close)
}

func (w *Watcher) look(c *Conn) (progress uint64, patience time.Duration) {
	debt, moved := c.Debt(), c.mark
	if debt != None {
		moved = cmp.Or(nonblock.Moved(c.Socket), c.counted.Load())
	}
	if debt == None || !c.indebted || moved-c.mark >= stepBytes {
		c.steps, c.mark = c.steps+1, moved
	}
	c.indebted = debt != None
	if debt == Shared && w.budget.Contended() {
		return c.steps, w.patience / hurry
	}
	return c.steps, w.patience
}
