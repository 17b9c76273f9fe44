package statedb

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/storage/sortedrun"
)

// ErrWouldWait ends a look-up that must not wait for the disk, and would have had to.
var ErrWouldWait = sortedrun.ErrWouldWait

// Range is the trees of one replica. It has one owner, who alone may use it but for Packed, LogicalBytes,
// BytesPerID, SetServed and a RowFinder. Compactions change its runs meanwhile, and never what they hold.
//
// After a split both halves have the parent's runs, with keys beyond their own spans in them.
// Nobody may ask for those, and merges leave them out.
type Range struct {
	readable
	store      *Store
	id         keyspace.RangeID
	trees      [trees]tree
	freed      int64 // the owner's addition to the garbage of the rows, since the last save
	newIDBytes int64 // likewise, see NoteNewID

	damaged bool // see FindDamage
	// unreadableFile is the file whose read error has made it damaged, if any has.
	unreadableFile string

	publisher publisher
	lookahead *Lookahead // that has run for some of its keys, or nil
	sealed    *Sealed    // nil unless another goroutine is saving the range

	touched    []touch             // what has been put since the last Record
	lastChange command.LogicalTime // see LastChange; zero until it is known

	logicalBytes [trees]atomic.Int64 // what LogicalBytes last found

	// mu orders the batches that change the range, and guards its trees.
	mu        sync.Mutex
	span      keyspace.Span        // as saved
	applied   uint64               // likewise
	forgotten [trees]time.Duration // likewise
	horizon   horizon              // likewise
	closed    bool                 // it has been erased or replaced
	// absorptions counts the merges of ranges, each of which voids the compactions that are under way.
	absorptions int
	// compacting has the span with which each of those began. A split does not narrow what it writes.
	compacting []keyspace.Span
}

// Put sets a key's value, and copies both. An empty value deletes the key.
func (r *Range) Put(t Tree, key, value []byte) {
	hash := sortedrun.Hash(key)
	if t == Rows {
		r.noteRow(key, value, hash)
	}
	r.touched = append(r.touched, touch{t, r.trees[t].memtable.put(key, value, hash)})
}

// Free notes that the rows have become smaller, by bytes that a compaction could give back.
func (r *Range) Free(bytes int64) { r.freed += bytes }

// Scan passes the pairs within b, in order, to visit until it returns false. It must not keep them.
func (r *Range) Scan(t Tree, b Bounds, visit func(key, value []byte) bool) error {
	e := r.Excerpt(t, b)
	defer e.Close()
	return e.Scan(b, visit)
}

// hold returns a tree's runs, each with a reference.
func (r *Range) hold(t Tree) []*sortedrun.Run {
	r.mu.Lock()
	defer r.mu.Unlock()
	return ref(runsOf(r.trees[t].current()))
}

// unsaved returns a layer for each of a tree's memtables that has anything within b, the newest first.
func (r *Range) unsaved(t Tree, b Bounds) (layers []layer) {
	for _, m := range r.memtables(t) {
		if isScan := len(b.Lower) > 0; !isScan || m.mayHave(b) {
			layers = append(layers, m.asLayer(t, b)...)
		}
	}
	return layers
}

// UnsavedBytes is roughly the memory that Save would free.
func (r *Range) UnsavedBytes() (bytes int) {
	for t := range trees {
		bytes += r.trees[t].memtable.bytes()
	}
	return bytes
}

// Idle reports whether the range has nothing to save, and nothing to Release.
func (r *Range) Idle() bool {
	for t := range trees {
		if r.trees[t].memtable.isInUse() {
			return false
		}
	}
	return r.publisher.table == nil
}

// Release frees the memory that the last Save kept, unless it is in use.
func (r *Range) Release() {
	r.publisher.release()
	for t := range trees {
		if m := &r.trees[t].memtable; len(m.pairs) == 0 && r.sealed == nil {
			m.giveUpMemory()
			*m = memtable{}
			r.trees[t].endTrail()
		}
	}
}

// HasIDs reports whether that tree takes any space.
func (r *Range) HasIDs() bool { return r.Has(IDs) }

// Has reports whether a tree takes any space.
func (r *Range) Has(t Tree) bool {
	hasPairs := func(m *memtable) bool { return len(m.pairs) > 0 }
	return slices.ContainsFunc(r.memtables(t), hasPairs) || len(r.trees[t].current()) > 0
}

// LogicalBytes estimates the size of a tree's saved keys and values, with those that are forgotten and still take space.
// It never waits, since a save holds the lock for as long as Pebble cannot flush.
func (r *Range) LogicalBytes(t Tree) int64 {
	if r.mu.TryLock() {
		r.logicalBytes[t].Store(max(0, sum(r.trees[t].current()).logical-r.trees[t].garbage))
		r.mu.Unlock()
	}
	return r.logicalBytes[t].Load()
}

