package apply

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/statemachine/carts"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// This file makes the first state of the ranges that a recovery founds on a replica.
//
// Invariant: doubt begins at the last entry that is known to be committed. The rest of the log, its tail, is applied
// too, since it may have been acknowledged. But it may instead be a fork, and a leader that has slept dates it long
// after the writes that are lost. So neither the gap nor the floor takes its time from the tail.

// A Piece is a new range that takes some keys of a dissolved one.
type Piece struct {
	*keyspace.Descriptor
	LostIn uint64 // as in statedb.Meta, or zero if it has every write that was acknowledged
	// Committed is the index up to which the log is known to be committed, or zero if all of it is to be trusted.
	// The pieces of one replica that have one all have the same.
	Committed uint64
}

// Dissolve ends the range outside its log, and makes new ranges of some parts of its keys. It is the operator's last
// resort, for a range that will not come back by itself. The replica's id is left on a tombstone.
//
// The new ranges begin with no log, so rest, the rest of this range's, is applied first. If a crash comes between the
// two batches, the new ranges exist beside a remnant of this one, and Dissolve without any pieces finishes the work.
func (m *Machine) Dissolve(rest []*pb.Entry, pieces []Piece, tombstone keyspace.ReplicaID) error {
	if len(pieces) == 0 {
		return m.Erase(tombstone)
	}
	tail, err := m.applyRestOfLog(rest, pieces)
	if err != nil {
		return err
	}
	m.holdFloor()
	earlierGaps := m.meta.Gaps
	m.meta.AddGap(tail.after)
	m.meta.AddGap(m.meta.Logical) // the latest gap is where the recovery's own writes begin
	doubt := carts.Doubt{After: max(tail.after, 1), Recovery: keyspace.GenerationOf(pieces[0].Epoch)}
	if err := m.partCartsOfPieces(pieces, earlierGaps, doubt); err != nil {
		return err
	}
	if err := m.distrustTail(tail, pieces, earlierGaps, doubt); err != nil {
		return err
	}
	had := m.meta.Range.Span
	children := make([]statedb.Meta, len(pieces))
	for i, d := range pieces {
		if !had.Covers(d.Span) {
			panic(fmt.Sprintf("%v cannot give its keys to %v", m.meta.Range, d))
		}
		children[i] = m.meta
		children[i].Range, children[i].Applied, children[i].Child = d.Descriptor, statedb.InitialApplied, 0
		children[i].NoteLoss(d.LostIn)
		if d.LostIn == 0 && m.meta.Format >= formats.V11 { // its carts have no cause for doubt
			children[i].Gaps = earlierGaps
		}
		children[i].Estimated = m.meta.Estimated || d.Span != had
		children[i].RowOffsetKnown = m.meta.RowOffsetKnown && d.Span == had
	}
	remnant := *m.meta.Range
	remnant.End = remnant.Start + "\x00" // so that the pieces are credited with the rows
	m.meta.Range = &remnant
	m.Close()
	if err := m.trees.Divide(had, &m.meta, children); err != nil {
		return err
	}
	return m.Erase(tombstone)
}

// tailLedger is what the tail of a log has done to carts.
type tailLedger struct {
	// after is the logical time up to which the range's writes are known to be committed.
	after command.LogicalTime
	// sales has each record that took a step in the tail, with the times of the sales that it decided there.
	sales map[string][]command.LogicalTime
}

func (t *tailLedger) noteRecord(name string, r *carts.Record) {
	sales := t.sales[name]
	if r.SoldAt > t.after && !slices.Contains(sales, r.SoldAt) {
		sales = append(sales, r.SoldAt)
	}
	t.sales[strings.Clone(name)] = sales
}

// noteCommitted takes the time of a step whose note has come. A driver acts only on a step that has been committed, so
// the log is no fork up to there.
func (t *tailLedger) noteCommitted(step command.LogicalTime) { t.after = max(t.after, step) }

// applyRestOfLog applies all the entries that the state lacks, and leaves the floor where the committed ones had it.
func (m *Machine) applyRestOfLog(rest []*pb.Entry, pieces []Piece) (*tailLedger, error) {
	var committed uint64
	for _, p := range pieces {
		committed = max(committed, p.Committed)
	}
	trusted := slices.IndexFunc(rest, func(e *pb.Entry) bool { return committed != 0 && e.GetIndex() > committed })
	if trusted < 0 {
		trusted = len(rest)
	}
	// The members of a new range are at one epoch, so the entries that only some know to be committed do not change it.
	if err := m.ApplyTail(rest[:trusted]); err != nil {
		return nil, err
	}
	tail := &tailLedger{after: m.meta.Logical, sales: map[string][]command.LogicalTime{}}
	floor, format := m.meta.Floor, m.meta.Format
	m.carts.tail = tail
	err := m.ApplyTail(rest[trusted:])
	if m.carts.tail = nil; format < formats.V11 { // its records cannot be told of a tail
		return &tailLedger{after: m.meta.Logical}, err
	}
	m.meta.Floor = floor // the tail has not been saved, so no line has been compacted away under its floor
	return tail, err
}

func isAtRisk(key string, pieces []Piece) bool {
	return slices.ContainsFunc(pieces, func(p Piece) bool { return p.LostIn != 0 && p.Contains(key) })
}

// distrustTail tells each record that took a step in the tail, and that a piece at risk takes, of its doubt.
// Any other record learns of the gap when it is next loaded.
func (m *Machine) distrustTail(tail *tailLedger, pieces []Piece, earlierGaps []statedb.Gap, doubt carts.Doubt) error {
	gaps := m.meta.Gaps
	m.meta.Gaps = earlierGaps // or loading would give the records the old range's label
	defer func() { m.meta.Gaps = gaps }()
	for _, name := range slices.Sorted(maps.Keys(tail.sales)) {
		if !isAtRisk(name, pieces) {
			continue
		}
		r, err := m.loadCart(name)
		if err != nil {
			return err
		}
		if r.Step <= tail.after && r.State.Ended() {
			continue
		}
		m.meta.Logical++
		if m.carts.local.Now = m.moment(name); r.Embedded {
			m.beginSteps(name, nil)
		}
		sales := slices.DeleteFunc(tail.sales[name], func(at command.LogicalTime) bool { return at <= tail.after })
		if r.DistrustTail(doubt, sales, m.carts.local.Now); r.Embedded {
			m.advance()
		}
		if err := m.storeCart(name, nil); err != nil {
			return err
		}
	}
	return nil
}
