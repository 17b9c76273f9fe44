package sortedrun

import (
	"math/bits"
	"time"
	"unsafe"

	"github.com/larchkv/larch/internal/base/epoch"
	"github.com/larchkv/larch/internal/storage/bufferpool"
	"github.com/larchkv/larch/internal/storage/page"
	"github.com/larchkv/larch/internal/sys/prefetch"
)

// Lookup is the search for one key in a Stack.
type Lookup struct {
	Stack *Stack // if it is nil, Find leaves the Lookup alone
	Key   []byte
	Hash  uint64
	// Since, unless it is zero, says that a value with an earlier timestamp is as good as none.
	Since time.Duration

	// Value is that of the newest run that has the key, and is empty if none has. It is valid until the next Find.
	Value []byte
	Err   error
}

// Finder makes look-ups, for one goroutine at a time. The zero Finder is ready for use.
//
// A look-up is a chain of about ten reads of memory, nearly all of which miss the processor's caches. So a Finder takes
// many look-ups through each link together, and prefetches the next link of each, so that they wait at the same time.
type Finder struct {
	// MaxCopiedBytes, unless it is zero, bounds the values that one Find copies. Further ones end with ErrWouldWait.
	MaxCopiedBytes int

	searches [together]search
	active   []*search // those that are under way, and then, up to its capacity, the others
	reader   epoch.Reader

	begun, pageReads uint64 // in this Find, which adds them to its folder's counts as it ends

	values  []byte // copies of those that were found in memory that will not last
	small   [16]byte
	buffer  []byte // for a page that is read from its file
	indexer page.Indexer
	// lastRead is the page that this Find has read last. Neighbouring keys, such as ids that count up, all miss it together.
	lastRead readPage
}

type readPage struct {
	run    *Run
	number int
	data   []byte
}

const (
	// together is about how many misses it takes to keep a core's memory system busy.
	together = 32
	// maxPrefetchBytes bounds what is prefetched of anything that may be large.
	maxPrefetchBytes = 1024
	// maxPrefetchFilters of a Stack are those of its runs in memory and of its small files.
	maxPrefetchFilters = 8
	// windowLevels is how many filters a search tests together.
	windowLevels = 8
	// maxKeptValueBytes bounds the buffer that a Finder keeps for values.
	maxKeptValueBytes = 256 << 10
)

// search is a Lookup that is under way.
type search struct {
	*Lookup // nil once it has ended
	probe   Probe
	bucket  *bucket // of the Stack's RecentKeys, until it has been read

	// The search tests the filters of the levels from window up to windowEnd together. The arrays have a place for each.
	window, windowEnd int
	members           [windowLevels]int32       // that can have the key, where the level has filters
	words             [windowLevels]*filterWord // of their filters, while untested is set
	untested          bool
	admitted          uint32 // has a bit for each place whose filter admits the key, until that level has been asked

	level  int     // that is being asked
	member *member // likewise

	// The search is at a node of the member's locator, whose pages begin with page. At height zero, it has its page.
	node, height, page int

	frame    bufferpool.Frame
	block    page.Block
	inMemory bool // block has whatever the member has of the key
}

// Find gives each Lookup its Value or its Err. All the Stacks must be of one folder.
// Unless wait is set, a look-up that needs the disk ends with ErrWouldWait, and the read of its page is begun.
func (f *Finder) Find(lookups []Lookup, wait bool) {
	if f.values = f.values[:0]; cap(f.values) > maxKeptValueBytes {
		f.values = nil
	}
	if f.active == nil {
		f.active = make([]*search, together)
		for i := range f.active {
			f.active[i] = &f.searches[i]
		}
		f.active = f.active[:0]
	}
	var folder *Folder
	// A search that a filter has misled goes on to its next run beside the new ones.
	for lookups = f.begin(lookups); len(f.active) > 0; lookups = f.begin(lookups) {
		folder = f.active[0].Stack.folder
		pool := folder.pool
		f.chooseRuns()
		if f.dropEnded(); len(f.active) == 0 {
			continue
		}
		f.locatePages()
		section := pool.Readers.Enter(&f.reader)
		f.findBlocks(pool)
		f.searchBlocks()
		section.Leave()
		for _, s := range f.active {
			if !s.inMemory {
				f.searchFile(s, wait)
			}
		}
		f.dropEnded()
	}
	f.lastRead = readPage{}
	if folder != nil {
		folder.lookups.Add(f.begun)
		folder.pageReads.Add(f.pageReads)
		f.begun, f.pageReads = 0, 0
	}
}

