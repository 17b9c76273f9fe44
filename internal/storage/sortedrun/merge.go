package sortedrun

import (
	"bytes"
	"cmp"
	"math"
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/larchkv/larch/internal/base/buffers"
	"github.com/larchkv/larch/internal/storage/page"
)

// maxReadAhead is the most pages that a cursor reads at once. It begins with one, since most scans are short.
const maxReadAhead, maxReadAheadBytes = 128, 128 << 10

// maxMergeAheadBytes bounds what the cursors of a Merge read ahead all together. A history may have hundreds of runs.
const maxMergeAheadBytes = 1 << 20

// keptBufferBytes is the buffer that a cursor keeps for the next Merge. It is enough for most short scans.
const keptBufferBytes = 8 << 10

// leastTies, and one more for each waiting cursor, pay for choosing a Merge's prefix again.
const leastTies = 32

// cursor reads through one run.
type cursor struct {
	page.Cursor
	run *Run
	rd  *reader
	age int32 // its place in the Merge: the higher, the older the run

	fetched *Fetched      // may be nil
	since   time.Duration // pages that have only earlier timestamps are passed over
	chosen  pageSet       // unless it is nil, so are the pages that it lacks
	end     int           // the page before which it stops

	page   int    // the next to be opened
	loaded []byte // it, and any that follow
	buffer []byte
	ahead  int   // the pages to read next time
	most   int64 // the bytes to read at once
	unread bool  // it is at the run's first pair, and has only the Key of that
}

// read completes the pair at which an unread cursor is.
func (c *cursor) read() (more bool, err error) {
	c.unread = false
	return c.next()
}

// next moves to the next pair, and reports whether there is one.
func (c *cursor) next() (more bool, err error) {
	if c.unread {
		if more, err := c.read(); !more {
			return false, err
		}
	}
	for !c.Next() {
		for c.page < c.end && c.passesOver(c.page) {
			c.page++
		}
		if c.Err() != nil || c.page >= c.end {
			return false, c.Err()
		}
		if err := c.turnPage(); err != nil {
			return false, err
		}
	}
	return true, nil
}

func (c *cursor) passesOver(page int) bool {
	return c.rd.allBefore(page, c.since) || c.chosen != nil && !c.chosen.has(page)
}

func (c *cursor) turnPage() (err error) {
	start := c.rd.offset(c.page)
	if len(c.loaded) == 0 && c.run.InFile() {
		c.loaded = c.fetched.page(c.run, c.page)
	}
	if len(c.loaded) == 0 {
		end := c.page + 1
		for ; end < min(c.page+c.ahead, c.end); end++ {
			if c.rd.offset(end+1)-start > c.most || c.passesOver(end) {
				break
			}
		}
		if size := int(c.rd.offset(end) - start); c.run.InFile() && size > cap(c.buffer) {
			buffers.Put(c.buffer)
			c.buffer = buffers.Get(max(size, keptBufferBytes))
		}
		c.loaded, err = c.run.load(c.rd, c.page, end, c.buffer, true)
		if err != nil {
			return err
		}
		c.ahead = min(4*c.ahead, maxReadAhead)
	}
	size := c.rd.offset(c.page+1) - start
	if err := c.run.verify(c.rd, c.page, c.loaded[:size]); err != nil {
		return err
	}
	c.Open(c.loaded[:size])
	c.page, c.loaded = c.page+1, c.loaded[size:]
	return nil
}

// seek moves to the first pair whose key is no lower than key. No pair from upper on will be wanted.
func (c *cursor) seek(key, upper []byte) (more bool, err error) {
	c.end = c.rd.pages()
	switch {
	case c.since > 0 && c.run.InFile(), c.chosen != nil: // the next page that is read may lie far beyond upper
		c.page, c.end = c.rd.pagesWithin(key, upper)
	case bytes.Compare(key, c.rd.first) < 0: // a short scan may never come so far
		c.Key, c.unread = append(c.Key[:0], c.rd.first...), true
		return true, nil
	default:
		c.page, _ = c.rd.locate(key)
	}
	if c.since > 0 && c.page < c.end && !c.rd.allBefore(c.page, c.since) {
		if err := c.turnPage(); err != nil {
			return false, err
		}
		c.SkipBelow(key)
	}
	for more, err = c.next(); more && bytes.Compare(c.Key, key) < 0; {
		more, err = c.next()
	}
	return more, err
}

// Merge reads several runs as one, in which a key has the value that the newest run gives it.
// The caller must hold a reference to each. Key and Value are valid until the Merge moves.
type Merge struct {
	Key, Value []byte

	cursors []cursor
	// A key's head is the eight bytes that follow the prefix, or the highest number if it lacks that. No key that is
	// still to come is below the prefix. Keys are thus in the order of their heads, and most comparisons are of two numbers.
	prefix []byte
	// sharedByAll is how many bytes all the keys of all the runs begin with. The prefix is never shorter.
	sharedByAll int
	ties        int // between heads, since the prefix was chosen
	upper       []byte
	upperHead   uint64 // no key with a lower head has reached upper

	current    *cursor
	sameSource bool     // the pair before was the current cursor's too
	waiting    []waiter // the other cursors that have not ended, each at a key of its own, the highest first
	err        error
}

