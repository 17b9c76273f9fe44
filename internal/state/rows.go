package state

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/larchkv/larch/internal/page"
)

// A row is stored in one of two ways, and nothing outside this package can tell which.
//
// Most are packed, a hundred or more to a page, which takes a third of the room. A page is
// filed under its last row's key, no two pages overlap, and none lies in two ranges.
//
// A row that is large, or has changed since it was packed, is loose: a pair of its own,
// which hides the packed one. So a write rewrites no page. A loose row with no value
// says that the packed one has been deleted.
//
// Replicas of a range pack at different times. Their snapshots and checksums are of rows, and so agree.

func isRow(key []byte) bool { return len(key) > 0 && key[0] == valuePrefix }

// pageKey appends the key of the page that ends with a row.
func pageKey(b, row []byte) []byte { return append(append(b, pagePrefix), row[1:]...) }

// pageBounds covers the pages that end within the bounds of some rows.
func pageBounds(rows Bounds) Bounds {
	b := whole(pagePrefix)
	if b.Lower = pageKey(nil, rows.Lower); isRow(rows.Upper) {
		b.Upper = pageKey(nil, rows.Upper)
	}
	return b
}

func (b Bounds) options() *pebble.IterOptions {
	return &pebble.IterOptions{LowerBound: b.Lower, UpperBound: b.Upper}
}

// packed reads the rows of a run of pages.
type packed struct {
	page.Cursor
	it    *pebble.Iterator
	valid bool // the cursor is at a row
	err   error
}

// seek moves to the first row that is no lower than key.
func (p *packed) seek(key []byte) {
	var buffer [64]byte
	p.valid = p.open(p.it.SeekGE(pageKey(buffer[:0], key))) && p.Seek(key)
}

func (p *packed) next() { p.valid = p.Next() || p.Err() == nil && p.open(p.it.Next()) && p.Next() }

func (p *packed) open(found bool) bool {
	var data []byte
	if found {
		data, p.err = p.it.ValueAndErr()
	}
	p.Open(data)
	return found && p.err == nil
}

func (p *packed) error() error { return errors.Join(p.err, p.Err(), p.it.Error()) }

// get passes a row's packed value, if it has one, to use.
func (p *packed) get(key []byte, use func(value []byte) error) error {
	if p.seek(key); p.valid && bytes.Equal(p.Key, key) {
		return use(p.Value)
	}
	return p.error()
}

// rows is the loose and the packed rows within some bounds, as they stood at one moment.
type rows struct {
	loose  *pebble.Iterator
	packed packed
}

// openRows looks among the pages within the given bounds.
func openRows(from pebble.Reader, b, pages Bounds) (*rows, error) {
	loose, err := from.NewIter(b.options())
	if err != nil {
		return nil, err
	}
	r := &rows{loose: loose}
	if r.packed.it, err = loose.Clone(pebble.CloneOptions{IterOptions: pages.options()}); err != nil {
		return nil, errors.Join(err, loose.Close())
	}
	return r, nil
}

func (r *rows) close() error { return errors.Join(r.loose.Close(), r.packed.it.Close()) }

// get passes a row's value, if it has one, to use.
func (r *rows) get(key []byte, maybeLoose bool, use func(value []byte) error) error {
	if maybeLoose && r.loose.SeekPrefixGE(key) {
		value, err := r.loose.ValueAndErr()
		if err != nil || len(value) == 0 {
			return err
		}
		return use(value)
	}
	if err := r.loose.Error(); err != nil {
		return err
	}
	return r.packed.get(key, use)
}

// scanRows is scan, of rows however they are stored.
func scanRows(from pebble.Reader, b Bounds, visit func(key, value []byte) bool) error {
	r, err := openRows(from, b, Bounds{pageKey(nil, b.Lower), whole(pagePrefix).Upper})
	if err != nil {
		return err
	}
	p := &r.packed
	p.seek(b.Lower)
	for more, loose := true, r.loose.First(); more && err == nil; {
		switch order := orderOf(loose, r.loose.Key(), p.valid && bytes.Compare(p.Key, b.Upper) < 0, p.Key); {
		case order > 0:
			more = visit(p.Key, p.Value)
			p.next()
		case !loose:
			more = false
		default:
			var value []byte
			if value, err = r.loose.ValueAndErr(); len(value) > 0 {
				more = visit(r.loose.Key(), value)
			}
			if loose = r.loose.Next(); order == 0 {
				p.next()
			}
		}
	}
	return errors.Join(err, p.error(), r.close())
}

// orderOf compares the keys at which two runs stand. One that has ended comes last.
func orderOf(aValid bool, a []byte, bValid bool, b []byte) int {
	switch {
	case !bValid:
		return -1
	case !aValid:
		return 1
	}
	return bytes.Compare(a, b)
}