// begin starts as many look-ups as there is room for, and returns the rest.
func (f *Finder) begin(lookups []Lookup) (rest []Lookup) {
	for ; len(lookups) > 0 && len(f.active) < together; lookups = lookups[1:] {
		if l := &lookups[0]; l.Stack != nil {
			l.Value, l.Err = nil, nil
			f.begun++
			f.active = f.active[:len(f.active)+1]
			s := f.active[len(f.active)-1]
			s.Lookup, s.probe, s.window, s.windowEnd, s.admitted = l, NewProbe(l.Hash), 0, 0, 0
			if recent := l.Stack.recent; recent != nil {
				s.bucket = recent.bucket(ShortHash(l.Hash))
				prefetch.Read(s.bucket)
			} else {
				prefetch.Slice(l.Stack.levels)
				prefetch.Slice(l.Stack.filters[:min(len(l.Stack.filters), maxPrefetchFilters)])
			}
		}
	}
	for _, s := range f.active {
		if s.bucket != nil {
			s.skipNewerLevels()
		}
	}
	return lookups
}

// skipNewerLevels passes over the levels that were begun after the key was last added. If the next one most likely has
// the key, it is admitted without a test.
func (s *search) skipNewerLevels() {
	serial, isLikely := s.bucket.latest(tagOf(ShortHash(s.Hash)))
	s.bucket, s.windowEnd = nil, s.Stack.levelsAfter(serial)
	if isLikely && s.windowEnd < len(s.Stack.levels) {
		s.window, s.windowEnd, s.admitted = s.windowEnd, s.windowEnd+1, 1
		s.members[0] = s.Stack.memberFor(&s.Stack.levels[s.window], s.Key)
	}
}

// dropEnded takes the searches that have ended out of the active ones. They keep no pointer to any run.
func (f *Finder) dropEnded() {
	kept := 0
	for i, s := range f.active {
		if s.Lookup == nil {
			s.member, s.block.Pairs = nil, nil
			continue
		}
		f.active[i], f.active[kept] = f.active[kept], s
		kept++
	}
	f.active = f.active[:kept]
}

// chooseRuns takes each search to its next run whose filter admits the key. If there is none, the search ends.
func (f *Finder) chooseRuns() {
	for testing := true; testing; {
		testing = false
		for _, s := range f.active {
			if s.needsWindow() {
				s.openWindow()
				testing = true
			}
		}
		for _, s := range f.active {
			if s.untested {
				s.testWindow()
			}
		}
	}
	for _, s := range f.active {
		if s.admitted == 0 {
			s.Lookup = nil
			continue
		}
		place := bits.TrailingZeros32(s.admitted)
		s.admitted &^= 1 << place
		s.level = s.window + place
		member := s.members[place]
		if l := &s.Stack.levels[s.level]; !l.hasFilters {
			member = s.Stack.memberFor(l, s.Key)
		}
		s.member = &s.Stack.members[member]
		prefetch.Read(s.member)
	}
}

func (s *search) needsWindow() bool { return s.admitted == 0 && s.windowEnd < len(s.Stack.levels) }

// noFilter stands for the word of a run that has no filter, and so admits every key.
var noFilter = filterWord{0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff}

// openWindow moves on to the next levels, and prefetches the key's word of each one's filter.
func (s *search) openWindow() {
	stack := s.Stack
	s.window, s.windowEnd, s.untested = s.windowEnd, min(s.windowEnd+windowLevels, len(stack.levels)), true
	for place := range s.windowEnd - s.window {
		s.words[place] = &noFilter
		if l := &stack.levels[s.window+place]; l.hasFilters {
			s.members[place] = stack.memberFor(l, s.Key)
			if filter := stack.filters[s.members[place]]; len(filter) > 0 {
				s.words[place] = filter.word(s.probe)
				prefetch.Read((*byte)(unsafe.Pointer(s.words[place]))) // indexing would load the word, to check for nil
			}
		}
	}
}

func (s *search) testWindow() {
	for place := range s.windowEnd - s.window {
		var admits uint32
		if s.words[place].admits(s.probe) {
			admits = 1
		}
		s.admitted |= admits << place
	}
	s.words, s.untested = [windowLevels]*filterWord{}, false // so as not to keep the runs in memory
}

// locatePages takes each search down its run's locator.
func (f *Finder) locatePages() {
	tallest := 0
	for _, s := range f.active {
		m := s.member
		s.node, s.height, s.page = 0, m.height, 0
		if tallest = max(tallest, s.height); s.height > 0 {
			prefetch.Read(&m.nodes[0])
		}
		if !m.inFile {
			prefetch.Read(m.rd)
		}
	}
	for height := tallest; height > 0; height-- {
		for _, s := range f.active {
			if s.height == height {
				s.descend()
			}
		}
	}
}

// descend moves to a child of the search's node, and prefetches what will be read of that.
func (s *search) descend() {
	m := s.member
	n := &m.nodes[s.node]
	place, tied := n.child(s.Key)
	if tied {
		place = n.breakTie(&m.rd.index, s.Key, place, s.height, s.page)
	}
	s.height--
	s.node, s.page = int(n.firstChild)+place, s.page+place<<(s.height*fanOutBits)
	switch {
	case s.height > 0:
		prefetch.Read(&m.nodes[s.node])
	case m.frames != nil:
		prefetch.Read(&m.frames[s.page])
	default:
		m.rd.prefetchEntry(s.page)
	}
}

