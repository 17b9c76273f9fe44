package sortedrun

import "slices"

// indexCache decides which files have their indexes and filters in memory. Its folder's lock guards it.
//
// The filters of archives give way before any index does: a look-up without a filter reads one page, but one without an
// index must first wait for all of that. All those filters are folded once before any is folded again, and only then
// dropped, since each step frees half as much as the last and lets far more look-ups through.
//
// Among indexes, those of the files that are served come first, since callers wait for them. The others have what is
// left for as long as they use it, and at least one part in othersShare.
type indexCache struct {
	limit          int64
	served, others indexes
	// evicted have left since the folder's Stacks were last dropped, and those may still hold them.
	evicted      []*reader
	evictedBytes int64
}

const othersShare = 8

// indexes is those of one kind of file.
type indexes struct {
	clock
	filtered [maxFolds + 1]ring // the archives among them that have filters, by their folds
	bytes    int64
}

func (c *indexCache) bytes() int64 { return c.served.bytes + c.others.bytes }

func (c *indexCache) kindOf(r *Run) *indexes {
	if r.served.Load() {
		return &c.served
	}
	return &c.others
}

// roomForFilters is how many bytes of filters may come back. It leaves some of the limit free, so that the next
// few files do not push them out again.
func (c *indexCache) roomForFilters() int64 {
	const freeShare = 16
	return c.limit - c.limit/freeShare - c.bytes()
}

// add gives a run that has none a reader, whose filter may shrink, and makes room for it.
func (c *indexCache) add(r *Run, rd *reader) {
	for c.bytes()+rd.bytes > c.limit {
		othersBytes := c.others.bytes
		if !r.served.Load() {
			othersBytes += rd.bytes
		}
		if other := c.leastFolded(); r.hasSpareFilter(rd) && (other == nil || other.reader.Load().folds >= rd.folds) {
			rd = rd.withSmallerFilter()
		} else if !c.shrink(othersBytes) {
			break
		}
	}
	c.set(r, rd)
}

func (c *indexCache) setLimit(bytes int64) {
	for c.limit = bytes; c.bytes() > c.limit && c.shrink(c.others.bytes); {
	}
}

func (r *Run) hasSpareFilter(rd *reader) bool { return r.archive.Load() && len(rd.filter) > 0 }

// leastFolded returns the archive whose filter should shrink next, or nil if none has one.
func (c *indexCache) leastFolded() *Run {
	for folds := range maxFolds + 1 {
		for _, kind := range [...]*indexes{&c.others, &c.served} {
			if runs := kind.filtered[folds].runs; len(runs) > 0 {
				return runs[0]
			}
		}
	}
	return nil
}

// shrink makes one filter smaller or evicts one index, and reports whether there was any. The files that are not served
// count as having othersBytes.
func (c *indexCache) shrink(othersBytes int64) bool {
	if r := c.leastFolded(); r != nil {
		c.set(r, r.reader.Load().withSmallerFilter())
		return true
	}
	loser := &c.served
	if othersHaveEnough := othersBytes > c.limit/othersShare; c.served.bytes == 0 || othersHaveEnough && c.others.bytes > 0 {
		loser = &c.others
	}
	if len(loser.runs) == 0 {
		return false
	}
	c.set(loser.victim(func(r *Run) bool { return r.reader.Load().used.Swap(false) }), nil)
	return true
}

// age evicts the indexes of files that are not in use, if nobody has read them since it was last called. Their memory is
// worth more to the buffer pool. A busy follower's files stay in use between its bursts, which may be seconds apart.
func (c *indexCache) age() {
	for _, r := range slices.Backward(c.others.runs) {
		if r.listing == 0 && c.others.bytes > c.limit/othersShare && !r.reader.Load().used.Swap(false) {
			c.set(r, nil)
		}
	}
}

// set replaces a run's reader. Either may be nil.
func (c *indexCache) set(r *Run, rd *reader) {
	c.kindOf(r).remove(r)
	if old := r.reader.Swap(rd); old != nil {
		c.evicted, c.evictedBytes = append(c.evicted, old), c.evictedBytes+old.bytes
	}
	c.kindOf(r).add(r)
}

// setServed changes the kind of a run.
func (c *indexCache) setServed(r *Run, served bool) {
	c.kindOf(r).remove(r)
	r.served.Store(served)
	c.kindOf(r).add(r)
}

func (x *indexes) add(r *Run) {
	if rd := r.reader.Load(); rd != nil {
		x.clock.add(r)
		if x.bytes += rd.bytes; r.hasSpareFilter(rd) {
			x.filtered[rd.folds].add(r)
		}
	}
}

func (x *indexes) remove(r *Run) {
	if x.clock.remove(r) {
		x.filtered[min(r.reader.Load().folds, maxFolds)].remove(r)
		x.bytes -= r.reader.Load().bytes
	}
}
