package statedb

import (
	"encoding/binary"
	"slices"
	"sort"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/storage/sortedrun"
)

// No pair of the History is ever looked up, replaced or deleted, and each is later than all that were saved before it.
// So that tree needs no hash table and no filters. A reader passes over the runs that are too old for it, any merge may
// leave out what has been trimmed, and a run that has been trimmed altogether goes without being read.

const (
	// timeBytes end the name of a Change. A logical time never needs the first to be 0xff, which would escape a zero.
	timeBytes = 7
	// historyRunShare of a History is the most that a merge of its files makes. So its files are merged only once it has a
	// thousand of full size, which an ordinary store does not reach within an hour.
	historyRunShare = 256
	// largeChangeBytes is the size from which a change has a page to itself.
	largeChangeBytes = 16 << 10
)

// worthMergingHistory reports whether some runs of a History should become one. That frees nothing, and only saves
// its readers some seeks. So a change is written to one file and stays there, unless the files are small and many.
// Copying large values again and again would cost far more memory and disk than any seeks are worth.
func worthMergingHistory(some, all total) bool {
	hasLargeValues := some.bytes >= some.pairs*largeChangeBytes
	return some.bytes <= DefaultTreeBytes || !hasLargeValues && some.bytes <= all.bytes/historyRunShare
}

// needsPass reports whether a wasteful tree is a History of more than one file's size. A merge of all its runs would
// give each file changes of every age, so that none could be dropped until the newest was trimmed.
func (c candidate) needsPass() bool {
	return c.tree == History && sum(c.files).bytes > c.store.fileBytes()
}

// changeName appends the name of a Change. Such names sort by key, and then by time.
func changeName(b []byte, key string, at command.LogicalTime) []byte {
	return binary.BigEndian.AppendUint64(escape(b, key), uint64(at)) // its first byte is the zero that ends the key
}

func timeOfChange(name []byte) command.LogicalTime {
	if len(name) <= timeBytes { // only a damaged snapshot has such a name
		return 0
	}
	return command.LogicalTime(binary.BigEndian.Uint64(name[len(name)-timeBytes-1:]))
}

// LastChange returns the time of the latest Change that the range stores, or zero.
func (r *Range) LastChange() command.LogicalTime {
	if r.lastChange == 0 {
		for _, l := range r.trees[History].current() {
			r.lastChange = max(r.lastChange, command.LogicalTimeOf(l.life))
		}
	}
	return r.lastChange
}

// Changes is part of a range's history as it stood at one moment. Any one goroutine may read it, and must.
type Changes struct {
	runs   []*sortedrun.Run
	bounds Bounds
	from   command.LogicalTime
}

// Changes captures those of a span's keys that are later than from.
// Those of its first key must be later than after, too. It does not wait for the disk.
func (r *Range) Changes(span keyspace.Span, from, after command.LogicalTime) *Changes {
	c := &Changes{bounds: History.Bounds(span), from: from}
	if span.Start != "" {
		c.bounds.Lower = changeName(nil, span.Start, max(from, after)+1)
	}
	if r.LastChange() <= from {
		return c
	}
	// A memtable is in order of time. If the runs have the sealed changes too, the merge gives each once.
	for _, m := range r.memtables(History) {
		recent := memtable{buffer: m.buffer, pairs: m.pairs}
		isLater := func(i int) bool { return timeOfChange(recent.key(recent.pairs[i])) > from }
		recent.pairs = recent.pairs[sort.Search(len(recent.pairs), isLater):]
		c.runs = append(c.runs, runsOf(recent.asLayer(History, c.bounds))...)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, l := range r.trees[History].current() {
		if l.life > from.Duration() {
			l.Ref()
			c.runs = append(c.runs, l.Run)
		}
	}
	return c
}

// Read passes visit the changes in order, as items of an ArchiveSweep, until it returns false. It must not keep their
// strings. Some may be too early, or trimmed: it is told of those too, so that it can bound its work.
func (c *Changes) Read(visit func(command.Item) bool) error {
	defer unref(c.runs)
	m := sortedrun.NewMergeSince(c.runs, c.bounds.Lower, c.bounds.Upper, c.from.Duration())
	for m.Next() && visit(command.Item{Key: keyOfName(m.Key), N: int64(timeOfChange(m.Key)), Value: wire.View(m.Value)}) {
	}
	return m.Close()
}

// dropTrimmed has a batch delete the oldest layers of the History, as far as nothing in them counts any more.
// That takes no room, however full the disk. The range must be locked.
func (r *Range) dropTrimmed(b *batch) {
	t := &r.trees[History]
	layers := t.current()
	kept := len(layers)
	for kept > 0 && !layers[kept-1].busy && layers[kept-1].life < r.forgotten[History] {
		kept--
	}
	if kept == len(layers) {
		return
	}
	r.drop(b, History, layers[kept:])
	if t.replace(kept, len(layers)); kept == 0 {
		t.garbage, t.splits, t.pass, t.passedBytes = 0, 0, pass{}, 0
	}
	t.endFinishedPass()
	r.stageFiles(b)
}

// HistorySpace is the disk space of a store's histories, by age.
type HistorySpace struct {
	Bytes int64
	trees [][]layer
}

// HistorySpace returns that of all the store's ranges. It does not wait.
func (s *Store) HistorySpace() (space HistorySpace) {
	s.mu.Lock()
	ranges := slices.Clone(s.ranges)
	s.mu.Unlock()
	for _, r := range ranges {
		if layers := r.trees[History].current(); len(layers) > 0 {
			space.Bytes, space.trees = space.Bytes+sum(layers).bytes, append(space.trees, layers)
		}
	}
	return space
}

// Fits estimates for how long before now, by cluster time, the changes fit in so many bytes.
func (s *HistorySpace) Fits(bytes int64, now time.Duration) time.Duration {
	const step = 250 * time.Millisecond
	return step * time.Duration(sort.Search(int(now/step), func(steps int) bool {
		return s.since(now-time.Duration(steps+1)*step) > float64(bytes)
	}))
}

// since estimates the bytes of the changes after a time. It takes each half of a layer to be spread evenly.
func (s *HistorySpace) since(t time.Duration) (bytes float64) {
	share := func(from, to time.Duration) float64 { return min(max(float64(to-t)/float64(to-from+1), 0), 1) }
	for _, layers := range s.trees {
		for i := range layers {
			l := &layers[i]
			bytes += float64(l.Bytes) * (share(l.shortLife, l.halfLife) + share(l.halfLife, l.life)) / 2
		}
	}
	return bytes
}

// WithoutHistory leaves that tree out of whatever is then read from the view.
func (v *View) WithoutHistory() *View { return v.without(History) }
