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
