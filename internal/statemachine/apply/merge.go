package apply

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/statemachine/entry"
	"github.com/larchkv/larch/internal/storage/calendar"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// This file merges a range with its frozen right neighbour; package keyspace has the two entries of that.
//
// A frozen range ignores the writes of its entries, and only adds up their time, for its thaw. A merge does not use that
// sum. So all its replicas give a merge one state, whatever their applied indexes, and the merged state is still a
// function of the logs alone.

// absorbable is the right neighbour's replica, which a machine has been given for its next entry.
type absorbable struct {
	*Machine
	tombstone keyspace.ReplicaID
}

// Needs returns the neighbour that the machine must be given before it can Apply an entry, or nil.
func (m *Machine) Needs(raw *pb.Entry) *keyspace.Descriptor {
	if !entry.IsMerge(raw) || m.right.Machine != nil {
		return nil
	}
	e, err := entry.Decode(raw)
	if err != nil || outdated(&e.AdminCommand, m.meta.Range) {
		return nil
	}
	return e.Merge.Right
}

// Give hands over the machine that Needs has asked for, which must have applied its freeze, and be one that CanAbsorb
// accepts. The merge erases it, and leaves a replica id on its tombstone.
func (m *Machine) Give(right *Machine, tombstone keyspace.ReplicaID) {
	m.right = absorbable{right, tombstone}
}

// CanAbsorb reports whether the files of this range and of its right neighbour each keep to their side of a boundary.
// If they do not, compactions will soon see to it. It may wait for the disk.
func (s *Shared) CanAbsorb(right *Shared, boundary string) bool {
	leftStrays := s.trees.HasStraysIn(keyspace.Span{Start: boundary})
	rightStrays := right.trees.HasStraysIn(keyspace.Span{End: boundary})
	return !leftStrays && !rightStrays
}

// ClockAt returns what the clock of a range that is led here would read in an entry made at a local time.
// It is never less than Clock, which is all that a machine knows before its first Backdate.
func (s *Shared) ClockAt(now time.Duration) time.Duration {
	return max(s.Clock(), now-time.Duration(s.origin.Load()))
}

// StretchedPeg is that of the range's dedup.Table.
func (m *Machine) StretchedPeg() ticks.Peg { return m.dedup.StretchedPeg() }

// merge takes over the right neighbour. The machine has taken the entry's header already. As in a split, one batch has
// all of it with the applied index, and the machine shows the new descriptor only once that is committed.
func (m *Machine) merge(header entry.Header, terms *entry.MergeTerms) (Effect, error) {
	right := m.right
	if m.right = (absorbable{}); right.Machine == nil || right.meta.Range.Epoch != terms.Right.Epoch {
		panic(fmt.Sprintf("%v: entry %d was not given %v", m.meta.Range, m.meta.Applied.Index, terms.Right))
	}
	m.event(observe.MergeStarting)
	right.Close()
	header.Elapsed, header.Peg = terms.FrozenFor, ticks.Peg{} // those two were about the left range's clock
	right.advanceTime(header)
	if err := cmp.Or(m.skipAtOnce(), right.skipAtOnce()); err != nil {
		return Effect{}, err
	}
	forgotten := m.shareTicks(right.Machine, terms)
	if err := cmp.Or(m.upgradeTo(right.meta.Format), right.upgradeTo(m.meta.Format)); err != nil {
		return Effect{}, err
	}

	clock, leftLeap, rightLeap, delay := calendar.AlignFairly(m.side(terms.LeftCanLeap), right.side(terms.RightCanLeap))
	if clock < forgotten { // a new id would be forgotten as it was stored; only a clock that has stood still is so close
		clock, leftLeap, rightLeap = clock+calendar.Grain, leftLeap+calendar.Grain, rightLeap+calendar.Grain
	}
	if err := cmp.Or(m.leap(leftLeap, clock), right.leap(rightLeap, clock)); err != nil {
		return Effect{}, err
	}
	merged := mergedMeta(&m.meta, &right.meta)
	if merged.Format >= formats.V12 {
		merged.MergeDelay = delay
	}
	if err := m.trees.Absorb(right.trees, &merged, right.tombstone); err != nil {
		return Effect{}, err
	}
	m.meta = merged
	m.shared.hasEmbedded.Store(merged.HasEmbedded)
	m.dedup.NoteAbsorbed(&right.dedup)
	m.noteUnseenNonces()
	m.showClock()
	m.noteSaved(&m.meta)
	m.event(observe.MergeCommitted)
	return Effect{Range: merged.Range}, nil
}

