package apply

import (
	"fmt"
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/statemachine/carts"
	"github.com/larchkv/larch/internal/statemachine/rules"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// This file stores the lines that carts have on the range's keys.

// writeLines runs a record's writes to its lines in this range.
func (m *Machine) writeLines(call *command.Call) (err error) {
	c, result := &call.Commands[0], &call.Results[0]
	var further []byte
	isFirst := true
	carts.EachWrite(call.Key, c, func(key, encoded string) bool {
		write, malformed := carts.DecodeWrite(encoded)
		if malformed != nil && isFirst {
			call.Status, call.Reason = command.Invalid, malformed.Error()
		}
		if malformed != nil || !m.meta.Range.Contains(key) {
			return false
		}
		var reply carts.Reply
		if reply, err = m.writeLine(key, c, write); isFirst {
			*result, isFirst = reply.Result(), false
		} else if call != &m.replayed {
			further = reply.AppendFurther(further)
		}
		m.record(key)
		return err == nil
	})
	result.Value = wire.View(further)
	return err
}

func (m *Machine) writeLine(key string, c *command.Command, write carts.Write) (reply carts.Reply, _ error) {
	before, err := m.shelf(key, c.ID, true, false)
	findsNone := m.meta.Format >= formats.V11 && len(m.meta.Gaps) == 0 && write.FindsNoSales(before.Line)
	if err == nil && write.NeedsSales() && !findsNone {
		err = m.addSales(&before, key, c.ID)
	}
	if err != nil {
		return reply, err
	}
	user, err := m.userOfHold(key, command.HoldOf(c.ID))
	if err != nil {
		return reply, err
	}
	nameTaken, err := m.isNameOfSingleHold(key, c.ID, before.Line, write)
	if err != nil {
		return reply, err
	}
	before.HoldTaken = nameTaken || user.bars(c.ID)

	if c.N == command.SaleIsLate && m.meta.Format >= formats.V11 {
		if recounted, err := m.isRecountedSinceRecovery(key); err != nil {
			return reply, err
		} else if recounted { // the count allows for the sale already, so the key only lists it
			write.Sell = 0
		}
	}

	m.follow(write.Step)
	after := before
	reply = after.Take(write)
	m.storeLine(key, c.ID, write, &before, &after)
	m.recordHold(key, c.ID, user, write, &before, &after)
	m.storeCounts(key, c.ID, write, &before, &after, saleBarsHolds(c.ID, write))
	reply.Time = m.meta.Logical
	return reply, nil
}

// shelf returns a key's row, and as much as is asked for of what the key has for a cart.
func (m *Machine) shelf(key, cart string, withLine, withSales bool) (s carts.Shelf, err error) {
	s = carts.Shelf{Floor: m.meta.Floor, FloorIsHeld: m.meta.FloorHeldUntil != 0, DiskFull: m.diskFull}
	s.KeepsConfirmations = m.meta.Format >= formats.V12
	if s.Row, err = m.rowToWrite(key); err == nil && withLine {
		s.Line, err = m.line(key, cart)
	}
	// No line changes a plain row, and a request keeps hundreds of shelves.
	s.Row.Value = ""
	if held := s.Line.Held; held > s.Row.Pinned || -held > s.Row.Incoming { // both may be a snapshot's
		return carts.Shelf{}, fmt.Errorf("r%d: cart %q has a line of %d on %q = %+v", m.meta.Range.ID, cart, held, key, s.Row)
	}
	if err == nil && withSales {
		err = m.addSales(&s, key, cart)
	}
	return s, err
}

// addSales gives a shelf what its key remembers of a cart's sales.
func (m *Machine) addSales(s *carts.Shelf, key, cart string) error {
	memo, err := m.memoOfLine(key, cart)
	s.Sales, s.SoldUnder, s.BarsHolds, s.ListsSince = memo.sales, memo.soldUnder, memo.barsHolds, m.listsSalesSince(key)
	return err
}

// storeLine puts a line that a write has changed, unless it is embedded.
func (m *Machine) storeLine(key, cart string, w carts.Write, before, after *carts.Shelf) {
	if m.meta.Floor = max(m.meta.Floor, after.Floor); after.Line != before.Line && !after.IsEmbedded {
		m.putLine(key, cart, after.Line, after.KeepsConfirmations && after.Line.Confirms(w))
	}
}

// storeCounts puts the row and the sales that a write has changed, and notes its event.
func (m *Machine) storeCounts(key, cart string, w carts.Write, before, after *carts.Shelf, barsHolds bool) {
	if !slices.Equal(after.Sales, before.Sales) {
		m.putMemo(key, cart, lineMemo{
			barsHolds: before.BarsHolds || barsHolds,
			sales:     after.Sales, soldUnder: after.SoldUnder, onlyTimes: m.listsOnlyTimes(w),
		})
	}
	if after.Row != before.Row {
		m.changeRow(key, before.Row, after.Row)
	}
	if !after.Row.ShowsSameCounts(before.Row) {
		m.noteEvent(w.Event(before.Row, after.Row), cart, &before.Row, &after.Row)
	}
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

// confirmationLife is how much longer an empty line is kept if it has confirmed a change that an ending cut short.
// Its record may ask again until it has taken the note, and a line that is absent says no.
const confirmationLife = 24 * time.Hour

// putLine stores a line. An empty one needs no deleting: it is forgotten when the floor has passed its time.
func (m *Machine) putLine(key, cart string, line carts.Line, isConfirmation bool) {
	timestamp := statedb.Forever
	if line.Held == 0 {
		timestamp = line.Time.Duration().Truncate(time.Millisecond) + time.Millisecond
	}
	if isConfirmation { // which holds nothing
		timestamp += confirmationLife
	}
	m.name = statedb.LineName(m.name[:0], key, cart)
	m.payload = line.Append(statedb.AppendTimestamp(m.payload[:0], timestamp))
	m.trees.Put(statedb.Carts, m.name, m.payload)
}
