package statedb

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/base/invariants"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/storage/sortedrun"
)

// tree is a small log-structured merge tree: a memtable, and sorted runs from the newest to the oldest.
// A key has the value that it has in the first of those, and an empty value says that it has been deleted.
//
// Saves are numbered, and a run stands for some consecutive ones. While it is in memory, the journal has those.
// A save that the journal has in several pieces takes a number for each.
//
// A large run is cut into several files. Each is a layer, with the same number as the others and no key in common.
type tree struct {
	memtable memtable // belongs to the range's owner

	// The range's lock guards the rest, but for layers, stack, trail and searchedAt.

	saves uint64 // the number of the last
	// garbage is about how many logical bytes of the runs a merge of them all would drop, as far as is known
	// without reading them: rows that were deleted or made smaller, and the other half of a split.
	garbage int64
	// splits counts those since all the runs were last merged. Until the next such merge, the runs are shared.
	splits int64
	// failures counts the compactions that have failed since one last succeeded.
	failures int

	// Any goroutine may read these three, so they lie a cache line away from any memtable.
	layers atomic.Pointer[[]layer] // it is replaced, never changed
	stack  sortedrun.StackCache    // of those layers
	trail  atomic.Pointer[trail]   // its last link, or nil

	// searchedAt is the number of the plan of the warm-up that followed the last making of a Stack, or zero.
	searchedAt atomic.Uint64

	recency recency

	// headroom is unused memory that lies just before the layers, in one array with them.
	headroom []layer

	// separated has those of the saves in the journal whose bytes are in segments, the oldest first.
	separated []separatedSave

	pass pass
	// passedBytes is the size of the runs at the end of the last pass, unless they have all been merged since.
	passedBytes int64
	passedAt    time.Duration // what was forgotten when the last pass began
	passedAll   bool          // nothing has been saved since then
}

// layer is a run in its tree.
type layer struct {
	*sortedrun.Run
	// These repeat the run's Summary. Twice a second the store sums up all its layers, of which it may have 60,000, and
	// each run is a cache miss away.
	Bytes, Pairs, Logical int64
	// shortLife is the earliest of a sample of the times in a run of the IDs, halfLife its median, and life its upper quartile.
	// The latest would not do: it may be that of a load's record, of which a run has few, and which last for weeks.
	// In the History, though, life is exactly the latest.
	shortLife, halfLife, life time.Duration
	// Those leave out the pairs that are dated by ticks. tickBytes is the logical size of these,
	// halfTick the median of a sample of their ticks, and lateTick its upper quartile.
	tickBytes          int64
	halfTick, lateTick ticks.Tick
	// Only a run in memory has a firstSave and journalBytes.
	firstSave, lastSave uint64
	journalBytes        int64
	serial              sortedrun.Serial // see recency. It is not stored.
	// busy says that a Compaction has it as an input.
	busy bool
}

// hasTicks begins the encoding of a layer that has pairs dated by ticks. No Summary begins so, since no run is empty.
const hasTicks = 0

func (l *layer) append(b []byte) []byte {
	if l.tickBytes > 0 {
		b = wire.Uint(wire.Uint(wire.Int(append(b, hasTicks), l.tickBytes), l.halfTick), l.lateTick)
	}
	return wire.Uint(wire.Int(wire.Int(wire.Int(l.Summary.Append(b), l.shortLife), l.halfLife), l.life), l.lastSave)
}

// readLayer returns a layer that still lacks its run.
func readLayer(r *wire.Reader) (sortedrun.Summary, layer) {
	var l layer
	if r.More() && r.Rest()[0] == hasTicks {
		r.Byte()
		l.tickBytes, l.halfTick, l.lateTick = r.Int(), ticks.Tick(r.Uint()), ticks.Tick(r.Uint())
	}
	summary := sortedrun.ReadSummary(r)
	l.setSize(summary)
	l.shortLife, l.halfLife, l.life = time.Duration(r.Int()), time.Duration(r.Int()), time.Duration(r.Int())
	l.lastSave = r.Uint()
	return summary, l
}

func (l *layer) setSize(s sortedrun.Summary) {
	l.Bytes, l.Pairs, l.Logical = s.Bytes, s.Pairs, s.Logical
}

// clockBytes is the logical size of the pairs that are not dated by ticks.
func (l *layer) clockBytes() int64 { return l.Logical - l.tickBytes }

// hasPassedTicks reports whether at least half of the layer's pairs that are dated by ticks are below a horizon.
func (l *layer) hasPassedTicks(h horizon) bool {
	return l.tickBytes > 0 && !h.keeps(l.halfTick)
}