func (m *Machine) side(canLeap bool) calendar.Side {
	return calendar.Side{Clock: m.meta.Clock, Delay: m.meta.MergeDelay, HasHolds: m.Holds() > 0, CanLeap: canLeap}
}

// upgradeTo migrates a range whose neighbour has switched to a later format before it.
func (m *Machine) upgradeTo(format formats.Version) (err error) {
	for m.meta.Format < format && err == nil {
		_, err = m.upgrade(m.meta.Format + 1)
	}
	return err
}

// shareTicks brings the dedup tables of two ranges to the same tick, and gives each its peg.
// It returns the highest Forgotten among their keys.
func (m *Machine) shareTicks(right *Machine, terms *entry.MergeTerms) time.Duration {
	m.advanceTicks(right.meta.Ticks, 0)
	right.advanceTicks(m.meta.Ticks, 0)
	forgotten := max(m.meta.Within(keyspace.Span{}).Forgotten, right.meta.Within(keyspace.Span{}).Forgotten)
	m.dedup.Stretch(terms.LeftPeg, forgotten)
	right.dedup.Stretch(terms.RightPeg, forgotten)
	return forgotten
}

// mergedMeta joins the Metas of two ranges that have come to one clock and one tick.
func mergedMeta(left, right *statedb.Meta) statedb.Meta {
	merged := *left
	merged.Range, merged.Child = left.Range.Merge(right.Range), 0
	merged.Expiries = calendar.Union(left.Expiries, right.Expiries)

	// To raise any of these only refuses more, or looks for more, so the higher is safe for both.
	merged.Horizon, merged.LastNonce = max(left.Horizon, right.Horizon), max(left.LastNonce, right.LastNonce)
	merged.Logical, merged.Floor = max(left.Logical, right.Logical), max(left.Floor, right.Floor)
	merged.Confirmed = max(left.Confirmed, right.Confirmed)
	merged.LostIn = max(left.LostIn, right.LostIn)
	merged.Reprieve = left.Reprieve.Meet(right.Reprieve) // likewise the narrower

	// To raise one of these would lose ids or events.
	merged.Forgotten, merged.Trimmed = min(left.Forgotten, right.Forgotten), min(left.Trimmed, right.Trimmed)
	merged.Pegs = ticks.Meet([2]ticks.Pegs{left.Pegs, right.Pegs}, [2]time.Duration{left.Forgotten, right.Forgotten})
	merged.Sectors = slices.Concat(left.Sectors, right.Sectors, []statedb.Sector{
		{Span: left.Range.Span, Forgotten: left.Forgotten, Trimmed: left.Trimmed},
		{Span: right.Range.Span, Forgotten: right.Forgotten, Trimmed: right.Trimmed},
	})
	if merged.Format >= formats.V10 {
		merged.Sectors = statedb.JoinSectors(left, right)
	}
	merged.DropSpentSectors()
	merged.Gaps = statedb.JoinGaps(left.Gaps, right.Gaps)
	merged.HasEmbedded, merged.Parting = left.HasEmbedded || right.HasEmbedded, statedb.Parting{}
	if merged.Format >= formats.V11 {
		merged.Seam = right.Range.Start
	}

	merged.Bytes, merged.Estimated = left.Bytes+right.Bytes, left.Estimated || right.Estimated
	merged.RowSum, merged.RowOffset = left.RowSum+right.RowSum, left.RowOffset+right.RowOffset
	merged.RowOffsetKnown = left.RowOffsetKnown && right.RowOffsetKnown
	return merged
}
