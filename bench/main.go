// Command bench measures Larch, Redis and etcd in turn, on the same cores and
// under the same checked load. It is a module of its own to keep etcd's
// dependencies out of Larch's. Run it with `make compare`.
package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"github.com/larchkv/larch/internal/bench"
	"github.com/larchkv/larch/internal/bench/cores"
)

// settings are the flags, and part of the results.
type settings struct {
	Systems  []string      `json:"systems" help:"What to measure, in order: ${enum}." enum:"larch,larch-resp,baseline,redis,etcd,etcd-batched" default:"larch,redis,etcd-batched"`
	Rounds   int           `json:"rounds" help:"How many times to measure each." default:"1"`
	Cores    int           `json:"cores" help:"Cores for each of the three machines that a system gets." default:"4"`
	Keys     int64         `json:"keys" help:"Stock keys in Larch and Redis." default:"20000000"`
	EtcdKeys int64         `json:"etcd_keys" help:"Stock keys in etcd, which is slow to load." default:"1000000"`
	Ranges   int           `json:"ranges" help:"Larch's ranges." default:"500"`
	IDWindow time.Duration `json:"id_window_ns" help:"How long every system remembers an id." default:"30s" name:"id-window"`
	Probe    time.Duration `json:"probe_ns" help:"Length of the trials that search for a rate, and that fill in the curve." default:"3s"`
	Duration time.Duration `json:"duration_ns" help:"Length of the trial that confirms a rate." default:"15s"`

	From map[string]float64 `json:"from,omitempty" help:"A rate near which a system gives out. Its searches then make no probes, and walk from there in long trials." placeholder:"SYSTEM=N"`

	Larch    string `json:"-" help:"The larch binary." default:"bin/larch" type:"path"`
	Baseline string `json:"-" help:"An earlier larch binary, for the system called baseline." type:"path"`
	Data     string `json:"-" help:"Where to put the servers' data; by default, the temporary folder." type:"path"`
	Out      string `json:"-" help:"Where to write results.json, summary.md and latency.svg." default:"out/compare" type:"path"`
}

const machines = 3

// A system is a way to start a store on three machines' worth of cores.
type system struct {
	start func(context.Context, *site) (bench.Target, error)
	keys  int64
	from  float64 // the first rate to try
}

func (s *settings) system(name string) system {
	return map[string]system{
		"larch":        {larch{s.Larch, false}.start, s.Keys, 200_000},
		"larch-resp":   {larch{s.Larch, true}.start, s.Keys, 200_000},
		"baseline":     {larch{s.Baseline, false}.start, s.Keys, 200_000},
		"redis":        {startRedis, s.Keys, 100_000},
		"etcd":         {plainEtcd.start, s.EtcdKeys, 10_000},
		"etcd-batched": {batchedEtcd.start, s.EtcdKeys, 40_000},
	}[name]
}

func main() {
	if len(os.Args) > 1 && os.Args[1] == etcdVerb {
		runEtcdMember(os.Args[1:])
		return
	}
	var s settings
	kong.Parse(&s, kong.Description("Measure Larch, Redis and etcd in turn, on the same cores."))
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
	if all.Cores, err = cores.Divide(machines, s.Cores); err != nil {
		return err
	}
	if all.Machine, err = describeMachine(s.Data); err != nil {
		return err
	}
	if err := errors.Join(all.Cores.Load.Confine(), os.MkdirAll(s.Out, 0o755)); err != nil {
		return err
	}
	bench.CalmCollector()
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
	const warmup, precision = time.Second, 0.1
	site, err := newSite(s, plan)
	if err != nil {
		return err
	}
	defer site.close()
	site.catalogue = bench.NewCatalogue(sys.keys)
	target, err := sys.start(ctx, site)
	if err != nil {
		return err
	}
	b, err := bench.New(target, bench.Config{
		Catalogue: site.catalogue, IDWindow: s.IDWindow,
		Meter: bench.Processes(func() []int { return site.pids }), Watcher: bench.Printer{To: os.Stdout, Brief: true},
	})
	if err != nil {
		return err
	}
	defer func() { r.Report = b.Report() }()
	if err := b.Load(ctx); err != nil {
		return err
	}
	fmt.Printf("loading took %.0f s\n", b.Report().LoadSeconds)
	if err := site.settle(ctx); err != nil {
		return err
	}
	search := bench.SearchPlan{From: sys.from, Warmup: warmup, Probe: s.Probe, Duration: s.Duration, Precision: precision}
	if s.From[r.System] > 0 {
		search.Probe = 0
	}
	if err := b.Search(ctx, search); err != nil {
		return errors.Join(err, b.Report().Ledger.Err())
	}
	if best := b.Report().Best; best != nil {
		for _, share := range curve {
			if _, err := b.Run(ctx, bench.Plan{Rate: best.Rate * share, Warmup: warmup, Duration: s.Probe}); err != nil {
				return err
			}
		}
	}
	return errors.Join(b.Audit(ctx, bench.WrittenKeys), b.Report().Ledger.Err())
}
