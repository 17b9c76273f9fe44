package bench

import (
	"context"
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"time"
)

// Plan is one trial: traffic at a fixed rate.
type Plan struct {
	// Rate is over all shards: in carts a second for Larchmont's carts, and otherwise in commands a second.
	Rate float64
	// Warmup is offered first, and checked but not timed.
	Warmup   time.Duration
	Duration time.Duration
	// Start is when the warm-up begins, so that shards can begin together. Zero means now.
	Start time.Time
	// MaxBacklog, if set, ends the trial early once this much of its traffic is waiting.
	MaxBacklog time.Duration
	// GiveUp ends it early once so many commands were slow that its p99 cannot recover.
	GiveUp bool
	// Patience, unless it is zero, is for how long Larchmont's callers retry, in place of a number of attempts.
	// A command that has no answer so long after it fell due counts as given up, even if one comes later.
	Patience time.Duration
	Surge    Surge
	Script   Script // may be nil
}

// Surge is a stretch of a trial with other traffic. The zero Surge is none.
type Surge struct {
	Rate float64 // replaces the plan's, unless it is zero
	// SaleTimes makes one of Larchmont's stores so many times as busy, unless it is zero. The others keep their rates.
	SaleTimes float64
	At, For   time.Duration // from the end of the warm-up
}

func (s *schedule) surging(at time.Duration) bool {
	since := at - s.begin - s.Surge.At
	return since >= 0 && since < s.Surge.For
}

// pace returns the rate at a moment, as a multiple of the plan's own.
func (s *schedule) pace(at time.Duration) float64 {
	if s.Surge.Rate > 0 && s.surging(at) {
		return s.Surge.Rate / s.Rate
	}
	return 1
}

// schedule is a Plan on the package's clock, shared by the lanes.
type schedule struct {
	Plan
	commandRate       float64       // a second
	start, begin, end time.Duration // begin is the end of the warm-up
	overrun           atomic.Bool   // MaxBacklog was reached
	hopeless          atomic.Bool   // the p99 is lost, and GiveUp is set
}

func (s *schedule) cutShort() bool { return s.overrun.Load() || s.hopeless.Load() }

// Run offers traffic by plan, and returns when all of it has been answered or given up.
func (b *Bench) Run(ctx context.Context, plan Plan) (Trial, error) {
	if plan.Rate <= 0 || plan.Duration <= 0 {
		return Trial{}, errors.New("a trial needs a rate and a duration above zero")
	}
	if plan.Surge.SaleTimes != 0 && b.cfg.Profile != Larchmont {
		return Trial{}, errors.New("only the larchmont profile has stores, one of which can have a sale")
	}
	if b.saleProduct != nil {
		if plan.Surge != (Surge{At: plan.Surge.At, For: plan.Surge.For}) {
			return Trial{}, errors.New("a trial with a store on sale can have no surge")
		}
		if err := b.lanes[0].stockSale(ctx); err != nil {
			return Trial{}, err
		}
	}
	if len(b.report.Trials) == 0 {
		b.storedBefore, b.cartsBefore = b.cfg.storedBytes(ctx), b.Report().Ledger.Carts
	}
	fill := func(l *lane, ctx context.Context) error { return l.shoppers.prepare(ctx, plan.Rate) }
	if err := b.step(ctx, "filling", fill); err != nil {
		_ = b.inLanes(ctx, (*lane).drain) // fails only as ctx does
		t := b.cfg.newTrial(plan, b.share())
		t.Began, t.Unfilled = time.Now().UTC(), err.Error()
		return b.conclude(ctx, t)
	}
	s := &schedule{Plan: plan, commandRate: b.cfg.commandRate(plan.Rate), start: clock() + max(0, time.Until(plan.Start))}
	s.begin = s.start + plan.Warmup
	s.end = s.begin + plan.Duration

	before := b.Report().Ledger
	meter := startMetering(ctx, &b.cfg, s.begin)
	rec := newRecorder(s, &b.cfg, meter)
	rec.share = b.share()
	var wg sync.WaitGroup
	awaitScript := s.startScript(ctx)
	crews := formCrews(b.lanes, s, rec)
	for i, c := range crews {
		wg.Go(func() { c.offer(ctx, partOf(b.target, i, len(crews))) })
	}
	go func() {
		wg.Wait()
		close(rec.intervals)
	}()
	for interval := range rec.intervals {
		b.cfg.Watcher.Interval(interval)
	}
	t := rec.trial()
	t.Cost = meter.stop()
	after := b.Report().Ledger
	t.Wrong = after.Wrong - before.Wrong
	if nodes, carts := t.Cost.Nodes, after.Carts-b.cartsBefore; nodes != nil && carts > 0 && b.storedBefore > 0 {
		nodes.StoredBytesPerCart = float64(nodes.StateBytes-b.storedBefore) * t.Share / float64(carts)
	}
	if p := b.saleProduct; p != nil && p.soldOutAt != 0 {
		t.Sale.SoldOutSeconds = (p.soldOutAt - s.begin).Seconds()
	}
	stages, scriptErr := awaitScript()
	t.measureStages(stages)
	t, err := b.conclude(ctx, t)
	return t, errors.Join(err, scriptErr)
}

