// Command compare measures Larch, Redis, etcd and PostgreSQL in turn, on the same cores and
// under the same checked load, and the floor beside them. It is a module of its own to keep their
// dependencies out of Larch's. Run it with `make compare`.
package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"github.com/larchkv/larch/internal/harness/bench"
	"github.com/larchkv/larch/internal/harness/bench/cores"
)

// settings are the flags, and part of the results.
type settings struct {
	Systems     []string      `json:"systems" help:"What to measure, in order: ${enum}." enum:"larch,larch-resp,baseline,floor,redis,etcd,etcd-batched,postgres,postgres-batched" default:"larch,floor,redis,postgres,postgres-batched"`
	Profile     bench.Profile `json:"profile" help:"The traffic: ${enum}." enum:"larchmont,ordinary" default:"larchmont"`
	SingleHolds bool          `json:"single_holds" help:"Give each line of the shop a hold of its own, in place of carts. Rates are then in commands a second."`
	Rounds      int           `json:"rounds" help:"How many times to measure each." default:"1"`
	Cores       int           `json:"cores" help:"Cores for each of the three machines that a system gets." default:"4"`
	MemoryMiB   int           `json:"memory_mib" help:"Larch's --memory, and PostgreSQL's shared buffers." default:"4096" name:"memory-mib"`

	Keys       int64            `json:"keys" help:"Stock keys, in a system that can hold so many. By default 900 million for larchmont, and otherwise 20."`
	KeysOf     map[string]int64 `json:"keys_of,omitempty" help:"Another number for one system." placeholder:"SYSTEM=N"`
	MachineGiB float64          `json:"machine_gib" help:"The memory that a system's rows must fit on each machine. By default 16, or a quarter of this one's." name:"machine-gib"`
	DiskGiB    float64          `json:"disk_gib" help:"The same for disk. By default a third of what is free." name:"disk-gib"`
	Ranges     int              `json:"ranges" help:"Larch's ranges. By default one for each store of larchmont, or with --no-rule for 500,000 keys, and otherwise 500."`

	// NoRule is off since the manual tells shops to set the rule. Turn it on to compare a shop whose carts span ranges.
	// journal/rules.md has what the rule gains.
	NoRule bool `json:"no_rule" help:"Do not keep each store of Larch's shop together. --ranges implies this."`

	TimeScale float64       `json:"time_scale" help:"For larchmont, shorten ttl and thinking so many times." default:"1"`
	Fill      bench.Fill    `json:"fill" help:"For larchmont, what to make before each trial: ${enum}." enum:"none,holds" default:"holds"`
	IDWindow  time.Duration `json:"id_window_ns" help:"How long every system remembers an id. By default 30s; for the shop 24h, or 10m divided by any time scale." name:"id-window"`
	Warmup    time.Duration `json:"warmup_ns" help:"Untimed traffic before each trial." default:"5s"`
	Probe     time.Duration `json:"probe_ns" help:"Length of the trials that search for a rate, and that fill in the curve." default:"3s"`
	Duration  time.Duration `json:"duration_ns" help:"Length of the trial that confirms a rate." default:"15s"`
	Rate      []float64     `json:"rates,omitempty" help:"Run these rates in turn, in place of a search: carts a second, or commands if there are no carts."`

	RatesOf map[string][]float64 `json:"rates_of,omitempty" help:"Other rates for one system." placeholder:"SYSTEM=N,N"`
	From    map[string]float64   `json:"from,omitempty" help:"A rate near which a system gives out. Its searches then make no probes, and walk from there in long trials." placeholder:"SYSTEM=N"`

	RedisShards int `json:"redis_shards" help:"Redis's primaries, each with two replicas. A multiple of three loads the machines evenly." default:"6"`

	Postgres        []string `json:"postgres,omitempty" help:"Use the three instances that 'compare postgres' runs at these addresses, the primary first." placeholder:"HOST:PORT"`
	PostgresReaders int      `json:"postgres_readers,omitempty" help:"Connections for reads, in place of the style's own number."`
	PostgresWriters int      `json:"postgres_writers,omitempty" help:"The same for writes."`
	PostgresBin     string   `json:"-" help:"The folder of PostgreSQL's programs, if it is not Debian's." type:"path"`
	LoadOnly        bool     `json:"-" help:"Load the --postgres instances, and stop." xor:"load"`
	Reuse           bool     `json:"-" help:"They have been loaded with as many --keys." xor:"load"`
	Ledger          string   `json:"-" help:"Carry their counts from run to run in this file." type:"path"`

	Larch    string `json:"-" help:"The larch binary." default:"bin/larch" type:"path"`
	Baseline string `json:"-" help:"An earlier larch binary, for the system called baseline." type:"path"`
	Floor    string `json:"-" help:"The floor's binary." default:"bin/floor" type:"path"`
	Data     string `json:"-" help:"Where to put the servers' data; by default, the temporary folder." type:"path"`
	Out      string `json:"-" help:"Where to write results.json, summary.md and latency.svg." default:"out/compare" type:"path"`
}

