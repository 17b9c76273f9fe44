package client

import (
	"context"
	"time"

	"github.com/larchkv/larch/internal/base/command"
)

// SourceLine is a quantity of one product, and the keys from which CartSource may take it.
type SourceLine struct {
	Quantity int64
	// Keys are tried in this order. One call may name MaxCartLines keys in all, and each of them once.
	Keys []string
	// Min is the fewest units that will do, and may be zero. If it is nil, the line needs its whole Quantity.
	Min *int64
	// Keep is safety stock: the line takes no unit that would leave fewer than this available on a key.
	Keep int64
}

// CartSource is a CartReserve in which Larch chooses the keys. Each line takes from its keys in order until it has its
// quantity, and what the cart holds already counts as available. It returns what the cart now holds, in key order.
// A repeat gets the first allocation.
//
// If a line gets fewer than its Min, nothing changes, and the error is ErrInsufficient. Each of Error.Shortages then
// has a short line's first key, and what that line could have had from all its keys.
func (c *Client) CartSource(
	ctx context.Context, name string, version int64, ttl time.Duration, lines ...SourceLine,
) ([]Line, error) {
	res, err := c.Do(ctx, CartSource(name, version, ttl, lines...))
	return res.Allocation(), err
}

// CartSource fills Allocation.
func CartSource(name string, version int64, ttl time.Duration, lines ...SourceLine) Op {
	encoded := make([]byte, 0, command.UsualSourceBytes) // on the stack
	// The encoding stops at one key too many, for which the command is refused.
	for room := MaxCartLines + 1; len(lines) > 0 && room > 0; lines = lines[1:] {
		given := &lines[0]
		l := command.SourceLine{Quantity: given.Quantity, Min: given.Quantity, Keep: given.Keep}
		if l.Keys = given.Keys[:min(len(given.Keys), room)]; given.Min != nil {
			l.Min = *given.Min
		}
		encoded, room = command.AppendSourceLines(encoded, l), room-max(len(l.Keys), 1)
	}
	return Op{name, command.Command{Op: command.CartSource, N: version, M: ttlMillis(ttl), Value: string(encoded)}}
}

// Allocation returns what a CartSource has made its cart hold, in key order.
func (r Result) Allocation() (lines []Line) {
	for _, l := range (&command.Result{Value: r.allocation}).Allocation() {
		lines = append(lines, Line(l))
	}
	return lines
}
