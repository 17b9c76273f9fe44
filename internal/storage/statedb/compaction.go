package statedb

import (
	"math"
	"slices"
	"sort"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/storage/room"
	"github.com/larchkv/larch/internal/storage/sortedrun"
)

// Runs are merged by size, in tiers: one joins a merge of all that are newer once it would be only one of a fan-in of
// equal runs. A wider fan-in rewrites a pair less often, and leaves look-ups more runs to test. Only a merge that takes
// in the oldest run can drop deletions and forgotten ids, since any other would uncover what they hide.
//
// Small merges are part of a save, and stay in memory. The others are Compactions, and write files.
// Where there is no room to merge all of a tree, a pass takes the place of that.

const (
	// A save merges no more than this, which takes a millisecond or two.
	smallBytes, smallPairs = 256 << 10, 12 << 10
	// maxSaves is how many runs in the journal one in memory may stand for, since a restart reads them all.
	maxSaves = 64
	// baseShare of the oldest run of rows is how large the others may grow together. Those have filters in memory.
	baseShare = 4

	// Each run costs a look-up a miss of the TLB, so runs are merged in twos where look-ups outnumber the pairs that are
	// saved. Nobody looks up the History, and most of its runs reach a file unmerged.
	narrowFanIn, usualFanIn, historyFanIn = 2, 4, 16
	// A run that is covered costs a look-up nothing: see recent.go.
	coveredFanIn = 16
	// tinyRunBytes is the size below which runs are merged in twos, whatever the fan-in.
	// A run takes about a quarter of that in memory besides its bytes, and a node may have 80,000 trees.
	tinyRunBytes = 2 << 10

	// A merge that reads more than longMergeFiles of full size takes a third of a second, or up to a minute. While there
	// are MaxLongMerges of those, a tree leaves memory by a short one, and a later one takes in its large runs.
	longMergeFiles, MaxLongMerges = 16, 2
)

func (t total) small() bool { return t.bytes <= smallBytes && t.pairs <= smallPairs }

// fanIn returns that of a tree's merges, which are either in memory or into files.
func (r *Range) fanIn(t Tree, inMemory bool) int64 {
	switch {
	case t == History && inMemory:
		return historyFanIn
	case r.isSearched(t) && (t == Rows || t == IDs && inMemory):
		return narrowFanIn
	}
	return usualFanIn
}

// bySize returns how many of a tree's newest layers should be merged, among those that may be.
func (r *Range) bySize(t Tree, allowed int, inMemory bool) (n int) {
	layers, coverage, uncoveredFanIn := r.trees[t].current(), r.trees[t].recency.coverage(), r.fanIn(t, inMemory)
	var newer int64
	for from := 0; from < allowed; {
		to := from + runLength(layers[from:])
		bytes := sum(layers[from:to]).bytes
		isBase := to == len(layers) && layers[from].InFile()
		fanIn := uncoveredFanIn
		if coverage.covers(&layers[from]) {
			fanIn = coveredFanIn
		}
		if newer >= t.dueAt(bytes, isBase, fanIn) && to <= allowed {
			n = to
		}
		newer, from = newer+bytes, to
	}
	return n
}

// dueAt returns the size of the newer runs at which one of so many bytes joins them. A base is the oldest, in files.
func (t Tree) dueAt(bytes int64, isBase bool, fanIn int64) int64 {
	switch {
	case isBase && t == Rows:
		return bytes / baseShare
	case isBase && t != History, bytes < tinyRunBytes:
		return bytes
	}
	return bytes * (fanIn - 1)
}

// wasteful reports whether so much of a tree is garbage, or another's, that all its runs should be merged. The range must be locked.
func (r *Range) wasteful(t Tree) bool {
	layers, garbage, p := r.trees[t].current(), r.trees[t].garbage, r.store.policy.Load()
	bearable := sum(layers).logical / 4
	if p.Exhausted {
		bearable = 0
	} else if p.Scarce {
		bearable /= 4
	}
	for i := range layers {
		l := &layers[i]
		if l.hasPassedTicks(r.horizon) {
			garbage += l.tickBytes/2 + 1
		}
		switch {
		case !t.timestamped() || l.clockBytes() == 0:
		case l.halfLife < r.forgotten[t]:
			garbage += l.clockBytes()/2 + 1
		case l.shortLife < r.forgotten[t] && p.Scarce: // the rest may be long holds
			garbage += l.clockBytes()/8 + 1
		}
	}
	return (garbage > bearable || r.trees[t].splits > 0) && len(layers) > 0 && leading(layers, true) == len(layers)
}

