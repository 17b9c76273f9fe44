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
	"math/rand/v2"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larchkv/larch/internal/command"
)

// Target is the store under test. Each call holds one stock command.
//
// Submit must not block or keep the slice, and every call must be finished in
// bounded time. One that is not Done is sent again with the same id.
type Target interface {
	Submit(calls []*command.Call)
}

// Laned is a Target that is cheaper if each lane keeps to its own part of it.
type Laned interface {
	Target
	Lane(i int) Target
}

// DefaultLanes leaves half of the cores to the target's own goroutines.
func DefaultLanes() int { return max(1, runtime.GOMAXPROCS(0)/2) }

// Config says what traffic to offer. Only Catalogue.Keys is required.
type Config struct {
	Catalogue Catalogue
	Profile   Profile
	// SalePeriod is how long a sale stays on the same keys. The default is 30 s.
	SalePeriod time.Duration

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
}

// Watcher follows a benchmark's progress. Its methods must return promptly.
type Watcher interface {
	// Step reports on loading or auditing, about once a second and at the end.
	Step(name string, done, total int64)
	// Second reports on one second of a trial.
	Second(rate float64, s Second)
	// Trial reports a finished trial.
	Trial(t Trial)
}

type unwatched struct{}

func (unwatched) Step(string, int64, int64) {}
func (unwatched) Second(float64, Second)    {}
func (unwatched) Trial(Trial)               {}

// Bench is one generator with its ledger. Call Load (unless the catalogue is
// there already), then Run or Search any number of times, then Audit. Its
// methods must not be called concurrently.
type Bench struct {
	cfg    Config
	lanes  []*lane
	wrong  wrongAnswers
	report Report
}

// New prepares a benchmark. It sends nothing.
func New(target Target, cfg Config) (*Bench, error) {
	cfg.Catalogue.Name = cmp.Or(cfg.Catalogue.Name, NewCatalogue(0).Name)
	cfg.Profile = cmp.Or(cfg.Profile, Ordinary)
	cfg.SalePeriod = cmp.Or(cfg.SalePeriod, 30*time.Second)
	cfg.Shards = cmp.Or(cfg.Shards, 1)
	cfg.Lanes = cmp.Or(cfg.Lanes, DefaultLanes())
	cfg.IDWindow = cmp.Or(cfg.IDWindow, 10*time.Minute)
	if cfg.Watcher == nil {
		cfg.Watcher = unwatched{}
	}
	if err := cfg.validate(); err != nil {
		return nil, err
	}
	b := &Bench{cfg: cfg}
	for i := range cfg.Lanes {
		own := newPartition(cfg.Catalogue.Keys, cfg.Shard+i*cfg.Shards, cfg.Lanes*cfg.Shards)
		if cfg.LoadOnly {
			own = newPartition(cfg.Catalogue.Keys, 0, 1).stretch(cfg.Shard, cfg.Shards).stretch(i, cfg.Lanes)
		}
		to := target
		if laned, ok := target.(Laned); ok {
			to = laned.Lane(i)
		}
		b.lanes = append(b.lanes, newLane(to, &b.cfg, own, &b.wrong, rand.Uint64()))
	}
	b.report = Report{
		Catalogue: cfg.Catalogue, Profile: cfg.Profile, Shards: []int{cfg.Shard}, OfShards: cfg.Shards,
	}
	return b, nil
}

func (cfg *Config) validate() error {
	switch {
	case cfg.Profile != Ordinary && cfg.Profile != Uniform && cfg.Profile != Sale && cfg.Profile != HotKey:
		return fmt.Errorf("unknown profile %q: choose ordinary, uniform, sale or hot", cfg.Profile)
	case cfg.Shard < 0 || cfg.Shard >= cfg.Shards:
		return fmt.Errorf("the shard must be from 0 to %d", cfg.Shards-1)
	case cfg.Lanes < 1:
		return errors.New("there must be at least one lane")
	case cfg.Catalogue.Keys < int64(cfg.Lanes*cfg.Shards) || cfg.Catalogue.Keys > maxKeys:
		return fmt.Errorf("the catalogue must have %d to %d keys", cfg.Lanes*cfg.Shards, int64(maxKeys))
	}
	return nil
}

// Catalogue returns the keys that b works on.
func (b *Bench) Catalogue() Catalogue { return b.cfg.Catalogue }

// Load gives each of this generator's keys its first count. Without it, the
// ledger learns a key's count from the first answers about it.
func (b *Bench) Load(ctx context.Context) error {
	began := time.Now()
	if err := b.step(ctx, "loading", (*lane).load); err != nil {
		return fmt.Errorf("loading the catalogue: %w", err)
	}
	b.report.LoadSeconds = time.Since(began).Seconds()
	return nil
}

// Scope says which keys an audit reads.
type Scope string

// A key whose count was never learned is in neither scope.
const (
	AllKeys     Scope = "all"
	WrittenKeys Scope = "written"
)

// Audit releases the holds that are left, then reads the keys and checks that
// each has on hand what was added less what was sold, and nothing held. What it
// finds wrong is in the Report; an error means that it could not finish.
func (b *Bench) Audit(ctx context.Context, scope Scope) error {
	err := b.step(ctx, "auditing", func(l *lane, ctx context.Context) error { return l.audit(ctx, scope) })
	if err != nil {
		return fmt.Errorf("auditing the ledger: %w", err)
	}
	b.report.Ledger.Audited = true
	return nil
}

// Report returns everything measured and found so far.
func (b *Bench) Report() Report {
	r := b.report
	for _, l := range b.lanes {
		r.Ledger.add(l.totals)
	}
	r.Ledger.Wrong, r.Ledger.Examples = b.wrong.summary()
	r.pickBest()
	return r
}

// step has every lane walk its keys, and reports how far they are.
func (b *Bench) step(ctx context.Context, name string, walk func(*lane, context.Context) error) error {
	var total int64
	for _, l := range b.lanes {
		total += l.own.slots
		l.walked.Store(0)
	}
	stop := every(time.Second, func() {
		var done int64
		for _, l := range b.lanes {
			done += l.walked.Load()
		}
		if done < total {
			b.cfg.Watcher.Step(name, done, total)
		}
	})
	err := b.inLanes(ctx, walk)
	stop()
	if err == nil {
		b.cfg.Watcher.Step(name, total, total)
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
