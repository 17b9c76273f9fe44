package apply

import (
	"cmp"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/statemachine/carts"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// lineMemo is what a key remembers of a cart for the id window, since its line is soon forgotten.
// Before format 10 it remembers nothing.
type lineMemo struct {
	barsHolds bool // no single hold may take the cart's name
	sales     carts.Sales
	soldUnder keyspace.Generation // see carts.Shelf
	// onlyTimes says that the memo has format 11's form. Format 10's has each sale's Order, and no soldUnder.
	onlyTimes bool
}

// The flags in a memo's first byte.
const (
	memoBarsHolds = 1 << iota
	memoHasOnlyTimes
)

func (memo lineMemo) append(b []byte) []byte {
	var flags byte
	if memo.barsHolds {
		flags = memoBarsHolds
	}
	if memo.onlyTimes {
		return memo.sales.AppendTimes(wire.Uint(append(b, flags|memoHasOnlyTimes), memo.soldUnder))
	}
	return memo.sales.Append(append(b, flags))
}

func decodeMemo(stored []byte) (memo lineMemo, _ error) {
	in := wire.Read(stored)
	flags := in.Byte()
	if memo.barsHolds, memo.onlyTimes = flags&memoBarsHolds != 0, flags&memoHasOnlyTimes != 0; memo.onlyTimes {
		memo.soldUnder, memo.sales = keyspace.Generation(in.Uint()), carts.ReadTimesOfSales(&in)
	} else {
		memo.sales = carts.ReadSales(&in)
	}
	return memo, in.Err()
}

// listsOnlyTimes reports whether a write's sale is remembered in format 11's form. The record's range and the key's
// switch formats at different moments, and each record needs what its own format has the key remember.
func (m *Machine) listsOnlyTimes(w carts.Write) bool {
	return w.Doubt != carts.Doubt{} || m.meta.Format >= formats.V11 && w.Order == carts.Order{}
}

func (m *Machine) memoOfLine(key, cart string) (memo lineMemo, err error) {
	if m.meta.Format < formats.V10 {
		return memo, nil
	}
	m.lineName = statedb.LineName(m.lineName[:0], key, cart)
	stored, err := m.remembered(m.lineName)
	if stored == nil || err != nil {
		return memo, err
	}
	return decodeMemo(stored)
}

func (m *Machine) putMemo(key, cart string, memo lineMemo) {
	if m.meta.Format < formats.V10 {
		return
	}
	m.name = statedb.LineName(m.name[:0], key, cart)
	m.payload = memo.append(m.payload[:0])
	m.dedup.Put(m.name, m.payload)
	m.dedup.NoteNew(m.name)
}

// listsSalesSince returns a key's Shelf.ListsSince. Format 10 has one only while the floor is held. From format 11 it lasts
// for as long as the gap counts, so a mend may come late. A range that began empty has no count to take a sale from.
func (m *Machine) listsSalesSince(key string) command.LogicalTime {
	lostAfter, floor := m.meta.LostAfter(key, 0), m.meta.Floor
	if m.meta.FloorHeldUntil == 0 {
		if beganEmpty := lostAfter == 1; beganEmpty || m.meta.Format < formats.V11 {
			return 0
		}
		floor = floorAt(lostAfter)
	}
	switch {
	case lostAfter == 0:
		return 0
	case m.meta.RemembersSince(key, m.clockBefore(floor)): // a sale that was on its way is earlier than the gap
		return max(floor, 1)
	default:
		return max(floor, lostAfter)
	}
}

// mayLackSalesSince returns the earliest time at which a sale may have been decided that the range has lost, or zero if
// it cannot tell of any.
func (m *Machine) mayLackSalesSince() (since command.LogicalTime) {
	if m.meta.FloorHeldUntil != 0 {
		since = max(m.meta.Floor, 1)
	}
	for _, gap := range m.meta.Gaps {
		counts := gap.Overlaps(m.meta.Range.Span) && m.meta.Forgotten <= gap.Clock
		if from := max(floorAt(gap.Logical), 1); counts && m.meta.Format >= formats.V11 {
			since = min(cmp.Or(since, from), from)
		}
	}
	return since
}