// merge is some of a tree's layers on their way into one.
type merge struct {
	*output
	inputs    []layer
	whole     bool // they include the oldest
	garbage   int64
	splits    int64
	bounds    Bounds
	forgotten time.Duration
	horizon   horizon
	reader    *sortedrun.Merge
	keptLast  bool // the reader's last pair went to the output
	// newer and older are the tree's other runs, if the merge is part of a pass.
	newer, older []*sortedrun.Run
	inPass       bool
}

// newMerge begins a merge of a tree's newest layers. The range must be locked.
func (r *Range) newMerge(t Tree, n int) *merge {
	layers := r.trees[t].current()
	m := &merge{inputs: layers[:n], whole: n == len(layers), bounds: t.Bounds(r.span), forgotten: r.forgotten[t], horizon: r.horizon}
	if m.whole {
		m.garbage, m.splits = r.trees[t].garbage, r.trees[t].splits
	}
	in, fileBytes := sum(m.inputs), r.store.fileBytes()
	filePairs := in.pairs
	if in.bytes > fileBytes { // each file has a filter of its own, and ends a little early if that is full
		filePairs = 1 + in.pairs*fileBytes/in.bytes
	}
	m.output = newOutput(t, m.whole, filePairs)
	m.fileBytes, m.mostPairs, m.mostBytes = fileBytes, in.pairs, in.bytes
	if t == IDs && in.bytes > r.store.longMergeBytes() { // nearly all of which are too old for anybody to ask about
		m.makeArchive()
	}
	return m
}

// advance merges up to that many pairs or bytes, and reports whether more remain.
func (m *merge) advance(pairs, bytes int) (more bool, err error) {
	if m.reader == nil {
		m.reader = sortedrun.NewMerge(runsOf(m.inputs), m.bounds.Lower, m.bounds.Upper)
	}
	for in := m.reader; pairs > 0 && m.writer.Buffered() < bytes; pairs-- {
		if !in.Next() {
			m.reader = nil
			return false, in.Close()
		}
		keep := !m.whole && m.tree != History || m.tree.counts(in.Key, in.Value, m.forgotten, m.horizon)
		if m.inPass {
			if keep, err = m.matters(in.Key, in.Value); err != nil {
				return false, err
			}
		}
		if keep {
			m.addFrom(in, m.keptLast)
		}
		if m.keptLast = keep; keep && m.tree == Rows && m.whole { // where every row that is no deletion is kept
			copied := m.writer.CopyStretch(in)
			m.added, pairs = m.added+copied, pairs-copied/4
		}
	}
	return true, nil
}

// mergeInMemory does the small merge that a tree is due, if any. The range must be locked.
//
// The journal keeps the runs as they were saved, so most such merges write nothing. It gets
// the result in their place only if that is much less, or if the merge has taken in files.
func (r *Range) mergeInMemory(b *batch, t Tree) error {
	tree := &r.trees[t]
	layers := tree.current()
	n := sort.Search(leading(layers, false), func(n int) bool { return !sum(layers[:n+1]).small() })
	wasteful := sum(layers).small() && r.wasteful(t)
	n = r.bySize(t, n, true)
	if wasteful {
		n = len(layers)
	} else if n < 2 {
		return nil
	}
	in := sum(layers[:n])
	m := r.newMerge(t, n)
	if _, err := m.advance(math.MaxInt, math.MaxInt); err != nil {
		return err
	}
	made, _ := m.finish()
	if wasteful || in.saves > maxSaves || sum(made).bytes < in.journalBytes/4 {
		r.drop(b, t, m.inputs)
		tree.saves -= in.saves // so that the numbers in the journal stay consecutive
		r.number(b, t, made)
	} else {
		made[0].firstSave, made[0].lastSave, made[0].journalBytes = layers[n-1].firstSave, layers[0].lastSave, in.journalBytes
	}
	m.passOnSerial(made)
	tree.replace(0, n, made...)
	r.store.retire(m.inputs)
	if tree.noteMerged(m, made); in.files > 0 || m.garbage+m.splits > 0 {
		r.stageFiles(b)
	}
	return nil
}

// passOnSerial gives a merge's output the earliest Serial of its inputs.
func (m *merge) passOnSerial(made []layer) {
	earliest := m.inputs[0].serial
	for i := range m.inputs {
		earliest = min(earliest, m.inputs[i].serial)
	}
	for i := range made {
		made[i].serial = earliest
	}
}

