package sortedrun

import (
	"math"
	"math/bits"
	"sort"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/storage/bufferpool"
	"github.com/larchkv/larch/internal/storage/page"
)

// Stack is the runs of one tree, newest first, laid out for look-ups. It has their filters side by side, where
// through the runs each would be three cache misses away. A Stack never changes, and holds no references.
type Stack struct {
	recent *RecentKeys // may be nil
	// serials has the Serial of each of the newest levels, as that table counts, and then a zero. They never rise.
	serials    []uint32
	levels     []level
	members    []member
	filters    []Filter // of each member
	heads      []head   // of the first key of each member that shares a level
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
	from, to   int32  // among the members
	skip       uint16 // how many bytes all its keys share, if it has several members
	hasFilters bool
}

// head is the sixteen bytes of a key that follow a level's skip, as a number. Eight would not tell the files of a
// store's ids apart, since "cart/" and "gtin/" come before their digits.
type head struct{ high, low uint64 }

func (l *level) headOf(key []byte) head {
	return head{wordAt(key, int(l.skip)), wordAt(key, int(l.skip)+8)}
}

// isBelow returns one if h is less than other, and otherwise zero.
func (h head) isBelow(other head) uint64 {
	_, borrow := bits.Sub64(h.low, other.low, 0)
	_, borrow = bits.Sub64(h.high, other.high, borrow)
	return borrow
}

// member is a run, with what it had in memory when the Stack was made. If rd is nil, it had nothing.
type member struct {
	locator
	frames bufferpool.Frames // of the table
	table  *bufferpool.Table // nil if the buffer pool does not take its pages
	run    *Run
	rd     *reader
	inFile bool
}

// memberFor returns the place of the only member of a level that can have a key.
func (s *Stack) memberFor(l *level, key []byte) int32 {
	if l.to-l.from == 1 {
		return l.from
	}
	// That is the first member which does not begin above the key. If the key differs within the skip, none has it.
	heads, sought, place := s.heads[l.from:l.to], l.headOf(key), uint64(0)
	for count := uint64(len(heads)); count > 1; count -= count / 2 {
		place += count / 2 & -sought.isBelow(heads[place+count/2-1]) // no branch to mispredict
	}
	if heads[place] != sought {
		return l.from + int32(place)
	}
	tied := s.members[l.from+int32(place) : l.to]
	return l.to - int32(len(tied)) + int32(sort.Search(len(tied)-1, func(i int) bool {
		return tied[i].run.Extent().First <= string(key)
	}))
}

// AppendRunsWithin appends, newest first, the runs that may have keys from lower up to upper, which is no bound if it is
// empty. Its cost follows the levels, however many files each has. It reads no index, and so needs no Section.
func (s *Stack) AppendRunsWithin(runs []*Run, lower, upper []byte) []*Run {
	for i := range s.levels {
		l := &s.levels[i]
		highest := l.from
		if len(upper) > 0 {
			highest = s.memberNear(l, upper)
		}
		for place, lowest := highest, s.memberNear(l, lower); place <= lowest; place++ {
			runs = append(runs, s.members[place].run)
		}
	}
	return runs
}

// memberNear is memberFor of a key that may lie beyond either end of the level, and then gives the member at that end.
func (s *Stack) memberNear(l *level, key []byte) int32 {
	if l.to-l.from == 1 {
		return l.from
	}
	switch shared := s.members[l.from].run.Extent().First[:l.skip]; {
	case strings.HasPrefix(wire.View(key), shared):
		return s.memberFor(l, key)
	case string(key) < shared:
		return l.to - 1
	}
	return l.from
}

// addHeads completes a level of several members.
func (s *Stack) addHeads(l *level) {
	if s.heads == nil {
		s.heads = make([]head, len(s.members))
	}
	lowest, highest := s.members[l.to-1].run.Extent().First, s.members[l.from].run.Extent().Last
	l.skip = uint16(min(page.Shared(wire.ViewBytes(lowest), wire.ViewBytes(highest)), math.MaxUint16))
	for i := l.from; i < l.to; i++ {
		s.heads[i] = l.headOf(wire.ViewBytes(s.members[i].run.Extent().First))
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
func (f *Folder) NewStack(c *StackCache, source any, runs []*Run, recency Recency) *Stack {
	s := &Stack{folder: f, source: source, members: make([]member, len(runs)), levels: make([]level, 0, len(runs))}
	s.filters, s.generation = make([]Filter, len(runs)), f.generation.Load()
	var above *Extent
	for i, r := range runs {
		m, extent := &s.members[i], r.Extent()
		m.run, m.inFile = r, r.InFile()
		if rd, err := r.open(false); err == nil && rd.pages() > 0 {
			m.rd, s.filters[i], m.locator = rd, rd.filter, *rd.locatorOfPages()
		}
		if table := r.table.Load(); table != nil {
			m.table, m.frames = table, table.Frames
		}
		if continuesLevel := above != nil && extent != nil && extent.Last < above.First; !continuesLevel {
			s.levels = append(s.levels, level{from: int32(i)})
		}
		l := &s.levels[len(s.levels)-1]
		l.to, l.hasFilters = int32(i+1), l.hasFilters || len(s.filters[i]) > 0
		above = extent
	}
	for i := range s.levels {
		if l := &s.levels[i]; l.to-l.from > 1 {
			s.addHeads(l)
		}
	}
	s.addSerials(recency)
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
