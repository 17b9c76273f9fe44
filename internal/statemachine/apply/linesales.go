package apply

import (
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/statemachine/carts"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// lineMemo is what a key remembers of a cart for the id window, since its line is soon forgotten.
// Before format 10 it remembers nothing.
type lineMemo struct {
	barsHolds bool // no single hold may take the cart's name
	sales     carts.Sales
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
	in := wire.Read(stored)
	memo = lineMemo{in.Bool(), carts.ReadSales(&in)}
	return memo, in.Err()
}

func (m *Machine) putMemo(key, cart string, memo lineMemo) {
	if m.meta.Format < formats.V10 {
		return
	}
	m.name = statedb.LineName(m.name[:0], key, cart)
	m.payload = memo.sales.Append(wire.Bool(m.payload[:0], memo.barsHolds))
	m.dedup.Put(m.name, m.payload)
	m.dedup.NoteNew(m.name)
}

// listsSalesSince returns a key's Shelf.ListsSince.
func (m *Machine) listsSalesSince(key string) command.LogicalTime {
	switch lostAfter := m.meta.LostAfter(key, 0); {
	case m.meta.FloorHeldUntil == 0 || lostAfter == 0:
		return 0
	case m.meta.RemembersSince(key, m.clockBefore(m.meta.Floor)): // a sale that was on its way is earlier than the gap
		return max(m.meta.Floor, 1)
	default:
		return max(m.meta.Floor, lostAfter)
	}
}
