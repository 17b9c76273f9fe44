package command

import (
	"math"
	"slices"
	"strings"
	"testing"
)

func TestABadCommandOnACartIsToldWhatToMend(t *testing.T) {
	of := func(op Op, lines ...Line) Command {
		return Command{Op: op, N: 1, M: 1, Value: string(AppendLines(nil, lines...))}
	}
	longest := Line{strings.Repeat("k", MaxKeyBytes), 1}
	for _, c := range []struct {
		Command
		says string // empty if it is valid
	}{
		{of(CartReserve), ""},
		{of(CartReserve, slices.Repeat([]Line{longest}, MaxCartLines)...), ""},
		{of(StockAdjust, Line{"a", math.MaxInt64}, Line{"a", -math.MaxInt64}, Line{"b", -math.MaxInt64}), ""},
		{of(CartReserve, slices.Repeat([]Line{{"a", 1}}, MaxCartLines+1)...), "at most 256 lines"},
		{of(CartReserve, Line{"a", 1}, Line{"b", 0}), "quantity of line 2"},
		{of(CartCommit, Line{"a", -1}), "quantity of line 1"},
		{of(CartSell, Line{"", 1}), "key of line 1"},
		{of(CartSell, Line{longest.Key + "k", 1}), "key of line 1"},
		{of(CartReserve, Line{"a", math.MaxInt64}, Line{"a", 1}), `lines of "a" add up`},
		{of(StockAdjust, Line{"a", math.MinInt64}), `lines of "a" add up`},
		{of(StockAdjust, Line{"a", 0}), "delta of line 1"},
		{of(StockAdjust), "at least one line"},
		{of(CartSell), "at least one line"},
		{of(CartRelease, Line{"a", 1}), "takes no lines"},
		{Command{Op: CartCommit}, "version"},
		{Command{Op: CartExtend}, "ttl"},
		{Command{Op: CartCommit, N: 1, Value: "\x05a"}, "line 1 is malformed"},
	} {
		err := c.Validate("cart")
		if (err == nil) != (c.says == "") || err != nil && !strings.Contains(err.Error(), c.says) {
			t.Errorf("op %d with %.40q: got %v, want %q", c.Op, c.Value, err, c.says)
		}
	}
	if err := new(Command{Op: CartGet}).Validate(strings.Repeat("n", MaxCartNameBytes+1)); err == nil {
		t.Error("a name that is too long is taken")
	}
}

// The last release reads a nonce, a stamp and flags after every op from Set on.
func TestALaterReadIsEncodedLikeAWrite(t *testing.T) {
	encode := func(op Op) []byte { return (&Request{Key: "k", Commands: []Command{{Op: op, N: 1}}}).Append(nil) }
	if read, write := encode(CartScan), encode(Incr); len(read) != len(write) {
		t.Errorf("a CartScan is encoded as %x, and a write as %x", read, write)
	}
}

func TestAnEmptyNameIsNotCalledAKey(t *testing.T) {
	for _, op := range []Op{CartGet, CartSource, StockAdjust} {
		if err := new(Command{Op: op}).Validate(""); err == nil || !strings.Contains(err.Error(), "the name of a cart") {
			t.Errorf("operation %d gives %v", op, err)
		}
	}
}
