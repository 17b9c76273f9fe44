//go:build linux

package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"
)

// soundTakings is a record that keeps every promise. Its lines are a second apart. Those that begin with a bar form
// one pipeline, and those that begin with "final" are the last counts.
const soundTakings = `
STOCK.ADD d/hot 50 first FORCE -> :50
STOCK.ADD b/1/own 100 first FORCE -> :100
STOCK.ADD a/scarce -2 sale FORCE -> :0
STOCK.GET a/scarce SHORT -> [0 0 2]
STOCK.ADD a/scarce -2 sale FORCE ->  :0
CART.RESERVE a/1 1 900000 d/hot 1 d/hot 2 b/1/own 4 -> OK
CART.RESERVE a/1 2 900000 a/scarce 1 -> INSUFFICIENT
CART.SELL a/1 3 b/1/own 1 -> UNKNOWN
CART.SELL a/1 3 b/1/own 1 -> OK
CART.GET a/1 -> OPEN 3 3 b/1/own 3 d/hot 3
STOCK.GET b/1/own SHORT -> [99 3 0]
CART.GET a/1 -> OPEN 3 3 b/1/own 3 d/hot 3
CART.COMMIT a/1 3 -> UNKNOWN
CART.RELEASE a/1 -> COMMITTED
CART.GET a/1 -> COMMITTED 3 3 b/1/own 3 d/hot 3
CART.RESERVE a/2 1 1000 d/hot 1 -> OK
| CART.RESERVE a/2 2 1000 d/hot 2 -> UNKNOWN
| CART.EXTEND a/2 1000 -> OK
| CART.GET a/2 -> OPEN 1 1 d/hot 1
CART.GET a/2 -> EXPIRED 1 1
STOCK.ADJUST a/3 d/hot -7 f/3/receipt 1 -> BROKEN
final d/hot -> [40 0 0]
final b/1/own -> [96 0 0]
final a/scarce -> [0 0 2]
final f/3/receipt -> [1 0 0]`

func takingsOf(text string) *Takings {
	t := &Takings{Ops: map[string][]*Op{}, Final: map[string]string{}, Calm: []Span{{0, 5 * time.Second}}}
	for i, line := range strings.Split(strings.TrimSpace(text), "\n") {
		command, reply, _ := strings.Cut(line, " ->")
		o := &Op{Words: strings.Fields(command), Reply: strings.TrimSpace(reply), Call: time.Duration(i) * time.Second}
		o.Ret = o.Call + time.Millisecond
		if o.is("|") {
			o.Words, o.Pipe, o.Seq = o.Words[1:], 1, i
		}
		switch {
		case o.is("final"):
			t.Final[o.Words[1]] = o.Reply
		case o.is("CART.LIST"):
			t.Listings = append(t.Listings, listingOf(o))
		default:
			t.Ops[o.Words[1]] = append(t.Ops[o.Words[1]], o)
		}
	}
	return t
}

func TestTheJudgeOfCartsFailsDoctoredRecords(t *testing.T) {
	broken := func(text string) []string {
		record := newRecord(time.Hour)
		record.checkTakings(takingsOf(text))
		return slices.Sorted(maps.Keys(record.Broken))
	}
	if kinds := broken(soundTakings); kinds != nil {
		t.Fatalf("the sound record breaks %q", kinds)
	}
	for _, c := range []struct{ name, sound, doctored, kind string }{
		{"a cart is sold in part", "[96 0 0]", "[99 0 0]", "not-conserved"},
		{"a line is sold twice", "[40 0 0]", "[37 0 0]", "not-conserved"},
		{"a shortfall is lost", "final a/scarce -> [0 0 2]", "final a/scarce -> [0 0 0]", "not-conserved"},
		{"a line stays held", "[40 0 0]", "[40 1 0]", "held-for-ever"},
		{"a sale is answered before it is made", "[99 3 0]", "[100 4 0]", "line-differs"},
		{"two lines count as one", "OPEN 3 3 b/1/own 3 d/hot 3", "OPEN 3 3 b/1/own 3 d/hot 1", "no-order-fits"},
		{"a cart ends twice", "RELEASE a/1 -> COMMITTED", "RELEASE a/1 -> OK", "no-order-fits"},
		{"a commit applies after TRYAGAIN", "a/1 3 -> UNKNOWN", "a/1 3 -> TRYAGAIN", "no-order-fits"},
		{"plenty is too little", "900000 a/scarce 1", "900000 d/hot 1", "no-order-fits"},
		{"an extension is ignored", "EXTEND a/2 1000", "EXTEND a/2 9000", "no-order-fits"},
		{"a pipeline is overtaken", "EXPIRED 1 1", "OPEN 2 2 d/hot 2", "no-order-fits"},
		{"a granted version is forgotten", "EXPIRED 1 1", "EXPIRED 0 0", "version-went-back"},
		{"a transfer applies after TRYAGAIN", "BROKEN", "TRYAGAIN", "transfer"},
		{"a refused transfer applies", "BROKEN", "INSUFFICIENT", "transfer"},
		{"a transfer applies in part", "[1 0 0]", "[0 0 0]", "not-conserved"},
		{"a short key has units to spare", "SHORT -> [0 0 2]", "SHORT -> [1 0 3]", "counts"},
		{"a key is oversold", "[99 3 0]", "[3 3 1]", "counts"},
		{"a forced change is refused", "FORCE -> :0", "FORCE -> INSUFFICIENT", "force-refused"},
		{"a forced repeat differs", "->  :0", "-> :1", "forced-repeat"},
		{"a healthy cluster refuses", "SHORT -> [0 0 2]", "SHORT -> TRYAGAIN", "refused-in-calm"},
	} {
		kinds := broken(strings.ReplaceAll(soundTakings, c.sound, c.doctored))
		if !strings.Contains(strings.Join(kinds, ","), "carts/"+c.kind) {
			t.Errorf("when %s, the judge finds %q, and not %s", c.name, kinds, c.kind)
		}
	}
}

func TestAPartSaleThatIsToldOfAnEndingMayHaveBeenRefusedButNotMade(t *testing.T) {
	for _, c := range []struct {
		units, committed int
		view             string
		fits             bool
	}{
		{5, 1, "1 1 d/hot 2", true},
		{5, 1, "1 2 d/hot 2", true},
		{1, 1, "1 2 d/hot 2", false}, // it had no cause to be refused
		{1, 2, "2 2 d/hot 1", false}, // it was made
	} {
		ops := takingsOf(fmt.Sprintf(`
			CART.RESERVE a/1 1 900000 d/hot 2 -> OK
			CART.SELL a/1 2 d/hot %d -> COMMITTED
			CART.COMMIT a/1 %d -> OK
			CART.GET a/1 -> COMMITTED %s`, c.units, c.committed, c.view)).Ops["a/1"]
		ops[1].Ret = ops[2].Ret + time.Millisecond
		if cartFits(ops, time.Hour) != c.fits {
			t.Errorf("the judge should say %v of:%s", c.fits, story(ops))
		}
	}
}
