package sortedrun

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/storage/bufferpool"
	"github.com/larchkv/larch/internal/storage/page"
)

// Stack is the runs of one tree, newest first, laid out for look-ups. It has their filters side by side, where
// through the runs each would be three cache misses away. A Stack never changes, and holds no references.
type Stack struct {
	levels     []level
	members    []member
	parts      []part // one for each of the members that share a level
	folder     *Folder
	source     any         // identifies the list of runs
	stale      atomic.Bool // a member has come into memory since the Stack was made
	generation uint64      // the folder's, from before any member's index was taken
}

// isCurrent reports whether a Stack may be used, and is worth using.
func (s *Stack) isCurrent() bool {
	return s.generation == s.folder.generation.Load() && !s.stale.Load()
}

// level is consecutive runs that have no key in common, each with its keys below those of the one before, as the
// files of a large run have. A look-up asks only one of them.
type level struct {
	filter   Filter // of the only member, if there is just one
	from, to int32  // among the members
	// These are for a level of several members.
	firstPart  int32
	skip       uint16 // how many bytes all its keys share
	hasFilters bool
}

// part is what it takes to choose a member of a level, and to test its filter.
type part struct {
	head   uint64 // the eight bytes of its first key that follow the level's skip
	filter Filter
}

// member is a run, with what it had in memory when the Stack was made. If rd is nil, it had nothing.
type member struct {
	filter Filter
	locator
	frames bufferpool.Frames // of the table
	table  *bufferpool.Table // nil if the buffer pool does not take its pages
	run    *Run
	rd     *reader
	inFile bool
}

// placeIn returns the place, within a level, of the only member that can have a key.
func (s *Stack) placeIn(l *level, key []byte) int32 {
	low, high := int32(0), l.to-l.from-1
	if low == high {
		return 0
	}
	head := wordAt(key, int(l.skip)) // if the key differs sooner, no member has it
	for low < high {
		middle := (low + high) / 2
		first := s.parts[l.firstPart+middle].head
		if first < head || first == head && s.members[l.from+middle].run.Extent().First <= string(key) {
			high = middle
		} else {
			low = middle + 1
		}
	}
	return low
}

// addParts completes a level of several members.
func (s *Stack) addParts(l *level) {
	members := s.members[l.from:l.to]
	lowest, highest := members[len(members)-1].run.Extent().First, members[0].run.Extent().Last
	skip := min(page.Shared(wire.ViewBytes(lowest), wire.ViewBytes(highest)), math.MaxUint16)
	l.firstPart, l.skip = int32(len(s.parts)), uint16(skip)
	s.parts = slices.Grow(s.parts, len(members))
	for i := range members {
		m := &members[i]
		s.parts = append(s.parts, part{wordAt(wire.ViewBytes(m.run.Extent().First), skip), m.filter})
		l.hasFilters = l.hasFilters || len(m.filter) > 0
	}
}

// StackCache keeps a tree's Stack from one look-up to the next. The zero StackCache is empty.
//
// A Stack keeps its indexes in memory, whatever their folder decides. So the folder empties all StackCaches every few
// seconds, and sooner if it has evicted much. A busy tree makes its Stack again in microseconds; an idle one has none.
type StackCache struct {
	stack  atomic.Pointer[Stack]
	listed atomic.Bool // by the folder, which will empty it
}

// Peek returns whatever Stack is kept, for the caller to prefetch.
func (c *StackCache) Peek() *Stack { return c.stack.Load() }

// Drop empties the cache.
func (c *StackCache) Drop() { c.stack.Store(nil) }

// Of returns the Stack that was made for a source, or nil if another must be made.
func (c *StackCache) Of(source any) *Stack {
	if s := c.stack.Load(); s != nil && s.source == source && s.isCurrent() {
		return s
	}
	return nil
}

// NewStack makes a Stack of runs, newest first, and keeps it in c. The same source must always mean the same runs.
func (f *Folder) NewStack(c *StackCache, source any, runs []*Run) *Stack {
	s := &Stack{folder: f, source: source, members: make([]member, len(runs)), levels: make([]level, 0, len(runs))}
	s.generation = f.generation.Load()
	var above *Extent
	for i, r := range runs {
		m, extent := &s.members[i], r.Extent()
		m.run, m.inFile = r, r.InFile()
		if rd, err := r.open(false); err == nil && rd.pages() > 0 {
			m.rd, m.filter, m.locator = rd, rd.filter, *rd.locatorOfPages()
		}
		if table := r.table.Load(); table != nil {
			m.table, m.frames = table, table.Frames
		}
		if continuesLevel := above != nil && extent != nil && extent.Last < above.First; continuesLevel {
			l := &s.levels[len(s.levels)-1]
			l.filter, l.to = nil, l.to+1
		} else {
			s.levels = append(s.levels, level{filter: m.filter, from: int32(i), to: int32(i + 1)})
		}
		above = extent
	}
	for i := range s.levels {
		if l := &s.levels[i]; l.to-l.from > 1 {
			s.addParts(l)
		}
	}
	if c.stack.Store(s); !c.listed.Swap(true) {
		f.stacks.add(c)
	}
	return s
}

// stackCaches lists those of a folder that are not empty.
type stackCaches struct {
	mu     sync.Mutex
	filled []*StackCache
}

func (s *stackCaches) add(c *StackCache) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.filled = append(s.filled, c)
}

func (s *stackCaches) empty() {
	s.mu.Lock()
	filled := s.filled
	s.filled = nil
	s.mu.Unlock()
	for _, c := range filled {
		c.listed.Store(false)
		c.Drop()
	}
}
