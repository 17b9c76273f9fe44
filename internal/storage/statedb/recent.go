package statedb

import (
	"math"
	"sync"
	"sync/atomic"

	"github.com/larchkv/larch/internal/storage/sortedrun"
)

// This file keeps a table of sortedrun.RecentKeys for each tree that is both searched and saved.
//
// A run is covered while that table reaches back to all of its keys. A look-up pays nothing for a covered run that lacks
// its key, so nothing is gained by merging those early. They gather, and are then merged all at once. Every other run
// is merged as if there were no table, so a tree that has none, or has just been given a new one, needs no rule of its own.

const (
	// The tables are given their sizes once in reviewPlans of the warm-up, which is about every four seconds.
	reviewPlans = 8
	// A rate is a sum over the reviews so far, which fades by one part in fadeReviews at each.
	fadeReviews = 4
	// A table reaches back by reachReviews, if there is memory for that.
	reachReviews = 60
	// A table is not worth keeping below leastRecentBytes. It is replaced when it is shrinkFactor times too large.
	leastRecentBytes, shrinkFactor = 4 * sortedrun.RecentBucketBytes, 2
	// dividedPercent of the tables' memory goes by rates. The rest is for those that are somewhat too large.
	dividedPercent = 75
	// A scan must read every run, covered or not. One scan of gathered runs costs what they save on pairsPerScan.
	pairsPerScan = 256
)

// recency is a tree's table, and what decides its size. The range's lock guards it, but any goroutine may load keys.
type recency struct {
	keys atomic.Pointer[sortedrun.RecentKeys] // it is stored before any layers that depend on it
	last sortedrun.Serial

	pairRate, scanRate int64 // of what is saved, and of Excerpts
	// isScanned says that the scans were too many for runs to gather, at the last review.
	isScanned bool
}

// noteSaved gives its Serial to a save's run, which has yet to join the tree. It uses up the hashes, which are nil if
// there was no table when the run was packed.
func (c *recency) noteSaved(l *layer, hashes *[]sortedrun.ShortHash) {
	c.pairRate += l.Pairs
	keys := c.keys.Load()
	if keys == nil || hashes == nil {
		return
	}
	if !keys.HasRoomFor(c.last + 1) {
		keys = sortedrun.NewRecentKeys(keys.Bytes(), c.last)
		c.keys.Store(keys)
	}
	c.last++
	keys.Add(*hashes, c.last)
	l.serial = c.last
	spareHashes.Put(hashes)
}

var spareHashes = sync.Pool{New: func() any { return new([]sortedrun.ShortHash) }}

// hashesOf returns what noteSaved needs of a memtable.
func (c *recency) hashesOf(m *memtable) *[]sortedrun.ShortHash {
	if c.keys.Load() == nil {
		return nil
	}
	hashes := spareHashes.Get().(*[]sortedrun.ShortHash)
	*hashes = m.hashes(*hashes)
	return hashes
}

// coverage is the Serial after which a tree's runs are covered.
type coverage sortedrun.Serial

func (c coverage) covers(l *layer) bool { return l.serial > sortedrun.Serial(c) }

// uncovered counts the layers that c does not cover.
func (c coverage) uncovered(layers []layer) (n int) {
	for n < len(layers) && !c.covers(&layers[len(layers)-1-n]) {
		n++
	}
	return n
}

// coverage covers nothing in a tree that is often scanned.
func (c *recency) coverage() coverage {
	if keys := c.keys.Load(); keys != nil && !c.isScanned {
		return coverage(keys.Floor())
	}
	return math.MaxUint64
}

// reviewRecentKeys divides the memory for the tables among the trees by their rates, if that is due.
// The list of compactions must be locked.
func (s *Store) reviewRecentKeys(ranges []*Range) {
	if plans := s.warmUp.plans.Load(); plans >= s.reviewedAt+reviewPlans {
		s.reviewedAt = plans
	} else {
		return
	}
	each := func(visit func(c *recency, rate int64)) {
		for _, r := range ranges {
			r.mu.Lock()
			for _, t := range searchedTrees {
				if c := &r.trees[t].recency; r.isSearched(t) {
					visit(c, c.pairRate)
				} else {
					visit(c, 0)
				}
			}
			r.mu.Unlock()
		}
	}
	var totalRate int64
	budget := s.recentBudget()
	room := budget
	each(func(c *recency, rate int64) { totalRate, room = totalRate+rate, room-c.keys.Load().Bytes() })
	bytesPerRate := min(float64(sortedrun.RecentKeyBytes*reachReviews/fadeReviews), float64(budget*dividedPercent/100)/float64(totalRate+1))
	each(func(c *recency, rate int64) {
		room -= c.resize(min(int64(float64(rate)*bytesPerRate), sortedrun.MaxRecentBytes), room)
		c.isScanned = c.scanRate*pairsPerScan > c.pairRate
		c.pairRate, c.scanRate = c.pairRate*(fadeReviews-1)/fadeReviews, c.scanRate*(fadeReviews-1)/fadeReviews
	})
}

// recentBudget is the memory for the tables. They use what the journal could grow into, and give way when it does.
func (s *Store) recentBudget() int64 {
	return max(0, min(s.cfg.MemoryBytes/recentShare, 2*s.journalMemory()-s.journalBytes.Load()))
}

// resize brings the table near a size, as far as there is room, and returns by how many bytes it has grown.
// A new table covers nothing, so one is kept unless it is far too large.
func (c *recency) resize(wanted, room int64) (growth int64) {
	keys := c.keys.Load()
	had := keys.Bytes()
	allowed := min(wanted, had+room)
	switch {
	case had > wanted*shrinkFactor, had > wanted && room < 0, had == 0:
		if keys = nil; allowed >= leastRecentBytes {
			keys = sortedrun.NewRecentKeys(allowed, c.last)
		}
	case allowed >= 2*had:
		keys = keys.Grown(int(allowed / had))
	}
	c.keys.Store(keys)
	return keys.Bytes() - had
}
