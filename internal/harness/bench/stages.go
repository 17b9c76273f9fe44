package bench

import (
	"context"
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
	"time"
)

// settleSeconds is how long after a fault, or after its end, the p99 should be back within its limit.
const settleSeconds = 5

// aftermathSeconds is how long after an event begins its given-up commands are counted.
const aftermathSeconds = 60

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
	// ReadySeconds is how long the stage's work took, such as a chore or a node's catching up. It is zero if the stage
	// has none, or if that was Unfinished when the trial ended.
	ReadySeconds float64 `json:"ready_seconds,omitempty"`
	Unfinished   bool    `json:"unfinished,omitempty"`

	SlowestMillis float64 `json:"slowest_ms"`
	// SlowSeconds counts those whose p99 of reads or of writes was not normal, or in which too many commands were
	// given up. The last of them ended BackAfter seconds into the stage.
	SlowSeconds int `json:"slow_seconds"`
	BackAfter   int `json:"back_after_seconds"`
	// SettledP99 is the worst p99 of any second after the first five.
	SettledP99 float64 `json:"settled_p99_ms"`
	// These are medians over the seconds: of the p99 from when commands fell due, and of the p99s of the attempts that
	// were answered and that were refused, each from its own sending.
	UsualP99    float64 `json:"usual_p99_ms"`
	AcceptedP99 float64 `json:"accepted_p99_ms"`
	RefusalP99  float64 `json:"refusal_p99_ms"`

	Goodput      float64 `json:"goodput"`
	Carts        float64 `json:"carts_per_second"`
	Refused      int64   `json:"attempts_refused"`
	TimedOut     int64   `json:"attempts_timed_out"`
	GivenUp      int64   `json:"given_up"`
	Unsent       int64   `json:"unsent"`
	LateExpiries int64   `json:"late_expiries"`
}

// Aftermath counts the commands of the minute that begins with a trial's event, or of all its trial if that is shorter.
type Aftermath struct {
	Seconds  int   `json:"seconds"`
	Commands int64 `json:"commands"`
	GivenUp  int64 `json:"given_up"` // with those that were never sent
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

// Unfinished notes that the trial has ended before the work of the present stage.
func (s *Stages) Unfinished() { s.all[len(s.all)-1].Unfinished = true }

// Ready notes that the work of the present stage is done.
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

// normalP99 is the most that a second's p99 may be, without that being put down to an event.
func (t *Trial) normalP99() float64 { return max(MaxP99Millis, 2*t.CalmP99) }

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
		add := func(suffix string, latencyOf func(*Second) Latency) {
			line := stage.measure(seconds, t.normalP99(), latencyOf)
			line.Name += suffix
			t.Stages = append(t.Stages, line)
		}
		if len(seconds) == 0 || seconds[len(seconds)/2].OnSale.Count == 0 {
			add("", func(s *Second) Latency { return s.Reads.worst(s.Writes) })
		} else {
			add(": its writes", func(s *Second) Latency { return s.OnSale })
			add(": other stores' writes", func(s *Second) Latency { return s.NotOnSale })
		}
	}
	if len(begun) > 0 {
		t.Aftermath = measureAftermath(t.Timeline, int(t.Seconds))
	}
}

// measureAftermath also counts the seconds after a trial's end, in which its last commands are given up.
func measureAftermath(timeline []Second, trialSeconds int) Aftermath {
	if trialSeconds > aftermathSeconds {
		timeline = timeline[:min(len(timeline), aftermathSeconds)]
	}
	a := Aftermath{Seconds: min(trialSeconds, aftermathSeconds)}
	for i := range timeline {
		s := &timeline[i]
		a.Commands, a.GivenUp = a.Commands+s.answered()+s.Unanswered, a.GivenUp+s.givenUp()+s.Unsent
	}
	return a
}

func (stage Stage) measure(seconds []Second, normalP99 float64, latencyOf func(*Second) Latency) Stage {
	stage.Seconds = len(seconds)
	var usual, accepted, refusals []float64
	for i := range seconds {
		s := &seconds[i]
		latency := latencyOf(s)
		manyLost := float64(s.givenUp()+s.Unsent) > maxUnanswered*float64(s.answered())
		if latency.P99 > normalP99 || latency.Count == 0 || manyLost {
			stage.SlowSeconds, stage.BackAfter = stage.SlowSeconds+1, i+1
		}
		if i >= settleSeconds {
			stage.SettledP99 = max(stage.SettledP99, latency.P99)
		}
		usual, accepted, refusals = append(usual, latency.P99), append(accepted, s.Answers.P99), append(refusals, s.Refusals.P99)
		stage.SlowestMillis = max(stage.SlowestMillis, latency.Max)
		stage.Goodput += float64(latency.Count) / float64(len(seconds))
		stage.Carts += float64(s.Carts) / float64(len(seconds))
		stage.Refused, stage.TimedOut = stage.Refused+s.Refusals.Count, stage.TimedOut+s.Timeouts
		stage.GivenUp, stage.Unsent = stage.GivenUp+s.givenUp(), stage.Unsent+s.Unsent
		stage.LateExpiries += s.LateExpiries
	}
	stage.UsualP99, stage.AcceptedP99, stage.RefusalP99 = median(usual), median(accepted), median(refusals)
	return stage
}

// median returns zero if there are no values.
func median(values []float64) float64 {
	if len(values) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(values))[len(values)/2]
}

func (r *Report) printStages(w io.Writer) {
	if !slices.ContainsFunc(r.Trials, func(t Trial) bool { return len(t.Stages) > 0 }) {
		return
	}
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprint(table, "s\tanswered/s\tcarts/s\tp99\taccepted\trefusals\tslowest\tslow s\tnormal after s\t")
	fmt.Fprintln(table, "refused\ttimed out\tgiven up\tunsent\t")
	for i := range r.Trials {
		for _, s := range r.Trials[i].Stages {
			fmt.Fprintf(table, "%d\t%s\t%s\t%.1f\t%.0f\t%.0f\t%.0f\t%d\t%d\t%s\t%s\t%s\t%s\t  %s\n",
				s.Seconds, Grouped(s.Goodput), Grouped(s.Carts), s.UsualP99, s.AcceptedP99, s.RefusalP99, s.SlowestMillis,
				s.SlowSeconds, s.BackAfter, Grouped(s.Refused), Grouped(s.TimedOut), Grouped(s.GivenUp), Grouped(s.Unsent), s.title())
		}
	}
	_ = table.Flush() // as with Fprintf, there is nobody to tell
	fmt.Fprintln(w, "Times are in ms. The p99s are the usual second's: of commands, of accepted attempts, and of refused ones.")
	fmt.Fprintf(w, "A second is slow if its p99 is over both %d ms and twice the calm p99, which is the warm-up's.\n", MaxP99Millis)
	for i := range r.Trials {
		if t := &r.Trials[i]; len(t.Stages) > 0 {
			fmt.Fprintf(w, "In %d s, %s of %s commands were given up, and the calm p99 was %.1f ms: %s.\n",
				t.Aftermath.Seconds, Grouped(t.Aftermath.GivenUp), Grouped(t.Aftermath.Commands), t.CalmP99, t.Stages[0].Name)
		}
	}
	fmt.Fprintln(w)
}

func (stage Stage) title() string {
	switch {
	case stage.Unfinished:
		return stage.Name + " (not done when the trial ended)"
	case stage.ReadySeconds > 0:
		return fmt.Sprintf("%s (done after %.1f s)", stage.Name, stage.ReadySeconds)
	}
	return stage.Name
}