// Packed estimates the space that so many logical bytes of a tree take in runs. Keys that share much take little.
func (r *Range) Packed(t Tree, logical int64) int64 {
	all := sum(r.trees[t].current())
	if all.bytes >= all.logical {
		return logical
	}
	return int64(float64(logical) * float64(all.bytes) / float64(all.logical))
}

// Save writes the memtables and a Meta in one batch.
func (r *Range) Save(meta *Meta) error {
	d := r.Pack()
	return r.SaveDelta(meta, &d)
}

// SaveDelta writes a Delta, which it uses up, and a Meta in one batch. The memtables must be empty.
func (r *Range) SaveDelta(meta *Meta, d *Delta) error {
	r.assertUnsealed()
	defer r.noteAllSaved()
	return r.storeDelta(meta, d)
}

// noteAllSaved must come after the trees have been given the runs that the memtables became.
func (r *Range) noteAllSaved() {
	r.noteRowsSaved()
	r.lastChange = 0 // the runs say it now
}

// storeDelta is the part of SaveDelta that touches nothing of the owner's.
func (r *Range) storeDelta(meta *Meta, d *Delta) error {
	r.store.recycler.Recycle()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.assertFollows(meta, meta.Range.Span)
	var bytes int64
	for t := range trees {
		bytes += sum(d.layers[t]).bytes
		if r.isSearched(t) && r.overdue(t) {
			r.store.pilingUp.Store(true)
		}
	}
	b := r.store.newBatchFor(int(bytes))
	b.maySeparate = true
	r.stageDelta(b, meta, d)
	r.dropTrimmed(b)
	for t := range trees {
		b.note(r.mergeInMemory(b, t))
		r.store.noteGrowth(sum(r.trees[t].current()).journalBytes / r.journalShares(t))
	}
	return b.commit()
}

// stage moves the memtables into the trees, and into a batch with the Meta.
func (r *Range) stage(b *batch, meta *Meta) {
	d := r.Pack()
	r.stageDelta(b, meta, &d)
	r.noteAllSaved()
}

// stageDelta puts a Delta's runs on top of the trees, and into a batch with the Meta.
func (r *Range) stageDelta(b *batch, meta *Meta, d *Delta) {
	for t := range trees {
		if len(d.layers[t]) > 0 {
			r.trees[t].recency.noteSaved(&d.layers[t][0], d.hashes[t])
		}
		r.push(b, t, d.layers[t])
	}
	r.store.newIDBytes.Add(d.newIDBytes)
	if d.freed > 0 {
		r.trees[Rows].garbage += d.freed
		r.stageFiles(b)
	}
	r.noteMeta(meta)
	var buffer [1024]byte
	b.set(rangeKey(metaPrefix, r.id), meta.Append(buffer[:0]))
}

// noteMeta keeps what the range needs to know of the Meta that the store has.
func (r *Range) noteMeta(meta *Meta) {
	r.span, r.applied, r.forgotten, r.horizon = meta.Range.Span, meta.Applied.Index, meta.forgotten(), meta.horizon()
}

// push puts layers, newest first, on top of a tree. The caller's references become the tree's.
func (r *Range) push(b *batch, t Tree, layers []layer) {
	if len(layers) > 0 {
		r.number(b, t, layers)
		r.trees[t].replace(0, 0, layers...)
		r.trees[t].extendTrail(layers)
		r.trees[t].passedAll = false
	}
}

// number makes each run of some layers a tree's next save, and has a batch write those that are in memory to the journal.
func (r *Range) number(b *batch, t Tree, layers []layer) {
	var older layer // as it came
	for i := range slices.Backward(layers) {
		l, tree := &layers[i], &r.trees[t]
		save := tree.saves + 1
		if older.Run != nil && sameRun(l, &older) {
			save = tree.saves
		}
		older, l.firstSave, l.lastSave = *l, save, save
		if !l.InFile() {
			r.journal(b, t, l)
		}
		tree.saves = l.lastSave
	}
}

// journal has a batch write a layer under the numbers from its firstSave on. That takes one for each piece, or just one
// if its bytes go to a segment.
func (r *Range) journal(b *batch, t Tree, l *layer) {
	l.lastSave, l.journalBytes = l.firstSave, l.Bytes+journalKeyBytes
	if r.store.journalBytes.Add(l.journalBytes); r.separate(b, t, l) {
		return
	}
	l.lastSave = l.firstSave + pieces(l.Bytes) - 1
	number, header := l.firstSave, l.append(nil)
	for piece := range slices.Chunk(l.Data(), pieceBytes) {
		b.set(journalKey(r.id, t, number), header, piece)
		number, header = number+1, nil
	}
}

// drop has a batch delete layers from the journal, and give up their files once it is durable.
func (r *Range) drop(b *batch, t Tree, layers []layer) {
	for _, l := range layers {
		if l.InFile() {
			b.retired = append(b.retired, l.Run)
			continue
		}
		for number := l.firstSave; number <= l.lastSave; number++ {
			b.delete(journalKey(r.id, t, number))
		}
		r.store.journalBytes.Add(-l.journalBytes)
		r.store.deletedBytes.Add(l.journalBytes - r.dropSeparated(b, t, &l))
	}
}

