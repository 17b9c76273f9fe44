package apply

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/storage/statedb"
)

func source(version int64, lines ...command.SourceLine) command.Command {
	encoded := string(command.AppendSourceLines(nil, lines...))
	return command.Command{Op: command.CartSource, N: version, M: time.Hour.Milliseconds(), Value: encoded}
}

// allocate is what the manual says of CART.SOURCE. It returns what the cart would hold, and what each short line could have.
func allocate(available, held map[string]int64, lines []command.SourceLine) (holds map[string]int64, short map[int]int64) {
	holds, short = map[string]int64{}, map[int]int64{}
	for i, l := range lines {
		var got int64
		for _, key := range l.Keys {
			if units := min(l.Quantity-got, held[key]+max(available[key]-l.Keep, 0)); units > 0 {
				holds[key], got = units, got+units
			}
		}
		if got < l.Min {
			short[i+1] = got
		}
	}
	return holds, short
}

func randomSourceLines(r *rand.Rand, keys []string) (lines []command.SourceLine) {
	keys = slices.Clone(keys)
	r.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
	for left := r.IntN(4); left > 0 && len(keys) > 0; left-- {
		quantity, count := 1+r.Int64N(9), 1+r.IntN(min(len(keys), 3+3*r.IntN(3)))
		lines = append(lines, command.SourceLine{Quantity: quantity, Min: r.Int64N(quantity + 1), Keep: r.Int64N(3), Keys: keys[:count]})
		keys = keys[count:]
	}
	return lines
}

func TestSourcingGivesTheSameAllocationWhereverTheRangesEnd(t *testing.T) {
	keys := []string{"a", "b", "d", "e", "f", "g", "h", "i", "missing"}
	for seed := range uint64(150) {
		r, n := rand.New(rand.NewPCG(seed, 0)), newRecordingNode(t).switchedTo(formats.V11)
		available, held := map[string]int64{}, map[string]int64{}
		for _, key := range keys[:len(keys)-1] {
			available[key] = r.Int64N(6)
			n.run(key, command.Command{Op: command.StockSet, ID: "first", N: available[key]})
		}
		for version := int64(1); version <= 6; version++ {
			if r.IntN(3) == 0 {
				n.split(keys[r.IntN(len(keys))])
			}
			lines := randomSourceLines(r, keys)
			c := source(version, lines...)
			must(t, c.Validate("cart"))
			n.send(n.request("cart", c))
			n.drive("cart")
			result, got := n.send(n.request("cart", c)).Results[0], map[string]int64{}
			want, short := allocate(available, held, lines)
			if len(short) == 0 {
				for _, l := range result.Allocation() {
					got[l.Key] = l.Quantity
				}
				for _, key := range keys {
					available[key] += held[key] - want[key]
				}
				held = want
			}
			isRight := len(short) == 0 && result.Code == command.OK && maps.Equal(got, want) || len(short) > 0 && len(result.Shortages(&c)) > 0
			for _, s := range result.Shortages(&c) {
				couldHave, isShort := short[s.Line]
				isRight = isRight && isShort && couldHave == s.Available
			}
			for _, key := range keys {
				row, err := n.owner(key).row(key)
				isRight = isRight && err == nil && row.Held == held[key] && row.Available() == available[key]
			}
			if !isRight {
				t.Fatalf("seed %d: %+v got %v, %v and %+v, not %v or %v", seed, lines, result.Code, got, result.Shortages(&c), want, short)
			}
		}
		n.expectReplayToAgree()
	}
}

func TestASourcingThatItsOwnRangeCanFillIsOneEntry(t *testing.T) {
	n := oneStore(t)
	n.split("m")
	line := command.SourceLine{Quantity: 90, Min: 90, Keep: 10, Keys: []string{"k", "z"}}
	result := n.send(n.request("cart", source(1, line))).Results[0]
	if got := fmt.Sprint(result.Allocation()); got != "[{k 90}]" || n.storedLines() != 0 {
		t.Errorf("it holds %s, and %d lines are stored", got, n.storedLines())
	}
}

// emptyStores returns a node on which only the last of some keys has stock, and each has its own range.
func emptyStores(t *testing.T, keys []string) *node {
	n := oneStore(t)
	for _, key := range keys {
		n.split(key)
	}
	n.run(keys[len(keys)-1], add("delivery", 5))
	return n
}

func TestASourcingPassesOverEmptyKeysInOneStep(t *testing.T) {
	keys := strings.Split("m n o p q r s t u v", " ")
	n := emptyStores(t, keys)
	n.send(n.request("cart", source(1, command.SourceLine{Quantity: 2, Min: 2, Keys: keys})))
	if steps := n.drive("cart"); steps != 3 {
		t.Errorf("it took %d steps, and not one each for the first two keys and the last", steps)
	}
	n.expect(n.request("v", counts), "5/2")
}

func TestASourcingThatIsRunAgainAfterARecoveryAsksTheKeyThatItEmptied(t *testing.T) {
	keys := strings.Split("m n o v", " ")
	n := emptyStores(t, keys)
	n.run("o", add("delivery", 2))
	survivor := n.owner("cart").meta
	survivor.AddGap(survivor.Logical)
	order := source(1, command.SourceLine{Quantity: 2, Min: 2, Keys: keys})
	run := func() {
		for _, c := range []command.Command{order, withLines(command.CartCommit, 1)} {
			n.send(n.request("cart", c))
			n.drive("cart")
		}
	}
	run()
	n.loseCommands("cart")
	n.owner("cart").meta.Gaps = survivor.Gaps
	n.owner("cart").trees.Put(statedb.IDs, statedb.CartName(nil, "cart"), nil)
	run()
	n.expect(n.request("o", counts), "0")
	n.expect(n.request("v", counts), "5")
}

func TestASourcingNamesAKeyOfTheWrongTypeAndHoldsNothing(t *testing.T) {
	n := oneStore(t)
	n.run("plain", command.Command{Op: command.Set, Value: "text"})
	n.split("m")
	c := source(1, command.SourceLine{Quantity: 250, Keys: []string{"k", "z", "plain"}})
	n.expectOfCart("cart", c, "WRONGTYPE")
	n.expect(n.request("k", counts), "100")
	n.expect(n.request("z", counts), "100")
}