// retire lets later saves have the memory of layers that have just left their tree.
func (s *Store) retire(layers []layer) {
	for i := range layers {
		s.recycler.Retire(layers[i].Run)
	}
}

// noteMerged accounts for a merge whose output has replaced its inputs.
func (t *tree) noteMerged(m *merge, made []layer) {
	t.garbage, t.splits = t.garbage-m.garbage, t.splits-m.splits
	if m.inPass {
		dropped := min(sum(m.inputs).logical-sum(made).logical, t.pass.garbage)
		t.garbage, t.pass.garbage = t.garbage-dropped, t.pass.garbage-dropped
	}
	if m.whole {
		t.pass, t.passedBytes = pass{}, 0
	}
	t.endFinishedPass()
}

// Compaction merges some of a tree's runs into files, beside the range's commands.
//
// It has one commit point. The files and their names are synced, and only then does a batch put them in the place
// of its inputs. Their files are deleted once that batch is durable, and their last readers have gone.
// A crash at any moment therefore leaves either the inputs or the output named, and whole.
//
// Saves meanwhile add runs above the inputs. A split gives the child references of its own to them,
// and it merges them itself. If the range is erased, replaced or merged, the output is thrown away.
type Compaction struct {
	*merge
	owner       *Range
	absorptions int           // the owner's, when it began
	span        keyspace.Span // likewise
	isLong      bool          // see longMergeFiles
}

// isVoid reports whether the inputs are no longer the owner's layers. The range must be locked.
func (c *Compaction) isVoid() bool { return c.owner.closed || c.owner.absorptions != c.absorptions }

// compact begins the Compaction that a tree is due, if any. evict says that its runs in memory must go to a file.
func (r *Range) compact(t Tree, evict bool) *Compaction {
	r.mu.Lock()
	defer r.mu.Unlock()
	layers := r.trees[t].current()
	free := leading(layers, true)
	n := free
	for n > 0 && layers[n-1].InFile() {
		n--
	}
	var needed int64
	mustBeShort := r.store.longMerges.Load() >= MaxLongMerges
	isFull := !evict && r.needsFullCompaction(t)
	if isFull && mustBeShort && sum(layers).bytes > r.store.longMergeBytes() { // it will be listed again
		isFull, evict = false, sum(layers[:n]).journalBytes >= r.store.policy.Load().TreeBytes
	}
	switch {
	case isFull:
		n, needed = free, r.liveBytes(t)
		if needed > r.store.mergeQuota() {
			return nil
		}
	case evict && n > 0 && r.store.hasRoomToEvict(sum(layers[:n]).bytes):
		// A merge that has no room must not keep runs in the journal, which would grow until it had none to shrink in.
		quota, all := r.store.mergeQuota(), sum(layers)
		if mustBeShort {
			quota = min(quota, r.store.longMergeBytes())
		}
		free = sort.Search(free, func(last int) bool {
			in := sum(layers[:last+1])
			return in.bytes > quota || t == History && !worthMergingHistory(in, all)
		})
		n = max(n, r.bySize(t, free, false))
		needed = sum(layers[:n]).bytes
	default:
		return nil
	}
	claim := r.store.quota.Claim(needed)
	if claim == nil {
		return nil
	}
	return r.begin(r.newMerge(t, n), claim)
}

// evictAlone begins a Compaction of a tree's newest runs in memory, and of nothing else, or returns nil.
func (r *Range) evictAlone(t Tree) *Compaction {
	r.mu.Lock()
	defer r.mu.Unlock()
	layers := r.trees[t].current()
	n := leading(layers, false)
	needed := sum(layers[:n]).bytes
	if n == 0 || !r.store.hasRoomToEvict(needed) {
		return nil
	}
	claim := r.store.quota.Claim(needed)
	if claim == nil {
		return nil
	}
	return r.begin(r.newMerge(t, n), claim)
}

// begin makes a merge a Compaction. The range must be locked.
func (r *Range) begin(m *merge, claim *room.Claim) *Compaction {
	m.claim = claim
	m.tagWith(r.store.cfg.NewTagger)
	ref(m.runs())
	r.markBusy(m.tree, m.inputs, true)
	r.compacting = append(r.compacting, r.span)
	c := &Compaction{merge: m, owner: r, absorptions: r.absorptions, span: r.span}
	if c.isLong = sum(m.inputs).bytes > r.store.longMergeBytes(); c.isLong {
		r.store.longMerges.Add(1)
	}
	return c
}

func (s *Store) longMergeBytes() int64 { return longMergeFiles * s.fileBytes() }

