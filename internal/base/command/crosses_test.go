package command

import (
	"math"
	"testing"
)

func TestAnEventCrossesALevelIfItsAvailableUnitsDo(t *testing.T) {
	for _, c := range []struct {
		name  string
		level int64
		event Event
		want  bool
	}{
		{"a first delivery", 0, Event{OnHandDelta: 5, OnHand: 5}, true},
		{"a first count of none", 0, Event{}, false},
		{"a first delivery up to the level", 5, Event{OnHandDelta: 5, OnHand: 5}, false},
		{"the hold of the last unit", 0, Event{HeldDelta: 1, OnHand: 5, Held: 5}, true},
		{"the sale of what was held", 0, Event{OnHandDelta: -5, HeldDelta: -5}, false},
		{"a fall to the level", 2, Event{OnHandDelta: -1, OnHand: 2}, true},
		{"a fall from the level", 2, Event{OnHandDelta: -1, OnHand: 1}, false},
		{"a deletion", 0, Event{Kind: EventDel, OnHandDelta: -3}, true},
		{"a release that pays a shortfall", 0, Event{OnHandDelta: -2, HeldDelta: -2, ShortfallDelta: -2}, false},
		{"the largest count", math.MaxInt64 - 1, Event{OnHandDelta: -math.MaxInt64}, true},
	} {
		filter, err := Crosses(c.level)
		if err != nil {
			t.Fatal(err)
		}
		sent, err := Cursor{}.FeedRequest(1, filter).Commands[0].FeedFilter()
		if kept := sent.Apply([]Item{c.event.Item()}); err != nil || (len(kept) == 1) != c.want {
			t.Errorf("%s: %d events pass, with error %v", c.name, len(kept), err)
		}
		if !(FeedFilter{}).Passes(&c.event) {
			t.Errorf("%s does not pass the zero filter", c.name)
		}
	}
}

func TestASweepWithAnUnknownFilterIsRefused(t *testing.T) {
	for _, filter := range []string{"-1", "below 3"} {
		q := Cursor{}.Request(FeedSweep, 1)
		if q.Commands[0].ID = filter; q.Validate() == nil {
			t.Errorf("%q is accepted", filter)
		}
	}
}
