package bench

import (
	"context"
	"fmt"
	"io"
	"text/tabwriter"
	"time"
)

// settleSeconds is how long after a fault, or after its end, the p99 should be back within its limit.
const settleSeconds = 5

// beginSlack is for how long a second may have been under way, and still begin a stage.
const beginSlack = 50 * time.Millisecond

// Script is what happens to a cluster during a trial. It is called when the warm-up ends.
// Its context ends with the trial's traffic, and it must then undo whatever it has left undone.
type Script func(context.Context, *Stages) error

// Stages lets a Script divide its trial into stretches, each of which gets a line of figures.
type Stages struct {
	schedule *schedule
	all      []Stage
}

// Stage is what callers saw from one event of a Script until the next. A command counts in the second of its answer.
type Stage struct {
	Name    string `json:"name"`
	At      int    `json:"at"`
	Seconds int    `json:"seconds"`
	// ReadySeconds is how long a node that had been started or healed took to catch up. It is zero if none did.
	ReadySeconds float64 `json:"ready_seconds,omitempty"`

	SlowestMillis float64 `json:"slowest_ms"`
	// SlowSeconds counts those whose p99 of reads or of writes was over the limit, or in which too many commands went
	// unanswered. The last of them ended BackAfter seconds into the stage.
	SlowSeconds int `json:"slow_seconds"`
	BackAfter   int `json:"back_after_seconds"`
	// SettledP99 is the worst p99 of any second after the first five.
	SettledP99 float64 `json:"settled_p99_ms"`
	Goodput    float64 `json:"goodput"`
	Refused    int64   `json:"attempts_refused"`
	TimedOut   int64   `json:"attempts_timed_out"`
	GivenUp    int64   `json:"given_up"`
	Unsent     int64   `json:"unsent"`
}

// Begin starts a stage at the first whole second of the trial that is no earlier than a time, nor past.
// It waits until then, and reports false if the trial ends first.
func (s *Stages) Begin(ctx context.Context, notBefore time.Duration, name string) bool {
	earliest := max(notBefore, clock()-s.schedule.begin-beginSlack)
	at := (earliest + time.Second - 1).Truncate(time.Second)
	if at >= s.schedule.Duration || !sleepUntil(ctx, s.schedule.begin+at) {
		return false
	}
	s.all = append(s.all, Stage{Name: name, At: int(at / time.Second)})
	return true
}

// Ready notes that the node which the present stage is about has caught up.
func (s *Stages) Ready() {
	stage := &s.all[len(s.all)-1]
	stage.ReadySeconds = (clock() - s.schedule.begin).Seconds() - float64(stage.At)
}

func sleepUntil(ctx context.Context, at time.Duration) (slept bool) {
	select {
	case <-time.After(at - clock()):
		return true
	case <-ctx.Done():
		return false
	}
}

// startScript runs the trial's Script, if it has one. The function that it returns waits for that.
func (s *schedule) startScript(ctx context.Context) (await func() ([]Stage, error)) {
	stages, done := &Stages{schedule: s}, make(chan error, 1)
	go func() {
		defer close(done)
		ctx, cancel := context.WithTimeout(ctx, s.end-clock())
		defer cancel()
		if s.Script != nil && sleepUntil(ctx, s.begin) {
			done <- s.Script(ctx, stages)
		}
	}()
	return func() ([]Stage, error) {
		err := <-done
		return stages.all, err
	}
}

// measureStages works out the figures of stages that have only their names and beginnings.
// A stage with a sale gets two lines: for the store that has it, and for the others.
func (t *Trial) measureStages(begun []Stage) {
	timeline := t.wholeSeconds()
	for i, stage := range begun {
		end := len(timeline)
		if i+1 < len(begun) {
			end = min(end, begun[i+1].At)
		}
		seconds := timeline[min(stage.At, end):end]
		if len(seconds) == 0 || seconds[len(seconds)/2].OnSale.Count == 0 {
			t.Stages = append(t.Stages, stage.measure("", seconds, func(s *Second) Latency { return s.Reads.worst(s.Writes) }))
			continue
		}
		t.Stages = append(t.Stages,
			stage.measure(": its writes", seconds, func(s *Second) Latency { return s.OnSale }),
			stage.measure(": other stores' writes", seconds, func(s *Second) Latency { return s.NotOnSale }))
	}
}

func (stage Stage) measure(suffix string, seconds []Second, latencyOf func(*Second) Latency) Stage {
	stage.Name, stage.Seconds = stage.Name+suffix, len(seconds)
	for i := range seconds {
		s := &seconds[i]
		latency := latencyOf(s)
		answered := float64(s.Reads.Count + s.Writes.Count)
		if latency.P99 > MaxP99Millis || latency.Count == 0 || float64(s.Unanswered) > maxUnanswered*answered {
			stage.SlowSeconds, stage.BackAfter = stage.SlowSeconds+1, i+1
		}
		if i >= settleSeconds {
			stage.SettledP99 = max(stage.SettledP99, latency.P99)
		}
		stage.SlowestMillis = max(stage.SlowestMillis, latency.Max)
		stage.Goodput += float64(latency.Count) / float64(len(seconds))
		stage.Refused, stage.TimedOut = stage.Refused+s.Refusals.Count, stage.TimedOut+s.Timeouts
		stage.GivenUp, stage.Unsent = stage.GivenUp+s.Unanswered-s.Unsent, stage.Unsent+s.Unsent
	}
	return stage
}

func (r *Report) printStages(w io.Writer) {
	var stages []Stage
	for i := range r.Trials {
		stages = append(stages, r.Trials[i].Stages...)
	}
	if len(stages) == 0 {
		return
	}
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintf(table, "s\tanswered/s\tslowest\tslow s\tback after s\tp99 after %d s\t", settleSeconds)
	fmt.Fprintln(table, "refused\ttimed out\tgiven up\tunsent\t")
	for _, s := range stages {
		if s.ReadySeconds > 0 {
			s.Name += fmt.Sprintf(", and is ready after %.1f s", s.ReadySeconds)
		}
		fmt.Fprintf(table, "%d\t%s\t%.0f\t%d\t%d\t%.1f\t%s\t%s\t%s\t%s\t  %s\n",
			s.Seconds, Grouped(s.Goodput), s.SlowestMillis, s.SlowSeconds, s.BackAfter, s.SettledP99,
			Grouped(s.Refused), Grouped(s.TimedOut), Grouped(s.GivenUp), Grouped(s.Unsent), s.Name)
	}
	_ = table.Flush() // as with Fprintf, there is nobody to tell
	fmt.Fprintf(w, "A second is slow if its p99 is over %d ms. Callers retry after a refusal or a timeout.\n\n", MaxP99Millis)
}
