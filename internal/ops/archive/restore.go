package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/cluster/recovery"
	"github.com/larchkv/larch/internal/statemachine/rollforward"
	"github.com/larchkv/larch/internal/storage/statedb"
)

const (
	// An image is in memory as a whole while it is restored, with its changes. So restorers of them are at once, with at
	// most restoringBytes in all, but for one that is larger by itself.
	restorers, restoringBytes = 16, 1 << 30
	// looseBytes is how much of one image's changes are added to its ranges before those are packed.
	looseBytes = 4 << 20
	// fetchers is how many parts of one image are read from the archive at once.
	fetchers = 8
)

// A Moment is what an archive has of its cluster at one time. It must be closed.
type Moment struct {
	Time    time.Time // by the wall clock
	Covered []Period  // all the times that the archive has
	Caveat  string    // what the operator should know of a restore to this moment, if anything

	archive *Archive
	catalog catalog
	base    entry
	unpin   func() // nil if the archive may only be read
	cutoff
	pieces  []*piece
	changes spool           // a bin for each piece
	spans   []keyspace.Span // of the ranges to restore; each lies within a piece

	// These come from the history's notices, and are zero if it has none.
	format formats.Version // the latest that any of the kept changes has
	// idWindow is the longest. An idle range notes a new window late, so notices beyond the cutoff count too.
	idWindow time.Duration
}

