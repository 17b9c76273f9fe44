package apply

import (
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/statemachine/rules"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// status answers a StockStatus. Like any read of the key, it waits for the entry that expires an overdue hold.
func (m *Machine) status(key, id string, began time.Duration) (command.Result, error) {
	row, err := m.shownRow(key, began)
	if err != nil {
		return command.Result{}, err
	}
	if isLine, err := m.pins(key, id, row); isLine && m.meta.Format < formats.V11 || err != nil {
		return command.Result{N: int64(command.IDHeld)}, err
	}
	m.name = statedb.Name(m.name[:0], key, id)
	h, err := m.findOutcome()
	result := command.Result{N: int64(h.Outcome.Status())}
	if h.Outcome.Op == command.CartReserve && err == nil {
		var user holdUser
		user, err = m.userOfHold(key, id)
		result.Value = user.cart
	}
	if h.Outcome.Op == command.StockLoad && err == nil {
		return m.statusOfLoad()
	}
	if h.Outcome.Op == 0 && err == nil {
		var user holdUser
		user, err = m.userOfDigest(key, id)
		result = command.Result{N: int64(user.outcome.Status()), Value: user.cart}
	}
	return result, err
}

// statusOfLoad returns the status of the load under m.name. That is on its first key, so it is that row's.
func (m *Machine) statusOfLoad() (command.Result, error) {
	record, err := m.dedup.Find(m.name)
	r := wire.Read(record.Payload)
	outcome := rules.ReadOutcome(&r)
	if codes := r.Rest(); len(codes) > 0 && command.Code(codes[0]) != command.ShortRow {
		outcome.Code = command.Code(codes[0])
	}
	return command.Result{N: int64(outcome.Status())}, err
}

// nameToFollow returns the name of the cart that uses an id, for a caller who will go on to act on that cart.
// One who may not see the name gets another that is outside its prefix, and so is forbidden to act just the same.
func nameToFollow(cart, prefix string) string {
	switch hold := command.ShownName(cart, prefix); {
	case hold == cart:
		return cart
	case prefix[0] == '*':
		return "?" + command.HoldMark + hold
	default:
		return "*" + command.HoldMark + hold
	}
}
