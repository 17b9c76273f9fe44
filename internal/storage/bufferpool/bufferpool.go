// Package bufferpool keeps pages of immutable files in memory of its own, outside the Go heap and in huge pages.
//
// A reader finds a page by one load from its file's Table. It takes no lock, makes no system call, writes to nothing
// that another core reads, and can never fault on a disk, as it could in a mapped file.
//
// The memory is a log of segments. Pages are appended to the open segment, and space comes back a segment at a time:
// by copying out the live pages of one that has enough dead ones, or else by evicting the oldest. A busy page that is
// evicted is soon read again, so it costs a few misses for each turn of the log, and readers need keep no statistics.
//
// Each Class of pages has a log of its own, so that those which are seldom read twice cannot wash the others out.
//
// A segment is reused only after every reader that could have found a page in it has left its epoch.Section.
package bufferpool

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/larchkv/larch/internal/base/epoch"
	"github.com/larchkv/larch/internal/sys/hugepages"
	"github.com/larchkv/larch/internal/sys/prefetch"
)

const (
	// Each frame, which is a header and a page, begins at a multiple of unitBytes.
	unitBytes, headerBytes = 16, 8
	// MaxBytes is the largest pool that a Frame can address.
	MaxBytes = unitBytes<<32 - maxSegmentBytes

	// A header has a page's size in 16 bits, its number in 24, and the id of its Table in 24.
	maxPageBytes, maxNumber = 1<<16 - 1, 1<<24 - 1

	minSegmentBytes, maxSegmentBytes = 4 << 10, hugepages.Bytes
	// reserveShare of the limit is what Maintain frees for new pages. So it bounds how fast they replace old ones.
	reserveShare = 64
	// A segment is cleaned, and not evicted, if one part in cleanShare of it is dead.
	cleanShare = 8
	// pagesPercent of a full pool is about what its pages take, without their headers and directories.
	pagesPercent = 92
	// spareSegments are kept free for the pages that cleaning moves.
	spareSegments = 1
)

// Class says which pages are evicted first. Each class has the room that the earlier ones leave.
type Class uint8

const (
	// Busy pages are read many times a minute.
	Busy Class = iota
	// Lasting pages are read again and again, but each only now and then.
	Lasting
	// Passing pages are mostly read again at once, or never.
	Passing

	classes
)

// leastShares has, for each class that gives way to others, the part of the pool that it can always have.
var leastShares = [classes]int{Lasting: 8, Passing: 64}

// Pool is a bounded amount of memory, of which only what has been needed is resident.
type Pool struct {
	// Readers is the domain in whose Sections Frames may be found and read.
	Readers epoch.Domain

	memory       []byte
	segmentBytes int
	_            [64]byte // every reader looks at the above, and none at the rest

	residentBytes atomic.Int64
	demandBytes   [classes]atomic.Int64 // the size of the open Tables' files
	offered       atomic.Bool           // a page has been offered since the last Maintain
	crowded       [classes]atomic.Bool  // a new page of the Class would evict another, as of the last Maintain

	// missed has fingerprints of the latest pages that were not admitted. Each has one place, by its hash.
	missed []atomic.Uint32

	// upkeep is held by whoever cleans, evicts, populates or releases a segment. It is taken before mu.
	upkeep sync.Mutex
	limit  int        // of resident segments
	absent []*segment // those that are not resident

	mu       sync.Mutex
	segments []segment
	logs     [classes][]*segment // those that have frames, oldest first. The last of each is open.
	free     []*segment          // those that are resident and empty
	tables   []*Table            // by id
	freeIDs  []uint32
}

type segment struct {
	class      Class
	start      int // in the pool's memory
	used, live int // the bytes of all its frames, and of those that a Table still has
}