// stageFiles names the range's files in a batch.
func (r *Range) stageFiles(b *batch) {
	encoded := make([]byte, 0, 8<<10) // a constant size keeps it on the stack
	for t := range trees {
		layers := r.trees[t].current()
		encoded = wire.Len(wire.Int(wire.Int(encoded, r.trees[t].garbage), r.trees[t].splits), sum(layers).files)
		for i := range layers {
			if l := &layers[i]; l.InFile() {
				encoded = l.append(wire.Uint(encoded, l.Number))
			}
		}
	}
	b.set(rangeKey(filesPrefix, r.id), encoded)
}

// Split saves the range as the left half, and in the same batch makes the right. No file is written.
func (r *Range) Split(left, right *Meta) (*Range, error) {
	b := r.store.newBatch()
	r.mu.Lock()
	r.assertSplit(left, right)
	r.stage(b, left)
	child := r.stageChild(b, left, right)
	err := b.commit()
	r.mu.Unlock()
	r.store.add(child)
	return child, err
}

// Divide saves a range that has had a span, and gives up what the Meta's lacks of it. In the same batch, it makes new ranges of parts of that.
func (r *Range) Divide(span keyspace.Span, meta *Meta, parts []Meta) error {
	b, children := r.store.newBatch(), make([]*Range, len(parts))
	r.mu.Lock()
	r.assertFollows(meta, span)
	r.stage(b, meta)
	for i := range parts {
		children[i] = r.stageChild(b, meta, &parts[i])
	}
	err := b.commit()
	r.mu.Unlock()
	for _, child := range children {
		r.store.add(child)
	}
	return err
}

func (r *Range) stageChild(b *batch, left, right *Meta) *Range {
	child := r.store.newRange(right.Range.ID)
	for t := range trees {
		tree := &r.trees[t]
		layers := tree.current()
		inherited, err := inherit(t, layers, t.Bounds(right.Range.Span))
		b.note(err)
		child.push(b, t, inherited)
		live, leftShare := float64(sum(layers).logical-tree.garbage), shareOfFirst(layers, t.Bounds(left.Range.Span), t.Bounds(right.Range.Span))
		child.trees[t].garbage = max(0, sum(inherited).logical-int64(live*(1-leftShare)))
		tree.garbage += int64(math.Ceil(live * (1 - leftShare)))
		if len(layers) > 0 {
			tree.splits++
		}
		if len(inherited) > 0 {
			child.trees[t].splits = 1
		}
	}
	child.stage(b, right)
	child.stageFiles(b)
	r.stageFiles(b)
	return child
}

// inherit returns a child's layers, each with a reference. It shares its parent's files. What is
// in memory it must journal again, so it takes only its own part of that, or many splits would fill the disk.
func inherit(t Tree, parents []layer, bounds Bounds) (layers []layer, _ error) {
	for _, l := range parents {
		if l.InFile() {
			l.Ref()
			l.busy, l.serial = false, 0 // a Serial means something only in its own tree
			layers = append(layers, l)
			continue
		}
		m := merge{output: newOutput(t, false, l.Pairs), inputs: []layer{l}, bounds: bounds}
		if _, err := m.advance(math.MaxInt, math.MaxInt); err != nil {
			return layers, err
		}
		part, _ := m.finish()
		layers = append(layers, part...)
	}
	return layers, nil
}

// shareOfFirst estimates how the bytes of some layers divide between two bounds. Room for a compaction is claimed by that.
func shareOfFirst(layers []layer, first, second Bounds) float64 {
	a, b := int64(1), int64(1)
	for _, l := range layers {
		a, b = a+l.BytesWithin(first.Lower, first.Upper), b+l.BytesWithin(second.Lower, second.Upper)
	}
	return float64(a) / float64(a+b)
}

// clear closes the range, and has a batch delete all of it. No other batch will change it.
func (r *Range) clear(b *batch) {
	r.store.remove(r)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.closed = true
	for t := range trees {
		r.drop(b, t, r.trees[t].current())
		r.trees[t].layers.Store(nil)
		r.trees[t].headroom = nil
	}
	b.delete(rangeKey(filesPrefix, r.id))
	b.delete(rangeKey(metaPrefix, r.id))
}

// Erase deletes the range. A replica id other than zero is left on a tombstone.
func (r *Range) Erase(tombstone keyspace.ReplicaID) error {
	b := r.store.newBatch()
	if tombstone == 0 {
		r.clear(b)
		return b.commit()
	}
	r.bury(b, tombstone)
	return r.store.erasures.commit(b)
}

func (r *Range) event(e observe.Event) { r.store.cfg.Observer.Event(e, r.id) }
