package apply

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/larchkv/larch/internal/base/command"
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

// eachLine passes visit the lines on a key that pin units, as items of a listing of holds, until it returns false.
// They come in the order of their carts' names, from after one.
func (m *Machine) eachLine(key, after string, visit func(command.Item) bool) error {
	var malformed error
	err := m.trees.Scan(statedb.Carts, statedb.LineBounds(key, after), func(name, value []byte) bool {
		var line carts.Line
		if timestamp, encoded := statedb.SplitTimestamp(value); timestamp == statedb.Forever {
			line, malformed = carts.DecodeLine(encoded)
		}
		if malformed != nil || line.Held <= 0 {
			return malformed == nil
		}
		_, cart := statedb.SplitName(name)
		return visit(command.Item{Key: strings.Clone(cart), N: line.Held, M: command.EndsWithCart})
	})
	return errors.Join(err, malformed)
}

// eachShownLine is eachLine for a reader with a prefix, by the names that it is shown. Those of the carts
// outside the prefix are not in the stored order, so each page passes over them all. It may stop after limit lines.
func (m *Machine) eachShownLine(key, after, prefix string, limit int, visit func(command.Item) bool) error {
	if prefix == "" {
		return m.eachLine(key, after, visit)
	}
	var first []command.Item
	keepFirst := func() {
		slices.SortFunc(first, func(a, b command.Item) int { return strings.Compare(a.Key, b.Key) })
		first = first[:min(len(first), limit)]
	}
	take := func(line command.Item) bool {
		if line.Key = command.ShownName(line.Key, prefix); line.Key > after {
			if first = append(first, line); len(first) == 2*limit {
				keepFirst()
			}
		}
		return true
	}
	own, lastOwn := 0, prefix+strings.Repeat("\xff", command.MaxCartNameBytes)
	err := errors.Join(
		m.eachLine(key, "", func(line command.Item) bool { return line.Key <= prefix && take(line) }),
		m.eachLine(key, max(after, prefix), func(line command.Item) bool {
			own++
			return line.Key <= lastOwn && own <= limit && take(line)
		}),
		m.eachLine(key, lastOwn, take),
	)
	keepFirst()
	for i, line := range first {
		if i+1 < len(first) && first[i+1].Key == line.Key { // one cart has the other's hold for its name
			first[i+1].N += line.N
		} else if !visit(line) {
			break
		}
	}
	return err
}

// withLines merges the lines on a key into a page of its single holds, as far as that page reaches.
func (m *Machine) withLines(key string, c *command.Command, singles command.Result) (command.Result, error) {
	reach := singles.Value // the last name that the page covers, if it is not the last page
	if n := len(singles.Items); n > 0 {
		reach = max(reach, singles.Items[n-1].Key)
	}
	p, rest := newPage(c), singles.Items
	enough := 2 * int(min(c.N, command.MaxPageItems)+1) // to overfill the page, though two lines may share a name
	err := m.eachShownLine(key, c.ID, c.Expect, enough, func(line command.Item) bool {
		for len(rest) > 0 && rest[0].Key < line.Key && p.add(rest[0]) {
			rest = rest[1:]
		}
		// The next page begins after a name, so a hold that shares one with a line is listed together with it.
		// That takes an adjustment which is under way, or a pair that was made in format 9.
		if len(rest) > 0 && rest[0].Key == line.Key {
			line.N, rest = line.N+rest[0].N, rest[1:]
		}
		beyond := singles.More && line.Key > reach
		return !p.More && !beyond && p.add(line)
	})
	for !p.More && len(rest) > 0 && p.add(rest[0]) {
		rest = rest[1:]
	}
	if !p.More {
		p.More, p.N, p.Value = singles.More, singles.N, singles.Value
	}
	return p.Result, err
}
