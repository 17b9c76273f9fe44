package apply

import (
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/statemachine/rules"
	"github.com/larchkv/larch/internal/storage/calendar"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// A write to a row whose holds expire at different times also reads the index of those: see package holds. Which part
// it reads depends on the row and on the hold. So a Lookahead makes those reads in a second pass, once it has both.

// stockWrite is what that pass needs to know of a write. Its strings lie in the call, or in its entry.
type stockWrite struct {
	machine   *Machine
	key, id   string
	op        command.Op
	ttlMillis int64
}

// noteStockWrite has the second pass look at a call, if it may use the index.
func (a *Lookahead) noteStockWrite(m *Machine, call *command.Call) {
	c := &call.Commands[0]
	if c.Op.Stock() && OfOneRow(call) || c.Op == command.StockSettle || c.Op == command.CartLine || endsCart(c.Op) {
		a.stockWrites = append(a.stockWrites, stockWrite{m, call.Key, c.ID, c.Op, c.M})
	}
}

// followUp is the second pass. The writes will meet any error again.
func (a *Lookahead) followUp() {
	var row rules.Row
	for i := range a.stockWrites {
		w := &a.stockWrites[i]
		if a.NeedsDisk(w.machine) {
			continue
		}
		if endsCart(w.op) {
			a.followWithLines(w.machine, w.key)
			continue
		}
		if isNewKey := i == 0 || w.key != a.stockWrites[i-1].key; isNewKey {
			row = a.followWithSettling(w.machine, w.key)
		}
		if row.Expiring() > 0 && !a.NeedsDisk(w.machine) {
			a.followWithExpiries(w, row.Indexed)
		}
	}
	clear(a.stockWrites)
	a.stockWrites = a.stockWrites[:0]
	a.trees.RunFollowUps()
}

func endsCart(op command.Op) bool {
	return op == command.CartCommit || op == command.CartSell || op == command.CartRelease || op == command.CartTend
}

// followWithLines prepares for the rows of a cart's local keys, which only its record names.
func (a *Lookahead) followWithLines(m *Machine, cart string) {
	a.name = statedb.CartName(a.name[:0], cart)
	_ = m.trees.Get(statedb.Carts, a.name, func(value []byte) error {
		a.followWithLinesOf(cart, value, m.trees, m.meta.Range)
		return nil
	})
	a.name = a.name[:0]
}

// ending is a write that may end a cart, and the place of its record among a scout's look-ups.
type ending struct {
	cart  string
	place int
}

// scoutLines is a scout's second pass. It sees only saved records, but a cart that is newer has its rows unsaved too.
func (a *Lookahead) scoutLines(s *Shared) {
	for _, e := range a.endings {
		if a.scoutedAs != nil {
			a.followWithLinesOf(e.cart, a.trees.Scouted(e.place), s.trees, a.scoutedAs)
		}
	}
	clear(a.endings)
	a.endings = a.endings[:0]
	a.trees.ScoutFollowUps()
}

func (a *Lookahead) followWithLinesOf(cart string, stored []byte, trees *statedb.Range, d *keyspace.Descriptor) {
	_, encoded := statedb.SplitTimestamp(stored)
	_ = a.record.Next(cart, wire.View(encoded)) // the write will meet the error again
	for i := range a.record.Items {
		if key := a.record.Items[i].Key; d.Contains(key) {
			a.trees.FollowWithRow(trees, wire.ViewBytes(key))
		}
	}
	clear(a.record.Items)
}

// followWithSettling prepares for the scan that settles a key's row, if one is due. It returns the row if it is stock.
func (a *Lookahead) followWithSettling(m *Machine, key string) (row rules.Row) {
	_ = m.trees.Get(statedb.Rows, wire.ViewBytes(key), func(value []byte) (err error) {
		if len(value) > 0 && rules.Kind(value[0]) != rules.Plain { // which DecodeRow would copy
			row, err = rules.DecodeRow(value)
		}
		return err
	})
	if row.Indexed && row.Due < m.runningClock() {
		a.trees.FollowWithScan(m.trees, statedb.ExpiryBounds(&a.name, key, row.Due), row.Due)
		a.name = a.name[:0]
	}
	return row
}

// followWithExpiries prepares for the quantities that a write may change: at its hold's old expiry, and at the new one.
func (a *Lookahead) followWithExpiries(w *stockWrite, isIndexed bool) {
	m := w.machine
	if isIndexed && w.op.OnHold() {
		m.name = statedb.Name(m.name[:0], w.key, w.id)
		if h, _ := m.findOutcome(); h.Outcome.Fate == rules.Live {
			a.name = statedb.ExpiryName(a.name[:0], w.key, h.Expiry)
			a.trees.FollowWithGet(m.trees, a.name, h.Expiry)
		}
	}
	if w.op == command.Reserve || isIndexed && w.op == command.Extend {
		// The entry's clock is a few milliseconds behind the running one, so this guess is nearly always right.
		expiry := calendar.Round(rules.Deadline(&command.Command{M: w.ttlMillis}, m.runningClock(), m.meta.Format))
		a.name = statedb.ExpiryName(a.name[:0], w.key, expiry)
		a.trees.FollowWithGet(m.trees, a.name, expiry)
	}
	a.name = a.name[:0]
}
