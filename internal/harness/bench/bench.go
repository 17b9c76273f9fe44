// Package bench offers checkout traffic to a store at a fixed rate, times it,
// and checks every answer.
//
// The load is open: commands fall due at random moments whether or not earlier
// ones were answered, and latency counts from that moment, so a stall in the
// store or in the generator is charged to every command that it delayed.
//
// Every key belongs to one lane, which one goroutine runs at a time. A lane alone
// writes its keys, so it knows, without locks or messages, between which bounds
// each answer must lie. Lanes take the share of the rate that their keys have in
// the whole distribution, so the number of lanes or machines does not change
// the traffic that the store sees.
package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/ticks"
)

// Target is the store under test. Each call holds one stock command.
//
// Submit must not block or keep the slice, and every call must be finished in
// bounded time. One that is not Done is sent again with the same id.
// The key of a read is valid only until the read is Done.
type Target interface {
	Submit(calls []*command.Call)
}

// Divisible is a Target that is cheaper if each goroutine that sends keeps to its own part of it.
type Divisible interface {
	Target
	// Part returns the i-th of so many parts, which together use all of the Target's connections.
	Part(i, parts int) Target
}

func partOf(target Target, i, parts int) Target {
	if whole, ok := target.(Divisible); ok {
		return whole.Part(i, parts)
	}
	return target
}

// Costly is a Target that spends much on each call in order to be lifelike, and has a cheaper way for what is not timed.
type Costly interface {
	Target
	Bulk() Target
}

// DefaultLanes leaves half of the cores to the target's own goroutines.
func DefaultLanes() int { return max(1, runtime.GOMAXPROCS(0)/2) }

// Config says what traffic to offer. Only Catalogue.Keys is required.
type Config struct {
	Catalogue Catalogue
	Profile   Profile
	// SalePeriod is how long a sale stays on the same keys. The default is 30 s.
	SalePeriod time.Duration

	// These are for the Larchmont profile, whose Catalogue must come from LarchmontCatalogue.

	// TimeScale divides ttl and thinking, and the default of IDWindow. The default is 1.
	TimeScale float64
	// Fill is by default FillAll if time is scaled, and otherwise FillNone.
	Fill Fill
	// ExtraHolds are kept alive beside the shoppers' own, by all shards together.
	ExtraHolds int64
	// ExtraIDs are made before the first trial, likewise, by writes other than reserves.
	ExtraIDs int64
	// StandingTTL is the life of those, and of the holds that make up for the time scale. The default is an hour.
	StandingTTL time.Duration
	// NoExtend repeats a hold's reserve in place of extending it, for a store that cannot.
	NoExtend bool
	// Carts reserves, extends and ends each cart with one command, in place of one for each line.
	Carts bool
	// HotProduct makes one line of every such cart the same product.
	HotProduct bool

	// This generator is number Shard, from 0, of Shards that share the catalogue.
	Shard, Shards int
	// Lanes is the number of goroutines that make and check traffic.
	Lanes int
	// Tick is the least time between a lane's sendings. Zero has it grow with the rate.
	Tick time.Duration
	// LoadOnly promises that no traffic will follow the load, so lanes need no keys in every range.
	LoadOnly bool
	// IDWindow is how long the target remembers an id; nothing is sent again
	// after half of it. The default is 10 minutes.
	IDWindow time.Duration

	// Meter, if set, measures the servers.
	Meter Meter
	// Watcher, if set, is told how things are going.
	Watcher Watcher
	// Metrics, if set, reads what the nodes say of themselves.
	Metrics MetricsReader
	// Interval is how many seconds of a trial the Watcher is told of at a time. The default is 1.
	Interval int

	hotKey        string        // of the HotProduct, once it has been stocked
	expiryRecheck time.Duration // between an audit's looks at holds that are overdue
}

// Watcher follows a benchmark's progress. Its methods must return promptly.
type Watcher interface {
	// Step reports on loading, filling or auditing, once an interval and at the end.
	Step(name string, done, total int64, elapsed time.Duration)
	// Interval reports on some seconds of a trial.
	Interval(Interval)
	// Trial reports a finished trial.
	Trial(t Trial)
}

type unwatched struct{}

func (unwatched) Step(string, int64, int64, time.Duration) {}
func (unwatched) Interval(Interval)                        {}
func (unwatched) Trial(Trial)                              {}

// Bench is one generator with its ledger. Call Load (unless the catalogue is
// there already), then Run or Search any number of times, then Audit. Its
// methods must not be called concurrently.
type Bench struct {
	cfg    Config
	lanes  []*lane
	wrong  wrongAnswers
	report Report

	target     Target
	ledgerFile *os.File // may be nil
}