// New returns a pool that can grow to about maxBytes, which is also its first limit.
func New(maxBytes int64) *Pool {
	maxBytes = min(maxBytes, MaxBytes)
	p := &Pool{segmentBytes: min(max(1<<bits.Len64(uint64(maxBytes/256)), minSegmentBytes), maxSegmentBytes)}
	p.limit = int(maxBytes) / p.segmentBytes
	p.memory = hugepages.Reserve(p, p.limit*p.segmentBytes, p.segmentBytes == maxSegmentBytes)
	const leastMissed, bytesPerMissed = 256, 128 << 10
	p.missed = make([]atomic.Uint32, leastMissed+maxBytes/bytesPerMissed)
	p.segments = make([]segment, p.limit)
	for i := range slices.Backward(p.segments) {
		p.segments[i].start = i * p.segmentBytes
		p.absent = append(p.absent, &p.segments[i])
	}
	return p
}

// ResidentBytes is the memory that the pool takes now.
func (p *Pool) ResidentBytes() int64 { return p.residentBytes.Load() }

// DemandBytes is about the memory that would hold all the Busy and Lasting pages of the open Tables.
func (p *Pool) DemandBytes() int64 {
	return (p.demandBytes[Busy].Load() + p.demandBytes[Lasting].Load()) * 9 / 8
}

// Frame is where a page lies in its pool, or zero if it is not there.
type Frame uint32

func frameAt(offset int) Frame { return Frame(offset/unitBytes + 1) }

func (f Frame) offset() int { return int(f-1) * unitBytes }

func frameBytes(pageBytes int) int {
	return (headerBytes + pageBytes + unitBytes - 1) &^ (unitBytes - 1)
}

// Prefetch has the processor begin to load the first bytes of a frame's page.
func (p *Pool) Prefetch(f Frame, bytes int) {
	frame := p.memory[f.offset():]
	prefetch.Bytes(frame[:min(headerBytes+bytes, len(frame))])
}

// Page returns a frame's page. It is valid within the Section in which the frame was found.
func (p *Pool) Page(f Frame) []byte {
	frame := p.memory[f.offset():]
	end := headerBytes + int(binary.LittleEndian.Uint16(frame))
	return frame[headerBytes:end:end]
}

// Table is the pages that a pool has of one file.
type Table struct {
	Frames
	pool      *Pool
	id        uint32
	fileBytes int64
	class     Class
	closed    bool // the pool's lock guards it
}

// Frames has the Frame of each of a file's pages. Only the holder of the pool's lock changes them.
type Frames []atomic.Uint32

// Of returns a page's Frame. The caller must be in a Section, if it is to read the page.
func (f Frames) Of(page int) Frame { return Frame(f[page].Load()) }

// NewTable returns an empty Table, for a file that has so many pages of so many bytes in all.
func (p *Pool) NewTable(class Class, pages int, fileBytes int64) *Table {
	t := &Table{Frames: make(Frames, pages), pool: p, class: class, fileBytes: fileBytes}
	p.demandBytes[class].Add(fileBytes)
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.freeIDs) == 0 {
		p.freeIDs, p.tables = append(p.freeIDs, uint32(len(p.tables))), append(p.tables, nil)
	}
	t.id = pop(&p.freeIDs)
	p.tables[t.id] = t
	return t
}

// Class returns that of the table's pages.
func (t *Table) Class() Class { return t.class }

func pop[T any](stack *[]T) T {
	top := (*stack)[len(*stack)-1]
	*stack = (*stack)[:len(*stack)-1]
	return top
}

// Close gives up the table's pages, and must be called once. The table may still be used, and stays empty.
func (t *Table) Close() {
	const ahead = 16 // each header is a cache miss
	p := t.pool
	p.demandBytes[t.class].Add(-t.fileBytes)
	p.mu.Lock()
	defer p.mu.Unlock()
	for page := range t.Frames {
		if page+ahead < len(t.Frames) && t.Of(page+ahead) != 0 {
			p.Prefetch(t.Of(page+ahead), 0)
		}
		if f := t.Of(page); f != 0 {
			p.segments[f.offset()/p.segmentBytes].live -= frameBytes(len(p.Page(f)))
			t.Frames[page].Store(0)
		}
	}
	t.closed, p.tables[t.id], p.freeIDs = true, nil, append(p.freeIDs, t.id)
}

