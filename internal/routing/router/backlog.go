package router

import (
	"time"

	"github.com/larchkv/larch/internal/base/command"
)

// No node refuses a driver's writes for its load, and no window holds them back. So whoever takes on the carts that
// lead to those writes must see for itself that their node is falling behind.

const (
	// A node is backlogged if more copies are out to it than it has lately served in backlogWork and two round trips.
	backlogWork = 60 * time.Millisecond
	// leastBacklog copies may always be out, as in a burst to a node that has been idle.
	leastBacklog = 1024
)

// isBacklogged is false of a node that is avoided, whose ranges may have other leaders by now.
func (n *node) isBacklogged(now time.Duration) bool {
	win := &n.window
	if win.open <= leastBacklog || n.avoided {
		return false
	}
	win.age(now)
	allowed := backlogWork + 2*n.meter.RoundTrip()
	return float64(win.open) > win.served*float64(allowed)/float64(decayTime)
}

// noteBacklog follows the sending of a copy.
func (r *Router) noteBacklog(n *node, now time.Duration) {
	// No more copies need follow, so the note lasts for as long as this one may be waited for.
	if n.isBacklogged(now) {
		r.backlogUntil.Store(int64(now + AttemptLimit))
	}
}

// Backlogged reports whether a cart has a line at another node that is far behind with this Router's calls.
// It takes the lock only if some node has lately been so.
func (r *Router) Backlogged(cart *command.Command) bool {
	until := time.Duration(r.backlogUntil.Load())
	if until == 0 {
		return false
	}
	now := r.cfg.Runtime.Now()
	if now > until {
		r.backlogUntil.CompareAndSwap(int64(until), 0)
		return false
	}
	r.mu.Lock()
	defer r.unlock()
	for _, key := range cart.FirstKeys() {
		to, _ := r.table.ranges.Find(key)
		if to != nil && to.leader != r.cfg.Self && r.nodes.get(to.leader).isBacklogged(now) {
			return true
		}
	}
	return false
}
