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
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"iter"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"
)

var header = []string{"key", "on_hand"}

const (
	// pieceBytes of the file are parsed and sorted in memory, by each of up to maxSorters at once.
	pieceBytes = 8 << 20
	maxSorters = 8
	// places, of about a range each, are sent to at once. One would keep a single
	// core busy. With more, more of a store's flushes overlap, and are rewritten together.
	places      = 4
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

	spool     *spool
	recordKey string
	blocks    []block // in the order in which they are sent
}

// Check reads a whole file, so that a bad line is found before anything changes.
func Check(ctx context.Context, file io.Reader) (*Source, error) { return check(ctx, file, pieceBytes) }

func check(ctx context.Context, file io.Reader, pieceBytes int) (*Source, error) {
	spool, err := newSpool()
	if err != nil {
		return nil, err
	}
	s, hash := &Source{spool: spool}, sha256.New()
	runs, err := spool.perform(ctx, sortPieces(file, hash, pieceBytes))
	if err == nil && !ascending(slices.Concat(runs...)) {
		runs, err = spool.perform(ctx, mergeParts(runs))
	}
	blocks := slices.Concat(runs...)
	if err != nil {
		s.Close()
		return nil, err
	}
	for _, b := range blocks {
		s.Rows += int64(b.rows)
	}
	s.recordKey, s.blocks = recordKey(hash.Sum(nil)[:12], blocks), interleave(blocks)
	return s, nil
}

// Close frees the disk space that the sorted rows take.
func (s *Source) Close() { s.spool.file.Close() }

// A job writes rows, in key order, to the spool.
type job func(*runWriter) error

// perform runs several jobs at once, and returns the run that each wrote.
// Its error is that of the earliest job to fail, whichever failed soonest.
func (s *spool) perform(ctx context.Context, jobs iter.Seq[job]) (runs [][]block, err error) {
	type outcome struct {
		runWriter
		err error
	}
	var outcomes []*outcome
	group, going := errgroup.WithContext(ctx)
	group.SetLimit(min(runtime.GOMAXPROCS(0), maxSorters))
	for do := range jobs {
		o := &outcome{runWriter: runWriter{spool: s}}
		outcomes = append(outcomes, o)
		group.Go(func() error {
			o.err = cmp.Or(do(&o.runWriter), o.flush())
			o.runWriter = runWriter{blocks: o.blocks} // its last row would keep a whole piece in memory
			return o.err
		})
		if going.Err() != nil {
			break
		}
	}
	group.Wait()
	for _, o := range outcomes {
		err = cmp.Or(err, o.err)
		if len(o.blocks) > 0 {
			runs = append(runs, o.blocks)
		}
	}
	return runs, cmp.Or(err, ctx.Err())
}

func ascending(blocks []block) bool {
	for i := 1; i < len(blocks); i++ {
		if blocks[i-1].last >= blocks[i].first {
			return false
		}
	}
	return true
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
	sample := firstKeys(s.blocks)
	ranges = min(ranges, len(sample))
	var keys []string
	for i := 1; i < ranges; i++ {
		keys = append(keys, sample[i*len(sample)/ranges])
	}
	return slices.Compact(keys)
}