// noteEnded must come as the compaction is committed or given up. The range must be locked.
func (c *Compaction) noteEnded() {
	i := slices.Index(c.owner.compacting, c.span)
	c.owner.compacting = slices.Delete(c.owner.compacting, i, i+1)
	if c.isLong {
		c.owner.store.longMerges.Add(-1)
	}
}

// runs returns all that the merge reads.
func (m *merge) runs() []*sortedrun.Run { return slices.Concat(m.newer, runsOf(m.inputs), m.older) }

// liveBytes estimates what a merge of all a tree's runs would write. Garbage and forgotten
// ids need no space, and a full disk depends on that. The range must be locked.
func (r *Range) liveBytes(t Tree) int64 {
	layers := r.trees[t].current()
	var live float64
	for _, l := range layers {
		var logical int64
		if !t.timestamped() || l.life >= r.forgotten[t] {
			logical += l.clockBytes()
		}
		if r.horizon.keeps(l.lateTick) {
			logical += l.tickBytes
		}
		live += float64(l.Bytes) * float64(logical) / float64(l.Logical)
	}
	return int64(live * (1 - min(float64(r.trees[t].garbage)/float64(sum(layers).logical), 1)))
}

// needsFullCompaction reports whether a tree is wasteful, and is not one that a save is likely to merge. The range must be locked.
func (r *Range) needsFullCompaction(t Tree) bool {
	all := sum(r.trees[t].current())
	return (all.files > 0 || !all.small()) && r.wasteful(t)
}

// markBusy marks a compaction's inputs, and returns where they begin. The range must be locked.
func (r *Range) markBusy(t Tree, inputs []layer, busy bool) (from int) {
	layers := r.trees[t].current()
	from = slices.IndexFunc(layers, func(l layer) bool { return l.Run == inputs[0].Run })
	marked := slices.Clone(layers[from : from+len(inputs)])
	for i := range marked {
		marked[i].busy = busy
	}
	r.trees[t].replace(from, from+len(marked), marked...)
	return from
}

// Range returns the id of the range whose tree it is.
func (c *Compaction) Range() keyspace.RangeID { return c.owner.id }

// Step does a fraction of a millisecond's work, or one wait for the disk, and reports whether the compaction has
// ended. Any error ends it too, and leaves the tree as it was. See Failed for those that the store does not survive.
func (c *Compaction) Step() (ended bool, err error) {
	const pairsPerStep = 4096
	r := c.owner
	more, err := c.advance(pairsPerStep, c.spillBytes()+c.writer.Buffered())
	if err == nil && c.added > 0 && (!more || c.writer.Buffered() >= c.spillBytes()) {
		err = c.spill(r.store.folder)
	}
	if err == nil && more {
		return false, nil
	}
	defer unref(c.runs())
	defer c.claim.Release()
	var made []layer
	if err == nil {
		r.event(observe.CompactionWritten)
		made, err = c.finish()
	}
	if err != nil {
		c.abandon()
		c.giveUp()
		return true, err
	}
	r.event(observe.CompactionSynced)
	err = c.commit(made)
	if err != nil {
		r.store.cfg.Fatal(err) // memory shows what the store does not
	}
	if len(made) > 1 {
		r.event(observe.RunCut)
	} else if c.inPass {
		r.event(observe.FileRewritten)
	}
	r.event(observe.CompactionCommitted)
	return true, err
}

func (c *Compaction) giveUp() {
	r := c.owner
	r.mu.Lock()
	defer r.mu.Unlock()
	c.noteEnded()
	if !c.isVoid() {
		r.markBusy(c.tree, c.inputs, false)
		r.trees[c.tree].failures++
	}
}

func (c *Compaction) commit(made []layer) error {
	r := c.owner
	r.mu.Lock()
	defer r.mu.Unlock()
	c.noteEnded()
	if c.isVoid() {
		unref(runsOf(made))
		return nil
	}
	tree, b := &r.trees[c.tree], r.store.newBatch()
	from := r.markBusy(c.tree, c.inputs, false)
	r.drop(b, c.tree, c.inputs)
	for i := range made {
		made[i].lastSave = c.inputs[0].lastSave
	}
	c.passOnSerial(made)
	tree.replace(from, from+len(c.inputs), made...)
	r.store.retire(c.inputs)
	tree.noteMerged(c.merge, made)
	if c.inPass {
		r.store.outdated.Store(true) // the next file need not wait for a Policy
	} else {
		tree.failures = 0
	}
	r.stageFiles(b)
	return b.commit()
}
