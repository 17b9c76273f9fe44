package statedb

import (
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/storage/calendar"
	"github.com/larchkv/larch/internal/storage/raftlog"
)

// InitialApplied is where every range's log begins. It is not zero, so that raft can
// tell a replica that has a range's first state from one that has nothing.
var InitialApplied = raftlog.EntryID{Index: 10, Term: 5}

// Meta is a range's replicated state other than its trees.
// It is written in every batch that changes what they hold.
type Meta struct {
	Range   *keyspace.Descriptor
	Applied raftlog.EntryID
	// Format is the version of the range's entries, state and rules. Only an entry of its log raises it, so every replica
	// switches at the same index, whichever build it runs. Both halves of a split begin with it.
	Format formats.Version
	// Rehearsed is what formats.Rehearsal adds.
	Rehearsed uint64
	// Child is the right half of the range's last split, until the descriptor changes again. Otherwise it is zero.
	Child keyspace.RangeID

	// Clock is the range's own time, by which holds expire and dedup records are dated. Each
	// entry advances it by no more than the real time since the entry before.
	Clock time.Duration
	// FrozenFor is the time that the entries since the range's last freeze have told of. Only a thaw adds it to Clock.
	FrozenFor time.Duration
	// Forgotten is the time of that clock before which no request can see anything in the IDs. It never goes back.
	Forgotten time.Duration
	// Expiries has the times of that clock at which live holds expire.
	Expiries calendar.Calendar

	// Ticks is the latest reading of the directory's count that the log has had.
	Ticks ticks.Reading
	// Horizon is the tick below which a write's stamp is refused, and a record
	// that is dated by a tick is forgotten. It never goes back.
	Horizon ticks.Tick
	// Reprieve has the deadlines that have not passed, though they are below the Horizon. It is zero before format 10.
	Reprieve ticks.Reprieve
	// Pegs are what will advance Forgotten, as the horizon passes them.
	Pegs ticks.Pegs
	// LastNonce is the highest stamp of any request whose nonce has been stored.
	LastNonce ticks.Tick

	// Logical is the logical time of the range's last write. It never goes back. Both halves of a split begin with it.
	Logical command.LogicalTime
	// Floor is the logical time before which a cart's write makes no new line, and so before which
	// an empty line may be forgotten. It never goes back. Both halves of a split begin with it.
	Floor command.LogicalTime
	// FloorHeldUntil, unless it is zero, is the logical time until which Floor does not follow. A recovery sets it.
	FloorHeldUntil command.LogicalTime
	// Gaps are where recoveries may have lost writes. The slice is replaced, never changed.
	Gaps []Gap
	// Trimmed is the logical time after which the History has every change. It never goes back.
	// Both halves of a split begin with it.
	Trimmed command.LogicalTime
	// Confirmed is the logical time of the last load that found a count right. Such rows may have no events.
	// Both halves of a split begin with it.
	Confirmed command.LogicalTime
	// LostIn names the latest recovery that may have lost writes of any of the range's keys, by the generation of ticks
	// that it began. It outlasts splits, merges and restores. It is zero if there was none, and before format 10.
	LostIn uint64
	// Sectors are the keys for which Forgotten or Trimmed is higher, since a merge. The slice is replaced, never changed.
	Sectors []Sector

	// HasEmbedded says that the range may have records whose lines are embedded; see package carts. It is never cleared.
	HasEmbedded bool
	// Parting is how far the range has readied those for a split.
	Parting Parting
	// Seam, unless it is empty, is the boundary that a merge has just removed. No cart is yet local across it.
	Seam string
	// Skipping is a stretch that the Clock is about to leave out, ahead of a merge. Both halves of a split go on with it.
	Skipping Skipping
	// MergeDelay is the most by which merges may have made any live hold late; see calendar.Align. It is zero before
	// format 12. Both halves of a split begin with it.
	MergeDelay time.Duration

	Bytes     int64  // of the rows
	Estimated bool   // a split has halved that blindly
	Version   uint64 // in the directory: of the newest record

	// RowSum gains the fingerprint of each row that a write stores, and loses that of the row which the write found.
	// So the fingerprints of the range's rows exceed it by RowOffset, unless a write has found a row that was not
	// the one stored. That shows even if the write's result has since reached every replica, by snapshots.
	RowSum, RowOffset uint64
	// RowOffsetKnown is false from a split, a restore or an upgrade until the rows are next read through.
	RowOffsetKnown bool

	// Format8 is what the entries of disk format 8 need to be replayed. The first entry of a later format clears it.
	Format8 string
}