// Takes reports whether a page of that size can be in the pool at all.
func (p *Pool) Takes(pageBytes int) bool { return pageBytes <= min(maxPageBytes, p.segmentBytes/2) }

// Admits is told that a page has been missed, and reports whether it is worth an Offer.
//
// Most pages that a crowded pool lacks are no busier than those that they would evict, and taking one in costs as much
// again as reading it. So the pool then takes only a page that has lately been missed before.
func (t *Table) Admits(page int) bool {
	const odd = 0x9e3779b97f4a7c15
	if !t.pool.crowded[t.class].Load() {
		return true
	}
	hash := (uint64(t.id)<<24 + uint64(page)) * odd
	place, _ := bits.Mul64(hash, uint64(len(t.pool.missed)))
	return t.pool.missed[place].Swap(uint32(hash>>16)) == uint32(hash>>16)
}

// Offer copies a page into the pool, if that has room ready and is not busy. It never waits.
// The page is given in two parts, to spare the caller a copy.
func (t *Table) Offer(page int, head, body []byte) {
	p := t.pool
	if !p.offered.Load() {
		p.offered.Store(true)
	}
	if p.mu.TryLock() {
		t.put(page, head, body)
		p.mu.Unlock()
	}
}

// Load is like Offer, but makes room, so long as that evicts only Passing pages. It reports whether the pool may have more.
func (t *Table) Load(page int, head, body []byte) (hasRoom bool) {
	p := t.pool
	for {
		p.mu.Lock()
		hasRoom = t.put(page, head, body)
		p.mu.Unlock()
		if hasRoom {
			return true
		}
		if !p.makeRoom(1, false) {
			p.offered.Store(true)
			return false
		}
	}
}

// put adds a page, unless it need not or cannot be kept. It returns false only for want of a free segment.
func (t *Table) put(page int, head, body []byte) bool {
	addressable := page <= maxNumber && t.id <= maxNumber && t.pool.Takes(len(head)+len(body))
	if t.closed || t.Of(page) != 0 || !addressable {
		return true
	}
	return t.append(page, head, body, spareSegments)
}

// append writes a frame at the end of the log, and only then shows it to readers. It leaves spare segments free.
// The pool must be locked.
func (t *Table) append(page int, head, body []byte, spare int) bool {
	p, size := t.pool, len(head)+len(body)
	log := p.logs[t.class]
	if len(log) == 0 || log[len(log)-1].used+frameBytes(size) > p.segmentBytes {
		if len(p.free) <= spare {
			return false
		}
		log = append(log, pop(&p.free))
		log[len(log)-1].class, p.logs[t.class] = t.class, log
	}
	open := log[len(log)-1]
	offset := open.start + open.used
	open.used, open.live = open.used+frameBytes(size), open.live+frameBytes(size)

	frame := p.memory[offset:]
	binary.LittleEndian.PutUint64(frame, uint64(size)|uint64(page)<<16|uint64(t.id)<<40)
	copy(frame[headerBytes:], head)
	copy(frame[headerBytes+len(head):], body)
	t.Frames[page].Store(uint32(frameAt(offset)))
	return true
}

// Maintain frees room for the pages that will be offered, if any have been. It should be called about twice a second.
func (p *Pool) Maintain() {
	if p.offered.Swap(false) {
		p.upkeep.Lock()
		reserve := max(1, p.limit/reserveShare)
		isFull := p.residentSegments()+reserve > p.limit
		room := int64(p.limit*p.segmentBytes) / 100 * pagesPercent
		for class := range Passing {
			room -= p.demandBytes[class].Load()
			p.crowded[class].Store(isFull && room < 0)
		}
		p.crowded[Passing].Store(isFull)
		p.upkeep.Unlock()
		p.makeRoom(reserve, true)
	}
}

