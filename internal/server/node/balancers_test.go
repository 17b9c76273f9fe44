package node

import (
	"fmt"
	"testing"
	"time"
)

func TestAStopWaitsForJustTheBalancersThatStillWatch(t *testing.T) {
	var bs balancers
	now := time.Now()
	expect := func(when string, want int) {
		t.Helper()
		if got := bs.unaware(now); got != want {
			t.Errorf("%s, %d balancers are awaited, not %d", when, got, want)
		}
	}
	expect("with no probe", 0)
	bs.probed("by hand", 0, false, now)
	bs.probed("slow", 2, false, now)
	now = now.Add(10 * time.Second)
	bs.probed("slow", 2, false, now)
	bs.probed("quick", 0, false, now)
	expect("as the stop begins", 2)
	now = now.Add(time.Second)
	bs.probed("quick", 0, true, now)
	expect("once the quick one has been told", 1)
	now = now.Add(9 * time.Second)
	bs.probed("slow", 2, true, now)
	now = now.Add(10 * time.Second)
	expect("while the slow one needs a second failure", 1)
	bs.probed("slow", 2, true, now)
	expect("once it has had that", 0)

	for i := range 2 * maxBalancers {
		bs.probed(fmt.Sprint(i), 1, false, now)
	}
	if len(bs.byName) > maxBalancers {
		t.Errorf("%d balancers are remembered", len(bs.byName))
	}
}