// New prepares a benchmark. It sends nothing.
func New(target Target, cfg Config) (*Bench, error) {
	cfg.Catalogue.Name = cmp.Or(cfg.Catalogue.Name, NewCatalogue(0).Name)
	cfg.Profile = cmp.Or(cfg.Profile, Ordinary)
	cfg.SalePeriod = cmp.Or(cfg.SalePeriod, 30*time.Second)
	cfg.Shards = cmp.Or(cfg.Shards, 1)
	cfg.Lanes = cmp.Or(cfg.Lanes, DefaultLanes())
	cfg.TimeScale = cmp.Or(cfg.TimeScale, 1)
	cfg.IDWindow = cmp.Or(cfg.IDWindow, ScaledIDWindow(cfg.TimeScale))
	if cfg.TimeScale > 1 {
		cfg.Fill = cmp.Or(cfg.Fill, FillAll)
	}
	cfg.Fill = cmp.Or(cfg.Fill, FillNone)
	cfg.StandingTTL = cmp.Or(cfg.StandingTTL, time.Hour)
	cfg.Interval = cmp.Or(cfg.Interval, 1)
	cfg.expiryRecheck = cmp.Or(cfg.expiryRecheck, time.Second)
	if cfg.Watcher == nil {
		cfg.Watcher = unwatched{}
	}
	if err := cfg.validate(); err != nil {
		return nil, err
	}
	b := &Bench{cfg: cfg, target: target}
	for i := range cfg.Lanes {
		b.lanes = append(b.lanes, newLane(target, &b.cfg, i, &b.wrong))
	}
	b.report = Report{
		Catalogue: cfg.Catalogue, Profile: cfg.Profile, Shards: []int{cfg.Shard}, OfShards: cfg.Shards,
	}
	if cfg.Profile == Larchmont {
		b.report.Shop = &Shop{
			TimeScale: cfg.TimeScale, IDWindowSeconds: cfg.IDWindow.Seconds(), Fill: cfg.Fill, ExtraHolds: cfg.ExtraHolds, NoExtend: cfg.NoExtend,
			Carts: cfg.Carts, HotProduct: cfg.HotProduct,
		}
	}
	return b, nil
}

// ScaledIDWindow is the id window that goes with a time scale. An unscaled run has the default.
func ScaledIDWindow(scale float64) time.Duration {
	if scale == 1 {
		return ticks.DefaultWindow
	}
	return time.Duration(float64(LarchmontIDWindow) / scale).Round(time.Millisecond)
}

func (cfg *Config) validate() error {
	fewest, most := int64(cfg.Lanes*cfg.Shards), int64(maxKeys)
	if cfg.Profile == Larchmont {
		fewest, most = fewest*shelfProducts, LarchmontKeys
	}
	switch {
	case !slices.Contains([]Profile{Ordinary, Uniform, Sale, HotKey, Larchmont}, cfg.Profile):
		return fmt.Errorf("unknown profile %q: choose larchmont, ordinary, uniform, sale or hot", cfg.Profile)
	case (cfg.Profile == Larchmont) != (cfg.Catalogue.Stores > 0):
		return errors.New("the larchmont profile and its catalogue go together")
	case cfg.Profile != Larchmont && (cfg.TimeScale != 1 || cfg.Fill != FillNone || cfg.ExtraHolds+cfg.ExtraIDs != 0):
		return errors.New("only the larchmont profile has a time scale, a fill and extra holds")
	case cfg.Carts && (cfg.Profile != Larchmont || cfg.NoExtend):
		return errors.New("carts need the larchmont profile, with its extends")
	case cfg.HotProduct && (!cfg.Carts || cfg.Shards > 1):
		return errors.New("a hot product needs carts, and one shard that knows of all its sales")
	case cfg.TimeScale < 1:
		return errors.New("the time scale must be at least 1")
	case cfg.Shard < 0 || cfg.Shard >= cfg.Shards:
		return fmt.Errorf("the shard must be from 0 to %d", cfg.Shards-1)
	case cfg.Lanes < 1:
		return errors.New("there must be at least one lane")
	case cfg.Catalogue.Keys < fewest || cfg.Catalogue.Keys > most:
		return fmt.Errorf("the catalogue must have %d to %d keys", fewest, most)
	}
	return nil
}

// Catalogue returns the keys that b works on.
func (b *Bench) Catalogue() Catalogue { return b.cfg.Catalogue }

// Describe adds to the report of a Larchmont benchmark.
func (b *Bench) Describe(s Setting) { b.report.Shop.Setting = s }

// Report returns everything measured and found so far.
func (b *Bench) Report() Report {
	r := b.report
	for _, l := range b.lanes {
		r.Ledger.add(l.totals)
	}
	r.Ledger.Wrong, r.Ledger.Examples = b.wrong.summary()
	r.Ledger.Learned = !b.lanes[0].ledger.loaded
	r.PickBest()
	return r
}

// step has every lane do something long, and reports how far they are.
func (b *Bench) step(ctx context.Context, name string, work func(*lane, context.Context) error) error {
	for _, l := range b.lanes {
		l.walked.Store(0)
		l.toWalk.Store(0)
	}
	progress := func() (done, total int64) {
		for _, l := range b.lanes {
			done, total = done+l.walked.Load(), total+l.toWalk.Load()
		}
		return done, total
	}
	return b.watch(name, progress, func() error { return b.inLanes(ctx, work) })
}

// watch tells the Watcher how work is going, if there turns out to be any.
func (b *Bench) watch(name string, progress func() (done, total int64), work func() error) error {
	began := clock()
	stop := every(time.Duration(b.cfg.Interval)*time.Second, func() {
		if done, total := progress(); done < total {
			b.cfg.Watcher.Step(name, done, total, clock()-began)
		}
	})
	err := work()
	stop()
	if _, total := progress(); err == nil && total > 0 {
		b.cfg.Watcher.Step(name, total, total, clock()-began)
	}
	return err
}

// inLanes runs work for all lanes at once. The first error stops the others.
func (b *Bench) inLanes(ctx context.Context, work func(*lane, context.Context) error) error {
	lanes, ctx := errgroup.WithContext(ctx)
	for _, l := range b.lanes {
		lanes.Go(func() error { return work(l, ctx) })
	}
	return lanes.Wait()
}

// every calls f periodically until stop is called, which waits for it.
func every(period time.Duration, f func()) (stop func()) {
	quit := make(chan struct{})
	var wg sync.WaitGroup
	wg.Go(func() {
		ticker := time.NewTicker(period)
		defer ticker.Stop()
		for {
			select {
			case <-ticker.C:
				f()
			case <-quit:
				return
			}
		}
	})
	return func() { close(quit); wg.Wait() }
}
