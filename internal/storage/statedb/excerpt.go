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
	runs := runsOf(r.unsaved(t, b))
	unsaved := len(runs)
	r.mu.Lock()
	defer r.mu.Unlock()
	runs = r.trees[t].appendRunsWithin(runs, b)
	r.trees[t].recency.scanRate++
	ref(runs[unsaved:])
	return Excerpt{runs}
}

// appendRunsWithin appends, newest first, the tree's runs that may have keys within b. A store's tree has hundreds of
// files, of which a short scan needs one from each run. Only a Stack knows which, so a tree that has none gives them all.
func (t *tree) appendRunsWithin(runs []*sortedrun.Run, b Bounds) []*sortedrun.Run {
	const usualRuns = 16
	if stack := t.stack.Of(t.layers.Load()); stack != nil {
		return stack.AppendRunsWithin(slices.Grow(runs, usualRuns), b.Lower, b.Upper)
	}
	return append(runs, runsOf(t.current())...)
}

// Close lets go of the runs.
func (e Excerpt) Close() { unref(e.runs) }

// Scan is Range.Scan, at the excerpt's moment.
func (e Excerpt) Scan(b Bounds, visit func(key, value []byte) bool) error {
	return e.ScanWithDeleted(b, func(key, value []byte) bool { return len(value) == 0 || visit(key, value) })
}

// ScanWithDeleted is Scan for a reader that bounds its own work. It also visits, with an empty value, each key whose
// deletion has yet to be merged away.
func (e Excerpt) ScanWithDeleted(b Bounds, visit func(key, value []byte) bool) error {
	m := sortedrun.NewMerge(e.runs, b.Lower, b.Upper)
	for m.Next() && visit(m.Key, m.Value) {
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
