package sortedrun

import "slices"

// indexCache decides which files have their indexes and filters in memory. Its folder's lock guards it.
//
// The files that are served come first, since nearly every look-up is in one of them. The others have what is left
// for as long as they use it, and at least one part in othersShare. Among either kind, the filters of archives go before any index does: a look-up
// without a filter reads one page, but one without an index must first wait for all of that.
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
	filtered ring // the archives among them that have their filters
	bytes    int64
}

func (c *indexCache) bytes() int64 { return c.served.bytes + c.others.bytes }

func (c *indexCache) kindOf(r *Run) *indexes {
	if r.served {
		return &c.served
	}
	return &c.others
}

// roomForServed is how many more bytes the served files can have, without any of them losing anything.
func (c *indexCache) roomForServed() int64 {
	return c.limit - c.served.bytes - min(c.others.bytes, c.limit/othersShare)
}

// add gives a run that has none a reader, which may lose its filter, and makes room for it.
func (c *indexCache) add(r *Run, rd *reader) {
	for own := c.kindOf(r); c.bytes()+rd.bytes > c.limit; {
		othersBytes := c.others.bytes
		if !r.served {
			othersBytes += rd.bytes
		}
		loser := &c.served
		if othersHaveEnough := othersBytes > c.limit/othersShare; c.served.bytes == 0 || othersHaveEnough && c.others.bytes > 0 {
			loser = &c.others
		}
		if loser == own && r.hasSpareFilter(rd) {
			rd = rd.withoutFilter()
		} else if !c.shrink(loser) {
			break
		}
	}
	c.set(r, rd)
}

func (r *Run) hasSpareFilter(rd *reader) bool { return r.archive.Load() && len(rd.filter) > 0 }

// shrink evicts one filter or index of a kind, and reports whether there was any.
func (c *indexCache) shrink(kind *indexes) bool {
	switch {
	case len(kind.filtered.runs) > 0:
		r := kind.filtered.runs[0]
		c.set(r, r.reader.Load().withoutFilter())
	case len(kind.runs) > 0:
		c.set(kind.victim(func(r *Run) bool { return r.reader.Load().used.Swap(false) }), nil)
	default:
		return false
	}
	return true
}

// age evicts the indexes of files that are not served, if they have been unused since it was last called.
// Their memory is worth more to the buffer pool.
func (c *indexCache) age() {
	for _, r := range slices.Backward(c.others.runs) {
		if c.others.bytes > c.limit/othersShare && !r.reader.Load().used.Swap(false) {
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
	r.served = served
	c.kindOf(r).add(r)
}

func (x *indexes) add(r *Run) {
	if rd := r.reader.Load(); rd != nil {
		x.clock.add(r)
		if x.bytes += rd.bytes; r.hasSpareFilter(rd) {
			x.filtered.add(r)
		}
	}
}

func (x *indexes) remove(r *Run) {
	if x.clock.remove(r) {
		x.filtered.remove(r)
		x.bytes -= r.reader.Load().bytes
	}
}
