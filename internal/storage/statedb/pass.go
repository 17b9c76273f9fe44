package statedb

import (
	"maps"
	"slices"
	"time"

	"github.com/larchkv/larch/internal/storage/sortedrun"
)

// pass rewrites each file of a tree by itself, without the pairs that no longer matter. It gives back
// what a merge of all the runs would, and needs room for only one file. A restart forgets it, and begins another.
//
// No step changes what the tree holds. A pair goes only if a newer run has its key, and a deletion or a forgotten id
// also if no older one has. So a key's newest pair is always its last to go, even if two steps overlap.
type pass struct {
	upTo            uint64 // the files that have no higher number are still to be rewritten
	garbage, splits int64  // the part of the tree's that will be gone at the end
	// trimmed, unless it is zero, confines the pass of a History to the files that have changes from before that time.
	trimmed time.Duration
}

func (p *pass) begun() bool { return p.upTo != 0 }

func (p *pass) awaits(l layer) bool {
	return l.InFile() && l.Number <= p.upTo && (p.trimmed == 0 || l.shortLife < p.trimmed)
}

// outgrownShare of a tree is how much it grows between passes.
const outgrownShare = 8

// outgrown reports whether a tree has grown by enough to be rewritten, and has no room for a merge of all its runs.
// Nobody knows how much of that growth is overwritten rows or holds. The range must be locked.
func (r *Range) outgrown(tree Tree, quota int64) bool {
	if tree == History { // nothing in it is overwritten
		return false
	}
	t := &r.trees[tree]
	layers := t.current()
	all := sum(layers)
	if tree.timestamped() && r.store.policy.Load().Exhausted { // a full disk still extends holds, so that may be all that has taken the reserve
		return !t.passedAll && runLength(layers) < len(layers)
	}
	if all.files == 0 || all.bytes <= quota {
		return false
	}
	oldest := slices.IndexFunc(layers, func(l layer) bool { return l.lastSave == layers[len(layers)-1].lastSave })
	base := max(sum(layers[oldest:]).bytes, t.passedBytes)
	return all.bytes > base+base/outgrownShare
}

// beginPass does so unless one has begun, or a compaction is writing files that it would miss. The range must be locked.
func (r *Range) beginPass(tree Tree) {
	t := &r.trees[tree]
	if layers := t.current(); !t.pass.begun() && sum(layers).files > 0 && leading(layers, true) == len(layers) {
		t.pass, t.passedAt = pass{upTo: r.store.folder.LastNumber(), garbage: t.garbage, splits: t.splits}, r.forgotten[tree]
		t.passedAll = true
		if tree == History && t.splits == 0 {
			t.pass.trimmed = r.forgotten[History]
			t.endFinishedPass()
		}
	}
}

// endFinishedPass must follow whatever may have left a pass with no file to rewrite, or no other could begin.
func (t *tree) endFinishedPass() {
	if t.pass.begun() && !slices.ContainsFunc(t.current(), t.pass.awaits) {
		t.garbage, t.splits, t.failures = t.garbage-t.pass.garbage, t.splits-t.pass.splits, 0
		t.pass, t.passedBytes = pass{}, sum(t.current()).bytes
	}
}

// gainsByPass reports whether a pass would do a wasteful tree any good. A run of forgotten ids that is in memory outlasts one. The range must be locked.
func (r *Range) gainsByPass(tree Tree) bool {
	t := &r.trees[tree]
	return tree == Rows || t.splits > 0 || slices.ContainsFunc(t.current(), func(l layer) bool {
		if l.InFile() && l.hasPassedTicks(r.horizon) {
			return true
		}
		gains := func(at time.Duration) bool { return at < r.forgotten[tree] && (l.InFile() || at >= t.passedAt) }
		return l.clockBytes() > 0 && (gains(l.shortLife) || gains(l.halfLife))
	})
}

// nextOfPasses picks the oldest file that there is room to rewrite, and returns a candidate for each range that has it.
// The parts of a split free a file only together, so one waits until all are ready. All that may share files must be among the trees.
func nextOfPasses(trees []candidate, quota int64) []candidate {
	type holder struct {
		candidate
		run    *sortedrun.Run
		shared bool
		bounds Bounds
	}
	ready, held := map[uint64][]holder{}, map[uint64]bool{}
	for _, c := range trees {
		r := c.Range
		r.mu.Lock()
		t, bounds := &r.trees[c.tree], c.tree.Bounds(r.span)
		for _, l := range filesOf(t.current()) {
			if t.pass.awaits(l) && !l.busy {
				ready[l.Number] = append(ready[l.Number], holder{candidate{Range: r, tree: c.tree, file: l.Number, needed: l.Bytes}, l.Run, t.splits > 0, bounds})
			} else {
				held[l.Number] = true
			}
		}
		r.mu.Unlock()
	}
	for _, number := range slices.Sorted(maps.Keys(ready)) {
		if held[number] {
			continue
		}
		var next []candidate
		var needed int64
		for _, h := range ready[number] {
			if h.shared {
				h.needed = h.run.BytesWithin(h.bounds.Lower, h.bounds.Upper)
			}
			next, needed = append(next, h.candidate), needed+h.needed
		}
		if needed <= quota {
			return next
		}
	}
	return nil
}

// rewrite begins the step of a pass for one file. Its small neighbours join it, lest the files become ever more.
func (r *Range) rewrite(tree Tree, number uint64, needed int64) *Compaction {
	r.mu.Lock()
	defer r.mu.Unlock()
	t := &r.trees[tree]
	layers := t.current()
	from := slices.IndexFunc(layers, func(l layer) bool { return l.Number == number && !l.busy })
	if from < 0 {
		return nil
	}
	to, most := from+1, min(r.store.fileBytes(), r.store.mergeQuota())
	joins := func(l layer) bool { return t.splits == 0 && l.InFile() && !l.busy && needed+l.Bytes <= most }
	for ; from > 0 && joins(layers[from-1]); from-- {
		needed += layers[from-1].Bytes
	}
	for ; to < len(layers) && joins(layers[to]); to++ {
		needed += layers[to].Bytes
	}
	claim := r.store.quota.Claim(needed)
	if claim == nil {
		return nil
	}
	m := &merge{inputs: layers[from:to], bounds: tree.Bounds(r.span), forgotten: r.forgotten[tree], horizon: r.horizon, inPass: true}
	if tree != History { // where no pair hides another
		m.newer, m.older = runsOf(layers[:from]), runsOf(layers[to:])
	}
	m.output = newOutput(tree, runLength(layers[from:]) == len(layers[from:]), sum(m.inputs).pairs)
	if slices.ContainsFunc(m.inputs, func(l layer) bool { return l.IsArchive() }) { // or its index would grow fourfold
		m.makeArchive()
	}
	return r.begin(m, claim)
}

// matters reports whether a pass must keep a pair.
func (m *merge) matters(key, value []byte) (bool, error) {
	if hidden, err := anyHas(m.newer, key); hidden || err != nil || m.tree.counts(key, value, m.forgotten, m.horizon) {
		return !hidden, err
	}
	return anyHas(m.older, key)
}

func anyHas(runs []*sortedrun.Run, key []byte) (found bool, err error) {
	hash := sortedrun.Hash(key)
	for i := 0; i < len(runs) && !found && err == nil; i++ {
		found, err = runs[i].Get(key, hash, true, func([]byte) error { return nil })
	}
	return found, err
}
