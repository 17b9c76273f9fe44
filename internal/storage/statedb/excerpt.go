package statedb

import (
	"slices"
	"time"

	"github.com/larchkv/larch/internal/storage/sortedrun"
)

// An Excerpt is part of one tree as it stood at one moment, unsaved changes included. It needs nothing more of its
// range, so any one goroutine may read it while the range goes on applying. It must be closed.
type Excerpt struct{ runs []*sortedrun.Run }

// Excerpt captures the pairs of a tree that lie within b. Its reads must stay within b too.
func (r *Range) Excerpt(t Tree, b Bounds) Excerpt {
	return Excerpt{append(runsOf(r.unsaved(t, b)), r.hold(t)...)}
}

// Close lets go of the runs.
func (e Excerpt) Close() { unref(e.runs) }

// Scan is Range.Scan, at the excerpt's moment.
func (e Excerpt) Scan(b Bounds, visit func(key, value []byte) bool) error {
	m := sortedrun.NewMerge(e.runs, b.Lower, b.Upper)
	for m.Next() && (len(m.Value) == 0 || visit(m.Key, m.Value)) {
	}
	return m.Close()
}

// ScanSince is Range.ScanSince, at the excerpt's moment.
func (e Excerpt) ScanSince(b Bounds, since time.Duration, visit func(name, value []byte) bool) error {
	return e.scanSince(nil, b, since, visit)
}

// scanSince may use pages that have been fetched already.
func (e Excerpt) scanSince(
	fetched *sortedrun.Fetched, b Bounds, since time.Duration, visit func(name, value []byte) bool,
) error {
	firstFile := slices.IndexFunc(e.runs, (*sortedrun.Run).InFile)
	m := fetched.NewMergeSince(e.runs, b.Lower, b.Upper, since)
	for m.Next() {
		if len(m.Value) == 0 {
			continue
		}
		// The merge reads all of a run in memory, but may have passed over the page of a file that hides this pair.
		at, _ := SplitTimestamp(m.Value)
		if source := m.Source(); at >= since && firstFile >= 0 && source > firstFile {
			if hidden, err := anyHas(e.runs[firstFile:source], m.Key); err != nil {
				return err
			} else if hidden {
				continue
			}
		}
		if !visit(m.Key, m.Value) {
			break
		}
	}
	return m.Close()
}
