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

// brokenKinds returns the kinds of check that a judge finds broken.
func brokenKinds(judge func(*Record)) string {
	record := newRecord(time.Hour)
	judge(record)
	return strings.Join(slices.Sorted(maps.Keys(record.Broken)), ",")
}

func TestTheJudgeOfExportsFailsDoctoredFiles(t *testing.T) {
	const sound = `key,on_hand,held,shortfall
		m0/account1,1000000007,0,0 m0/account2,999999990,0,0 m1/account,1000000003,0,0 m2/account,1000000000,0,0
		m0/left,999999998,3,0 m0/right,999999998,3,0 m0/far,999999995,6,0 m1/far,999999995,6,0 m2/far,999999995,6,0`
	for _, c := range []struct{ name, sound, doctored, want string }{
		{"nothing is changed", "key", "key", ""},
		{"a line is sold early", "m2/far,999999995", "m2/far,999999994", "P76 export/half-a-cart"},
		{"a line is not yet held", "m0/right,999999998,3", "m0/right,999999998,0", "P76 export/half-a-cart"},
		{"a key is left out", "m1/far,999999995,6,0", "", "P76 export/half-a-cart"},
		{"a confirmed sale is missing", "999999995", "999999996", "P76 export/wrong-moment"},
		{"a sale shows that nobody sent", "999999998", "999999996", "P76 export/wrong-moment"},
		{"a credit is missing", "1000000003", "1000000000", "P76 export/half-a-transfer"},
	} {
		csv := strings.ReplaceAll(sound, c.sound, c.doctored)
		if got := brokenKinds(func(r *Record) { r.checkExport(csv, []int64{1, 5}, []int64{3, 5}) }); got != c.want {
			t.Errorf("when %s, the judge finds %q, and not %q", c.name, got, c.want)
		}
	}
}

func TestTheJudgeOfRecoveredCartsFailsDoctoredCounts(t *testing.T) {
	const sold, unsold = "[99 0]", "[100 0]"
	for _, c := range []struct{ cart, reply, first, second, want string }{
		{"cart1", "OK", sold, sold, ""},
		{"cart1", "STALE", unsold, unsold, ""},
		{"cart12", "STALE", sold, unsold, ""},
		{"cart1", "STALE", sold, unsold, "P81 recovery/not-listed"},
		{"cart1", "OK", sold, unsold, "P81 recovery/half-sold"},
		{"cart1", "OK", sold, "[98 0]", "P81 recovery/sold-twice-or-held"},
		{"cart1", "STALE", unsold, "[100 1]", "P81 recovery/sold-twice-or-held"},
		{"cart1", "NOHOLD", unsold, unsold, "P81 recovery/refused"},
	} {
		p, counts := &Purchase{cart: c.cart, reply: c.reply}, []string{c.first, c.second}
		if got := brokenKinds(func(r *Record) { r.checkPurchase(p, counts, `{"lost_carts": ["cart12"]}`) }); got != c.want {
			t.Errorf("%+v: the judge finds %q", c, got)
		}
	}
}

func TestTheJudgeOfRulesFindsMisplacedVoters(t *testing.T) {
	regionOf := map[int]string{1: "east", 2: "east", 3: "east", 4: "central", 5: "west"}
	for _, c := range []struct {
		survive   string
		voters    []int
		misplaced bool
	}{
		{"region", []int{1, 4, 5}, false},
		{"region", []int{1, 2, 5}, true},
		{"region", []int{4, 5}, true},
		{"zone", []int{1, 2, 3}, false},
		{"zone", []int{1, 2, 4}, true},
	} {
		r := Range{Replicas: []Replica{{Node: 3, Learner: true}}}
		for _, node := range c.voters {
			r.Replicas = append(r.Replicas, Replica{Node: node})
		}
		if (Rule{Home: []string{"east"}, Survive: c.survive}).misplaces(r, regionOf) != c.misplaced {
			t.Errorf("%+v is misjudged", c)
		}
	}
	ranges := []Range{{End: "b/"}, {Start: "b/", End: "b/5"}, {Start: "b/5", End: "b0"}, {Start: "b0"}}
	if got := (Rule{Prefix: "b/"}).covered(ranges); fmt.Sprint(got) != fmt.Sprint(ranges[1:3]) {
		t.Errorf("b/ covers %v", got)
	}
}
