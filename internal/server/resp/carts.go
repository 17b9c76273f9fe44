package resp

import (
	"cmp"
	"fmt"

	"github.com/tidwall/redcon"

	"github.com/larchkv/larch/internal/base/command"
)

func parseCart(t *task, args []string) error {
	version, badVersion := integer(args[1], "the version")
	ttl, badTTL := integer(args[2], "the ttl")
	lines, badLines := parseLines(args[3:], "the quantity")
	t.add(args[0], command.Command{Op: command.CartReserve, N: version, M: ttl, Value: lines})
	return cmp.Or(badVersion, badTTL, badLines)
}

func parseCartExtend(t *task, args []string) error {
	ttl, err := integer(args[1], "the ttl")
	t.add(args[0], command.Command{Op: command.CartExtend, M: ttl})
	return err
}

func parseCommit(t *task, args []string) error { return parseSale(t, command.CartCommit, args) }

func parseSell(t *task, args []string) error { return parseSale(t, command.CartSell, args) }

func parseSale(t *task, op command.Op, args []string) error {
	version, badVersion := integer(args[1], "the version")
	lines, badLines := parseLines(args[2:], "the quantity")
	t.add(args[0], command.Command{Op: op, N: version, Value: lines})
	return cmp.Or(badVersion, badLines)
}

func parseAdjust(t *task, args []string) error {
	lines, err := parseLines(args[1:], "the delta")
	t.add(args[0], command.Command{Op: command.StockAdjust, Value: lines})
	return err
}

// parseLines encodes pairs of a key and a number. It stops at one line too many, for which the command is refused.
func parseLines(pairs []string, number string) (string, error) {
	if len(pairs)%2 != 0 {
		return "", errSyntax
	}
	encoded := make([]byte, 0, 512) // on the stack, and enough for most carts
	for i := range min(len(pairs)/2, command.MaxCartLines+1) {
		quantity, err := integer(pairs[2*i+1], number)
		if err != nil {
			return "", fmt.Errorf("in line %d, %w", i+1, err)
		}
		encoded = command.AppendLines(encoded, command.Line{Key: pairs[2*i], Quantity: quantity})
	}
	return string(encoded), nil
}

// refusalBytes is the memory for a reply that names each of c's lines as short. That may be longer than c itself.
// A CartSource needs more if it is granted.
func refusalBytes(c *command.Command) (bytes int) {
	if c.Op == command.CartSource {
		return allocationBytes(c)
	}
	if c.Op.HasLines() {
		for range c.Lines() {
			bytes += len("line 256 has 9223372036854775807, ")
		}
	}
	return bytes
}

func renderCart(b []byte, t *task) []byte {
	if !t.parts[0].result.Found {
		return appendNull(b, t.resp3)
	}
	cart := t.parts[0].result.Cart()
	b = redcon.AppendString(redcon.AppendArray(b, 5), cart.State.String())
	b = redcon.AppendInt(redcon.AppendInt(redcon.AppendInt(b, cart.Version), cart.LastTried), cart.MillisLeft)
	return appendLines(b, cart.Lines)
}

func appendLines(b []byte, lines []command.Line) []byte {
	b = redcon.AppendArray(b, len(lines))
	for _, line := range lines {
		b = redcon.AppendInt(redcon.AppendBulkString(redcon.AppendArray(b, 2), line.Key), line.Quantity)
	}
	return b
}