// makeRoom tries to have so many segments free, and reports whether it gained any room or needed none.
func (p *Pool) makeRoom(segments int, mayEvict bool) (succeeded bool) {
	p.upkeep.Lock()
	defer p.upkeep.Unlock()
	// Others take free segments meanwhile, so the work is bounded by what was lacking at first.
	lacking := segments + spareSegments - p.freeSegments()
	for gained := 0; gained < lacking*p.segmentBytes; succeeded = true {
		s, dead := p.deadest()
		mayGrow := p.residentSegments() < p.limit
		switch {
		case dead >= p.segmentBytes/2, dead >= p.segmentBytes/cleanShare && !mayGrow:
			gained += dead
			p.vacate(s, true)
		case mayGrow:
			s, gained = pop(&p.absent), gained+p.segmentBytes
			p.residentBytes.Add(int64(p.segmentBytes))
			hugepages.Populate(p.memory[s.start:][:p.segmentBytes])
		default:
			if s = p.victim(mayEvict); s == nil {
				return succeeded
			}
			gained += p.segmentBytes
			p.vacate(s, false)
		}
		p.mu.Lock()
		p.free = append(p.free, s)
		p.mu.Unlock()
	}
	return true
}

// SetLimit bounds the resident memory, and returns once any excess has gone back to the kernel.
func (p *Pool) SetLimit(bytes int64) {
	p.upkeep.Lock()
	defer p.upkeep.Unlock()
	p.limit = min(int(max(bytes, 0))/p.segmentBytes, len(p.segments))
	for p.residentSegments() > p.limit {
		s := p.takeFree()
		if s == nil {
			s = p.victim(true)
			p.vacate(s, false)
		}
		hugepages.Release(p.memory[s.start:][:p.segmentBytes])
		p.absent = append(p.absent, s)
		p.residentBytes.Add(-int64(p.segmentBytes))
	}
}

func (p *Pool) residentSegments() int { return len(p.segments) - len(p.absent) }

func (p *Pool) freeSegments() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.free)
}

func (p *Pool) takeFree() *segment {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.free) == 0 {
		return nil
	}
	return pop(&p.free)
}

// victim returns the segment to evict, or nil. Unless anyClass is set, it is one that the Passing pages can spare.
func (p *Pool) victim(anyClass bool) *segment {
	p.mu.Lock()
	defer p.mu.Unlock()
	canSpare := func(class Class) bool { return len(p.logs[class]) > max(1, p.limit/leastShares[class]) }
	switch {
	case canSpare(Passing):
		return p.logs[Passing][0]
	case !anyClass:
		return nil
	case canSpare(Lasting):
		return p.logs[Lasting][0]
	}
	for _, log := range p.logs {
		if len(log) > 0 {
			return log[0]
		}
	}
	return nil
}

// deadest returns the segment that has the most dead bytes, if any has some, and those. It leaves out the open ones.
func (p *Pool) deadest() (deadest *segment, deadBytes int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, log := range p.logs {
		for _, s := range log[:max(len(log)-1, 0)] {
			if s.used-s.live > deadBytes {
				deadest, deadBytes = s, s.used-s.live
			}
		}
	}
	return deadest, deadBytes
}

// vacate takes a segment out of the log, and returns when no reader is left in it.
// If keep is set, its live pages move to the end of the log, as far as there is room for them.
func (p *Pool) vacate(s *segment, keep bool) {
	p.mu.Lock()
	p.logs[s.class] = slices.DeleteFunc(p.logs[s.class], func(other *segment) bool { return other == s })
	for offset := s.start; offset < s.start+s.used && s.live > 0; {
		header, data := binary.LittleEndian.Uint64(p.memory[offset:]), p.Page(frameAt(offset))
		t, page := p.tables[header>>40], int(header>>16&maxNumber)
		// The id may have passed to another table, which cannot have this frame.
		if isLive := t != nil && page < len(t.Frames) && t.Of(page) == frameAt(offset); isLive {
			s.live -= frameBytes(len(data))
			if !keep || !t.append(page, nil, data, 0) {
				t.Frames[page].Store(0)
			}
		}
		offset += frameBytes(len(data))
	}
	if s.live != 0 {
		panic(fmt.Sprintf("a vacated segment of the buffer pool still counts live bytes: %+v", *s))
	}
	s.used = 0
	p.mu.Unlock()
	p.Readers.Wait()
}
