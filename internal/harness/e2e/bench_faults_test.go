package e2e

import (
	"strings"
	"testing"

	"github.com/larchkv/larch/internal/harness/bench"
)

func TestBenchTimesEachStageOfAFault(t *testing.T) {
	t.Parallel()
	const line = "bench --local --memory 256MiB --keys 5000 --ranges 12 --rate 2000 --warmup 1s --duration 4s --json" +
		" --cores 1000" + // more than there are, so that nothing is pinned
		" --fault cut-off,power-cut --cold"
	var r bench.Report
	larch(t, "", strings.Fields(line)...).decode(&r)
	if !r.Ledger.Audited || len(r.Trials) != 2 || len(r.Trials[0].Stages) != 2 || len(r.Trials[1].Stages) != 2 {
		t.Fatalf("the ledger has %+v, after %d trials", r.Ledger, len(r.Trials))
	}
	if cutOff := r.Trials[0].Stages[0]; cutOff.SlowestMillis < 200 || cutOff.SlowSeconds == 0 {
		t.Errorf("no caller had to wait for an election: %+v", cutOff)
	}
}

func TestBenchTimesChoresAndACrowd(t *testing.T) {
	t.Parallel()
	const line = "bench --local --memory 256MiB --keys 5000 --ranges 4 --rate 500 --warmup 1s --duration 15s --json" +
		" --cores 1000 --fault-for 5s --fault-size 500 --fault crowd,import"
	var r bench.Report
	larch(t, "", strings.Fields(line)...).decode(&r)
	if !r.Ledger.Audited || len(r.Trials) != 2 || len(r.Trials[0].Stages) != 2 {
		t.Fatalf("the ledger has %+v, after %d trials", r.Ledger, len(r.Trials))
	}
	for _, work := range []bench.Stage{r.Trials[0].Stages[1], r.Trials[1].Stages[0]} {
		if work.ReadySeconds == 0 || work.Unfinished {
			t.Errorf("the work was not seen to end: %+v", work)
		}
	}
}
