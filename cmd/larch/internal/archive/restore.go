package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/cluster/recovery"
	"github.com/larchkv/larch/internal/statemachine/rollforward"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// restorers is how many images are restored at once. Each is in memory as a whole.
const restorers = 16

// A Moment is what an archive has of its cluster at one logical time. It must be closed.
type Moment struct {
	Time    time.Time // by the wall clock
	Covered []Period  // all the times that the archive has

	archive *Archive
	catalog catalog
	base    entry
	unpin   func() // nil if the archive may only be read
	logical command.LogicalTime
	pieces  []*piece
	changes spool           // a bin for each piece
	spans   []keyspace.Span // of the ranges to restore; each lies within a piece
}

// At reads the history up to a time, or up to the latest that can be restored if that is zero.
func (a *Archive) At(ctx context.Context, to time.Time) (*Moment, error) {
	c, err := a.catalog(ctx)
	if err != nil {
		return nil, err
	}
	base, chain, err := c.choose(to)
	if err != nil {
		return nil, err
	}
	m := &Moment{
		Time: reach(base, chain), Covered: c.periods(), archive: a, catalog: c, base: base, logical: last(chain).to,
	}
	if m.pieces, err = a.readManifest(ctx, base); err != nil {
		return nil, m.suggestEarlierBase(err)
	}
	// Any other failure most likely means keys that may not write. A restore must work with those too.
	if m.unpin, err = a.pin(ctx, base, m.pieces, base); errors.Is(err, errPruned) {
		return nil, err
	}
	if err := m.readHistory(ctx, to, c, chain); err != nil {
		m.Close()
		return nil, m.explain(ctx, err)
	}
	return m, nil
}

// explain keeps a moment that could not be pinned from calling the archive damaged, if it has only been pruned.
func (m *Moment) explain(ctx context.Context, err error) error {
	if errors.Is(err, ErrDamaged) && m.unpin == nil {
		return cmp.Or(m.archive.checkUnpruned(ctx, m.base), err)
	}
	return err
}

// suggestEarlierBase adds a remedy to a failure to read the moment's base, if the archive has one.
func (m *Moment) suggestEarlierBase(err error) error {
	place := slices.Index(m.catalog.bases, m.base)
	if !errors.Is(err, ErrDamaged) || place < 1 {
		return err
	}
	earlier := m.catalog.bases[place-1]
	chain, gap := m.catalog.history(earlier)
	if reachesMoment := gap == nil && earlier.timeline == m.base.timeline && last(chain).to >= m.logical; reachesMoment {
		return fmt.Errorf("%w. An earlier base reaches the same time: to try it, move %s out of the backup",
			err, m.base.name())
	}
	return err
}

func (m *Moment) readHistory(ctx context.Context, to time.Time, c catalog, chain []entry) (err error) {
	if !to.IsZero() {
		if chain, err = m.stopAt(ctx, to, c, m.base, chain); err != nil {
			return err
		}
	}
	m.changes = spool{bins: make([]bin, len(m.pieces)), limit: spoolBytes}
	var leaps []string // the bounds of the keys whose clocks have leapt in merges
	splits, err := m.archive.replay(ctx, chain, m.base.from, func(item command.Item) error {
		change, err := statedb.DecodeChange(item)
		span, leapt, malformed := change.Leap()
		if err := cmp.Or(err, malformed); err != nil {
			return err
		} else if leapt {
			leaps = append(leaps, span.Start, span.End)
		}
		next := sort.Search(len(m.pieces), func(i int) bool { return m.pieces[i].Start > item.Key })
		return m.changes.add(next-1, item)
	})
	m.cut(append(splits, leaps...))
	return err
}

// stopAt maps a wall time to the logical time just before the first change that was made after it. It is given the
// chain whose last stretch has that wall time by its name, and returns the chain that has the logical time.
//
// The last writes before an outage may be in the next stretches, as reach explains. No others are asked, so a leader
// whose wall clock was wrong moves the result by no more than their length.
func (m *Moment) stopAt(ctx context.Context, to time.Time, c catalog, base entry, chain []entry) ([]entry, error) {
	// The stretch may end with a sweep that was under way at the outage, and the next with one that lags the restart.
	const furtherStretches = 2
	further := c.chain(base.timeline, last(chain).to)
	further = further[:min(len(further), furtherStretches)]
	m.Time = to.UTC()
	for after := base.to; ; {
		within := last(chain)
		m.logical = within.to
		_, err := m.archive.replay(ctx, []entry{within}, after, func(item command.Item) error {
			change, err := statedb.DecodeChange(item)
			if change.WallMillis > to.UnixMilli() {
				m.logical = min(m.logical, change.Time-1)
			}
			return err
		})
		if foundLater := m.logical < within.to; err != nil || foundLater || len(further) == 0 {
			return chain, err
		}
		chain, further, after = append(chain, further[0]), further[1:], within.to
	}
}

// cut makes a span begin at each piece, and at each of some other keys.
func (m *Moment) cut(starts []string) {
	for _, p := range m.pieces {
		starts = append(starts, p.Start)
	}
	slices.Sort(starts)
	starts = append(slices.Compact(starts), "")
	for i := range len(starts) - 1 {
		m.spans = append(m.spans, keyspace.Span{Start: starts[i], End: starts[i+1]})
	}
}

// Close frees the moment's temporary file, and lets its base be pruned.
func (m *Moment) Close() {
	if m.changes.close(); m.unpin != nil {
		m.unpin()
	}
}

// Backup returns what a cluster is to be filled with. Calls of progress do not overlap.
func (m *Moment) Backup(ctx context.Context, progress func(restored, ranges int)) recovery.Backup {
	b := recovery.Backup{Cluster: m.archive.Cluster, Spans: m.spans}
	for _, p := range m.pieces {
		if p.meta.Ticks.Now > b.Ticks.Now {
			b.Ticks = p.meta.Ticks
		}
	}
	b.Fill = func(install func(int, *statedb.Image) error) error {
		var mu sync.Mutex
		restored := 0
		installAndCount := func(span int, image *statedb.Image) error {
			if err := install(span, image); err != nil {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			restored++
			progress(restored, len(m.spans))
			return nil
		}
		group, going := errgroup.WithContext(ctx)
		group.SetLimit(restorers)
		for number := range m.pieces {
			group.Go(func() error { return m.restorePiece(going, number, installAndCount) })
		}
		return m.explain(ctx, m.suggestEarlierBase(group.Wait()))
	}
	return b
}

func (m *Moment) restorePiece(ctx context.Context, number int, install func(int, *statedb.Image) error) (err error) {
	p := m.pieces[number]
	parts := make([][]byte, len(p.parts))
	for i, f := range p.parts {
		if parts[i], err = m.archive.getFile(ctx, f); err != nil {
			return err
		}
	}
	base, err := statedb.LoadImage(p.outline, parts)
	if err != nil {
		return err
	}
	first := sort.Search(len(m.spans), func(i int) bool { return m.spans[i].Start >= p.Start })
	var ranges []*rollforward.Range
	for i := first; i < len(m.spans) && p.Covers(m.spans[i]); i++ {
		ranges = append(ranges, rollforward.Begin(base, m.spans[i], m.logical))
	}
	err = m.changes.read(number, func(item command.Item) error {
		next := sort.Search(len(ranges), func(i int) bool { return m.spans[first+i].Start > item.Key })
		return ranges[next-1].Add(item)
	})
	for i := 0; i < len(ranges) && err == nil; i++ {
		var image *statedb.Image
		if image, err = ranges[i].Finish(); err == nil {
			err = install(first+i, image)
		}
	}
	return err
}
