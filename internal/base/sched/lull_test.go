package sched_test

import (
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/sched"
)

func TestLullSpacesOutOnlyCostlyVisitsOfAnIdleNode(t *testing.T) {
	const period, calls = 500 * time.Millisecond, 1200
	for _, c := range []struct {
		name               string
		active             bool
		items, least, most int
	}{
		{"busy", true, 20_000, calls, calls},
		{"few replicas", false, 50, calls, calls},
		{"idle", false, 20_000, int(calls * period / sched.LongestLull), calls / 12},
	} {
		var lull sched.Lull
		visits, now := 0, time.Duration(0)
		for range calls {
			if now += period; lull.Due(now, c.active, c.items) {
				visits++
			}
		}
		if visits < c.least || visits > c.most {
			t.Errorf("%s: %d visits, want %d to %d", c.name, visits, c.least, c.most)
		}
		if !lull.Due(now, true, c.items) || !lull.Due(now+period, false, c.items) {
			t.Errorf("%s: a visit was put off just after something had happened", c.name)
		}
	}
}
