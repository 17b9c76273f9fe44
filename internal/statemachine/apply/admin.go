package apply

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/statemachine/entry"
	"github.com/larchkv/larch/internal/storage/raftlog"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// applyAdmin carries out an admin command, or refuses one that no longer fits the range.
func (m *Machine) applyAdmin(cmd *entry.AdminCommand) (Effect, error) {
	d := m.meta.Range
	switch {
	case cmd.Kind == entry.Checksum:
		view, err := m.View()
		return Effect{View: view, Asker: cmd.Asker}, err
	case outdated(cmd, d):
	case splits(cmd, d):
		return m.split(cmd)
	case cmd.Kind == entry.Change:
		if next, err := d.With(cmd.Change); err == nil {
			m.meta.Range, m.meta.Child, m.meta.Halted = next, 0, 0
			return Effect{Range: next}, m.Save()
		}
	case cmd.Kind == entry.Resize && m.meta.Estimated:
		m.meta.Bytes, m.meta.Estimated = m.meta.Bytes+cmd.Bytes, false
		return Effect{}, nil
	}
	return Effect{Refused: true}, nil
}

// outdated reports whether the descriptor has changed since a command was proposed.
func outdated(cmd *entry.AdminCommand, d *keyspace.Descriptor) bool {
	// A split in the log that a reformed range has taken over may have been committed, and writes refused for it.
	inherited := cmd.Kind == entry.Split && keyspace.GenerationOf(cmd.Epoch) < keyspace.GenerationOf(d.Epoch)
	return cmd.Epoch != d.Epoch && !inherited
}

func splits(cmd *entry.AdminCommand, d *keyspace.Descriptor) bool {
	return cmd.Kind == entry.Split && !d.IsDirectory() && d.Contains(cmd.Key) && cmd.Key != d.Start
}

// Correction returns the admin command that makes a range's estimated size right, given a Measure of it.
func Correction(meta *statedb.Meta, measured statedb.Measurement) entry.AdminCommand {
	return entry.AdminCommand{Kind: entry.Resize, Epoch: meta.Range.Epoch, Bytes: measured.Bytes - meta.Bytes}
}

// split divides the range at a key, and moves no rows: both halves begin with the parent's sorted runs.
//
// Both halves' Metas, the applied index and everything unsaved go into one batch, so after a crash the split
// has either happened or will be replayed. Nothing may save the machine between Apply's advance of the applied
// index and that batch, or a restart would skip the entry and the child would never exist. For the same reason
// the split is built in a copy of the Meta, and the machine shows it only once the batch is committed.
func (m *Machine) split(cmd *entry.AdminCommand) (Effect, error) {
	m.event(observe.SplitStarting)
	left := m.meta
	left.Estimated, left.Expiries = left.Estimated || left.Bytes != 0, left.Expiries.Halved()
	right := left
	left.Range, right.Range = m.meta.Range.Split(cmd.Key, cmd.Child)
	right.Range = right.Range.CreatedOn(cmd.Stores)
	left.Child, right.Child, right.Halted = cmd.Child, 0, 0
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

// Reform replaces the range's descriptor outside the log, saves it, and closes the machine. The new one may give up keys at its end.
// Pieces of those become ranges of their own: see Divide.
// It is the operator's last resort, for a range that will not come back by itself. halted is the replica that had the machine, if any.
//
// The directory also takes records, unless it has later ones. Their versions, and all from now on, are
// of the new generation, so that every cache fetches them, whatever it has seen of the abandoned history.
func (m *Machine) Reform(d *keyspace.Descriptor, pieces []keyspace.Piece, tail []*pb.Entry, halted keyspace.ReplicaID, records []command.Record) ([]statedb.Meta, error) {
	if d.IsDirectory() {
		m.meta.Version = max(m.meta.Version, d.Epoch)
		if err := m.restore(records); err != nil {
			return nil, err
		}
	}
	m.meta.Halted = halted
	return m.Divide(d, d, pieces, tail)
}

// Divide saves the range as d, makes ranges of pieces of the keys that it gives up, and closes the machine. They have the epoch and the members of like.
//
// Pieces begin with no log, so tail, the rest of the range's, is applied first. It may never have been
// committed, so it must be saved only in the batch that ends the old replica.
func (m *Machine) Divide(d, like *keyspace.Descriptor, pieces []keyspace.Piece, tail []*pb.Entry) ([]statedb.Meta, error) {
	if err := m.applyTail(tail); err != nil {
		return nil, err
	}
	had := m.meta.Range.Span
	m.meta.Range, m.meta.Child, m.meta.Estimated = d, 0, m.meta.Estimated || d.Span != had
	m.Close()
	children := make([]statedb.Meta, len(pieces))
	for i, p := range pieces {
		child := *like
		child.ID, child.Span, children[i] = p.ID, p.Span, m.meta
		children[i].Range, children[i].Applied, children[i].Halted = &child, statedb.InitialApplied, 0
	}
	return children, m.trees.Divide(had, &m.meta, children)
}

// applyTail applies the stamps and writes of some entries, and saves nothing. The descriptor stays as it is.
// Each write is judged by the one that the entries before it would have made, and so is refused if it ever was.
func (m *Machine) applyTail(tail []*pb.Entry) error {
	whole, d := m.meta.Range, m.meta.Range
	for _, raw := range tail {
		id := raftlog.EntryID{Index: raw.GetIndex(), Term: raw.GetTerm()}
		m.assertNext(id)
		if m.meta.Applied = id; len(raw.Data) == 0 {
			continue
		}
		e, err := entry.Decode(raw)
		if err != nil {
			return m.unreadable(err)
		}
		m.meta.Range = d
		err = m.applyTimeAndWrites(&e, nil)
		m.meta.Range = whole
		switch cmd := &e.AdminCommand; {
		case e.Kind == entry.Writes, outdated(cmd, d):
		case splits(cmd, d):
			d, _ = d.Split(cmd.Key, cmd.Child)
		case cmd.Kind == entry.Change:
			if next, err := d.With(cmd.Change); err == nil {
				d = next
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}
