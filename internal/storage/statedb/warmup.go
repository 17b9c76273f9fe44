package statedb

import (
	"slices"
	"sync/atomic"
)

// Warmup reads a store's files from end to end after a start. Commands would
// bring the same pages into the page cache, but one at a time and for minutes.
type Warmup struct {
	ranges []*Range
	next   atomic.Int64
	left   atomic.Int64 // bytes
}

// NewWarmup returns a Warmup that stops after twice the node's memory, since the page cache is seldom larger.
func (s *Store) NewWarmup() *Warmup {
	s.mu.Lock()
	defer s.mu.Unlock()
	w := &Warmup{ranges: slices.Clone(s.ranges)}
	w.left.Store(2 * s.cfg.MemoryBytes)
	return w
}

// Step reads one range's files, by way of buffer, and reports whether any was left. Several may be under way at once.
func (w *Warmup) Step(buffer []byte) (more bool) {
	i := int(w.next.Add(1) - 1)
	if i >= len(w.ranges) || w.left.Load() <= 0 {
		return false
	}
	for t := range trees {
		runs := w.ranges[i].hold(t)
		for _, r := range runs {
			w.left.Add(-r.Warm(buffer))
		}
		unref(runs)
	}
	return true
}
