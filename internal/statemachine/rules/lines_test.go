package rules

import (
	"math"
	"math/big"
	"math/rand/v2"
	"testing"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
)

// Lines, single holds and forced changes meet on one row, with quantities at the edges of 64 bits. The true count is
// kept beside it without a limit. A line that has been granted must be able to sell, whatever has happened since.
func TestLinesHoldsAndForcedChangesAddUp(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	edges := []int64{1, 1, 2, 5, math.MaxInt64 / 2, math.MaxInt64 - 1, math.MaxInt64}
	for range 20_000 {
		var row Row
		var lines [3]int64
		var hold Outcome
		count, exists := new(big.Int), false
		for range 20 {
			n, line := edges[random.IntN(len(edges))], &lines[random.IntN(len(lines))]
			signed, force, before := n*int64(1-2*random.IntN(2)), random.IntN(2) == 0, row
			run := func(c command.Command, under *Outcome) bool {
				return WriteStock(&c, &row, under, formats.Latest).Code == command.OK
			}
			switch random.IntN(8) {
			case 0, 1:
				if to := signed * int64(random.IntN(3)&1); row.Pin(*line, to) == command.OK {
					*line = to
				} else if row != before || to == 0 {
					t.Fatalf("refusing a line of %d turned %+v into %+v", to, before, row)
				}
			case 2:
				if sold := *line / int64(1+random.IntN(2)); sold != 0 {
					*line, exists = row.SellPinned(*line, sold), true
					count.Sub(count, big.NewInt(sold))
				}
			case 3:
				if run(command.Command{Op: command.StockAdd, N: signed, Force: force}, new(Outcome)) {
					count, exists = count.Add(count, big.NewInt(signed)), true
				}
			case 4:
				if run(command.Command{Op: command.StockSet, N: n, Force: force}, new(Outcome)) {
					count, exists = big.NewInt(n), true
				}
			case 5:
				if run(command.Command{Op: command.StockDel}, new(Outcome)) {
					count, exists = new(big.Int), false
				}
			default:
				if hold.Fate != Live {
					hold = Outcome{}
					run(command.Command{Op: command.Reserve, N: n}, &hold)
				} else if run(command.Command{Op: command.Commit}, &hold) {
					count.Sub(count, big.NewInt(hold.N))
				}
			}
			if row.Held > before.Held && row.Shortfall() > 0 {
				t.Fatalf("%+v reserved what was not there, and became %+v", before, row)
			}
			requireSums(t, row, lines[:], hold, count, exists)
		}
	}
}

func requireSums(t *testing.T, row Row, lines []int64, hold Outcome, count *big.Int, exists bool) {
	t.Helper()
	want := Row{Count: count.Int64()}
	for _, held := range lines {
		want.Pinned, want.Incoming = want.Pinned+max(held, 0), want.Incoming+max(-held, 0)
	}
	if want.Held = want.Pinned; hold.Fate == Live {
		want.Held += hold.N
	}
	if exists || want.Incoming > 0 {
		want.Kind, want.Provisional = Stock, !exists
	}
	if row != want || !count.IsInt64() || !row.CountsValid() {
		t.Fatalf("the row is %+v, with lines %v; want %+v, with a count of %v", row, lines, want, count)
	}
	if decoded, err := DecodeRow(row.Append(nil)); hold.Fate != Live && (err != nil || decoded != row) {
		t.Fatalf("%+v is decoded as %+v, %v", row, decoded, err)
	}
}

func TestALineOnAPlainValueIsRefused(t *testing.T) {
	plain := Row{Kind: Plain, Value: "v"}
	for to, want := range map[int64]command.Code{1: command.WrongType, -1: command.WrongType, 0: command.OK} {
		if row := plain; row.Pin(0, to) != want || row != plain {
			t.Errorf("a line of %d left %+v, or was not %v", to, row, want)
		}
	}
}