// findBlocks gives each search whose page is in memory the part of it that must be read.
//
// Invariant: no value is taken from a page that has not just passed its checksum. Pages stay in memory for days, and a
// leader answers from its own alone.
func (f *Finder) findBlocks(pool *bufferpool.Pool) {
	for _, s := range f.active {
		m := s.member
		s.frame, s.inMemory = 0, false
		switch {
		case m.rd == nil:
		case !m.inFile:
			s.block, s.inMemory = page.Block{Pairs: m.rd.data[m.rd.offset(s.page):m.rd.offset(s.page+1)]}, true
			s.prefetchBlock()
		case m.frames != nil:
			if s.frame = m.frames.Of(s.page); s.frame != 0 {
				pool.Prefetch(s.frame, maxPrefetchBytes)
				m.rd.prefetchEntry(s.page)
			}
		}
		if mustRead := m.rd != nil && m.inFile && s.frame == 0; mustRead {
			prefetch.Read(m.rd)
			prefetch.Read(m.run)
		}
	}
	for _, s := range f.active {
		if s.frame != 0 {
			if pooled := pool.Page(s.frame); s.member.rd.endsWithPage(pooled, s.page) { // or it is read from its file
				s.block, s.inMemory = page.Narrow(pooled, s.Key), true
			}
		} else if m := s.member; m.rd != nil && m.inFile {
			m.rd.prefetchEntry(s.page)
			prefetch.Bytes(m.rd.first)
			prefetch.Bytes(m.rd.last)
			prefetch.Bytes(m.rd.prefix)
			prefetch.Read(m.run.descriptor.Load())
			prefetch.Read(m.table)
		}
	}
}

// prefetchEntry asks for what says where a page begins and ends.
func (x *index) prefetchEntry(page int) {
	prefetch.Bytes(x.entries[max(page-1, 0)*entryBytes : (page+1)*entryBytes])
}

func (s *search) prefetchBlock() {
	prefetch.Bytes(s.block.Pairs[:min(len(s.block.Pairs), maxPrefetchBytes)])
}

// searchBlocks ends the searches whose blocks have their keys.
func (f *Finder) searchBlocks() {
	for _, s := range f.active {
		if !s.inMemory {
			continue
		}
		if m := s.member; !m.inFile {
			if s.Err = m.run.verify(m.rd, s.page, s.block.Pairs); s.Err != nil {
				s.Lookup = nil
				continue
			}
		}
		if value, found := s.block.Find(s.Key, f.small[:]); found {
			f.end(s, value, s.frame == 0)
		}
	}
}

// end gives a search its value. pageLasts says that the page is in memory that stays as it is until the next Find.
func (f *Finder) end(s *search, value []byte, pageLasts bool) {
	switch mayBeInScratch := len(value) <= len(f.small); {
	case pageLasts && !mayBeInScratch:
	case f.MaxCopiedBytes > 0 && len(f.values) >= f.MaxCopiedBytes:
		value, s.Err = nil, ErrWouldWait
	default:
		f.values = append(f.values, value...)
		value = f.values[len(f.values)-len(value) : len(f.values) : len(f.values)]
	}
	s.Value = value
	s.Lookup = nil
}

// searchFile reads a search's page from its file, and ends the search if that has the key or cannot be read.
func (f *Finder) searchFile(s *search, wait bool) {
	data, err := f.readPage(s, wait)
	if err != nil {
		s.Err = err
		s.Lookup = nil
	} else if value, found := page.Find(data, s.Key, f.small[:]); found {
		f.end(s, value, len(data) > len(f.buffer))
	}
}

// readPage returns a search's page, verified, and offers it to the buffer pool.
// It returns nil if the index shows that the page is not worth reading.
func (f *Finder) readPage(s *search, wait bool) (data []byte, err error) {
	m, number := s.member, s.page
	r, rd, table := m.run, m.rd, m.run.table.Load()
	if rd == nil {
		if rd, err = r.open(wait); err != nil {
			return nil, err
		}
		number, _ = rd.locate(s.Key)
	}
	if hasMoreInMemory := m.rd == nil || table != m.table; hasMoreInMemory {
		s.Stack.stale.Store(true)
	}
	if untested := m.rd == nil; untested && !rd.filter.MayHold(s.probe) || !rd.spans(s.Key) {
		return nil, nil
	}
	// An early value in any run but the oldest must be found, since it may hide a late one.
	if isOldest := s.level == len(s.Stack.levels)-1; isOldest && rd.allBefore(number, s.Since) {
		return nil, nil
	}
	if f.lastRead.run == r && f.lastRead.number == number {
		return f.lastRead.data, nil
	}
	f.lastRead = readPage{}
	if f.buffer == nil {
		f.buffer = make([]byte, 2*maxPageBytes)
	}
	f.pageReads++
	if data, err = r.readPage(rd, number, f.buffer, wait); err != nil {
		return nil, err
	}
	f.lastRead = readPage{r, number, data}
	if table != nil && table.Admits(number) && r.folder.pool.Takes(len(data)) {
		table.Offer(number, f.indexer.Directory(data), data)
	}
	return data, nil
}
