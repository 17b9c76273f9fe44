package shoppers

import (
	"slices"
	"strings"

	"github.com/larchkv/larch/internal/base/command"
)

// change draws the next version of a cart. For half of them, Larch chooses the keys.
func (c *customer) change() command.Command {
	if c.KeepsToFormat10 || c.random.IntN(2) == 0 {
		return c.reserve()
	}
	return c.source()
}

// source deals the products of the basket out to one or two lines. A customer's own product has 3 units or 100, and the
// shared ones run out, so a line often goes on to its next key.
func (c *customer) source() command.Command {
	keys := slices.Compact(slices.Sorted(slices.Values(c.basket)))
	c.random.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
	c.version, c.lines = c.version+1, nil
	var encoded []byte
	for lines := pick(c.Shop, 1, 2); lines > 0 && len(keys) > 0; lines-- {
		count := min(pick(c.Shop, 1, 2, 2, 3), len(keys))
		l := command.SourceLine{Quantity: 1 + c.random.Int64N(5), Keys: keys[:count]}
		l.Min = pick(c.Shop, l.Quantity, l.Quantity, c.random.Int64N(l.Quantity))
		l.Keep = pick[int64](c.Shop, 0, 0, 2, 98)
		encoded, keys = command.AppendSourceLines(encoded, l), keys[count:]
		c.lines = append(c.lines, command.Line{Key: pick(c.Shop, l.Keys[0], pick(c.Shop, l.Keys...)), Quantity: l.Quantity})
	}
	return command.Command{Op: command.CartSource, N: c.version, M: c.ttl(), Value: string(encoded)}
}

// listings now and then draws a listing of open carts that ends with the customer's. It begins there, or at its aisle.
func (c *customer) listings() Round {
	if c.KeepsToFormat10 || c.random.IntN(3) != 0 {
		return nil
	}
	start := pick(c.Shop, c.cart, c.cart[:strings.LastIndex(c.cart, "/")])
	list := command.Command{Op: command.CartScan, End: c.cart + "\x00", N: command.MaxPageItems}
	return Round{{Key: start, Command: list, Attempts: 1}}
}