func (t *tree) current() []layer {
	if layers := t.layers.Load(); layers != nil {
		return *layers
	}
	return nil
}

// replace puts some layers in the place of those from one up to another.
func (t *tree) replace(from, to int, with ...layer) {
	// A history has hundreds of layers, and most changes only add one at the front, which disturbs no reader.
	const maxHeadroom = historyFanIn
	old := t.current()
	if fitsInFront := to == 0 && len(with) <= len(t.headroom); !fitsInFront {
		spare := min(len(old)/2, maxHeadroom)
		array := make([]layer, spare, spare+len(old)-(to-from)+len(with))
		t.headroom, with = append(append(append(array, old[:from]...), with...), old[to:]...)[:spare], nil
	}
	t.headroom = t.headroom[:len(t.headroom)-len(with)]
	layers := t.headroom[len(t.headroom):cap(t.headroom)]
	copy(layers, with)
	t.layers.Store(&layers)
	t.stack.Drop() // so as not to keep the old runs in memory
	if invariants.Enabled {
		t.assertOrdered()
	}
}

// total is the sum of some layers. Its last three fields mean something only if they are in a tree.
type total struct {
	bytes, pairs, logical int64
	journalBytes          int64
	saves                 uint64
	files                 int
}

func sum(layers []layer) (t total) {
	for i := range layers {
		l := &layers[i]
		t.bytes, t.pairs, t.logical = t.bytes+l.Bytes, t.pairs+l.Pairs, t.logical+l.Logical
		if inFile := l.journalBytes == 0; inFile {
			t.files++
		} else {
			t.journalBytes, t.saves = t.journalBytes+l.journalBytes, t.saves+l.lastSave-l.firstSave+1
		}
	}
	return t
}

// leading counts the newest layers, up to the first that is busy or, unless files will do, in a file.
func leading(layers []layer, files bool) (n int) {
	for n < len(layers) && !layers[n].busy && (files || !layers[n].InFile()) {
		n++
	}
	return n
}

// runLength counts the layers of the newest run.
func runLength(layers []layer) (n int) {
	for n < len(layers) && (n == 0 || sameRun(&layers[0], &layers[n])) {
		n++
	}
	return n
}

func sameRun(a, b *layer) bool { return a.InFile() && b.InFile() && a.lastSave == b.lastSave }

// filesOf returns the layers that are in files. Like the layers of a tree, the result must not be changed.
func filesOf(layers []layer) []layer {
	for len(layers) > 0 && !layers[0].InFile() {
		layers = layers[1:]
	}
	inMemory := func(l layer) bool { return !l.InFile() }
	if !slices.ContainsFunc(layers, inMemory) {
		return layers
	}
	return slices.DeleteFunc(slices.Clone(layers), inMemory)
}

func runsOf(layers []layer) []*sortedrun.Run {
	runs := make([]*sortedrun.Run, len(layers))
	for i := range layers {
		runs[i] = layers[i].Run
	}
	return runs
}

func ref(runs []*sortedrun.Run) []*sortedrun.Run {
	for _, r := range runs {
		r.Ref()
	}
	return runs
}

func unref(runs []*sortedrun.Run) {
	for _, r := range runs {
		r.Unref()
	}
}

// forgotten returns, for each timestamped tree, the time before which its values count as deleted.
func (m *Meta) forgotten() [trees]time.Duration {
	return [trees]time.Duration{IDs: m.Forgotten, Carts: m.Floor.Duration(), History: (m.Trimmed + 1).Duration()}
}

// A horizon says which of the values that are dated by ticks count as deleted.
type horizon struct {
	tick     ticks.Tick
	reprieve ticks.Reprieve
}

func (m *Meta) horizon() horizon { return horizon{m.Horizon, m.Reprieve} }

func (h horizon) keeps(t ticks.Tick) bool { return t >= h.tick || h.reprieve.Covers(t) }

// counts reports whether a pair is part of its tree's contents, and not a deletion or a forgotten id.
func (t Tree) counts(key, value []byte, forgotten time.Duration, h horizon) bool {
	if !t.timestamped() || len(value) == 0 {
		return len(value) > 0
	}
	if t == History {
		return timeOfChange(key).Duration() >= forgotten
	}
	at, rest := SplitTimestamp(value)
	if t == IDs && at == Forever {
		tick, _ := SplitTick(rest)
		return h.keeps(tick)
	}
	return at >= forgotten
}

// Remembers reports whether a value of the IDs is neither a deletion nor forgotten.
func (m *Meta) Remembers(name, value []byte) bool {
	return IDs.counts(nil, value, m.Forgotten, m.horizon()) && !m.sectorHides(IDs, name, value)
}
