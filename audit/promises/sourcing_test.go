//go:build linux

package main

import (
	"slices"
	"strings"
	"testing"
	"time"
)

// soundSourcing is like soundTakings. The reply to a listing is a name, a version and the time left for each cart.
const soundSourcing = `
STOCK.ADD d/hot 50 first FORCE -> :50
STOCK.ADD a/scarce 9 first FORCE -> :9
CART.LIST a/ a0 LIMIT 9 ->
CART.SOURCE a/1 1 900000 LINE 3 KEEP 2 FROM 2 a/scarce d/hot LINE 2 MIN 0 FROM 1 b/scarce -> [a/scarce 1 d/hot 2]
CART.SOURCE a/1 2 900000 LINE 2 FROM 1 b/scarce -> INSUFFICIENT
CART.SOURCE a/1 1 900000 LINE 3 KEEP 2 FROM 2 a/scarce d/hot LINE 2 MIN 0 FROM 1 b/scarce ->  [a/scarce 1 d/hot 2]
CART.GET a/1 -> OPEN 1 2 a/scarce 1 d/hot 2
CART.SOURCE a/2 1 1000 LINE 2 FROM 1 b/scarce -> INSUFFICIENT
CART.LIST a/ a0 LIMIT 9 -> a/1 1 5000 a/2 0 10
CART.LIST a/ a0 LIMIT 1 -> a/1 1 4000
CART.SOURCE a/1 3 900000 LINE 3 MIN 1 FROM 1 a/scarce -> UNKNOWN
CART.LIST a/ a0 LIMIT 9 -> a/1 3 5000
CART.GET a/2 -> EXPIRED 0 1
CART.COMMIT a/1 3 -> OK
CART.LIST a/ a0 LIMIT 8 ->
CART.GET a/1 -> COMMITTED 3 3 a/scarce 2
CART.RESERVE a/4 1 1000 d/hot 1 -> OK
CART.LIST a/4 a0 LIMIT 9 -> a/4 1 20
CART.GET a/4 -> EXPIRED 1 1
STOCK.ADJUST a/3 d/hot -7 f/3/receipt 1 -> OK
final d/hot -> [43 0 0]
final a/scarce -> [7 0 0]
final f/3/receipt -> [1 0 0]`

func listingOf(o *Op) *Listing {
	l := &Listing{Op: o}
	for row := range slices.Chunk(strings.Fields(o.Reply), 3) {
		l.carts = append(l.carts, ListedCart{row[0], num(row[1]), num(row[2])})
	}
	if o.Reply = "OK"; len(l.carts) == l.limit() {
		l.next = l.carts[l.limit()-1].name + "\x00"
	}
	return l
}

// requireFinding requires that a check breaks a promise in the way that is named, or none if that is "".
func requireFinding(t *testing.T, when, want string, check func(*Record)) {
	t.Helper()
	r := newRecord(time.Hour)
	check(r)
	if found := broken(r); !strings.Contains(found, want) || want == "" && found != "" {
		t.Errorf("when %s, the judge finds %q, and not %q", when, found, want)
	}
}

func TestTheJudgeFailsDoctoredSourcingAndListings(t *testing.T) {
	const sourcing, listing = "carts/no-order-fits", "listing/no-order-fits"
	for _, c := range []struct{ name, sound, doctored, kind string }{
		{"all is sound", "", "", ""},
		{"a key with plenty gives too little", "a/scarce 1 d/hot 2", "a/scarce 1 d/hot 1", sourcing},
		{"a line gets too much", "a/scarce 1 d/hot 2", "a/scarce 2 d/hot 2", sourcing},
		{"a key with plenty is passed over", "FROM 2 a/scarce d/hot", "FROM 2 d/hot a/scarce", sourcing},
		{"a line gets less than its minimum", "MIN 0", "MIN 1", sourcing},
		{"an allocation is not in key order", "[a/scarce 1 d/hot 2]", "[d/hot 2 a/scarce 1]", sourcing},
		{"a repeat gets another allocation", "->  [a/scarce 1 d/hot 2]", "-> [d/hot 3]", sourcing},
		{"the cart holds something else", "OPEN 1 2 a/scarce 1 d/hot 2", "OPEN 1 2 d/hot 3", sourcing},
		{"a minimum of 0 is refused", "2 900000 LINE 2 FROM", "2 900000 LINE 2 MIN 0 FROM", sourcing},
		{"what the cart holds does not count", "2 900000 LINE 2 FROM 1 b/", "2 900000 LINE 1 FROM 1 a/", sourcing},
		{"a version applies after TRYAGAIN", "UNKNOWN", "TRYAGAIN", sourcing},
		{"an open cart is left out", "-> a/1 1 5000 a/2", "-> a/2", listing},
		{"a refused version is listed", "a/1 1 4000", "a/1 2 4000", listing},
		{"a sold cart is listed", "LIMIT 8 ->", "LIMIT 8 -> a/1 3 1000", listing},
		{"a cart is listed before it is made", "LIMIT 9 ->\n", "LIMIT 9 -> a/1 1 1000\n", listing},
		{"the time left is overstated", "a/4 1 20", "a/4 1 9000", listing},
		{"a transfer is listed", "a/2 0 10", "a/2 0 10 a/3 1 10", "listing/not-a-cart"},
		{"a cart is listed twice", "a/2 0 10", "a/2 0 10 a/2 0 10", "listing/form"},
		{"the limit is exceeded", "a/1 1 4000", "a/1 1 4000 a/2 0 0", "listing/form"},
		{"the end is passed", "a0 LIMIT 9 -> a/1 1", "a/2 LIMIT 9 -> a/1 1", "listing/form"},
	} {
		takings := takingsOf(strings.ReplaceAll(soundSourcing+"\n", c.sound, c.doctored))
		requireFinding(t, c.name, c.kind, func(r *Record) { r.checkTakings(takings) })
	}
}