const machines = 3

// A system is a way to start a store on three machines' worth of cores.
type system struct {
	start func(context.Context, *site) (bench.Target, error)
	from  float64 // the first rate to try
}

func (s *settings) larchmont() bool { return s.Profile == bench.Larchmont }

func (s *settings) carts() bool { return s.larchmont() && !s.SingleHolds }

// ratesOf returns the rates that were given for a system, if any.
func (s *settings) ratesOf(name string) []float64 {
	if len(s.RatesOf[name]) > 0 {
		return s.RatesOf[name]
	}
	return s.Rate
}

// Validate is called by kong.
func (s *settings) Validate() error {
	other := func(name string) bool { return !strings.HasPrefix(name, "postgres") }
	switch {
	case s.carts() && slices.ContainsFunc(s.Systems, func(name string) bool { return strings.HasPrefix(name, "etcd") }):
		return errors.New("etcd has no carts: give --single-holds, or leave it out of --systems")
	case s.NoRule && !s.larchmont():
		return errors.New("only the larchmont profile has stores to keep together")
	case s.RedisShards < 1:
		return errors.New("--redis-shards must be at least 1")
	case len(s.Postgres) == 0 && (s.LoadOnly || s.Reuse || s.Ledger != ""):
		return errors.New("--load-only, --reuse and --ledger are for --postgres")
	case len(s.Postgres) > 0 && slices.ContainsFunc(s.Systems, other):
		return errors.New("with --postgres, give --systems postgres or postgres-batched")
	case !s.larchmont() && slices.ContainsFunc(s.Systems, func(name string) bool { return !other(name) }):
		return errors.New("PostgreSQL is measured only on the larchmont profile: leave it out of --systems")
	}
	return nil
}

func (s *settings) system(name string) system {
	sys := map[string]system{
		"larch":            {larch{s.Larch, false}.start, 200_000},
		"larch-resp":       {larch{s.Larch, true}.start, 200_000},
		"baseline":         {larch{s.Baseline, false}.start, 200_000},
		"redis":            {startRedis, 100_000},
		"etcd":             {plainEtcd.start, 10_000},
		"etcd-batched":     {batchedEtcd.start, 40_000},
		"postgres":         {plainPostgres.start, 20_000},
		"postgres-batched": {batchedPostgres.start, 40_000},
	}[name]
	if s.larchmont() {
		sys.from /= 8 // starting too high would cost a long fill
	}
	if s.carts() {
		sys.from = math.Round(sys.from / bench.CommandsPerCart)
	}
	return sys
}

func main() {
	if len(os.Args) > 1 && os.Args[1] == etcdVerb {
		runEtcdMember(os.Args[1:])
		return
	}
	if len(os.Args) > 1 && os.Args[1] == postgresVerb {
		fmt.Fprintln(os.Stderr, "compare:", runPostgresNode(os.Args[2:]))
		os.Exit(1)
	}
	var s settings
	kong.Parse(&s, kong.Description("Measure Larch, the floor, Redis, etcd and PostgreSQL in turn, on the same cores."))
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	if err := compare(ctx, &s); err != nil {
		fmt.Fprintln(os.Stderr, "compare:", err)
		os.Exit(1)
	}
}

