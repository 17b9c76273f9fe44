package state

import (
	"bytes"
	"sort"

	"github.com/larchkv/larch/internal/keyspace"
	"github.com/larchkv/larch/internal/page"
)

// Pages are written by a load, by a snapshot, and by Fold. Like a save, each of
// these must be the only thing that writes the range meanwhile.

type row struct{ key, value []byte }

func packable(value []byte) bool { return len(value) <= page.MaxValueBytes }

// packer cuts ascending rows into pages.
type packer struct {
	builder page.Builder
	key     []byte
	set     func(key, value []byte)
}

func (p *packer) add(key, value []byte) {
	if p.builder.Add(key, value); p.builder.Full() {
		p.endPage()
	}
}

func (p *packer) endPage() {
	if !p.builder.Empty() {
		last, data := p.builder.Take()
		p.key = pageKey(p.key[:0], last)
		p.set(p.key, data)
	}
}

// pages returns the pages of a range that have any row from first to last, or that lie
// between them. It stops, and reports false, at one more than limit.
func (b *Batch) pages(d *keyspace.Descriptor, first, last []byte, limit int) (found []row, all bool) {
	bounds := pageBounds(Bounds{first, RowBounds(d, d.Span).Upper})
	var c page.Cursor
	b.note(scanPairs(b.store.db, bounds, func(key, data []byte) bool {
		if c.Open(data); !c.Next() || bytes.Compare(c.Key, last) > 0 {
			return false
		}
		found = append(found, row{bytes.Clone(key), bytes.Clone(data)})
		return len(found) <= limit
	}))
	b.note(c.Err())
	return found, len(found) <= limit
}

// repack replaces some pages with ones that have their rows and the given changes, of which those without a value delete.
func (b *Batch) repack(pages []row, changes []row) {
	for _, p := range pages {
		b.Delete(p.key)
	}
	out := packer{set: b.Set}
	var old page.Cursor
	next := func() bool {
		for !old.Next() {
			if b.note(old.Err()); len(pages) == 0 {
				return false
			}
			old.Open(pages[0].value)
			pages = pages[1:]
		}
		return true
	}
	more := next()
	for _, r := range changes {
		for ; more && bytes.Compare(old.Key, r.key) <= 0; more = next() {
			if !bytes.Equal(old.Key, r.key) {
				out.add(old.Key, old.Value)
			}
		}
		if len(r.value) > 0 {
			out.add(r.key, r.value)
		}
	}
	for ; more; more = next() {
		out.add(old.Key, old.Value)
	}
	out.endPage()
}

// SaveRows is Save for the rows of a range. inBulk says that they may well be neighbours, as in an import.
// It returns how many it has left loose.
func (p *Pending) SaveRows(b *Batch, d *keyspace.Descriptor, inBulk bool) (loose int) {
	const leastRowsPerPage = 32 // for which it is worth rewriting
	defer p.reset()
	p.sort()
	var small []row
	for key, value := range p.latest {
		if inBulk && packable(value) {
			small = append(small, row{key, value})
		} else {
			loose += b.setLoose(d, row{key, value})
		}
	}
	for len(small) > 0 {
		// A run ends with the next page, so that no two runs touch the same one.
		pages, _ := b.pages(d, small[0].key, small[len(small)-1].key, 0)
		run := small
		if len(pages) > 0 {
			run = upTo(pages[0], small)
		}
		if small = small[len(run):]; len(run) < leastRowsPerPage {
			loose += b.setLoose(d, run...)
			continue
		}
		b.repack(pages, run)
		filter := b.store.loose.Load().current
		for _, r := range run {
			if filter.mayHold(r.key) {
				b.Delete(r.key)
			}
		}
	}
	return loose
}

// upTo returns the rows that do not lie beyond a page.
func upTo(page row, rows []row) []row {
	return rows[:sort.Search(len(rows), func(i int) bool { return bytes.Compare(rows[i].key[1:], page.key[1:]) > 0 })]
}

func (b *Batch) setLoose(d *keyspace.Descriptor, rows ...row) int {
	for _, r := range rows {
		if len(r.value) > 0 || b.isPacked(d, r.key) {
			b.Set(r.key, r.value)
		} else {
			b.Delete(r.key)
		}
	}
	return len(rows)
}

func (b *Batch) isPacked(d *keyspace.Descriptor, key []byte) bool {
	if !isRow(key) {
		return false
	}
	pages, _ := b.pages(d, key, key, 1)
	var c page.Cursor
	for _, p := range pages {
		c.Open(p.value)
	}
	return c.Seek(key) && bytes.Equal(c.Key, key)
}

// CutPage divides the page of d, if there is one, that has rows on both sides of key.
// The batch must not have written any page.
func (b *Batch) CutPage(d *keyspace.Descriptor, key string) {
	boundary := RowKey(nil, d, key)
	pages, _ := b.pages(d, boundary, boundary, 1)
	for _, p := range pages {
		out, left := packer{set: b.Set}, true
		var c page.Cursor
		for c.Open(p.value); c.Next(); {
			if left && bytes.Compare(c.Key, boundary) >= 0 {
				out.endPage()
				left = false
			}
			out.add(c.Key, c.Value)
		}
		out.endPage() // under the key that the whole had
		b.note(c.Err())
	}
}

// Deleted returns about the size, as Meta.Bytes counted it, of the deleted rows that are still in a range's pages.
func (s *Store) Deleted(d *keyspace.Descriptor) (size int64, err error) {
	const valueBytes = 16
	err = scanPairs(s.db, RowBounds(d, d.Span), func(key, value []byte) bool {
		if len(value) == 0 {
			size += int64(len(key)) + valueBytes
		}
		return true
	})
	return size, err
}

// Fold packs a few of a range's loose rows, from a key on, and returns the key to go on from, or "" at the end.
// It changes no row, so it needs no Meta, and whatever was being read is as true as it was.
func (s *Store) Fold(d *keyspace.Descriptor, from string) (next string, err error) {
	const mostRows, mostPages, mostBytes = 512, 32, 256 << 10
	var loose []row
	read := 0
	err = scanPairs(s.db, RowBounds(d, keyspace.Span{Start: max(from, d.Start), End: d.End}), func(key, value []byte) bool {
		if len(loose) == mostRows || read >= mostBytes {
			next = string(key[1:])
		} else if read += len(key) + len(value); packable(value) {
			loose = append(loose, row{bytes.Clone(key), bytes.Clone(value)})
		}
		return next == ""
	})
	if len(loose) == 0 || err != nil {
		return next, err
	}
	b := s.NewBatch()
	pages, all := b.pages(d, loose[0].key, loose[len(loose)-1].key, mostPages)
	if !all { // the rows beyond the pages that we have are for next time
		pages = pages[:mostPages]
		n := len(upTo(pages[mostPages-1], loose))
		loose, next = loose[:n], string(loose[n].key[1:])
		pages, _ = b.pages(d, loose[0].key, loose[n-1].key, mostPages)
	}
	b.repack(pages, loose)
	for _, r := range loose {
		b.Delete(r.key)
	}
	return next, b.Commit()
}
