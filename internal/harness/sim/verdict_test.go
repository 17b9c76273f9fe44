package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
)

// Every node loses its power for good in the midst of traffic, so the cluster cannot settle.
func endUnsettled(r *run) {
	for _, m := range r.Machines {
		m.LosePower()
	}
	r.Settle(r.Now()+time.Second, r.Lagging)
}

func TestTheHistoryOfARunThatDoesNotSettleIsJudged(t *testing.T) {
	t.Parallel()
	for _, isWrong := range []bool{false, true} {
		const seed = 9 // which uses carts
		r := newRun(seed, nil)
		r.injecting = true
		r.openShop()
		r.repeat(5*time.Millisecond, func() { r.load.Burst(4) })
		r.Run(time.Second)
		if isWrong { // the workload never hears of this write, so to its customers a count is wrong
			add := command.Command{Op: command.StockAdd, ID: "unrecorded", N: 1_000_000}
			r.NewClient().Submit([]*command.Call{{
				Request: command.Request{Key: "k01", Commands: []command.Command{add}},
				Caller:  command.CallerFunc(func(*command.Call) {}),
			}})
		}
		r.Run(time.Second)
		endUnsettled(r)
		if r.Failure() == nil || r.load.Open() == 0 {
			t.Fatalf("the run ended with %v, and %d requests under way", r.Failure(), r.load.Open())
		}
		verdict := r.toEnd(seed).Failure
		findings, isUnsettled := strings.CutSuffix(verdict, r.Failure().Error())
		if !isUnsettled || isWrong != (findings != "") || isWrong && !strings.Contains(findings, "k01") {
			t.Errorf("with a wrong count: %v; the verdict is %s", isWrong, verdict)
		}
	}
}
