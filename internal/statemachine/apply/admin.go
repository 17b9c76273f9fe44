package apply

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/statemachine/entry"
	"github.com/larchkv/larch/internal/storage/raftlog"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// applyAdmin carries out an admin command, or refuses one that no longer fits the range.
func (m *Machine) applyAdmin(e *entry.Entry) (Effect, error) {
	cmd, d := &e.AdminCommand, m.meta.Range
	switch {
	case cmd.Kind == entry.Checksum:
		view, err := m.View()
		return Effect{View: view, Asker: cmd.Asker}, err
	case cmd.Kind == entry.Upgrade && !d.IsFrozen(): // at any epoch
		return m.upgrade(cmd.Format)
	case outdated(cmd, d):
	case splits(cmd, d):
		return m.split(cmd)
	case preparesSplit(cmd, d):
		return m.prepareSplit(cmd)
	case cmd.Kind == entry.Skip:
		return Effect{Refused: !m.beginSkip(cmd.Skip)}, nil
	case cmd.Kind == entry.Merge:
		return m.merge(e.Header, cmd.Merge)
	case cmd.ChangesDescriptor():
		if next := following(d, cmd); next != d {
			return Effect{Range: next}, m.changeDescriptor(next)
		}
	case cmd.Kind == entry.Resize:
		return Effect{Refused: !m.correct(cmd)}, nil
	}
	return Effect{Refused: true}, nil
}

// changeDescriptor saves the range with another descriptor of the same keys.
func (m *Machine) changeDescriptor(next *keyspace.Descriptor) error {
	wasFrozen := m.meta.Range.IsFrozen()
	if wasFrozen && m.meta.FrozenFor > 0 {
		m.advanceClock(m.meta.FrozenFor)
	}
	m.meta.Range, m.meta.Child = next, 0
	m.meta.FrozenFor = 0 // at a freeze too, since a recovery or a restore may have ended the last without a thaw
	err := m.Save()
	if next.IsFrozen() {
		m.event(observe.RangeFrozen)
	} else if wasFrozen {
		m.event(observe.RangeThawed)
	}
	return err
}

// decodeFor decodes an entry that a range with some descriptor is to apply.
//
// In disk format 8, a range that had been recovered took over the rest of its log, and carried out any split there in
// spite of its epoch. It may have been committed, and writes refused because of it. So such a split gets the range's.
func decodeFor(d *keyspace.Descriptor, raw *pb.Entry) (entry.Entry, error) {
	e, err := entry.Decode(raw)
	isSplitOfFormat8 := e.Kind == entry.Split && e.Format8 != nil
	if isSplitOfFormat8 && keyspace.GenerationOf(e.Epoch) < keyspace.GenerationOf(d.Epoch) {
		e.Epoch = d.Epoch
	}
	return e, err
}

// outdated reports whether the descriptor has changed since a command was proposed.
// A frozen range takes nothing but a thaw, and no other range takes that.
func outdated(cmd *entry.AdminCommand, d *keyspace.Descriptor) bool {
	return cmd.Epoch != d.Epoch || d.IsFrozen() != (cmd.Kind == entry.Thaw)
}

func splits(cmd *entry.AdminCommand, d *keyspace.Descriptor) bool {
	return cmd.Kind == entry.Split && divides(cmd.Key, d)
}

func preparesSplit(cmd *entry.AdminCommand, d *keyspace.Descriptor) bool {
	return cmd.Kind == entry.PrepareSplit && divides(cmd.Key, d)
}

func divides(key string, d *keyspace.Descriptor) bool {
	return !d.IsDirectory() && d.Contains(key) && key != d.Start
}

