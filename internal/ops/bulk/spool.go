package bulk

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"sync/atomic"

	"github.com/klauspost/compress/s2"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/wire"
)

// A block is the unit in which rows are sent and progress is kept. It ends at either of these.
const (
	blockRows  = client.MaxLoadRows
	blockBytes = 128 << 10
)

type row struct {
	client.Count
	line int
}

func compareRows(a, b row) int {
	if order := strings.Compare(a.Key, b.Key); order != 0 {
		return order
	}
	return cmp.Compare(a.line, b.line)
}

// block is rows in key order, and where the spool has them.
type block struct {
	offset      int64
	bytes, rows int
	countBytes  int // of the keys and counts, once decompressed; the steps between the rows' lines follow
	first, last string
}

// spool keeps blocks, compressed, in a file without a name. Any goroutine may use it.
type spool struct {
	file *os.File
	size atomic.Int64
}

func newSpool() (*spool, error) {
	file, err := os.CreateTemp("", "larch-import-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &spool{file: file}, nil
}

// packedRows are some ascending rows as the spool has them. Their keys and counts are in the form in which a load
// carries them, so an import sends them without decoding any, unless it has a row to name.
type packedRows struct {
	rows      int
	counts    string // as command.AppendLoadRow writes them
	last      string // the greatest key
	line      int    // to which the first of lineSteps is added
	lineSteps []byte
}

func (s *spool) readPacked(b block) (packedRows, error) {
	data := make([]byte, b.bytes)
	_, err := s.file.ReadAt(data, b.offset)
	if err == nil {
		data, err = s2.Decode(nil, data)
	}
	if err == nil && len(data) < b.countBytes {
		err = io.ErrUnexpectedEOF
	}
	if err != nil {
		return packedRows{}, fmt.Errorf("reading the sorted rows back: %w", err)
	}
	return packedRows{rows: b.rows, counts: wire.View(data[:b.countBytes]), last: b.last, lineSteps: data[b.countBytes:]}, nil
}

func (s *spool) read(b block) ([]row, error) {
	packed, err := s.readPacked(b)
	return packed.unpack(), err
}

func (p packedRows) unpack() []row {
	rows, _ := p.cut(p.rows)
	return rows
}

// cut decodes the first n rows, and returns the others as they are.
func (p packedRows) cut(n int) (first []row, rest packedRows) {
	first = make([]row, n)
	counts, steps := wire.ReadString(p.counts), wire.Read(p.lineSteps)
	for i := range first {
		p.line += int(steps.Int())
		first[i] = row{client.Count{Key: counts.Text(), OnHand: counts.Int()}, p.line}
	}
	p.rows, p.counts, p.lineSteps = p.rows-n, wire.View(counts.Rest()), steps.Rest()
	return first, p
}

// after returns the rows that follow the first n.
func (p packedRows) after(n int) (rest packedRows) {
	if n < p.rows {
		_, rest = p.cut(n)
	}
	return rest
}

// runWriter cuts rows that arrive in order into blocks.
//
// Two rows with one key may be a repeat, or be meant to add up, as for two shelves or in a scanner's list of units.
// Only if both say zero does that come to the same, so any other pair is refused.
type runWriter struct {
	spool  *spool
	blocks []block
	bad    BadRows // that were left out of the blocks

	open                          block
	previous                      row
	counts, lineSteps, compressed []byte
}

func (w *runWriter) add(r row) error {
	if before := w.previous; r.Key == before.Key {
		if r.OnHand == 0 && before.OnHand == 0 {
			return nil
		}
		const why = "%.100q is also on line %d: give it one row with its whole count, " +
			"or add to --key a column that tells the rows apart"
		return w.bad.add(r.line, faultf(why, r.Key, before.line))
	}
	step := r.line - w.previous.line
	if w.open.rows == 0 {
		w.open.first, step = strings.Clone(r.Key), r.line
	}
	w.counts, w.lineSteps, w.previous = command.AppendLoadRow(w.counts, r.Key, r.OnHand), wire.Int(w.lineSteps, step), r
	w.open.rows++
	if w.open.rows == blockRows || len(w.counts)+len(w.lineSteps) >= blockBytes {
		return w.flush()
	}
	return nil
}

func (w *runWriter) flush() error {
	b := w.open
	if b.rows == 0 {
		return nil
	}
	b.countBytes, w.counts = len(w.counts), append(w.counts, w.lineSteps...)
	w.compressed = s2.Encode(w.compressed[:cap(w.compressed)], w.counts)
	b.bytes, b.last = len(w.compressed), strings.Clone(w.previous.Key)
	b.offset = w.spool.size.Add(int64(b.bytes)) - int64(b.bytes)
	w.blocks, w.open, w.counts, w.lineSteps = append(w.blocks, b), block{}, w.counts[:0], w.lineSteps[:0]
	if _, err := w.spool.file.WriteAt(w.compressed, b.offset); err != nil {
		return fmt.Errorf("keeping the sorted rows (TMPDIR says where): %w", err)
	}
	return nil
}