func sourceOp(lines, reply string) *Op {
	return &Op{Words: strings.Fields("CART.SOURCE c 1 1000 " + lines), Reply: reply}
}

func TestACallerWhoIsAloneExpectsWhatTheManualSays(t *testing.T) {
	counts, held := Basket{"a": 1, "b": 4, "c": 6, "short": -1}, Basket{"c": 5, "short": 1}
	for lines, want := range map[string]string{
		"LINE 3 FROM 3 a b c":               "[a 1 b 2]",
		"LINE 12 MIN 1 FROM 3 c missing a":  "[a 1 c 6]",
		"LINE 9 MIN 0 KEEP 2 FROM 3 a b c":  "[b 2 c 5]",
		"LINE 2 MIN 1 FROM 1 short":         "[short 1]",
		"LINE 1 FROM 1 a LINE 5 FROM 1 b":   "line 2 has 4",
		"LINE 1 MIN 0 KEEP 1 FROM 1 a":      "[]",
		"LINE 2 FROM 1 a LINE 5 FROM 1 b":   "line 1 has 1, line 2 has 4",
		"LINE 4 KEEP 1 FROM 2 missing b":    "line 1 has 3",
		"LINE 1 FROM 1 b LINE 1 FROM 2 c a": "[b 1 c 1]",
	} {
		reply, short := answerWhenAlone(sourceOp(lines, "").sourceLines(), counts, held)
		if reply != want && !namesShortLines(want, short) {
			t.Errorf("%s gets %s %v, not %s", lines, reply, short, want)
		}
	}
	for _, refusal := range []string{"INSUFFICIENT", "line 2 has 3", "line 1 has 0", "line 2 has 4, line 3 has 0"} {
		if namesShortLines(refusal, map[int64]int64{2: 4}) {
			t.Errorf("%q passes for a refusal of line 2, which has 4", refusal)
		}
	}
}

func TestTheJudgeOfALaunchFailsOversellingAndPassingOver(t *testing.T) {
	for _, c := range []struct{ name, first, second, kind string }{
		{"all is sound", "[a 1 b 2]", "[b 1]", ""},
		{"the safety stock is taken", "[a 1 b 2]", "[a 1 b 1]", "launch-oversold"},
		{"the first store is passed over", "[b 3]", "INSUFFICIENT", "passed-over"},
		{"an order is refused what is there", "[a 1 b 2]", "INSUFFICIENT", "passed-over"},
		{"a line stops short", "[a 1]", "[b 2]", "passed-over"},
	} {
		orders := []*Op{
			sourceOp("LINE 3 MIN 1 KEEP 2 FROM 2 a b", c.first), sourceOp("LINE 2 MIN 1 KEEP 2 FROM 2 b a", c.second),
		}
		requireFinding(t, c.name, c.kind, func(r *Record) { r.checkLaunch(Basket{"a": 3, "b": 5}, 2, orders) })
	}
}

func TestTheJudgeFailsAnEventThatTakesSafetyStock(t *testing.T) {
	takings := &Takings{Ops: map[string][]*Op{"c": {sourceOp("LINE 3 KEEP 2 FROM 1 k", "UNKNOWN")}}}
	for onHand, kind := range map[int64]string{5: "", 4: "safety-stock-taken"} {
		events := map[string][]Event{"k": {{key: "k", kind: "reserve", id: "c", heldDelta: 3, onHand: onHand, held: 3}}}
		stretches := []Stretch{{Reading: Reading{events: events}}}
		requireFinding(t, "a cart takes three", kind, func(r *Record) { r.checkSafetyStock(takings, stretches) })
	}
}

func TestTheJudgeFailsCrossingsThatAreLostOrInvented(t *testing.T) {
	arrives, falls := Event{time: 1, onHandDelta: 2, onHand: 2}, Event{time: 2, heldDelta: 1, onHand: 2, held: 1}
	sellsOut, returns := Event{time: 3, heldDelta: 1, onHand: 2, held: 2}, Event{time: 4, heldDelta: -2, onHand: 2}
	all := []Event{arrives, falls, sellsOut, returns}
	reading := func(trimmed bool, events ...Event) Reading { return Reading{map[string][]Event{"k": events}, trimmed} }
	for _, c := range []struct {
		name           string
		feed, filtered Reading
		kind           string
	}{
		{"all is sound", reading(false, all...), reading(false, arrives, sellsOut, returns), ""},
		{"the crossings are trimmed", reading(false, all...), reading(true, arrives), ""},
		{"the feed is trimmed", reading(true, arrives), reading(false, arrives, sellsOut), ""},
		{"one is lost", reading(true, all...), reading(true, arrives, returns), "differs"},
		{"the last is lost", reading(true, all...), reading(false, arrives, sellsOut), "differs"},
		{"one is repeated", reading(false, all...), reading(false, arrives, sellsOut, returns, returns), "differs"},
		{"one crosses nothing", reading(true, arrives), reading(false, arrives, falls), "differs"},
		{"a key is invented", Reading{}, reading(false, arrives), "differs"},
	} {
		stretch := Stretch{Reading: c.feed, crossings: []*Crossings{{0, c.filtered}}}
		requireFinding(t, c.name, c.kind, func(r *Record) { r.checkCrossings(stretch) })
	}
}
