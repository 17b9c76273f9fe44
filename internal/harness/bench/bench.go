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
	// Fill is by default FillHolds if time is scaled, and otherwise FillNone.
	Fill Fill
	// ExtraHolds are kept alive beside the shoppers' own, by all shards together.
	ExtraHolds int64
	// StandingTTL is the life of those, and the least life of the holds or carts that make up for the time scale.
	// The default is an hour.
	StandingTTL time.Duration
	// NoExtend repeats a hold's reserve in place of extending it, for a store that cannot.
	NoExtend bool
	// SingleHolds gives each line a hold with commands of its own, in place of the cart commands.
	SingleHolds bool
	// CartLines is the number of lines in every cart. Zero draws from one to six.
	CartLines int
	// CartStores is how many stores a cart takes its lines from, and so the fewest lines that it has. The default is 1.
	CartStores int
	// SaleBeside, unless it is zero, puts one store on sale, with the same product in every cart. A Plan's rate is then
	// that store's, and the other stores have so many carts a second.
	SaleBeside float64
	// Disposable says that the store is thrown away after the run, so that Audit need not release what is held.
	Disposable bool
	// Untimed, if set, takes the place of the Target for loading, filling and auditing.
	Untimed Target

	// This generator is number Shard, from 0, of Shards that share the catalogue.
	Shard, Shards int
	// OwnStores deals Larchmont's stores to the shards in turn. Otherwise each has some products of every store.
	OwnStores bool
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

	target      Target
	saleProduct *saleProduct // nil unless a store is on sale
	// These are from before the first trial's fill: the largest node's bytes on disk, and the carts that had been begun.
	storedBefore, cartsBefore int64
	ledgerFile                *os.File // may be nil
}

// New prepares a benchmark. It sends nothing.
func New(target Target, cfg Config) (*Bench, error) {
	cfg.fillInDefaults()
	cfg.Untimed = cmp.Or(cfg.Untimed, target)
	if err := cfg.validate(); err != nil {
		return nil, err
	}
	b := &Bench{cfg: cfg, target: target}
	for i := range cfg.Lanes {
		b.lanes = append(b.lanes, newLane(cfg.Untimed, &b.cfg, i, &b.wrong))
	}
	if cfg.SaleBeside > 0 {
		b.saleProduct = newSaleProduct(cfg.Catalogue, b.lanes[0].shop().aisle.sale.store)
		for _, l := range b.lanes {
			l.saleProduct = b.saleProduct
		}
	}
	b.report = Report{
		Catalogue: cfg.Catalogue, Profile: cfg.Profile, Shards: []int{cfg.Shard}, OfShards: cfg.Shards,
	}
	if cfg.Profile == Larchmont {
		b.report.Shop = &Shop{
			TimeScale: cfg.TimeScale, IDWindowSeconds: cfg.IDWindow.Seconds(), Fill: cfg.Fill,
			ExtraHolds: cfg.ExtraHolds, NoExtend: cfg.NoExtend, Carts: cfg.carts(),
			CartLines: cfg.CartLines, CartStores: cfg.CartStores, SaleBeside: cfg.SaleBeside,
		}
	}
	return b, nil
}

// Validate reports what New would refuse.
func (cfg Config) Validate() error {
	cfg.fillInDefaults()
	return cfg.validate()
}

func (cfg *Config) fillInDefaults() {
	cfg.Catalogue.Name = cmp.Or(cfg.Catalogue.Name, NewCatalogue(0).Name)
	cfg.Profile = cmp.Or(cfg.Profile, Ordinary)
	cfg.SalePeriod = cmp.Or(cfg.SalePeriod, 30*time.Second)
	cfg.Shards = cmp.Or(cfg.Shards, 1)
	cfg.Lanes = cmp.Or(cfg.Lanes, cfg.defaultLanes())
	cfg.CartStores = cmp.Or(cfg.CartStores, 1)
	cfg.TimeScale = cmp.Or(cfg.TimeScale, 1)
	cfg.IDWindow = cmp.Or(cfg.IDWindow, ScaledIDWindow(cfg.TimeScale))
	if cfg.TimeScale > 1 {
		cfg.Fill = cmp.Or(cfg.Fill, FillHolds)
	}
	cfg.Fill = cmp.Or(cfg.Fill, FillNone)
	cfg.StandingTTL = cmp.Or(cfg.StandingTTL, time.Hour)
	cfg.Interval = cmp.Or(cfg.Interval, 1)
	cfg.expiryRecheck = cmp.Or(cfg.expiryRecheck, time.Second)
	if cfg.Watcher == nil {
		cfg.Watcher = unwatched{}
	}
}

// defaultLanes gives a small shop fewer, since each lane needs products of its own.
func (cfg *Config) defaultLanes() int {
	if cfg.Catalogue.Stores <= 0 {
		return DefaultLanes()
	}
	return max(1, min(DefaultLanes(), int(cfg.Catalogue.products()/cfg.leastAisle())/max(1, cfg.Shards)))
}