// A Meta is encoded as a zero, the fields that every range has, the optional fields, and another zero. (In disk format 8
// it began with a range's id, which is never zero.) Package wire explains optional fields.
// The numbers are part of the disk format.
const (
	childTag byte = iota + 1
	_
	forgottenTag
	ticksTag
	horizonTag
	pegTag // once for each
	lastNonceTag
	logicalTag
	floorTag
	estimatedTag
	versionTag
	format8Tag
	trimmedTag
	rowSumTag
	confirmedTag
	rowOffsetTag
	sectorTag // once for each
	frozenForTag
	floorHeldTag
	reprieveTag // once for each span
	gapTag      // once for each
	lostInTag
)

// Format 11 adds these.
const (
	hasEmbeddedTag byte = iota + 40
	partingTag
	seamTag
	skippingTag
)

// Format 12 adds this.
const mergeDelayTag byte = 60

// formatTag is written first, so that a build which cannot read the rest can still say why.
const formatTag, rehearsedTag byte = 32, 255

// Append encodes m.
func (m *Meta) Append(b []byte) []byte {
	b = wire.Uint(wire.Uint(m.Range.Append(append(b, 0)), m.Applied.Index), m.Applied.Term)
	b = m.Expiries.Append(wire.Int(wire.Int(b, m.Bytes), m.Clock))

	b = wire.OptionalUint(b, formatTag, m.Format)
	if formats.Rehearsing {
		b = wire.OptionalUint(b, rehearsedTag, m.Rehearsed)
	}
	b = wire.OptionalUint(b, childTag, m.Child)
	b = wire.OptionalUint(b, frozenForTag, m.FrozenFor)
	b = wire.OptionalUint(b, forgottenTag, m.Forgotten)
	if m.Ticks.Now != 0 {
		b = m.Ticks.Append(append(b, ticksTag))
	}
	b = wire.OptionalUint(b, horizonTag, m.Horizon)
	for _, s := range m.Reprieve {
		b = wire.Uint(wire.Uint(append(b, reprieveTag), s.From), s.To)
	}
	for _, peg := range m.Pegs {
		b = peg.Append(append(b, pegTag))
	}
	b = wire.OptionalUint(b, lastNonceTag, m.LastNonce)
	b = wire.OptionalUint(b, logicalTag, m.Logical)
	b = wire.OptionalUint(b, floorTag, m.Floor)
	b = wire.OptionalUint(b, floorHeldTag, m.FloorHeldUntil)
	for _, g := range m.Gaps {
		b = g.append(append(b, gapTag))
	}
	b = wire.OptionalUint(b, trimmedTag, m.Trimmed)
	b = wire.OptionalUint(b, rowSumTag, m.RowSum)
	b = wire.OptionalUint(b, confirmedTag, m.Confirmed)
	b = wire.OptionalUint(b, lostInTag, m.LostIn)
	if m.RowOffsetKnown {
		b = wire.Uint(append(b, rowOffsetTag), m.RowOffset)
	}
	for _, s := range m.Sectors {
		b = s.append(append(b, sectorTag))
	}
	b = wire.OptionalFlag(b, hasEmbeddedTag, m.HasEmbedded)
	if m.Skipping.IsPending() {
		b = m.Skipping.append(append(b, skippingTag))
	}
	if m.Parting.Key != "" {
		b = m.Parting.append(append(b, partingTag))
	}
	b = wire.OptionalBytes(b, seamTag, m.Seam)
	b = wire.OptionalUint(b, mergeDelayTag, m.MergeDelay)
	b = wire.OptionalFlag(b, estimatedTag, m.Estimated)
	b = wire.OptionalUint(b, versionTag, m.Version)
	b = wire.OptionalBytes(b, format8Tag, m.Format8)
	return append(b, wire.EndTag)
}

