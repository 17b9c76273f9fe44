// Package bulk moves stock counts between CSV files and a cluster.
//
// A file has a row for each key: the key, and its count on hand. It may begin
// with the header "key,on_hand".
//
// An import sets counts, as a stock-take does. Setting one twice would undo the
// sales made in between, so no row may take effect twice, however often the
// import is interrupted and however long after it is run again. Ids ensure that
// only within the id window; beyond it, a record of progress kept in the cluster
// does. The record is written before the rows that it covers are sent.
package bulk

import (
	"bufio"
	"context"
	"crypto/sha256"
	"encoding/csv"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/larchkv/larch/internal/command"
)

var header = []string{"key", "on_hand"}

const (
	// blockRows is the unit in which rows are sent and progress is kept. Records
	// of progress count in blocks, so it cannot change without their name.
	blockRows = 512
	// places is how many parts of the file are sent at once. A sorted file, sent
	// from its top, would keep one range busy at a time.
	places = 128
)

// LineError is what is wrong with one row.
type LineError struct {
	Line int    `json:"line"`
	Why  string `json:"why"`
}

func (e LineError) Error() string { return fmt.Sprintf("line %d: %s", e.Line, e.Why) }

// Source is a file that has been read through and found well formed.
type Source struct {
	Rows int64

	file   io.ReaderAt
	digest string  // of the contents
	blocks []block // in the order in which they are sent
}

// block is a run of rows.
type block struct {
	offset, end int64
	line        int // on which its first row begins
	rows        int
	firstKey    string
}

type row struct {
	line  int
	key   string
	count int64
}

// Check reads a whole file, so that a bad line is found before anything changes.
func Check(ctx context.Context, file io.ReaderAt, size int64) (*Source, error) {
	start := int64(0)
	const byteOrderMark = "\ufeff" // which spreadsheets write
	var first [len(byteOrderMark)]byte
	if n, _ := file.ReadAt(first[:], 0); string(first[:n]) == byteOrderMark {
		start = int64(n)
	}
	hash := sha256.New()
	in := newReader(io.TeeReader(io.NewSectionReader(file, start, size-start), hash))
	s := &Source{file: file}
	for atTop := true; ctx.Err() == nil; atTop = false {
		offset := start + in.InputOffset()
		fields, err := in.Read()
		if errors.Is(err, io.EOF) {
			s.digest = hex.EncodeToString(hash.Sum(nil)[:12])
			s.blocks = interleave(s.blocks)
			return s, nil
		}
		if atTop && slices.Equal(fields, header) {
			continue
		}
		r, err := parse(in, fields, err)
		if err != nil {
			return nil, err
		}
		if s.Rows%blockRows == 0 {
			s.blocks = append(s.blocks, block{offset: offset, line: r.line, firstKey: strings.Clone(r.key)})
		}
		last := &s.blocks[len(s.blocks)-1]
		last.end, last.rows = start+in.InputOffset(), last.rows+1
		s.Rows++
	}
	return nil, ctx.Err()
}

func newReader(r io.Reader) *csv.Reader {
	in := csv.NewReader(bufio.NewReaderSize(r, 32<<10))
	in.ReuseRecord, in.FieldsPerRecord = true, -1
	return in
}

// parse makes a row of what in.Read returned.
func parse(in *csv.Reader, fields []string, err error) (row, error) {
	if bad, ok := errors.AsType[*csv.ParseError](err); ok {
		return row{}, LineError{bad.StartLine, bad.Err.Error()}
	} else if err != nil {
		return row{}, err
	}
	line, _ := in.FieldPos(0)
	if len(fields) != len(header) {
		return row{}, LineError{line, fmt.Sprintf("expected 2 fields, a key and a count, but found %d", len(fields))}
	}
	if n := len(fields[0]); n == 0 || n > command.MaxKeyBytes {
		return row{}, LineError{line, fmt.Sprintf("a key must be 1 to %d bytes long, not %d", command.MaxKeyBytes, n)}
	}
	count, err := strconv.ParseInt(strings.TrimSpace(fields[1]), 10, 64)
	if err != nil || count < 0 {
		return row{}, LineError{line, fmt.Sprintf("the count must be a whole number, zero or more, not %.40q", fields[1])}
	}
	return row{line, fields[0], count}, nil
}

func interleave(blocks []block) []block {
	stride := (len(blocks) + places - 1) / places
	order := make([]block, 0, len(blocks))
	for first := range stride {
		for i := first; i < len(blocks); i += stride {
			order = append(order, blocks[i])
		}
	}
	return order
}

// read appends a block's rows.
func (s *Source) read(b block, rows []row) ([]row, error) {
	in := newReader(io.NewSectionReader(s.file, b.offset, b.end-b.offset))
	shift := 0
	for i := range b.rows {
		fields, err := in.Read()
		r, err := parse(in, fields, err)
		if err != nil || i == 0 && r.key != b.firstKey {
			return nil, fmt.Errorf("the file changed, or could not be read again, near line %d", b.line+i)
		}
		if i == 0 {
			shift = b.line - r.line
		}
		r.line += shift
		rows = append(rows, r)
	}
	return rows, nil
}

// SplitKeys returns keys that cut the rows into about equal ranges.
func (s *Source) SplitKeys(ranges int) []string {
	sample := make([]string, len(s.blocks))
	for i, b := range s.blocks {
		sample[i] = b.firstKey
	}
	slices.Sort(sample)
	ranges = min(ranges, len(sample))
	var keys []string
	for i := 1; i < ranges; i++ {
		keys = append(keys, sample[i*len(sample)/ranges])
	}
	return slices.Compact(keys)
}
