package statedb

import (
	"cmp"
	"slices"
	"time"

	"github.com/larchkv/larch/internal/storage/sortedrun"
)

// The tree of IDs has a whole id window of records, a day's by default, and half or more of them lie in its oldest run.
// That run need not be in the page cache, nor its filter in memory. This file has the ways to use the tree without
// waiting for the disk: a live hold is found without reading old pages.

// GetSince is Get of the IDs, for a caller to whom a value with a timestamp before since is as good as none.
// So is one that is dated by a tick.
func (r *Range) GetSince(name []byte, since time.Duration, use func(value []byte) error) error {
	return r.get(IDs, name, since, use)
}

// ScanSince is Scan of the IDs, for a caller who ignores the pairs that have timestamps before since, or ticks.
// Those may be left out, or be out of date. Its cost follows the recent pairs, however many old ones lie within b.
func (r *Range) ScanSince(b Bounds, since time.Duration, visit func(name, value []byte) bool) error {
	e := r.Excerpt(IDs, b)
	defer e.Close()
	return e.scanSince(r.lookahead.fetchedPages(), b, since, visit)
}

// ScansQuicklySince reports whether ScanSince would read no more than so many pairs, of which no more than so many are
// recent. Those include the pairs that it would never visit, since later ones hide them. Replicas differ in that.
func (r *Range) ScansQuicklySince(b Bounds, since time.Duration, pairs, recentPairs int) (bool, error) {
	e := r.Excerpt(IDs, b)
	defer e.Close()
	m := sortedrun.NewMergeSince(e.runs, b.Lower, b.Upper, since)
	for pairs >= 0 && recentPairs >= 0 && m.Next() {
		pairs--
		if at, _ := SplitTimestamp(m.Value); since <= at && at < Forever {
			recentPairs--
		}
	}
	return pairs >= 0 && recentPairs >= 0, m.Close()
}

// BytesPerID estimates the logical size of a pair of the IDs.
func (r *Range) BytesPerID() int64 {
	all := sum(r.trees[IDs].current())
	return all.logical / cmp.Or(all.pairs, 1)
}

// markArchive does for a tree of IDs that has been loaded or copied what its output did when it was written.
func (t *tree) markArchive(longMergeBytes int64) {
	for layers := t.current(); len(layers) > 0; layers = layers[runLength(layers):] {
		run := layers[:runLength(layers)]
		if isArchive := len(run) == len(layers) || sum(run).bytes > longMergeBytes; isArchive && run[0].InFile() {
			for i := range run {
				run[i].MarkArchive()
			}
		}
	}
}

// NoteNewID counts a pair of that logical size which will stay for an id window. Replacing one does not count.
func (r *Range) NoteNewID(bytes int) { r.newIDBytes += int64(bytes) }

// IDUsage is the space that the ids of all a store's ranges take.
type IDUsage struct {
	Bytes   int64 // on disk
	logical int64
	added   int64 // the logical bytes of all new ids since the store was opened
}

// IDUsage does not wait.
func (s *Store) IDUsage() IDUsage {
	s.mu.Lock()
	ranges := slices.Clone(s.ranges)
	s.mu.Unlock()
	u := IDUsage{added: s.newIDBytes.Load()}
	for _, r := range ranges {
		all := sum(r.trees[IDs].current())
		u.Bytes, u.logical = u.Bytes+all.bytes, u.logical+all.logical
	}
	return u
}

// AddedSince estimates the disk space of the ids that are new since an earlier IDUsage.
func (u IDUsage) AddedSince(earlier IDUsage) int64 {
	packing := min(1, float64(u.Bytes+1)/float64(u.logical+1))
	return int64(float64(u.added-earlier.added) * packing)
}
