package statedb

import (
	"fmt"
	"slices"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/storage/sortedrun"
)

// This file joins the trees of two neighbours. The left range adopts the right one's files as they are, so the cost
// follows what is in memory, and not a day's ids.
//
// That is sound only if neither range has a file with keys on the other's side of their boundary. The halves of a split
// begin with such strays, which are out of date, and would hide newer pairs or bring back deleted ones.

// HasStraysIn reports whether any of the range's files may have a key in a span that is not the range's own. If so, it
// has that tree compacted. Any goroutine may call it. It may wait for the disk.
//
// The files of a compaction that is under way count too, so the answer never turns from false to true.
func (r *Range) HasStraysIn(span keyspace.Span) (found bool) {
	r.mu.Lock()
	found = slices.ContainsFunc(r.compacting, span.Overlaps)
	r.mu.Unlock()
	for t := range trees {
		runs, b := r.hold(t), t.Bounds(span)
		if slices.ContainsFunc(runs, func(run *sortedrun.Run) bool { return run.InFile() && reaches(run, b) }) {
			r.mu.Lock()
			found, r.trees[t].splits = true, max(r.trees[t].splits, 1)
			r.mu.Unlock()
		}
		unref(runs)
	}
	return found
}

// reaches reports whether a file may have keys within some bounds.
func reaches(file *sortedrun.Run, b Bounds) bool {
	if file.Extent() == nil {
		file.BytesWithin(b.Lower, b.Upper) // which reads its index
	}
	e := file.Extent()
	return e == nil || e.Last >= string(b.Lower) && (len(b.Upper) == 0 || e.First < string(b.Upper))
}

// Absorb saves the range with the Meta of a merge, and with all that its right neighbour has, saved or not. The same
// batch erases that neighbour, and leaves a replica id on its tombstone. No file is written.
func (r *Range) Absorb(right *Range, meta *Meta, tombstone keyspace.ReplicaID) error {
	b := r.store.newBatch()
	var adopted [trees]struct {
		layers          []layer
		garbage, splits int64
	}
	unsaved := right.Pack()
	right.mu.Lock()
	for t := range trees {
		from := &right.trees[t]
		layers, err := inherit(t, slices.Concat(unsaved.layers[t], from.current()), t.Bounds(right.span))
		adopted[t].layers, adopted[t].garbage, adopted[t].splits = layers, from.garbage, from.splits
		b.note(err)
	}
	right.mu.Unlock()
	right.bury(b, tombstone)

	r.mu.Lock()
	defer r.mu.Unlock()
	had := r.span
	if had.End != right.span.Start || meta.Range.Span != (keyspace.Span{Start: had.Start, End: right.span.End}) {
		panic(fmt.Sprintf("r%d %v and r%d %v are merged into %v", r.id, had, right.id, right.span, meta.Range))
	}
	r.stage(b, meta)
	r.absorptions++
	for t := range trees {
		tree := &r.trees[t]
		old := tree.current()
		own, err := inherit(t, old, t.Bounds(had))
		b.note(err)
		joined := interleave(own, adopted[t].layers)
		r.drop(b, t, old)
		r.number(b, t, joined)
		tree.replace(0, len(old), joined...)
		tree.extendTrail(nil) // a scout may have looked for any of the new keys in vain
		tree.garbage, tree.splits = tree.garbage+adopted[t].garbage, tree.splits+adopted[t].splits
		tree.pass, tree.passedBytes, tree.passedAll = pass{}, 0, false
	}
	r.stageFiles(b)
	return r.store.erasures.commit(b)
}

// interleave returns the layers of two trees that have no key in common, as those of one. They must be numbered anew.
//
// The oldest runs of the two become one run, and so do the next oldest, as long as both are in files. If one tree were
// laid on the other instead, its oldest run would look like a newer one that is overdue, and both would be rewritten.
func interleave(left, right []layer) (joined []layer) {
	for number := uint64(1); len(left)+len(right) > 0; number++ {
		fromLeft, fromRight := oldestRun(left), oldestRun(right)
		switch {
		case len(fromLeft) == 0 || len(fromRight) == 0:
		case !fromRight[0].InFile():
			fromRight = nil
		case !fromLeft[0].InFile():
			fromLeft = nil
		}
		left, right = left[:len(left)-len(fromLeft)], right[:len(right)-len(fromRight)]
		run := slices.Concat(fromRight, fromLeft) // a run's files come from the highest keys to the lowest
		for _, l := range slices.Backward(run) {
			l.lastSave = number
			joined = append(joined, l)
		}
	}
	slices.Reverse(joined)
	return joined
}

func oldestRun(layers []layer) []layer {
	from := max(len(layers)-1, 0)
	for from > 0 && sameRun(&layers[from-1], &layers[from]) {
		from--
	}
	return layers[from:]
}

// bury has a batch erase the range for good. The batch must be committed as one of the store's erasures.
func (r *Range) bury(b *batch, tombstone keyspace.ReplicaID) {
	r.clear(b)
	b.set(rangeKey(tombstonePrefix, r.id), wire.Uint(nil, tombstone))
}

// subsumed is a range that a merge has ended, which a snapshot skips.
type subsumed struct {
	id        keyspace.RangeID
	tombstone keyspace.ReplicaID
}

// Subsume has Install erase another range, in the same batch. So no crash leaves both ranges' keys, or neither's.
func (st *Staging) Subsume(id keyspace.RangeID, tombstone keyspace.ReplicaID) {
	st.subsumed = append(st.subsumed, subsumed{id, tombstone})
}

// commit ends the batch of an Install.
func (st *Staging) commit(b *batch) error {
	if len(st.subsumed) == 0 {
		return b.commit()
	}
	for _, s := range st.subsumed {
		st.store.Range(s.id).bury(b, s.tombstone)
	}
	return st.store.erasures.commit(b)
}