// waiter is a cursor, and the head of the key that it is at.
type waiter struct {
	head uint64
	age  int32
}

// spareMerges have been closed, and lend their cursors' buffers to the next.
var spareMerges = sync.Pool{New: func() any { return new(Merge) }}

// NewMerge returns a Merge, before its first pair, of the keys from lower up to upper. The runs
// come newest first. An empty upper is no bound.
func NewMerge(runs []*Run, lower, upper []byte) *Merge { return NewMergeSince(runs, lower, upper, 0) }

// NewMergeSince is like NewMerge, but does not read the pages of files whose timestamps are all before since.
// So it may give a pair that is hidden by one in such a page, which the caller can tell by asking the newer files.
func NewMergeSince(runs []*Run, lower, upper []byte, since time.Duration) *Merge {
	return (*Fetched)(nil).NewMergeSince(runs, lower, upper, since)
}

// NewMergeSince is the function of that name, with a Merge that uses the pages of f, which may be nil.
func (f *Fetched) NewMergeSince(runs []*Run, lower, upper []byte, since time.Duration) *Merge {
	return f.newMerge(runs, nil, lower, upper, since)
}

// newMerge also takes the pages to read of each run, or nil.
func (f *Fetched) newMerge(runs []*Run, chosen []pageSet, lower, upper []byte, since time.Duration) *Merge {
	m := spareMerges.Get().(*Merge)
	m.cursors, m.upper = slices.Grow(m.cursors, len(runs))[:len(runs)], upper
	most := int64(min(maxReadAheadBytes, maxMergeAheadBytes/max(len(runs), 1)))
	var common []byte
	for age, r := range runs {
		c := &m.cursors[age]
		c.run, c.age, c.ahead, c.most, c.since, c.fetched = r, int32(age), 1, most, since, f
		if chosen != nil {
			c.chosen = chosen[age]
		}
		if c.rd, m.err = r.openPinned(true); m.err != nil {
			return m
		}
		if age == 0 {
			common = c.rd.prefix
		}
		common = common[:page.Shared(common, c.rd.prefix)]
	}
	m.sharedByAll = len(common)
	m.setPrefix(common)
	for age := range m.cursors {
		if c := &m.cursors[age]; m.note(c.seek(lower, upper)) {
			m.place(c, m.head(c.Key))
		}
	}
	return m
}

func (m *Merge) setPrefix(prefix []byte) {
	m.prefix, m.ties = append(m.prefix[:0], prefix...), 0
	switch {
	case len(m.upper) > 0 && bytes.HasPrefix(m.upper, prefix):
		m.upperHead = m.head(m.upper)
	case len(m.upper) == 0 || bytes.Compare(m.upper, prefix) > 0:
		m.upperHead = math.MaxUint64
	default:
		m.upperHead = 0
	}
}

func (m *Merge) head(key []byte) uint64 {
	if len(m.prefix) > m.sharedByAll && !bytes.HasPrefix(key, m.prefix) {
		return math.MaxUint64
	}
	return page.Head(key[min(len(m.prefix), len(key)):])
}

// refocus takes as the prefix nearly all that the lowest waiting key shares with the median one. There must be no current
// cursor. A store's carts and its products share little, so with one prefix for both, most heads of either would tie.
func (m *Merge) refocus() {
	// Few keys, or all that they share, would give a prefix that the merge is about to leave.
	const leastWaiting, slackBytes = 16, 2
	lowest, median := m.cursors[m.waiting[len(m.waiting)-1].age].Key, m.cursors[m.waiting[len(m.waiting)/2].age].Key
	length := m.sharedByAll
	if len(m.waiting) >= leastWaiting {
		length = max(length, page.Shared(lowest, median)-slackBytes)
	}
	m.setPrefix(lowest[:length])
	for i, w := range m.waiting {
		m.waiting[i].head = m.head(m.cursors[w.age].Key)
	}
}

func (m *Merge) note(more bool, err error) bool {
	if err != nil {
		m.err = cmp.Or(m.err, err)
	}
	return more
}

