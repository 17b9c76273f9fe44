// Package problem keeps the list of reasons why a node is refusing or slowing commands.
//
// A node looks for each kind of problem a few times a second. One counts only once it
// has lasted a while, since a healthy node under load meets most limits now and then,
// and it stays listed for a moment after it was last seen, so that one which comes and
// goes is not missed. Nothing but people and alerts may act on the list.
package problem

import (
	"sync"
	"time"
)

const (
	// Period is how often a Watch should be told to look.
	Period = 250 * time.Millisecond
	// linger is how long a problem stays listed after it was last seen.
	linger = 2 * time.Second
	// respite is how long a problem must be gone for its count of time to begin again.
	respite = 2*Period + Period/2
)

// Check is one kind of problem, and how to look for it.
type Check struct {
	Kind string // its label in metrics
	// Why and Advice complete the sentence "On n1, <why>: <advice>." They have no
	// figures, so that one sentence serves for all the nodes that have the problem.
	Why, Advice string
	Lasting     time.Duration // how long it must go on before it counts
	Present     func() bool   // is called from one goroutine at a time, and must not block
	// Detail, if set, gives what differs from node to node, to follow Why in a node's own list. It must not block.
	Detail func() string
}

// Rising returns a Present that reports whether a count has grown since the last look.
func Rising(count func() uint64) func() bool {
	last := count()
	return func() bool {
		before := last
		last = count()
		return last > before
	}
}

// Watch follows one node's problems. The zero Watch looks for none.
type Watch struct {
	mu     sync.Mutex
	checks []watched
}

type watched struct {
	Check
	seen, listed bool
	since, last  time.Duration // the first and the latest sighting of this bout
}

// Add has w look for more kinds of problem.
func (w *Watch) Add(checks ...Check) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, c := range checks {
		w.checks = append(w.checks, watched{Check: c})
	}
}

// Look runs every check.
func (w *Watch) Look(now time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for i := range w.checks {
		w.checks[i].look(now)
	}
}

func (c *watched) look(now time.Duration) {
	if !c.Present() {
		c.seen = c.seen && now-c.last < respite
		c.listed = c.listed && now-c.last < linger
		return
	}
	if !c.seen {
		c.seen, c.since = true, now
	}
	c.last = now
	c.listed = c.listed || now-c.since >= c.Lasting
}

// Each reports every kind of problem, and whether the node has it.
func (w *Watch) Each(report func(c Check, listed bool)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, c := range w.checks {
		report(c.Check, c.listed)
	}
}
