//go:build linux

package main

import (
	"slices"
	"strings"
	"testing"
	"time"
)

func TestTheJudgeOfTheFeedCatchesEventsThatAreLostRepeatedOrChanged(t *testing.T) {
	op := func(command, reply string) *Op { return &Op{Words: strings.Fields(command), Reply: reply} }
	takings := &Takings{Final: map[string]string{"k": "[3 0 0]"}, Ops: map[string][]*Op{
		"k": {op("STOCK.ADD k 5 delivery FORCE", ":5")},
		"c": {op("CART.RESERVE c 1 1000 k 2", "OK"), op("CART.GET c", "COMMITTED 1 1 k 2")},
	}}
	for _, c := range []struct {
		name   string
		doctor func([]Event) []Event
		want   string
	}{
		{"sound", func(e []Event) []Event { return e }, ""},
		{"one is lost", func(e []Event) []Event { return slices.Delete(e, 1, 2) }, "broken-chain"},
		{"one is repeated", func(e []Event) []Event { return slices.Insert(e, 1, e[1]) }, "broken-chain"},
		{"time goes back", func(e []Event) []Event { e[2].time = 1; return e }, "broken-chain"},
		{"the last is lost", func(e []Event) []Event { return e[:2] }, "ends-elsewhere"},
		{"a delivery has another id", func(e []Event) []Event { e[0].id = "x"; return e }, "not-one-event"},
		{"a sale has another cart", func(e []Event) []Event { e[2].id = "x"; return e }, "lines-differ"},
	} {
		events := c.doctor([]Event{
			{key: "k", kind: "add", id: "delivery", time: 1, onHandDelta: 5, onHand: 5},
			{key: "k", kind: "reserve", id: "c", time: 2, heldDelta: 2, onHand: 5, held: 2},
			{key: "k", kind: "commit", id: "c", time: 3, onHandDelta: -2, heldDelta: -2, onHand: 3},
		})
		r := newRecord(time.Hour)
		r.checkFeed(takings, []Stretch{{Reading: Reading{events: map[string][]Event{"k": events}}}})
		if found := broken(r); !strings.Contains(found, c.want) || c.want == "" && found != "" {
			t.Errorf("%s: found %q, not %q", c.name, found, c.want)
		}
	}
}
