//go:build linux

package main

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"
)

// broken lists what a record's judges have found.
func broken(r *Record) string { return strings.Join(slices.Sorted(maps.Keys(r.Broken)), ", ") }

func TestTheJudgeOfProbesCatchesRefusalsAndMiscounts(t *testing.T) {
	duties := []Duty{{Span{time.Second, time.Second}, "stop", []string{"n1"}, "n2"}} // it covers the second attempt
	for _, c := range []struct{ via, replies, want string }{
		{"redis-n1", ":1 :2 :3", ""},
		{"redis-n1", "UNKNOWN :2 TRYAGAIN :3", ""},
		{"redis-n2", ":1 BROKEN :2", ""},
		{"redis-n3", ":1 BROKEN :3", ""},
		{"redis-n1", ":1 TRYAGAIN :2", "P39 t/refused-in-stop"},
		{"go", ":1 UNKNOWN :3", "P39 t/refused-in-stop"},
		{"redis-n2", ":1 TRYAGAIN :2", "P39 t/refused-in-stop"},
		{"grpc-n2", ":1 TRYAGAIN :2", "P39 t/refused-in-stop"},
		{"redis-n2", ":1 BROKEN :3", "P10 t/miscounted, P30 t/miscounted"},
		{"redis-n3", ":1 TRYAGAIN :3", "P10 t/miscounted, P30 t/miscounted"},
		{"redis-n1", ":1 :2 :2", "P10 t/miscounted, P30 t/miscounted"},
	} {
		var ops []*Op
		for i, reply := range strings.Fields(c.replies) {
			ops = append(ops, &Op{Via: c.via, Reply: reply, Call: time.Duration(i) * time.Second})
		}
		r := newRecord(time.Hour)
		if r.checkProbe("P39", "t", ops, duties); broken(r) != c.want {
			t.Errorf("%s through %s broke %q, not %q", c.replies, c.via, broken(r), c.want)
		}
	}
}
