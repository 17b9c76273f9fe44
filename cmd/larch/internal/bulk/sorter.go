package bulk

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/base/wire"
)

// sorter puts the rows of one piece in key order. Its rows have no pointers, so the garbage collector passes them by.
type sorter struct {
	keys []byte // one after another
	rows []sortedRow
}

type sortedRow struct {
	// abbreviation is the eight bytes of the key that follow the start which all keys share.
	// It decides most comparisons without a visit to the keys.
	abbreviation uint64
	start, end   int // of the key, in keys
	count        int64
	line         int
}

func newSorter(p piece) *sorter {
	return &sorter{keys: make([]byte, 0, len(p.text)), rows: make([]sortedRow, 0, p.lines+1)}
}

// nextKey returns an empty buffer in which to build the key for the next call of add.
func (s *sorter) nextKey() []byte { return s.keys[len(s.keys):] }

func (s *sorter) add(key []byte, count int64, line int) {
	start := len(s.keys)
	s.keys = append(s.keys, key...)
	s.rows = append(s.rows, sortedRow{start: start, end: len(s.keys), count: count, line: line})
}

func (s *sorter) key(r sortedRow) []byte { return s.keys[r.start:r.end] }

func (s *sorter) compare(a, b sortedRow) int {
	if a.abbreviation != b.abbreviation {
		return cmp.Compare(a.abbreviation, b.abbreviation)
	}
	return cmp.Or(bytes.Compare(s.key(a), s.key(b)), a.line-b.line)
}

// abbreviate needs at least one row.
func (s *sorter) abbreviate() {
	shared := s.key(s.rows[0])
	for _, r := range s.rows {
		for !bytes.HasPrefix(s.key(r), shared) {
			shared = shared[:len(shared)-1]
		}
	}
	for i, r := range s.rows {
		var next [8]byte
		copy(next[:], s.key(r)[len(shared):])
		s.rows[i].abbreviation = binary.BigEndian.Uint64(next[:])
	}
}

func (s *sorter) writeTo(w *runWriter) error {
	if !slices.IsSortedFunc(s.rows, s.compare) {
		s.abbreviate()
		slices.SortFunc(s.rows, s.compare)
	}
	for _, r := range s.rows {
		if err := w.add(row{client.Count{Key: wire.View(s.key(r)), OnHand: r.count}, r.line}); err != nil {
			return err
		}
	}
	return nil
}
