package sortedrun

import (
	"sync"
	"sync/atomic"

	"github.com/larchkv/larch/internal/storage/bufferpool"
)

// Stack is the runs of one tree, newest first, laid out for look-ups. It has their filters side by side, where
// through the runs each would be three cache misses away. A Stack never changes, and holds no references.
type Stack struct {
	levels     []level
	members    []member
	bounds     []byte // the first keys of the members that share a level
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
}

// member is a run, with what it had in memory when the Stack was made. If rd is nil, it had nothing.
type member struct {
	filter             Filter
	boundFrom, boundTo int32
	locator
	frames             bufferpool.Frames // of the table
	table              *bufferpool.Table // nil if the buffer pool does not take its pages
	run                *Run
	rd                 *reader
	inFile, hasLocator bool
}

// memberFor returns the only member of a level that can have a key.
func (s *Stack) memberFor(l *level, key []byte) *member {
	low, high := l.from, l.to-1
	for low < high {
		middle := (low + high) / 2
		if m := &s.members[middle]; string(s.bounds[m.boundFrom:m.boundTo]) <= string(key) {
			high = middle
		} else {
			low = middle + 1
		}
	}
	return &s.members[low]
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
			m.rd, m.filter = rd, rd.filter
			// A follower's audit has an index for only a few hundred look-ups, which would not repay a locator.
			if m.hasLocator = !m.inFile || r.IsServed(); m.hasLocator {
				m.locator = *rd.locatorOfPages()
			}
		}
		if table := r.table.Load(); table != nil {
			m.table, m.frames = table, table.Frames
		}
		if continuesLevel := above != nil && extent != nil && extent.Last < above.First; continuesLevel {
			before, l := &s.members[i-1], &s.levels[len(s.levels)-1]
			before.boundFrom, before.boundTo = int32(len(s.bounds)), int32(len(s.bounds)+len(above.First))
			s.bounds = append(s.bounds, above.First...)
			l.filter, l.to = nil, l.to+1
		} else {
			s.levels = append(s.levels, level{m.filter, int32(i), int32(i + 1)})
		}
		above = extent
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