// split divides the range at a key, and moves no rows: both halves begin with the parent's sorted runs.
//
// Both halves' Metas, the applied index and everything unsaved go into one batch, so after a crash the split
// has either happened or will be replayed. Nothing may save the machine between Apply's advance of the applied
// index and that batch, or a restart would skip the entry and the child would never exist. For the same reason
// the split is built in a copy of the Meta, and the machine shows it only once the batch is committed.
func (m *Machine) split(cmd *entry.AdminCommand) (Effect, error) {
	if err := m.partCarts(cmd.Key); err != nil {
		return Effect{}, err
	}
	m.recordSplit(cmd.Key)
	m.event(observe.SplitStarting)
	left := m.meta
	left.Estimated, left.Expiries = left.Estimated || left.Bytes != 0, left.Expiries.Halved()
	left.RowOffsetKnown = left.RowOffsetKnown && !left.Estimated // nobody knows which rows each half has
	right := left
	left.Range, right.Range = m.meta.Range.Split(cmd.Key, cmd.Child)
	right.Range = right.Range.CreatedOn(cmd.Stores)
	right.Range.Automatic = cmd.Automatic
	left.Child, right.Child = cmd.Child, 0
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
	return Effect{Range: left.Range, Child: newMachine(m.env, right, trees)}, nil
}

// Foresee returns the descriptor that a range would have after some more entries.
func Foresee(d *keyspace.Descriptor, tail []*pb.Entry) *keyspace.Descriptor {
	for _, raw := range tail {
		if !entry.MayChangeDescriptor(raw) {
			continue
		}
		if e, err := decodeFor(d, raw); err == nil {
			d = following(d, &e.AdminCommand)
		}
	}
	return d
}

// following returns the descriptor that an admin command leaves a range with.
func following(d *keyspace.Descriptor, cmd *entry.AdminCommand) *keyspace.Descriptor {
	switch {
	case outdated(cmd, d):
	case splits(cmd, d):
		d, _ = d.Split(cmd.Key, cmd.Child)
	case cmd.Kind == entry.Change:
		if next, err := d.With(cmd.Change); err == nil {
			d = next
		}
	case cmd.Kind == entry.Split && cmd.Key == d.Start && d.Automatic: // an operator adopts the boundary
		d = d.Next()
		d.Automatic = cmd.Automatic
	case cmd.Kind == entry.Freeze, cmd.Kind == entry.Thaw, cmd.Kind == entry.AbortMerge:
		d = d.Next()
		d.Freeze = cmd.Freeze
	case cmd.Kind == entry.Merge:
		d = d.Merge(cmd.Merge.Right)
	}
	return d
}

// ApplyTail applies the stamps and writes of some entries, and saves nothing. The descriptor stays as it is.
// Each write is judged by the one that the entries before it would have made, and so is refused if it ever was.
func (m *Machine) ApplyTail(tail []*pb.Entry) error {
	whole, d := m.meta.Range, m.meta.Range
	for _, raw := range tail {
		id := raftlog.EntryID{Index: raw.GetIndex(), Term: raw.GetTerm()}
		m.assertNext(id)
		if m.meta.Applied = id; len(raw.Data) == 0 {
			continue
		}
		e, err := decodeFor(d, raw)
		if err != nil {
			return m.unreadable(err)
		}
		own := d
		if !whole.Covers(d.Span) { // the keys of a merge stay with the frozen neighbour
			own = new(*d)
			own.End = whole.End
		}
		m.meta.Range = own
		err = m.applyTimeAndWrites(&e, nil)
		m.meta.Range = whole
		switch cmd := &e.AdminCommand; {
		case err != nil, e.Kind == entry.Writes:
		case cmd.Kind == entry.Upgrade: // or the entries after it could not be applied
			_, err = m.applyAdmin(&e)
		case cmd.Kind == entry.Resize && d == whole: // as a replica would that knew it to be committed
			_, err = m.applyAdmin(&e)
		case outdated(cmd, d):
		case cmd.Kind == entry.Skip:
			m.beginSkip(cmd.Skip)
		case splits(cmd, d) && whole.Contains(cmd.Key):
			m.meta.Range = own
			err = m.partCarts(cmd.Key)
			d = following(d, cmd)
		case preparesSplit(cmd, d) && whole.Contains(cmd.Key):
			m.meta.Range = own
			_, err = m.prepareSplit(cmd)
		default:
			d = following(d, cmd)
		}
		if m.meta.Range = whole; err != nil {
			return err
		}
	}
	return nil
}
