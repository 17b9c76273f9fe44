// Package bulk moves stock counts between CSV files and a cluster.
//
// A file has a row for each key, with its count on hand. Reading one follows a single rule: what can mean only one
// thing is taken, and what can mean two is refused with its line, before anything changes. Every line is a row, a
// header, an empty one or a rule of dashes, or else is in the Notes as left out. The text is cut into pieces
// (pieces.go), the first of which decides the layout (head.go, layout.go, columns.go). The pieces are then parsed in
// parallel (cells.go, rows.go, keys.go, counts.go), sorted, and merged on disk.
//
// An import creates no key unasked, except in a cluster that has no stock yet (permission.go). That is what catches a
// code which a spreadsheet has damaged, so the reader itself refuses only damage that is unmistakable (doubt.go).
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
	"fmt"
	"io"
	"iter"
	"runtime"
	"slices"
	"sort"

	"golang.org/x/sync/errgroup"
)

var header = []string{"key", "on_hand"}

const (
	// pieceBytes of the file are parsed and sorted in memory, by each of up to maxSorters at once.
	pieceBytes = 8 << 20
	maxSorters = 8
)

// Source is a file that has been read through, found well formed, and sorted. It must be closed.
type Source struct {
	Rows int64 // not counting repeats
	Notes
	// ID, which the caller may set, names the stock-take. The same contents under another ID are another import.
	ID string
	// File, which the caller may set too, is what an operator knows the import by.
	File string

	spool  *spool
	digest []byte  // of the text and its layout
	manner string  // what else decides the rows; see progress.Manner
	blocks []block // in order of key
}

// Check reads a whole file, so that all its bad rows are found before anything changes.
func Check(ctx context.Context, file io.Reader, format Format) (*Source, error) {
	return check(ctx, newCutter(file, format, pieceBytes))
}

func check(ctx context.Context, file *cutter) (*Source, error) {
	spool, err := newSpool()
	if err != nil {
		return nil, err
	}
	s := &Source{spool: spool}
	var bad BadRows
	runs, err := s.sortPieces(ctx, file, &bad)
	if err == nil && !ascending(slices.Concat(runs...)) {
		runs, err = spool.perform(ctx, mergeParts(runs), &bad)
	}
	switch {
	case bad.rows > 0 && err != nil:
		err = fmt.Errorf("%w; %w", &bad, err)
	case bad.rows > 0:
		err = &bad
	case err != nil || len(runs) > 0:
	case s.Keyless.Rows > 0:
		err = LineError{s.Keyless.FirstLine, "neither this row nor any other has a key: choose another --key"}
	case s.Uncounted.Rows > 0:
		err = LineError{s.Uncounted.FirstLine, "neither this row nor any other has a count: choose another --count"}
	}
	if err != nil {
		s.Close()
		return nil, err
	}
	s.blocks = slices.Concat(runs...)
	s.Rows = countRows(s.blocks)
	return s, nil
}

// sortPieces makes a run of each piece of a file, and fills in the digest and the notes.
func (s *Source) sortPieces(ctx context.Context, file *cutter, bad *BadRows) ([][]block, error) {
	first, err := file.next()
	if err != nil {
		return nil, err
	}
	layout, titles, err := findLayout(first.text, file.format)
	if err != nil {
		return nil, err
	}
	s.Titles = titles
	var notes []*Notes
	var readErr error
	runs, err := s.spool.perform(ctx, func(yield func(job) bool) {
		for p := first; readErr == nil; p, readErr = file.next() {
			p, noted := file.endAtRow(p, layout.separator), new(Notes)
			notes = append(notes, noted)
			wanted := yield(func(w *runWriter) (err error) {
				*noted, err = layout.sort(p, w)
				return err
			})
			if !wanted || p.last {
				return
			}
		}
	}, bad)
	for _, noted := range notes {
		s.extend(*noted)
	}
	io.WriteString(file.digest, layout.identity())
	s.digest, s.manner = file.digest.Sum(nil), manner(file.format, s.Notes)
	return runs, cmp.Or(err, readErr)
}

func countRows(blocks []block) (rows int64) {
	for _, b := range blocks {
		rows += int64(b.rows)
	}
	return rows
}

// Close frees the disk space that the sorted rows take.
func (s *Source) Close() { s.spool.file.Close() }

// A job writes rows, in key order, to the spool.
type job func(*runWriter) error

// perform runs several jobs at once, and returns the run that each wrote. It adds the rows that they refused to bad.
// Its error is that of the earliest job to fail, whichever failed soonest.
func (s *spool) perform(ctx context.Context, jobs iter.Seq[job], bad *BadRows) (runs [][]block, err error) {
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
			o.runWriter = runWriter{blocks: o.blocks, bad: o.bad} // its last row would keep a whole piece in memory
			return o.err
		})
		if going.Err() != nil {
			break
		}
	}
	group.Wait()
	for _, o := range outcomes {
		err = cmp.Or(err, o.err)
		bad.extend(o.bad)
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

// SplitKeys returns where to split so that the rows lie in about this many ranges, given the keys at which the
// cluster's ranges start, in order. Only a range that would get at least two shares of the rows is split. Each of
// its parts gets less than that, so a later file of much the same keys splits nothing.
func (s *Source) SplitKeys(ranges int, starts []string) (keys []string) {
	sample := firstKeys(s.blocks)
	ranges = min(ranges, len(sample))
	for rest := sample; len(rest) > 0; {
		inRange := len(rest)
		if next := sort.Search(len(starts), func(i int) bool { return starts[i] > rest[0] }); next < len(starts) {
			inRange = sort.SearchStrings(rest, starts[next])
		}
		shares := inRange * ranges / len(sample)
		for i := 1; i < shares; i++ {
			keys = append(keys, rest[i*inRange/shares])
		}
		rest = rest[inRange:]
	}
	return keys
}
