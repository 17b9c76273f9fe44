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
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/budget"
	"github.com/larchkv/larch/internal/nonblock"
)

const (
	// DefaultPatience is how long a connection that is waited for may take to move stepBytes.
	DefaultPatience = 30 * time.Second
	stepBytes       = 32 << 10
	// hurry divides the patience for one that holds what others are waiting for.
	hurry = 6
	// looks is how often connections are looked at within the patience. Counting
	// looks, and not time, keeps a pause of this process from being blamed on them.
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
	mark    uint64 // what had moved when idle was last zero
	idle    int    // looks
}

// Moved counts bytes that were read or written, for where the kernel does not.
func (c *Conn) Moved(bytes int) { c.counted.Add(uint64(bytes)) }

// Watcher closes the connections that have stalled.
type Watcher struct {
	budget *budget.Budget
	period time.Duration

	mu      sync.Mutex
	conns   map[*Conn]struct{}
	running bool // it has a goroutine only while it has connections
}

// NewWatcher returns a Watcher with no connections.
func NewWatcher(b *budget.Budget, patience time.Duration) *Watcher {
	return &Watcher{budget: b, period: patience / looks, conns: map[*Conn]struct{}{}}
}

// Add watches c until Remove.
func (w *Watcher) Add(c *Conn) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.conns[c] = struct{}{}
	if !w.running {
		w.running = true
		go w.run()
	}
}

// Remove forgets c.
func (w *Watcher) Remove(c *Conn) {
	w.mu.Lock()
	defer w.mu.Unlock()
	delete(w.conns, c)
}

func (w *Watcher) run() {
	for {
		time.Sleep(w.period)
		conns := w.all()
		if len(conns) == 0 {
			return
		}
		contended := w.budget.Contended()
		for _, c := range conns {
			if c.stalled(contended) {
				c.Close()
			}
		}
	}
}

func (w *Watcher) all() []*Conn {
	w.mu.Lock()
	defer w.mu.Unlock()
	conns := make([]*Conn, 0, len(w.conns))
	for c := range w.conns {
		conns = append(conns, c)
	}
	w.running = len(conns) > 0
	return conns
}

func (c *Conn) stalled(contended bool) bool {
	debt := c.Debt()
	if debt == None {
		c.idle = 0
		return false
	}
	moved := cmp.Or(nonblock.Moved(c.Socket), c.counted.Load())
	if c.idle == 0 || moved-c.mark >= stepBytes {
		c.mark, c.idle = moved, 0
	}
	c.idle++
	return c.idle > looks || debt == Shared && contended && c.idle > looks/hurry
}
