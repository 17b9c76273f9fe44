package apply

import (
	"slices"

	"github.com/larchkv/larch/internal/entry"
	"github.com/larchkv/larch/internal/keyspace"
	"github.com/larchkv/larch/internal/observe"
	"github.com/larchkv/larch/internal/state"
)

func (m *Machine) obey(o *entry.Order) (Effect, error) {
	d := m.meta.Range
	switch {
	case o.Kind == entry.Checksum:
		view, err := m.View()
		return Effect{View: view, Asker: o.Asker}, err
	case o.Epoch != d.Epoch:
	case o.Kind == entry.Split && !d.IsDirectory() && d.Contains(o.Key) && o.Key != d.Start:
		return m.split(o)
	case o.Kind == entry.Change:
		if next, err := d.With(o.Change); err == nil {
			m.meta.Range, m.meta.Child = next, 0
			return Effect{Range: next}, m.Save()
		}
	case o.Kind == entry.Resize && m.meta.Estimated:
		m.resize(o)
		return Effect{}, nil
	}
	return Effect{Refused: true}, nil
}

func (m *Machine) resize(o *entry.Order) {
	m.meta.Bytes, m.meta.Estimated = m.meta.Bytes+o.Bytes, false
	for i, g := range m.meta.Generations {
		if int(g.Shelf) < len(o.Shelves) {
			m.meta.Generations[i].Bytes += o.Shelves[g.Shelf]
		}
	}
}

// Correction returns the order that makes a range's estimated size right, given a Measure of it.
func Correction(meta *state.Meta, measured state.Measurement) entry.Order {
	for _, g := range meta.Generations {
		measured.Shelves[g.Shelf] -= g.Bytes
	}
	return entry.Order{Kind: entry.Resize, Epoch: meta.Range.Epoch, Bytes: measured.Bytes - meta.Bytes, Shelves: measured.Shelves[:]}
}

// split moves no rows. Both halves' Metas, the applied index and everything
// unsaved go into one batch, so the split has either happened or will be replayed.
func (m *Machine) split(o *entry.Order) (Effect, error) {
	m.event(observe.SplitStarting)
	left := m.meta
	left.Estimated = left.Estimated || left.Size() != 0
	right := left
	left.Range, right.Range = m.meta.Range.Split(o.Key, o.Child)
	right.Range = right.Range.BornOn(o.Stores)
	left.Child, right.Child = o.Child, 0
	right.Applied, right.Generations = state.Birth, slices.Clone(left.Generations)
	right.Bytes /= 2
	left.Bytes -= right.Bytes
	for i := range right.Generations {
		right.Generations[i].Bytes /= 2
		left.Generations[i].Bytes -= right.Generations[i].Bytes
	}

	m.rows.loaded = false // so that the batch writes no page but the one that it cuts
	batch := m.stage()
	batch.CutPage(m.meta.Range, o.Key)
	batch.SetMeta(&right)
	m.event(observe.SplitStaged)
	if err := m.commit(batch, &left); err != nil {
		return Effect{}, err
	}
	m.event(observe.SplitCommitted)

	m.meta, m.rows.ceiling = left, nil
	child := newMachine(m.env, right, m.rows.owner)
	m.rows.loose, m.rows.counted = m.rows.loose/2, false
	child.rows.loose = m.rows.loose
	child.holds = m.holds.Split(&child.source, &child.meta)
	child.receipts = m.receipts.Split(&child.source, &child.meta)
	return Effect{Range: left.Range, Child: child}, nil
}

// Reform replaces the range's members with one of them, outside the log. It is
// the operator's last resort, for a range whose majority is gone for good.
func (m *Machine) Reform(survivor keyspace.Member) error {
	// The lost majority may have made changes that we never saw. Leap past any that they could have made.
	const leap = 1 << 20
	d := *m.meta.Range
	survivor.Learner = false
	d.Members = []keyspace.Member{survivor}
	d.Epoch += leap
	d.NextReplica += leap
	if d.IsDirectory() {
		m.meta.Version += leap // or caches that saw the lost changes would skip as many new ones
	}
	m.meta.Range, m.meta.Child = &d, 0
	return m.commit(m.stage(), &m.meta)
}
