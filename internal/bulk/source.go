// Package bulk moves stock counts between CSV files and a cluster.
//
// A file has a row for each key: the key, and its count on hand. It may begin
// with the header "key,on_hand".
//
// An import sorts the rows, and sends them a block at a time, as loads. What is
// in each block depends only on the file's contents.
//
// An import sets counts, as a stock-take does. Setting one twice would undo the
// sales made in between, so no row may take effect twice, however often the
// import is interrupted and however long after it is run again. Ids ensure that
// only within the id window; beyond it, a record of progress kept in the cluster
// does. The record is written before the rows that it covers are sent.
package bulk

import (
	"bufio"
	"cmp"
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

	"golang.org/x/sync/errgroup"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/command"
)

var header = []string{"key", "on_hand"}

const (
	// runBytes of rows are sorted in memory, by each of so many sorters at once.
	runBytes = 32 << 20
	sorters  = 4
	// rowBytes is what a row takes in memory besides its key.
	rowBytes = 40
	// places, of about a range each, are sent to at once. One would keep a single
	// core busy. Places all over the key order would have each flush of a node's
	// store overlap all that it has, and be rewritten with it again and again.
	places      = 16
	placeBlocks = 512
)

// LineError is what is wrong with one row.
type LineError struct {
	Line int    `json:"line"`
	Why  string `json:"why"`
}

func (e LineError) Error() string { return fmt.Sprintf("line %d: %s", e.Line, e.Why) }

// Source is a file that has been read through, found well formed, and sorted. It must be closed.
type Source struct {
	Rows int64 // not counting repeats

	spool  *spool
	digest string  // of the contents
	blocks []block // in the order in which they are sent
}

// Check reads a whole file, so that a bad line is found before anything changes.
func Check(ctx context.Context, file io.Reader) (*Source, error) { return check(ctx, file, runBytes) }

func check(ctx context.Context, file io.Reader, runBytes int) (*Source, error) {
	spool, err := newSpool()
	if err != nil {
		return nil, err
	}
	s, hash := &Source{spool: spool}, sha256.New()
	runs, err := sortRuns(ctx, newReader(file, hash), spool, runBytes)
	blocks := slices.Concat(runs...)
	if err == nil && !ascending(blocks) {
		blocks, err = spool.merge(ctx, runs)
	}
	if err != nil {
		s.Close()
		return nil, err
	}
	for _, b := range blocks {
		s.Rows += int64(b.rows)
	}
	s.digest, s.blocks = hex.EncodeToString(hash.Sum(nil)[:12]), interleave(blocks)
	return s, nil
}

// Close frees the room that the sorted rows take.
func (s *Source) Close() { s.spool.file.Close() }

// newReader reads a file, and copies its contents to hash.
func newReader(file io.Reader, hash io.Writer) *csv.Reader {
	const byteOrderMark = "\ufeff" // which spreadsheets write
	buffered := bufio.NewReader(file)
	if first, _ := buffered.Peek(len(byteOrderMark)); string(first) == byteOrderMark {
		buffered.Discard(len(first))
	}
	in := csv.NewReader(bufio.NewReaderSize(io.TeeReader(buffered, hash), 256<<10))
	in.ReuseRecord, in.FieldsPerRecord = true, -1
	return in
}

// sortRuns spools the rows in runs, each of which is in order.
func sortRuns(ctx context.Context, in *csv.Reader, spool *spool, runBytes int) (runs [][]block, err error) {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(sorters)
	var writers []*runWriter
	for more := true; more && err == nil; err = cmp.Or(err, ctx.Err()) {
		var rows []row
		if rows, more, err = readRun(in, runBytes); len(rows) > 0 {
			w := &runWriter{spool: spool}
			writers = append(writers, w)
			group.Go(func() error { return writeRun(w, rows) })
		}
	}
	err = cmp.Or(group.Wait(), err)
	for _, w := range writers {
		runs = append(runs, w.blocks)
	}
	return runs, err
}

func readRun(in *csv.Reader, runBytes int) (rows []row, more bool, err error) {
	rows = make([]row, 0, runBytes/rowBytes)
	for size := 0; size < runBytes; {
		atTop := in.InputOffset() == 0
		fields, err := in.Read()
		if errors.Is(err, io.EOF) {
			return rows, false, nil
		} else if atTop && slices.Equal(fields, header) {
			continue
		}
		r, err := parse(in, fields, err)
		if err != nil {
			return nil, false, err
		}
		rows, size = append(rows, r), size+rowBytes+len(r.Key)
	}
	return rows, true, nil
}

func writeRun(w *runWriter, rows []row) error {
	slices.SortFunc(rows, compareRows)
	for _, r := range rows {
		if err := w.add(r); err != nil {
			return err
		}
	}
	return w.flush()
}

func ascending(blocks []block) bool {
	for i := 1; i < len(blocks); i++ {
		if blocks[i-1].last >= blocks[i].first {
			return false
		}
	}
	return true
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
	return row{client.Count{Key: fields[0], OnHand: count}, line}, nil
}

// interleave puts sorted blocks in the order of their sending: in waves, each
// of which takes blocks from several neighbouring places in turn.
func interleave(blocks []block) []block {
	order := make([]block, 0, len(blocks))
	for wave := range slices.Chunk(blocks, places*placeBlocks) {
		stride := (len(wave) + places - 1) / places
		for first := range stride {
			for i := first; i < len(wave); i += stride {
				order = append(order, wave[i])
			}
		}
	}
	return order
}

// SplitKeys returns keys that cut the rows into about equal ranges.
func (s *Source) SplitKeys(ranges int) []string {
	sample := make([]string, len(s.blocks))
	for i, b := range s.blocks {
		sample[i] = b.first
	}
	slices.Sort(sample)
	ranges = min(ranges, len(sample))
	var keys []string
	for i := 1; i < ranges; i++ {
		keys = append(keys, sample[i*len(sample)/ranges])
	}
	return slices.Compact(keys)
}