// compare goes on after a system fails, so that the others' rounds are not lost.
func compare(ctx context.Context, s *settings) (err error) {
	all := results{Settings: s}
	if err := s.fillInSizes(); err != nil {
		return err
	}
	if len(s.Postgres) == 0 {
		all.Cores, err = cores.Divide(machines, s.Cores)
		if err == nil {
			err = all.Cores.Load.Confine()
		}
	}
	err = errors.Join(err, os.MkdirAll(s.Out, 0o755))
	if err != nil {
		return err
	}
	all.Machine, err = describeMachine(s.Data)
	if err != nil {
		return err
	}
	bench.ReduceCollections()
	held := map[string]float64{}
	var failures error
	for round := 1; round <= s.Rounds; round++ {
		for _, name := range s.Systems {
			fmt.Printf("\n== %s, round %d of %d\n", name, round, s.Rounds)
			sys := s.system(name)
			sys.from = cmp.Or(s.From[name], held[name], sys.from)
			r := run{System: name, Round: round}
			if err := r.measure(ctx, s, all.Cores, sys); ctx.Err() != nil {
				return ctx.Err()
			} else if err != nil {
				r.Failure, failures = err.Error(), errors.Join(failures, fmt.Errorf("%s, round %d failed", name, round))
				fmt.Println("FAILED:", err)
			}
			held[name], all.Runs = r.rate(), append(all.Runs, r)
			if err := all.save(s.Out); err != nil {
				return err
			}
		}
	}
	fmt.Printf("\nWrote %s.\n\n%s", filepath.Join(s.Out, "{results.json,summary.md,latency.svg}"), all.summary())
	return failures
}

// run is one system in one round, from an empty folder.
type run struct {
	System  string       `json:"system"`
	Round   int          `json:"round"`
	Failure string       `json:"failure,omitempty"`
	Report  bench.Report `json:"report"`
	Busy    []busy       `json:"busy"` // for each of the report's trials
}

// rate is what was held, or zero.
func (r *run) rate() float64 {
	if r.Failure != "" || r.Report.Best == nil {
		return 0
	}
	return r.Report.Best.Rate
}

// curve is the shares of the held rate at which latency is measured too.
var curve = []float64{0.7, 0.3, 0.1}

func (r *run) measure(ctx context.Context, s *settings, plan cores.Plan, sys system) error {
	site, err := newSite(s, plan)
	if err != nil {
		return err
	}
	defer site.close()
	if r.System == floorSystem {
		return r.measureFloor(ctx, site)
	}
	site.catalogue = bench.NewCatalogue(s.keysOf(r.System))
	if s.larchmont() {
		site.catalogue = bench.LarchmontCatalogue("", s.keysOf(r.System), 0)
	}
	target, err := sys.start(ctx, site)
	if err != nil {
		return err
	}
	b, err := bench.New(target, bench.Config{
		Catalogue: site.catalogue, Profile: s.Profile, IDWindow: s.IDWindow,
		TimeScale: s.TimeScale, Fill: s.Fill, SingleHolds: s.SingleHolds,
		Disposable: len(s.Postgres) == 0, Untimed: site.untimed,
		Meter: site.meter, Metrics: site.metrics, Interval: 10, Watcher: bench.Printer{To: os.Stdout, Brief: !s.larchmont(), Wide: true},
	})
	if err != nil {
		return err
	}
	cpu := site.watchCPU()
	defer func() {
		r.Report = b.Report()
		for _, t := range r.Report.Trials {
			r.Busy = append(r.Busy, cpu.during(t))
		}
	}()
	if !s.Reuse {
		if err := site.load(ctx, b, target); err != nil || s.LoadOnly {
			return err
		}
	}
	if s.Ledger != "" {
		if err := b.OpenLedger(s.Ledger); err != nil {
			return err
		}
	}
	err = r.offer(ctx, s, b, sys.from)
	if len(s.Postgres) > 0 { // it outlasts this run, so its holds are released whatever happened
		ctx = context.WithoutCancel(ctx)
	} else if err != nil {
		return errors.Join(err, b.Report().Ledger.Err())
	}
	return errors.Join(err, b.Audit(ctx, bench.WrittenKeys), b.CloseLedger(), b.Report().Ledger.Err())
}

// offer runs the rates that were given, or else a search and the curve below what it found.
func (r *run) offer(ctx context.Context, s *settings, b *bench.Bench, from float64) error {
	const precision = 0.1
	rates, length := s.ratesOf(r.System), s.Duration
	if len(rates) == 0 {
		search := bench.SearchPlan{From: from, Warmup: s.Warmup, Probe: s.Probe, Duration: s.Duration, Precision: precision}
		if s.From[r.System] > 0 {
			search.Probe = 0
		}
		if err := b.Search(ctx, search); err != nil || b.Report().Best == nil {
			return err
		}
		for _, share := range curve {
			rates, length = append(rates, b.Report().Best.Rate*share), s.Probe
		}
	}
	for _, rate := range rates {
		if _, err := b.Run(ctx, bench.Plan{Rate: rate, Warmup: s.Warmup, Duration: length}); err != nil {
			return err
		}
	}
	return nil
}