// newTrial returns the record of a trial in which nothing has been answered.
func (cfg *Config) newTrial(plan Plan, share float64) Trial {
	t := NewTrial(plan.Rate, plan.Duration)
	t.Share, t.CommandRate = share, cfg.commandRate(plan.Rate)
	if cfg.carts() {
		t.Unit = Carts
	}
	rates := cfg.cartRates(plan.Rate)
	if plan.Surge.Rate > 0 {
		rates[ordinary] += (plan.Surge.Rate - plan.Rate) * min(1, plan.Surge.For.Seconds()/plan.Duration.Seconds())
	}
	t.Traffic.CartRate = rates[ordinary]
	if cfg.SaleBeside > 0 {
		t.Sale = new(NewTraffic())
		t.Sale.CartRate = rates[onSale]
	}
	return t
}

// share is this generator's part of the traffic.
func (b *Bench) share() (share float64) {
	for _, l := range b.lanes {
		share += l.shoppers.share()
	}
	return share
}

// conclude judges a trial, and records it unless it was interrupted.
func (b *Bench) conclude(ctx context.Context, t Trial) (Trial, error) {
	for _, l := range b.lanes {
		t.LiveHolds += int64(l.holds.len() + l.cartLines.len())
		t.OpenCarts += int64(l.carts.len())
	}
	t.Judge()
	if err := ctx.Err(); err != nil {
		return t, err
	}
	b.report.Trials = append(b.report.Trials, t)
	b.cfg.Watcher.Trial(t)
	return t, nil
}

// SearchPlan is a search for the highest rate that holds.
type SearchPlan struct {
	// From is the first rate to try.
	From   float64
	Warmup time.Duration
	// Probe is the length of the short trials that find the rate. With
	// zero, From is taken to be near it, and the search walks there in long trials.
	Probe time.Duration
	// Duration is the length of the trial that confirms it. It is left out if no longer than Probe.
	Duration time.Duration
	// Precision is how near, as a share, a rate that holds must be to one that does not.
	Precision float64
}

const (
	// A search that finds nothing above minRate gives up, and so does one that
	// fails maxConfirmations long trials, each confirmStep of the one before.
	minRate          = 100
	maxConfirmations = 6
	confirmStep      = 0.85
	searchBacklog    = time.Second

	// A walk makes at most maxSteps trials, a tenth apart.
	maxSteps = 12
	walkStep = 0.9
)

// Search doubles the rate until it fails, bisects, and confirms the result with
// a longer trial, stepping down if that fails. The outcome is Report().Best.
func (b *Bench) Search(ctx context.Context, plan SearchPlan) error {
	if b.cfg.Shards > 1 {
		return errors.New("shards cannot search, since none sees the whole result: give them a list of rates")
	}
	strategy := search
	if plan.Probe == 0 {
		strategy = walk
	}
	return strategy(plan, func(rate float64, d time.Duration) (bool, error) {
		trial := Plan{Rate: rate, Warmup: plan.Warmup, Duration: d, MaxBacklog: searchBacklog, GiveUp: true}
		t, err := b.Run(ctx, trial)
		// One hiccup spoils a probe, and would cap the whole search. If the store kept
		// up it gets a second one; the long trial, which has no second, still decides.
		if err == nil && d < plan.Duration && t.keptUpButSlow() {
			t, err = b.Run(ctx, trial)
		}
		if err == nil && t.Wrong > 0 {
			err = errors.New("the search stopped at a wrong answer")
		}
		return t.Held, err
	})
}

func (t *Trial) keptUpButSlow() bool {
	return !t.Held && !t.Overrun && t.Unfilled == "" && t.Wrong == 0 && t.Writes.P50 < MaxP99Millis/2
}

func search(plan SearchPlan, holds func(rate float64, d time.Duration) (bool, error)) error {
	good, bad := 0.0, math.Inf(1)
	for rate := plan.From; rate >= minRate && bad > good*(1+plan.Precision) && rate != good && rate != bad; {
		held, err := holds(rate, plan.Probe)
		if err != nil {
			return err
		}
		if held {
			good = rate
		} else {
			bad = rate
		}
		switch {
		case good == 0:
			rate = roundRate(bad / 2)
		case math.IsInf(bad, 1):
			rate = roundRate(good * 2)
		default:
			rate = roundRate(math.Sqrt(good * bad))
		}
	}
	for try := 0; try < maxConfirmations && good >= minRate && plan.Duration > plan.Probe; try++ {
		if held, err := holds(good, plan.Duration); held || err != nil {
			return err
		}
		good = roundRate(good * confirmStep)
	}
	return nil
}

// walk steps up while rates hold, or down until one does.
func walk(plan SearchPlan, holds func(rate float64, d time.Duration) (bool, error)) error {
	rate, rising := plan.From, false
	for step := range maxSteps {
		held, err := holds(rate, plan.Duration)
		if step == 0 {
			rising = held
		}
		switch {
		case err != nil || held != rising:
			return err
		case rising:
			rate = roundRate(rate / walkStep)
		default:
			rate = roundRate(rate * walkStep)
		}
	}
	return nil
}

// roundRate keeps three digits.
func roundRate(rate float64) float64 {
	unit := math.Pow(10, math.Floor(math.Log10(rate))-2)
	return math.Round(rate/unit) * unit
}