// leastAisle is the fewest products that a lane needs: whole shelves, and twice as many as a basket has lines.
func (cfg *Config) leastAisle() int64 {
	return max(1, (2*int64(cfg.CartLines)+shelfProducts-1)/shelfProducts) * shelfProducts
}

// carts reports whether the traffic is by the cart commands. Rates are then in carts a second.
func (cfg *Config) carts() bool { return cfg.Profile == Larchmont && !cfg.SingleHolds }

// cartRates returns the carts a second of each group, at a Plan's rate.
func (cfg *Config) cartRates(rate float64) (rates [groups]float64) {
	switch {
	case cfg.SaleBeside > 0:
		rates[ordinary], rates[onSale] = cfg.SaleBeside, rate
	case cfg.carts():
		rates[ordinary] = rate
	}
	return rates
}

// commandRate returns the commands a second at a Plan's rate.
func (cfg *Config) commandRate(rate float64) float64 {
	if cfg.carts() {
		return (rate + cfg.SaleBeside) * CommandsPerCart
	}
	return rate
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
		if cfg.LoadOnly {
			fewest = 1
		}
		fewest, most = fewest*cfg.leastAisle()*cfg.Catalogue.Stores, maxProducts*cfg.Catalogue.Stores
	}
	switch {
	case !slices.Contains([]Profile{Ordinary, Uniform, Sale, HotKey, Larchmont}, cfg.Profile):
		return fmt.Errorf("unknown profile %q: choose larchmont, ordinary, uniform, sale or hot", cfg.Profile)
	case (cfg.Profile == Larchmont) != (cfg.Catalogue.Stores > 0):
		return errors.New("the larchmont profile and its catalogue go together")
	case cfg.Profile != Larchmont && (cfg.TimeScale != 1 || cfg.Fill != FillNone || cfg.ExtraHolds != 0):
		return errors.New("only the larchmont profile has a time scale, a fill and extra holds")
	case cfg.Catalogue.Stores > stores:
		return fmt.Errorf("the shop has at most %d stores", stores)
	case cfg.TimeScale < 1:
		return errors.New("the time scale must be at least 1")
	case cfg.Shard < 0 || cfg.Shard >= cfg.Shards:
		return fmt.Errorf("the shard must be from 0 to %d", cfg.Shards-1)
	case cfg.OwnStores && cfg.Catalogue.Stores < int64(cfg.Shards*cfg.CartStores):
		return errors.New("shards with their own stores need the larchmont profile, and enough stores for a cart on each")
	case cfg.Lanes < 1:
		return errors.New("there must be at least one lane")
	case cfg.Catalogue.Keys < fewest || cfg.Catalogue.Keys > most:
		return fmt.Errorf("the catalogue must have %d to %d keys", fewest, most)
	}
	return cfg.validateCarts()
}

func (cfg *Config) validateCarts() error {
	shapesCarts := cfg.CartLines != 0 || cfg.CartStores != 1 || cfg.SaleBeside != 0
	switch {
	case !cfg.carts() && shapesCarts:
		return errors.New("long carts, carts across stores and a sale need the larchmont profile, without single holds")
	case !cfg.carts():
		return nil
	case cfg.NoExtend:
		return errors.New("only single holds can go without extends")
	case cfg.CartLines < 0 || cfg.CartLines > command.MaxCartLines:
		return fmt.Errorf("a cart has 1 to %d lines", command.MaxCartLines)
	case cfg.CartStores < 1 || int64(cfg.CartStores) > min(cfg.Catalogue.Stores, maxLines):
		return fmt.Errorf("a cart takes its lines from 1 to %d stores", min(cfg.Catalogue.Stores, maxLines))
	case cfg.CartLines != 0 && cfg.CartLines < cfg.CartStores:
		return errors.New("a cart needs a line for each of its stores")
	case !(cfg.SaleBeside >= 0):
		return errors.New("the rate beside a sale must be above zero")
	case cfg.SaleBeside > 0 && (cfg.Catalogue.Stores < 2 || cfg.CartStores > 1):
		return errors.New("a sale needs at least two stores, and carts that stay within one")
	case cfg.SaleBeside > 0 && cfg.Shards > 1:
		return errors.New("a sale needs one shard, which knows of all its product's carts")
	}
	return nil
}

// Catalogue returns the keys that b works on.
func (b *Bench) Catalogue() Catalogue { return b.cfg.Catalogue }

// Stores returns how many of Larchmont's stores b has traffic for, and how far apart their numbers are.
func (b *Bench) Stores() (count, stride int) {
	stores, _, _ := b.cfg.division()
	return int(stores.slots), int(stores.stride)
}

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
