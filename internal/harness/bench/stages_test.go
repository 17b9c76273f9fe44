package bench

import (
	"context"
	"errors"
	"math"
	"testing"
	"time"
)

func TestAStageIsBackOnlyAfterItsLastSlowSecond(t *testing.T) {
	quick := Latency{Count: 10_000, P99: 8, Max: 30}
	trial := Trial{Seconds: 12}
	for at := range 12 {
		trial.Timeline = append(trial.Timeline, Second{At: at, Reads: quick, Writes: quick})
	}
	trial.Timeline[0] = Second{} // nothing was answered
	trial.Timeline[1].Writes = Latency{Count: 10_000, P99: 700, Max: 1200}
	trial.Timeline[6].Reads.P99 = 21
	trial.Timeline[9].Unanswered = 500 // the rest were quick only since these were refused
	trial.measureStages([]Stage{{Name: "harmed"}, {Name: "healed", At: 8}})

	harmed, healed := trial.Stages[0], trial.Stages[1]
	if harmed.SlowSeconds != 3 || harmed.BackAfter != 7 || harmed.SlowestMillis != 1200 || harmed.SettledP99 != 21 {
		t.Errorf("while harmed: %+v", harmed)
	}
	if healed.Seconds != 4 || healed.BackAfter != 2 || healed.GivenUp != 500 || healed.SlowestMillis != 30 {
		t.Errorf("once healed: %+v", healed)
	}
}

func TestASaleMultipliesOneStoresTrafficAndLeavesTheOthers(t *testing.T) {
	const rate, times = 3000, 10
	b := loadedShop(t, newFake(t), Config{})
	failure := errors.New("the script's own")
	trial, err := b.Run(t.Context(), Plan{
		Rate: rate, Duration: time.Second, Surge: Surge{SaleTimes: times, For: time.Second},
		Script: func(_ context.Context, stages *Stages) error {
			stages.all = []Stage{{Name: "sale"}} // if the script were 50 ms late, Begin would miss the only second
			return failure
		},
	})
	if !errors.Is(err, failure) || len(trial.Stages) != 2 || trial.Wrong != 0 {
		t.Fatalf("%v, with %d wrong answers and the stages %+v", err, trial.Wrong, trial.Stages)
	}
	usual := b.lanes[0].shop().aisle.sale.usual
	due, want := float64(trial.Reads.Count+trial.Writes.Count+trial.Unanswered), rate*(1+(times-1)*usual)
	if math.Abs(due/want-1) > 0.2 {
		t.Errorf("%.0f commands fell due, and about %.0f should have", due, want)
	}
	ratio, want := trial.Stages[0].Goodput/trial.Stages[1].Goodput, times*usual/(1-usual)
	if ratio < want/2 || ratio > 2*want {
		t.Errorf("the store had %.1f times the writes of the others, and should have about %.1f", ratio, want)
	}
}
