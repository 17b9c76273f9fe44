package apply

import (
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/statemachine/entry"
	"github.com/larchkv/larch/internal/storage/statedb"
)

func (m *Machine) obey(o *entry.AdminCommand) (Effect, error) {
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
		m.meta.Bytes, m.meta.Estimated = m.meta.Bytes+o.Bytes, false
		return Effect{}, nil
	}
	return Effect{Refused: true}, nil
}

// Correction returns the order that makes a range's estimated size right, given a Measure of it.
func Correction(meta *statedb.Meta, measured statedb.Measurement) entry.AdminCommand {
	return entry.AdminCommand{Kind: entry.Resize, Epoch: meta.Range.Epoch, Bytes: measured.Bytes - meta.Bytes}
}

// split moves no rows. Both halves' Metas, the applied index and everything
// unsaved go into one batch, so the split has either happened or will be replayed.
func (m *Machine) split(o *entry.AdminCommand) (Effect, error) {
	m.event(observe.SplitStarting)
	left := m.meta
	left.Estimated, left.Expiries = left.Estimated || left.Bytes != 0, left.Expiries.Halved()
	right := left
	left.Range, right.Range = m.meta.Range.Split(o.Key, o.Child)
	right.Range = right.Range.CreatedOn(o.Stores)
	left.Child, right.Child = o.Child, 0
	right.Applied = statedb.InitialApplied
	right.Bytes /= 2
	left.Bytes -= right.Bytes

	m.event(observe.SplitStaged)
	trees, err := m.trees.Split(&left, &right)
	if err != nil {
		return Effect{}, err
	}
	m.noteSaved(&left)
	m.event(observe.SplitCommitted)

	m.meta = left
	return Effect{Range: left.Range, Child: newMachine(m.env, right, trees, m.shared.owner)}, nil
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
	return m.save()
}
