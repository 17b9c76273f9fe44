package bulk

import (
	"bytes"
	"slices"
	"strings"
	"sync"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/base/wire"
)

// fewRows are sorted by comparing them, which costs less than a pass over all the buckets.
const fewRows = 16

// sorter puts the rows of one piece in key order. Its rows have no pointers, so the garbage collector passes them by.
type sorter struct {
	keys        []byte // one after another, and then as much of the next as has been given
	rows, spare []sortedRow
	disordered  bool // some key that add was given is less than the one before it
}

type sortedRow struct {
	start, end uint32 // of the key, in keys
	count      int64
	line       int
}

// sorterPool has empty sorters, with the room that earlier pieces needed.
type sorterPool struct{ idle sync.Pool }

// Pieces are much larger than their parts.
var pieceSorters, partSorters sorterPool

func (pool *sorterPool) get(p piece) *sorter {
	s, ok := pool.idle.Get().(*sorter)
	if !ok {
		s = new(sorter)
	}
	s.keys, s.rows = slices.Grow(s.keys, len(p.text)), slices.Grow(s.rows, p.lines+1)
	return s
}

func (pool *sorterPool) put(s *sorter) {
	s.keys, s.rows, s.disordered = s.keys[:0], s.rows[:0], false
	pool.idle.Put(s)
}

// beginKey drops what has been given of the key of a row that was never completed.
func (s *sorter) beginKey() { s.keys = s.keys[:len(s.keys)-len(s.nextKey())] }

// nextKey returns as much of the key of the next row as has been given.
func (s *sorter) nextKey() []byte {
	if len(s.rows) == 0 {
		return s.keys
	}
	return s.keys[s.rows[len(s.rows)-1].end:]
}

// extendKey adds text to the key of the next row.
func (s *sorter) extendKey(text string) { s.keys = append(s.keys, text...) }

// add completes a row.
func (s *sorter) add(count int64, line int) {
	r := sortedRow{end: uint32(len(s.keys)), count: count, line: line}
	if len(s.rows) > 0 {
		before := s.rows[len(s.rows)-1]
		r.start = before.end
		s.disordered = s.disordered || bytes.Compare(s.key(r), s.key(before)) < 0
	}
	s.rows = append(s.rows, r)
}

// addAll adds the rows of the next part of a piece.
func (s *sorter) addAll(part *sorter) {
	s.beginKey()
	offset := uint32(len(s.keys))
	s.keys = append(s.keys, part.keys...)
	for _, r := range part.rows {
		r.start, r.end = r.start+offset, r.end+offset
		s.rows = append(s.rows, r)
	}
}

func (s *sorter) key(r sortedRow) []byte { return s.keys[r.start:r.end] }

// follows reports whether the rows are in order, and none is before key.
func (s *sorter) follows(key string) bool {
	return len(s.rows) == 0 || !s.disordered && key <= wire.View(s.key(s.rows[0]))
}

// takeBack adds the rows that w has been given, and leaves w empty.
func (s *sorter) takeBack(w *runWriter) error {
	if err := w.flush(); err != nil {
		return err
	}
	for _, b := range w.blocks {
		rows, err := w.spool.read(b)
		if err != nil {
			return err
		}
		for _, r := range rows {
			s.extendKey(r.Key)
			s.add(r.OnHand, r.line)
		}
	}
	w.blocks, w.previous = nil, row{}
	return nil
}

// writeTo gives w the rows, which must be in order. The sorter may then be used again.
func (s *sorter) writeTo(w *runWriter) error {
	for _, r := range s.rows {
		if err := w.add(row{client.Count{Key: wire.View(s.key(r)), OnHand: r.count}, r.line}); err != nil {
			return err
		}
	}
	w.previous.Key = strings.Clone(w.previous.Key)
	return nil
}

func (s *sorter) sortAll() {
	s.spare = slices.Grow(s.spare[:0], len(s.rows))[:len(s.rows)]
	s.sort(s.rows, 0)
}

// sort orders rows whose keys agree in their first depth bytes, and keeps equal keys in the order of their lines.
// It is a radix sort, since keys share long stretches that each comparison would read again.
func (s *sorter) sort(rows []sortedRow, depth int) {
	if len(rows) <= fewRows {
		slices.SortStableFunc(rows, func(a, b sortedRow) int { return bytes.Compare(s.key(a), s.key(b)) })
		return
	}
	shared := s.key(rows[0])[depth:]
	for i := 1; i < len(rows) && len(shared) > 0; i++ {
		for !bytes.HasPrefix(s.key(rows[i])[depth:], shared) {
			shared = shared[:len(shared)-1]
		}
	}
	depth += len(shared)

	var next [1 + 256]int32 // for each bucket: its size, and then where its next row goes
	for _, r := range rows {
		next[s.bucket(r, depth)]++
	}
	var total int32
	for b, size := range next {
		next[b], total = total, total+size
	}
	for _, r := range rows {
		b := s.bucket(r, depth)
		s.spare[next[b]] = r
		next[b]++
	}
	copy(rows, s.spare)
	for b := 1; b < len(next); b++ {
		if bucket := rows[next[b-1]:next[b]]; len(bucket) > 1 {
			s.sort(bucket, depth+1)
		}
	}
}

// bucket is zero for a key that ends at this depth, and otherwise one more than its byte there.
func (s *sorter) bucket(r sortedRow, depth int) int {
	if key := s.key(r); depth < len(key) {
		return 1 + int(key[depth])
	}
	return 0
}