// ReprieveAfter returns the deadlines that have yet to pass, if the range meets a new generation of ticks so long
// after its last entry.
func (m *Meta) ReprieveAfter(idle time.Duration) ticks.Reprieve {
	if hasHeard := m.Ticks.Now != 0; hasHeard && m.Format >= formats.V10 {
		return m.Reprieve.With(max(m.Ticks.Now, m.Horizon)).After(idle)
	}
	return m.Reprieve.After(idle)
}

// NoteLoss raises LostIn, in the first Meta of a range that a recovery has founded.
func (m *Meta) NoteLoss(lostIn uint64) {
	if m.Format >= formats.V10 {
		m.LostIn = max(m.LostIn, lostIn)
	}
}

// Clone returns a copy that shares only the descriptor, which never changes.
func (m *Meta) Clone() Meta {
	encoded := wire.Read(m.Append(nil))
	clone := ReadMeta(&encoded)
	clone.Range = m.Range
	return clone
}

// ReadMeta decodes a Meta, which shares no memory with the input.
func ReadMeta(r *wire.Reader) Meta {
	if r.Byte() != 0 {
		r.Fail()
	}
	m := Meta{Range: keyspace.ReadDescriptor(r), Applied: raftlog.EntryID{Index: r.Uint(), Term: r.Uint()}}
	m.Bytes, m.Clock, m.Expiries = r.Int(), time.Duration(r.Int()), calendar.Read(r)
	for tag := r.Byte(); tag != wire.EndTag; tag = r.Byte() {
		m.readOptional(r, tag)
	}
	return m
}

func (m *Meta) readOptional(r *wire.Reader, tag byte) {
	if formats.Rehearsing && tag == rehearsedTag {
		m.Rehearsed = r.Uint()
		return
	}
	switch tag {
	case formatTag:
		m.Format = formats.Version(r.Uint())
	case childTag:
		m.Child = keyspace.RangeID(r.Uint())
	case frozenForTag:
		m.FrozenFor = time.Duration(r.Uint())
	case forgottenTag:
		m.Forgotten = time.Duration(r.Uint())
	case ticksTag:
		m.Ticks = ticks.ReadReading(r)
	case horizonTag:
		m.Horizon = ticks.Tick(r.Uint())
	case reprieveTag:
		m.Reprieve = append(m.Reprieve, ticks.Span{From: ticks.Tick(r.Uint()), To: ticks.Tick(r.Uint())})
	case pegTag:
		m.Pegs = append(m.Pegs, ticks.ReadPeg(r))
	case lastNonceTag:
		m.LastNonce = ticks.Tick(r.Uint())
	case logicalTag:
		m.Logical = command.LogicalTime(r.Uint())
	case floorTag:
		m.Floor = command.LogicalTime(r.Uint())
	case floorHeldTag:
		m.FloorHeldUntil = command.LogicalTime(r.Uint())
	case gapTag:
		m.Gaps = append(m.Gaps, readGap(r))
	case trimmedTag:
		m.Trimmed = command.LogicalTime(r.Uint())
	case rowSumTag:
		m.RowSum = r.Uint()
	case confirmedTag:
		m.Confirmed = command.LogicalTime(r.Uint())
	case lostInTag:
		m.LostIn = r.Uint()
	case rowOffsetTag:
		m.RowOffset, m.RowOffsetKnown = r.Uint(), true
	case sectorTag:
		m.Sectors = append(m.Sectors, readSector(r))
	case hasEmbeddedTag:
		m.HasEmbedded = true
	case skippingTag:
		m.Skipping = readSkipping(r)
	case mergeDelayTag:
		m.MergeDelay = time.Duration(r.Uint())
	case partingTag:
		m.Parting = readParting(r)
	case seamTag:
		m.Seam = string(r.Bytes())
	case estimatedTag:
		m.Estimated = true
	case versionTag:
		m.Version = r.Uint()
	case format8Tag:
		m.Format8 = string(r.Bytes())
	default:
		r.Fail() // a later build wrote it, and to pass over it would lose replicated state
	}
}
