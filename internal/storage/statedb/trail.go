package statedb

import (
	"slices"
	"sync/atomic"

	"github.com/larchkv/larch/internal/storage/sortedrun"
)

// A trail says which keys may have been saved in a tree since some moment. What a search of the runs found after that
// moment is still right for every other key, however many saves have come between.
//
// It is a list with a link for each save. A tree keeps only the last link, and has none until somebody has asked for it.
// So a link lives for as long as a search that came before it is in use.
type trail struct {
	filter sortedrun.Filter // of the save's keys; an empty one rules nothing out
	next   atomic.Pointer[trail]
}

// trailFromNow may be called by any goroutine, which must load the tree's layers afterwards.
func (t *tree) trailFromNow() *trail {
	for {
		if last := t.trail.Load(); last != nil {
			return last
		}
		t.trail.CompareAndSwap(nil, new(trail))
	}
}

// extendTrail must come after the tree has been given some new layers. The range must be locked.
func (t *tree) extendTrail(added []layer) {
	last := t.trail.Load()
	if last == nil {
		return
	}
	link := new(trail)
	if len(added) == 1 && !added[0].InFile() {
		link.filter = slices.Clone(added[0].Filter()) // the run's memory will be used again
	}
	last.next.Store(link)
	t.trail.Store(link)
}

// endTrail spares later saves that work. To whoever still follows the trail, any key may have been saved.
// No save may be under way.
func (t *tree) endTrail() {
	if last := t.trail.Swap(nil); last != nil {
		last.next.Store(new(trail))
	}
}

// mayHave reports whether the key with that hash may have been saved since the link, which may be nil.
func (link *trail) mayHave(hash uint64) bool {
	if link == nil {
		return true
	}
	probe := sortedrun.NewProbe(hash)
	for later := link.next.Load(); later != nil; later = later.next.Load() {
		if later.filter.MayHold(probe) {
			return true
		}
	}
	return false
}
