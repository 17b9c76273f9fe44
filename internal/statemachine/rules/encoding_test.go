package rules

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/wire"
)

func TestBothFormsOfAnOutcomeAreReadBackWhole(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	ops := []command.Op{command.StockAdd, command.Reserve, command.StockSet, command.Release, command.CartReserve}
	numbers := []int64{0, 0, 1, -1, minuteMillis, -minuteMillis, 15*minuteMillis + 1, math.MinInt64, math.MaxInt64}
	number := func() int64 { return numbers[random.IntN(len(numbers))] }
	for range 20_000 {
		want := Outcome{
			Op: ops[random.IntN(len(ops))], If: command.Condition(random.IntN(2)), Code: command.Code(random.IntN(2)),
			Force: random.IntN(2) == 0, Fate: Fate(random.IntN(int(Expired) + 1)), N: number(), M: number(), Answer: number(),
		}
		in := wire.Read(want.AppendLong(want.Append(nil)))
		if short, long := ReadOutcome(&in), ReadOutcome(&in); short != want || long != want || in.More() {
			t.Fatalf("%+v is read as %+v, and from its long form as %+v", want, short, long)
		}
	}
}

func TestTheOutcomeOfAnOrdinaryReserveTakesFourBytes(t *testing.T) {
	sold := Outcome{Op: command.Reserve, Fate: Committed, N: 2, M: 15 * minuteMillis, Answer: 40}
	if encoded := sold.Append(nil); len(encoded) != 4 {
		t.Errorf("it is encoded as %x", encoded)
	}
}

func TestARowThatOnlyEmbeddedLinesHoldIsShortAndEndsAsAFreeOneDoes(t *testing.T) {
	short, free := embeddedRow(500, 3), Row{Kind: Stock, Count: 500}.Append(nil)
	if b := short.Append(nil); len(b) != len(free)+1 || b[len(b)-1] != free[len(free)-1] {
		t.Errorf("it is %x, and a free row is %x", b, free)
	}
	for _, change := range []func(*Row){
		func(*Row) {},
		func(r *Row) { r.Embedded-- },
		func(r *Row) { r.Incoming = 1 },
		func(r *Row) { r.Count, r.Listed = -1, true },
		func(r *Row) { r.Held, r.Due = 4, 1e9 },
	} {
		row := short
		change(&row)
		if decoded, err := DecodeRow(row.Append(nil)); err != nil || decoded != row {
			t.Errorf("%+v is decoded as %+v, %v", row, decoded, err)
		}
	}
	if row, err := DecodeRow(append(short.Append(nil), 0)); err == nil {
		t.Errorf("with a byte too many it is decoded as %+v", row)
	}
}