// place puts a cursor, whose key has that head, among those that wait. Of two that meet at a key, the older moves on.
func (m *Merge) place(c *cursor, head uint64) {
	for {
		waiting := append(m.waiting, waiter{})
		i := makeWay(waiting, head)
		if i == 0 || waiting[i-1].head > head {
			waiting[i], m.waiting = waiter{head, c.age}, waiting
			return
		}
		m.ties++
		at, meets := m.breakTie(waiting[:i], c.Key)
		if !meets {
			copy(waiting[at+1:], waiting[at:i])
			waiting[at], m.waiting = waiter{head, c.age}, waiting
			return
		}
		m.waiting = append(waiting[:i], waiting[i+1:]...)
		if other := &waiting[at]; c.age < other.age {
			c, other.age = &m.cursors[other.age], c.age
		}
		if !m.note(c.next()) {
			return
		}
		head = m.head(c.Key)
	}
}

// makeWay moves up by one each waiter that has a lower head than some other. The last place must be spare. It returns
// the place that is then spare.
func makeWay(waiting []waiter, head uint64) (place int) {
	// The later files of a large run wait far behind, so most merges have only a few cursors that take turns.
	const stride = 8
	if place = len(waiting) - 1; place < stride || waiting[place-stride].head >= head {
		for ; place > 0 && waiting[place-1].head < head; place-- {
			waiting[place] = waiting[place-1]
		}
		return place
	}
	// Counting is quicker than a binary search, in which each load must wait for the last.
	others := waiting[:place]
	place = stride * countFrom(others, stride-1, stride, head)
	place += countFrom(others[:place+stride-1], place, 1, head)
	copy(waiting[place+1:], waiting[place:])
	return place
}

// countFrom counts the heads that are no lower than one, in every so many places.
func countFrom(waiting []waiter, first, step int, head uint64) (count int) {
	for i := uint(first); i < uint(len(waiting)); i += uint(step) {
		_, isLower := bits.Sub64(waiting[i].head, head, 0) // no branch to mispredict
		count += 1 - int(isLower)
	}
	return count
}

// breakTie returns the place of a key among some waiters, of which the last has the same head, and reports whether
// the cursor in that place is at the very key.
func (m *Merge) breakTie(waiting []waiter, key []byte) (at int, meets bool) {
	end := len(waiting)
	for at = end - 1; at > 0 && waiting[at-1].head == waiting[end-1].head; {
		at--
	}
	for at < end {
		middle := (at + end) / 2
		switch bytes.Compare(m.cursors[waiting[middle].age].Key, key) {
		case 0:
			return middle, true
		case 1:
			at = middle + 1
		default:
			end = middle
		}
	}
	return at, false
}

// Next moves to the next pair, and reports whether there is one.
func (m *Merge) Next() bool {
	c, head, staysFirst := m.current, uint64(0), false
	if c != nil && (c.Next() || m.note(c.next())) {
		head = m.head(c.Key)
		if staysFirst = len(m.waiting) == 0 || head < m.waiting[len(m.waiting)-1].head; !staysFirst {
			m.place(c, head)
		}
	}
	if m.sameSource = staysFirst; !staysFirst {
		last := len(m.waiting) - 1
		if last < 0 {
			return m.end()
		}
		if m.ties > last+leastTies {
			m.refocus()
		}
		c, head, m.waiting = &m.cursors[m.waiting[last].age], m.waiting[last].head, m.waiting[:last]
		m.current = c
	}
	if m.err != nil || m.reachesUpper(c.Key, head) || c.unread && !m.note(c.read()) {
		return m.end()
	}
	m.Key, m.Value = c.Key, c.Value
	return true
}

// limit returns the key below which the current cursor has all of the Merge's pairs, or an empty one if it has them
// all.
func (m *Merge) limit() []byte {
	if len(m.waiting) == 0 {
		return m.upper
	}
	next := m.waiting[len(m.waiting)-1]
	if key := m.cursors[next.age].Key; !m.reachesUpper(key, next.head) {
		return key
	}
	return m.upper
}

func (m *Merge) reachesUpper(key []byte, head uint64) bool {
	return head >= m.upperHead && len(m.upper) > 0 && string(key) >= string(m.upper)
}

func (m *Merge) end() (more bool) {
	m.current, m.waiting = nil, m.waiting[:0]
	return false
}

// Source returns the place, among the Merge's runs, of the one that its pair is from.
func (m *Merge) Source() int { return int(m.current.age) }

// Err returns what stopped the Merge before its end, if anything did.
func (m *Merge) Err() error { return m.err }

// Close returns Err, and lets a later Merge have the memory of this one, which must not be used again.
// A Merge that is not closed is only garbage.
func (m *Merge) Close() error {
	for i := range m.cursors {
		c := &m.cursors[i]
		c.rd.unpin()
		if c.Open(nil); cap(c.buffer) > keptBufferBytes {
			buffers.Put(c.buffer)
			c.buffer = nil
		}
		*c = cursor{Cursor: c.Cursor, buffer: c.buffer}
	}
	err := m.err
	*m = Merge{cursors: m.cursors[:0], waiting: m.waiting[:0], prefix: m.prefix[:0]}
	spareMerges.Put(m)
	return err
}