// At reads the history up to a time, or up to the latest that can be restored if that is zero.
func (a *Archive) At(ctx context.Context, to time.Time) (_ *Moment, err error) {
	var end entry
	if to.IsZero() {
		if end, err = a.notedEnd(ctx); err != nil {
			return nil, err
		}
	}
	c, err := a.catalog(ctx)
	if err != nil {
		return nil, err
	}
	base, chain, err := c.choose(to)
	if err == nil {
		err = checkReaches(base, chain, end)
	}
	if err != nil {
		return nil, err
	}
	m := &Moment{
		Time: reach(base, chain), Covered: c.periods(), archive: a, catalog: c, base: base,
		cutoff: cutoff{logical: last(chain).to},
	}
	if m.pieces, err = a.readManifest(ctx, base); err != nil {
		return nil, m.suggestEarlierBase(err)
	}
	// Any other failure most likely means keys that may not write. A restore must work with those too.
	if m.unpin, err = a.pin(ctx, base, m.pieces, base); errors.Is(err, errPruned) {
		return nil, err
	}
	if err := m.readHistory(ctx, to, chain); err != nil {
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

func (m *Moment) readHistory(ctx context.Context, to time.Time, chain []entry) error {
	if !to.IsZero() {
		if err := m.stopAt(ctx, to, chain); err != nil {
			return err
		}
	}
	m.changes = spool{bins: make([]bin, len(m.pieces)), limit: spoolBytes}
	var bounds []string // between keys whose clocks have parted, by a split or by a leap in a merge
	var leaps []leap
	remarked, err := m.archive.replay(ctx, chain, m.base.from, func(item command.Item) error {
		change, err := statedb.DecodeChange(item)
		span, leapt, badLeap := change.Leap()
		notice, badNotice := change.Notice()
		if m.idWindow = max(m.idWindow, notice.IDWindow); notice.Split && change.Time <= m.logical {
			bounds = append(bounds, strings.Clone(change.Key))
		}
		if leapt { // even beyond the cutoff, since in format 9 nothing else may show the earlier split
			bounds, leaps = append(bounds, span.Start, span.End), append(leaps, leap{span, change.Time})
		}
		if err := cmp.Or(err, badLeap, badNotice); err != nil {
			return err
		}
		first := sort.Search(len(m.pieces), func(i int) bool { return m.pieces[i].Start > item.Key }) - 1
		if notice.IsOfSpan() { // whether or not its own key has stopped, since later keys may rest on it
			for i := first; i < len(m.pieces) && m.pieces[i].Overlaps(notice.Span(item.Key)) && err == nil; i++ {
				err = m.changes.add(i, item)
			}
			return err
		}
		if !m.keeps(change.Key, change.Time) {
			return nil
		}
		m.format = max(m.format, notice.Format)
		return m.changes.add(first, item)
	})
	m.cut(append(remarked.splits, bounds...))
	if err != nil || !m.isOfFormat9() {
		return err
	}
	m.assumeLongestIDWindow()
	return m.cutWhereClocksParted(leaps)
}

// stopAt has the moment end at a wall time. Only the changes of the stretches around that time are judged by their
// labels, so a leader whose wall clock was wrong moves the result by no more than the length of those.
func (m *Moment) stopAt(ctx context.Context, to time.Time, chain []entry) (err error) {
	sure := newest(m.pieces)
	for _, s := range chain {
		if s.wall().After(to) {
			break
		}
		sure = max(sure, s.from)
	}
	m.Time = to.UTC()
	m.cutoff, err = m.archive.cutoffAt(ctx, chain, sure, to.UnixMilli())
	if err == nil && m.isOfFormat9() {
		return m.proveOrder(to, chain, sure)
	}
	return err
}

// cut makes a span begin at each piece, and at each of some other keys.
func (m *Moment) cut(starts []string) {
	for _, p := range m.pieces {
		starts = append(starts, p.Start)
	}
	slices.Sort(starts)
	starts, m.spans = append(slices.Compact(starts), ""), nil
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
	b := recovery.Backup{Cluster: m.archive.Cluster, Spans: m.spans, Format: m.format}
	for _, p := range m.pieces {
		if p.meta.Ticks.Now > b.Ticks.Now {
			b.Ticks = p.meta.Ticks
		}
	}
	b.Ticks.Window = max(b.Ticks.Window, m.idWindow)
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
		memory := semaphore.NewWeighted(restoringBytes)
		for number, p := range m.pieces {
			group.Go(func() error {
				bytes := min(statedb.BytesOfOutline(p.outline)+m.changes.bins[number].bytes(), restoringBytes)
				if err := memory.Acquire(going, bytes); err != nil {
					return err
				}
				defer memory.Release(bytes)
				return m.restorePiece(going, number, installAndCount)
			})
		}
		return m.explain(ctx, m.suggestEarlierBase(group.Wait()))
	}
	return b
}

func (m *Moment) loadImage(ctx context.Context, p *piece) (*statedb.Image, error) {
	parts := make([][]byte, len(p.parts))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(fetchers)
	for i, f := range p.parts {
		group.Go(func() (err error) {
			parts[i], err = m.archive.getFile(ctx, f)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return statedb.LoadImage(p.outline, parts)
}

func (m *Moment) restorePiece(ctx context.Context, number int, install func(int, *statedb.Image) error) error {
	p := m.pieces[number]
	base, err := m.loadImage(ctx, p)
	if err != nil {
		return err
	}
	first := sort.Search(len(m.spans), func(i int) bool { return m.spans[i].Start >= p.Start })
	var ranges []*rollforward.Range
	for i := first; i < len(m.spans) && p.Covers(m.spans[i]); i++ {
		ranges = append(ranges, rollforward.Begin(base, m.spans[i], m.logical))
	}
	unpackedBytes, wholeUpTo := 0, m.wholeUpTo()
	err = m.changes.read(number, func(item command.Item) error {
		if unpackedBytes += len(item.Key) + len(item.Value); unpackedBytes > looseBytes {
			unpackedBytes = 0
			for _, r := range ranges {
				r.Pack()
			}
		}
		change, err := statedb.DecodeChange(item)
		concerned, add := ranges, (*rollforward.Range).Add
		if notice, _ := change.Notice(); !notice.IsOfSpan() { // readHistory has checked the notices
			next := sort.Search(len(ranges), func(i int) bool { return m.spans[first+i].Start > item.Key })
			concerned = ranges[next-1 : next]
		} else if !m.keeps(change.Key, change.Time) || notice.TellsOfSkip && change.Time > wholeUpTo {
			add = (*rollforward.Range).AddLateNotice
		}
		for _, r := range concerned {
			err = cmp.Or(err, add(r, item))
		}
		return err
	})
	for i := 0; i < len(ranges) && err == nil; i++ {
		var image *statedb.Image
		if image, err = ranges[i].Finish(); err == nil {
			err = install(first+i, image)
		}
		ranges[i] = nil // its changes need no memory any more
	}
	return err
}
