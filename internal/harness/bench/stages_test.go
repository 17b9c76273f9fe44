package bench

import (
	"bytes"
	"context"
	"encoding/csv"
	"errors"
	"math"
	"slices"
	"testing"
	"testing/synctest"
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

func TestAStageBeginsAtAWholeSecondOfItsTrial(t *testing.T) {
	const never, ms = -1, time.Millisecond
	for name, c := range map[string]struct {
		calledAt, notBefore, cancelledAt time.Duration
		wantSecond                       int
		wantReturnAt                     time.Duration
	}{
		"at once":                      {0, 0, time.Hour, 0, 0},
		"a little late":                {beginSlack, 0, time.Hour, 0, beginSlack},
		"too late for its second":      {beginSlack + 1, 0, time.Hour, 1, 1000 * ms},
		"at the second asked for":      {0, 2000 * ms, time.Hour, 2, 2000 * ms},
		"between two seconds":          {0, 2001 * ms, time.Hour, 3, 3000 * ms},
		"after the time asked for":     {3500 * ms, 1000 * ms, time.Hour, 4, 4000 * ms},
		"in the trial's last second":   {4500 * ms, 0, time.Hour, never, 4500 * ms},
		"in a trial that is cut short": {0, 3000 * ms, 1500 * ms, never, 1500 * ms},
	} {
		synctest.Test(t, func(t *testing.T) {
			stages := Stages{schedule: &schedule{Plan: Plan{Duration: 5 * time.Second}, begin: clock()}}
			ctx, cancel := context.WithTimeout(t.Context(), c.cancelledAt)
			defer cancel()
			time.Sleep(c.calledAt)
			begun := stages.Begin(ctx, c.notBefore, name)
			var want []Stage
			if c.wantSecond != never {
				want = []Stage{{Name: name, At: c.wantSecond}}
			}
			returnedAt := clock() - stages.schedule.begin
			if begun != (want != nil) || !slices.Equal(stages.all, want) || returnedAt != c.wantReturnAt {
				t.Errorf("%s: Begin returned %v at %v, with the stages %+v", name, begun, returnedAt, stages.all)
			}
		})
	}
}

func TestASaleMultipliesOneStoresTrafficAndLeavesTheOthers(t *testing.T) {
	const rate, times = 3000, 10
	b := loadedShop(t, newFake(t), Config{})
	failure := errors.New("the script's own")
	trial, err := b.Run(t.Context(), Plan{
		Rate: rate, Duration: time.Second, Surge: Surge{SaleTimes: times, For: time.Second},
		Script: func(ctx context.Context, stages *Stages) error {
			begun := stages.Begin(ctx, 0, "sale")
			if missedTheOnlySecond := clock()-stages.schedule.begin > beginSlack; !begun && missedTheOnlySecond {
				stages.all = []Stage{{Name: "sale"}}
			}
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

func TestTheAftermathCountsWhatWasGivenUpInItsMinute(t *testing.T) {
	usual := Latency{Count: 100, P99: 25}
	trial := Trial{Seconds: 70, CalmP99: 15}
	for at := range 70 {
		trial.Timeline = append(trial.Timeline, Second{At: at, Reads: usual, Writes: usual})
	}
	trial.Timeline[2].Overdue = 3
	trial.Timeline[4].Unanswered, trial.Timeline[4].Unsent = 7, 2
	trial.Timeline[65].Unanswered = 100
	trial.measureStages([]Stage{{Name: "harmed, for a while"}, {Name: "healed", At: 30}})

	if want := (Aftermath{Seconds: 60, Commands: 60*200 + 7, GivenUp: 10}); trial.Aftermath != want {
		t.Errorf("the aftermath is %+v", trial.Aftermath)
	}
	if harmed := trial.Stages[0]; harmed.GivenUp != 8 || harmed.BackAfter != 5 || harmed.UsualP99 != 25 {
		t.Errorf("while harmed: %+v", harmed)
	}
	var text bytes.Buffer
	if err := (&Report{Trials: []Trial{trial}}).WriteTimeline(&text); err != nil {
		t.Fatal(err)
	}
	rows, err := csv.NewReader(&text).ReadAll()
	if err != nil || len(rows) != 71 || rows[5][2] != "harmed, for a while" || rows[5][slices.Index(rows[0], "given_up")] != "5" {
		t.Errorf("%v, in the timeline %v", err, rows)
	}
}
