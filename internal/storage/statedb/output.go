package statedb

import (
	"cmp"
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/storage/page"
	"github.com/larchkv/larch/internal/storage/room"
	"github.com/larchkv/larch/internal/storage/sortedrun"
)

// output is a run that is being made for a tree. It is in memory unless it has been spilled.
type output struct {
	tree   Tree
	writer *sortedrun.Writer // nil once it is finished
	file   *sortedrun.File
	claim  *room.Claim // on which the file draws, if any
	keys   int64       // that the writer's filter suits, if it has one

	archive bool // see sortedrun.Writer

	newTagger func() Tagger // nil unless its files have tags
	tagger    Tagger        // of the present file

	fileBytes int64   // at which a file ends and the next begins, or zero
	files     []layer // those that have ended
	mostPairs int64   // of all its files together, or zero if that is not known
	mostBytes int64   // likewise, and roughly

	// These begin again with each file.
	added     int
	times     sample[time.Duration]
	ticks     sample[ticks.Tick]
	tickBytes int64
	latest    time.Duration // of the History

	stride int // of the samples
}

const (
	// drainBytes is how much an output gathers before it is worth writing.
	drainBytes = 64 << 10
	// timeSamples is about how many times a layer's halfLife is the median of.
	timeSamples = 16
	// archivePairs is the size from which the oldest run of the IDs is an archive. It has most of a window's
	// ids, and nearly every look-up is for a new id or a recent hold.
	archivePairs = 8 << 10
)

// newOutput begins a run of about so many pairs. The oldest run of the rows gets no filter:
// that would be a third as large as the rows, and a look-up that comes so far is mostly for a key that is there.
func newOutput(t Tree, oldest bool, pairs int64) *output {
	o := &output{tree: t, keys: pairs, stride: int(pairs/timeSamples + 1)}
	if oldest && t == Rows || t == History {
		o.keys = 0
	}
	o.archive = oldest && t == IDs && pairs > archivePairs
	o.beginFile()
	return o
}

// makeArchive must come before the first pair.
func (o *output) makeArchive() { o.archive, o.writer.Archive = true, true }

// layout returns how the tree's pages are packed.
func (t Tree) layout() page.Layout {
	return [trees]page.Layout{Rows: page.Rows, IDs: page.Names, Carts: page.Names, History: page.Changes}[t]
}

func (o *output) beginFile() {
	o.writer, o.added, o.tickBytes, o.latest = sortedrun.NewWriter(o.tree.layout(), o.keys), 0, 0, 0
	o.times, o.ticks = sample[time.Duration]{}, sample[ticks.Tick]{}
	o.writer.Archive = o.archive
	o.tagWith(o.newTagger)
}

func (o *output) add(key, value []byte) {
	o.writer.Add(key, value)
	if o.added++; o.tree.timestamped() {
		o.noteDate(key, value)
	}
}

// addFrom is add of a merge's pair: see sortedrun.Writer.AddFrom.
func (o *output) addFrom(in *sortedrun.Merge, follows bool) {
	o.writer.AddFrom(in, follows)
	if o.added++; o.tree.timestamped() {
		o.noteDate(in.Key, in.Value)
	}
}

// noteDate follows the adding of a pair to a timestamped tree.
func (o *output) noteDate(key, value []byte) {
	if o.tree == History {
		at := timeOfChange(key).Duration()
		o.times.add(at, o.stride)
		o.latest = max(o.latest, at)
		o.writer.NoteTimestamp(at)
		return
	}
	if o.tagger != nil {
		o.tagger.Tag(o.writer, key, value)
	}
	at, rest := SplitTimestamp(value)
	if o.tree == IDs && at == Forever {
		tick, _ := SplitTick(rest)
		o.ticks.add(tick, o.stride)
		o.tickBytes += int64(len(key) + len(value))
		at = 0 // it is no hold, so nobody looks for it among the recent pairs
	} else {
		o.times.add(at, o.stride)
	}
	if o.tree == IDs {
		o.writer.NoteTimestamp(at)
	}
}

// sample is the first of some dates, and every so many after it.
type sample[T cmp.Ordered] struct {
	dates []T
	skip  int // how many to pass over before the next is taken
}

func (s *sample[T]) add(date T, stride int) {
	if s.skip == 0 {
		s.dates, s.skip = append(slices.Grow(s.dates, max(1, timeSamples-len(s.dates))), date), stride
	}
	s.skip--
}

// quartiles returns zeros if there were no dates.
func (s *sample[T]) quartiles() (earliest, median, upper T) {
	if len(s.dates) == 0 {
		return earliest, median, upper
	}
	slices.Sort(s.dates)
	return s.dates[0], s.dates[len(s.dates)/2], s.dates[len(s.dates)*3/4]
}

// spillBytes is how much should gather before a spill.
func (o *output) spillBytes() int { return int(min(cmp.Or(o.fileBytes, drainBytes), drainBytes)) }

// spill writes what has gathered to the output's file, which it makes if need be.
func (o *output) spill(folder *sortedrun.Folder) (err error) {
	if o.claim != nil {
		err = o.claim.Spend(o.writer.Drainable())
	}
	if err == nil && o.file == nil {
		o.writer.ExpectedBytes = min(o.fileBytes, o.mostBytes-sum(o.files).bytes)
		o.file, err = folder.Create(o.writer)
	}
	if err == nil {
		err = o.file.Drain()
	}
	indexIsFull := o.keys > 0 && int64(o.added) > o.keys || o.writer.Postings() >= maxFilePostings
	isFull := o.writer.Drained() >= o.fileBytes || o.fileBytes < drainBytes || indexIsFull
	if err == nil && o.fileBytes > 0 && isFull {
		err = o.endFile()
	}
	return err
}

func (o *output) endFile() error {
	made, err := o.finish()
	if err == nil {
		if o.files = made; o.mostPairs > 0 { // the last file needs only a small filter
			o.keys = min(o.keys, max(o.mostPairs-sum(made).pairs, 1))
		}
		o.beginFile()
	}
	return err
}

// finish returns the output as layers, or as none if it is empty. Only one that has been spilled can fail, and must
// then be abandoned.
func (o *output) finish() (made []layer, err error) {
	var l layer
	writer, file := o.writer, o.file
	o.writer, o.file = nil, nil
	switch {
	case o.added == 0:
		made, o.files = o.files, nil
		return made, nil
	case file == nil:
		l.Run = writer.InMemory()
	default:
		if o.tagger != nil {
			writer.SetNote(o.tagger.Note())
		}
		l.Run, err = file.Finish()
		if err != nil {
			return nil, err
		}
	}
	l.setSize(l.Summary)
	l.shortLife, l.halfLife, l.life = o.times.quartiles()
	_, l.halfTick, l.lateTick = o.ticks.quartiles()
	l.tickBytes, l.life = o.tickBytes, max(l.life, o.latest)
	made, o.files = append([]layer{l}, o.files...), nil
	return made, nil
}

func (o *output) abandon() {
	if o.file != nil {
		o.file.Abandon()
	}
	unref(runsOf(o.files))
	o.file, o.files = nil, nil
}
