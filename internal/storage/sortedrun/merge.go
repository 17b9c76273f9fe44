package sortedrun

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/larchkv/larch/internal/storage/page"
)

// maxReadAhead is the most pages that a cursor reads at once. It begins with one, since most scans are short.
const maxReadAhead, maxReadAheadBytes = 64, 128 << 10

// cursor reads through one run.
type cursor struct {
	page.Cursor
	run *Run
	rd  *reader
	age int // the higher, the older the run

	since time.Duration // pages that have only earlier timestamps are passed over
	end   int           // the page before which it stops

	page   int    // the next to be opened
	loaded []byte // it, and any that follow
	buffer []byte
	ahead  int  // the pages to read next time
	unread bool // it is at the run's first pair, and has only the Key of that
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
		for c.page < c.end && c.rd.allBefore(c.page, c.since) {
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

func (c *cursor) turnPage() (err error) {
	start := c.rd.offset(c.page)
	if len(c.loaded) == 0 {
		end := c.page + 1
		for ; end < min(c.page+c.ahead, c.end); end++ {
			if c.rd.offset(end+1)-start > maxReadAheadBytes || c.rd.allBefore(end, c.since) {
				break
			}
		}
		c.loaded, err = c.run.load(c.rd, c.page, end, c.buffer, true)
		if err != nil {
			return err
		}
		c.ahead = min(4*c.ahead, maxReadAhead)
		if c.run.InFile() {
			c.buffer = c.loaded
		}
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
	c.rd, err = c.run.open(true)
	if err != nil {
		return false, err
	}
	c.end = c.rd.pages()
	switch {
	case c.since > 0 && c.run.InFile(): // the next page that is not passed over may lie far beyond upper
		c.page, c.end = c.rd.pagesWithin(key, upper)
	case bytes.Compare(key, c.rd.first) < 0: // a short scan may never come so far
		c.Key, c.unread = bytes.Clone(c.rd.first), true
		return true, nil
	default:
		c.page, _ = c.rd.locate(key)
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

	upper   []byte
	current *cursor
	waiting []*cursor // the others that have not ended, each at a key of its own, the highest first
	err     error
}

// NewMerge returns a Merge, before its first pair, of the keys from lower up to upper. The runs
// come newest first. An empty upper is no bound.
func NewMerge(runs []*Run, lower, upper []byte) *Merge { return NewMergeSince(runs, lower, upper, 0) }

// NewMergeSince is like NewMerge, but does not read the pages of files whose timestamps are all before since.
// So it may give a pair that is hidden by one in such a page, which the caller can tell by asking the newer files.
func NewMergeSince(runs []*Run, lower, upper []byte, since time.Duration) *Merge {
	m := &Merge{upper: upper, waiting: make([]*cursor, 0, len(runs))}
	cursors := make([]cursor, len(runs))
	for age, r := range runs {
		c := &cursors[age]
		c.run, c.age, c.ahead, c.since = r, age, 1, since
		if m.note(c.seek(lower, upper)) {
			m.place(c)
		}
	}
	return m
}

func (m *Merge) note(more bool, err error) bool {
	if err != nil {
		m.err = cmp.Or(m.err, err)
	}
	return more
}

// place puts a cursor among those that wait. Of two that meet at a key, the older moves on.
func (m *Merge) place(c *cursor) {
	for {
		i, meets := slices.BinarySearchFunc(m.waiting, c, func(a, b *cursor) int { return bytes.Compare(b.Key, a.Key) })
		if !meets {
			m.waiting = slices.Insert(m.waiting, i, c)
			return
		}
		if c.age < m.waiting[i].age {
			c, m.waiting[i] = m.waiting[i], c
		}
		if !m.note(c.next()) {
			return
		}
	}
}

// Next moves to the next pair, and reports whether there is one.
func (m *Merge) Next() bool {
	c := m.current
	if c != nil && !m.note(c.next()) {
		c = nil
	}
	if n := len(m.waiting); n > 0 && (c == nil || bytes.Compare(c.Key, m.waiting[n-1].Key) >= 0) {
		if c != nil {
			m.place(c)
		}
		n = len(m.waiting) - 1
		c, m.waiting = m.waiting[n], m.waiting[:n]
	}
	if c == nil || m.err != nil || len(m.upper) > 0 && bytes.Compare(c.Key, m.upper) >= 0 || c.unread && !m.note(c.read()) {
		m.current, m.waiting = nil, nil
		return false
	}
	m.current, m.Key, m.Value = c, c.Key, c.Value
	return true
}

// Source returns the place, among the Merge's runs, of the one that its pair is from.
func (m *Merge) Source() int { return m.current.age }

// Err returns what stopped the Merge before its end, if anything did.
func (m *Merge) Err() error { return m.err }
