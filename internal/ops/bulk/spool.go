package bulk

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync/atomic"

	"github.com/klauspost/compress/s2"

	"github.com/larchkv/larch/client"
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

func (s *spool) read(b block) ([]row, error) {
	data := make([]byte, b.bytes)
	_, err := s.file.ReadAt(data, b.offset)
	if err == nil {
		data, err = s2.Decode(nil, data)
	}
	rows, r, line := make([]row, b.rows), wire.Read(data), 0
	for i := range rows {
		rows[i].Key, rows[i].OnHand = r.Text(), r.Int()
		line += int(r.Int())
		rows[i].line = line
	}
	if err := cmp.Or(err, r.Err()); err != nil {
		return nil, fmt.Errorf("reading the sorted rows back: %w", err)
	}
	return rows, nil
}

// runWriter cuts rows that arrive in order into blocks.
//
// Two rows with one key may be a repeat, or be meant to add up, as for two shelves or in a scanner's list of units.
// Only if both say zero does that come to the same, so any other pair is refused.
type runWriter struct {
	spool  *spool
	blocks []block

	open                block
	previous            row
	encoded, compressed []byte
}

func (w *runWriter) add(r row) error {
	if before := w.previous; r.Key == before.Key {
		if r.OnHand == 0 && before.OnHand == 0 {
			return nil
		}
		const why = "%.100q is also on line %d: give it one row with its whole count, " +
			"or add to --key a column that tells the rows apart"
		return LineError{r.line, fmt.Sprintf(why, r.Key, before.line)}
	}
	step := r.line - w.previous.line
	if w.open.rows == 0 {
		w.open.first, step = strings.Clone(r.Key), r.line
	}
	w.encoded, w.previous = wire.Int(wire.Int(wire.Bytes(w.encoded, r.Key), r.OnHand), step), r
	w.open.rows++
	if w.open.rows == blockRows || len(w.encoded) >= blockBytes {
		return w.flush()
	}
	return nil
}

func (w *runWriter) flush() error {
	b := w.open
	if b.rows == 0 {
		return nil
	}
	w.compressed = s2.Encode(w.compressed[:cap(w.compressed)], w.encoded)
	b.bytes, b.last = len(w.compressed), strings.Clone(w.previous.Key)
	b.offset = w.spool.size.Add(int64(b.bytes)) - int64(b.bytes)
	w.blocks, w.open, w.encoded = append(w.blocks, b), block{}, w.encoded[:0]
	if _, err := w.spool.file.WriteAt(w.compressed, b.offset); err != nil {
		return fmt.Errorf("keeping the sorted rows (TMPDIR says where): %w", err)
	}
	return nil
}
