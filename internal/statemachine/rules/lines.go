package rules

import (
	"math"

	"github.com/larchkv/larch/internal/base/command"
)

// This file is what the lines of carts do to a row. A line with a positive quantity pins that many units.
// One with a negative quantity is the credit of an adjustment, and reserves that much room below the largest count.

// Expiring is the part of Held that single holds have, and that therefore expires.
func (row Row) Expiring() int64 { return row.Held - row.Pinned }

// linesValid reports whether the lines' share of a row fits its counts.
func (row Row) linesValid() bool {
	pinnedFits := 0 <= row.Embedded && row.Embedded <= row.Pinned && row.Pinned <= row.Held
	incomingFits := 0 <= row.Incoming && row.hasRoomFor(row.Count)
	onlyForCredits := row.Incoming > 0 && row.Count == 0 && row.Held == 0
	return pinnedFits && incomingFits && (onlyForCredits || !row.Provisional)
}

// hasRoomFor reports whether every credit that has been granted could still be added to a count.
// The shortfall that a negative count leaves must fit in 64 bits too.
func (row Row) hasRoomFor(count int64) bool {
	return row.Held-math.MaxInt64 <= count && count <= math.MaxInt64-row.Incoming
}

// Pin changes the quantity of one of the row's lines, or says why it cannot. A line can always shrink.
func (row *Row) Pin(from, to int64) command.Code {
	units, room := max(to, 0)-max(from, 0), max(-to, 0)-max(-from, 0)
	switch {
	case units <= 0 && room <= 0:
	case row.Kind == Plain:
		return command.WrongType
	case units > row.Available():
		return command.Insufficient
	case room > math.MaxInt64-row.Incoming-max(row.Count, 0):
		return command.Overflow
	case row.Kind == Missing:
		row.Kind, row.Provisional = Stock, true
	}
	row.Held, row.Pinned, row.Incoming = row.Held+units, row.Pinned+units, row.Incoming+room
	row.dropIfProvisional()
	return command.OK
}

// SellPinned sells a quantity from a line that has held, and returns what the line has left.
// Whatever the line lacks is a forced change, if the row can take one.
func (row *Row) SellPinned(held, quantity int64) (left int64) {
	left = min(max(held-quantity, min(held, 0)), max(held, 0))
	row.Pin(held, left)
	if row.Kind != Plain && row.canAdd(-quantity) {
		row.setCount(row.Count - quantity)
	}
	return left
}

// setCount makes the row a stock record in its own right.
func (row *Row) setCount(count int64) { row.Kind, row.Count, row.Provisional = Stock, count, false }

// remove deletes a stock record that holds nothing. The credits that it has granted will begin a new one.
func (row *Row) remove() {
	*row = Row{Kind: Stock, Incoming: row.Incoming, Provisional: true}
	row.dropIfProvisional()
}

func (row *Row) dropIfProvisional() {
	if row.Provisional && row.Incoming == 0 {
		*row = Row{}
	}
}
