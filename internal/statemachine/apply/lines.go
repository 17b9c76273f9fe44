package apply

import (
	"fmt"
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/statemachine/carts"
	"github.com/larchkv/larch/internal/statemachine/rules"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// This file stores the lines that carts have on the range's keys.

// writeLine runs a record's write to one of its lines.
func (m *Machine) writeLine(call *command.Call) error {
	key, c := call.Key, &call.Commands[0]
	write, err := carts.DecodeWrite(c.Value)
	if err != nil {
		call.Status, call.Reason = command.Invalid, err.Error()
		return nil
	}
	before := carts.Shelf{Floor: m.meta.Floor, DiskFull: m.diskFull}
	if before.Row, err = m.rowToWrite(key); err != nil {
		return err
	}
	if before.Line, err = m.line(key, c.ID); err != nil {
		return err
	}
	if held := before.Line.Held; held > before.Row.Pinned || -held > before.Row.Incoming { // both may be a snapshot's
		return fmt.Errorf("r%d: cart %q has a line of %d on %q = %+v", m.meta.Range.ID, c.ID, held, key, before.Row)
	}

	user, err := m.userOfHold(key, command.HoldOf(c.ID))
	if err != nil {
		return err
	}
	nameTaken, err := m.isNameOfSingleHold(key, c.ID, before.Line, write)
	if err != nil {
		return err
	}
	before.HoldTaken = nameTaken || user.bars(c.ID)
	before.FloorIsHeld = m.meta.FloorHeldUntil != 0
	var memo lineMemo
	if write.NeedsSales() {
		if memo, err = m.memoOfLine(key, c.ID); err != nil {
			return err
		}
		before.Sales, before.SoldUnder, before.ListsSince = memo.sales, memo.soldUnder, m.listsSalesSince(key)
	}

	if c.N == command.SaleIsLate && m.meta.Format >= formats.V11 {
		if recounted, err := m.isRecountedSinceRecovery(key); err != nil {
			return err
		} else if recounted { // the count allows for the sale already, so the key only lists it
			write.Sell = 0
		}
	}

	m.follow(write.Step)
	after := before
	reply := after.Take(write)
	if m.meta.Floor = after.Floor; after.Line != before.Line {
		m.putLine(key, c.ID, after.Line)
	}
	m.recordHold(key, c.ID, user, write, &before, &after)
	if !slices.Equal(after.Sales, before.Sales) {
		m.putMemo(key, c.ID, lineMemo{
			barsHolds: memo.barsHolds || saleBarsHolds(c.ID, write),
			sales:     after.Sales, soldUnder: after.SoldUnder, onlyTimes: m.listsOnlyTimes(write),
		})
	}
	if after.Row != before.Row {
		m.changeRow(key, before.Row, after.Row)
	}
	if !after.Row.ShowsSameCounts(before.Row) {
		m.noteEvent(write.Event(before.Row, after.Row), c.ID, &before.Row, &after.Row)
	}
	reply.Time = m.meta.Logical
	call.Results[0] = reply.Result()
	return nil
}

// line returns a cart's line on a key. One that has been forgotten must not show, since only some replicas have it.
func (m *Machine) line(key, cart string) (line carts.Line, err error) {
	m.lineName = statedb.LineName(m.lineName[:0], key, cart)
	err = m.trees.Get(statedb.Carts, m.lineName, func(value []byte) (err error) {
		if timestamp, encoded := statedb.SplitTimestamp(value); len(value) > 0 && timestamp >= m.meta.Floor.Duration() {
			line, err = carts.DecodeLine(encoded)
		}
		return err
	})
	return line, err
}

// pins reports whether a name is that of a cart which holds units of a key, and so is listed among the key's holds.
func (m *Machine) pins(key, name string, row rules.Row) (bool, error) {
	if row.Pinned == 0 {
		return false, nil
	}
	line, err := m.line(key, name)
	return line.Held > 0, err
}

// putLine stores a line. An empty one needs no deleting: it is forgotten when the floor has passed its time.
func (m *Machine) putLine(key, cart string, line carts.Line) {
	timestamp := statedb.Forever
	if line.Held == 0 {
		timestamp = line.Time.Duration().Truncate(time.Millisecond) + time.Millisecond
	}
	m.name = statedb.LineName(m.name[:0], key, cart)
	m.payload = line.Append(statedb.AppendTimestamp(m.payload[:0], timestamp))
	m.trees.Put(statedb.Carts, m.name, m.payload)
}
