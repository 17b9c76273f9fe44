package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/harness/bench"
	"github.com/larchkv/larch/internal/harness/bench/target"
	"github.com/larchkv/larch/internal/harness/devcluster"
	"github.com/larchkv/larch/internal/ops/adminclient"
)

func init() {
	register(running, "demo", "Sell stock on a local cluster while ranges split and a node dies, and check every count.", &demoCmd{})
}

const (
	// The catalogue is loaded into demoRanges ranges. Each is cut in demoCuts under traffic.
	demoRanges = 8
	demoCuts   = 8

	// Shoppers are hurried, so that a cart is sold within two seconds, or expires within four.
	demoTimeScale = 240
	demoClients   = 2
	demoPatience  = 5 * time.Second // outlasts an election

	demoRatePerCore = 200
	demoMaxRate     = 1500
	demoMemoryBytes = 512 << 20
	// catchUpLimit is how long Larch promises that a returning replica may take.
	catchUpLimit = time.Minute
)

type demoCmd struct {
	Keys     int64         `help:"Stock records in the catalogue." default:"96000"`
	Rate     float64       `help:"Carts a second. With each come about a dozen other commands. The default depends on the number of cores." placeholder:"N"`
	Duration time.Duration `help:"How long the traffic lasts." default:"15s"`
}

// demo is one run of the demonstration.
type demo struct {
	*demoCmd
	out     *demoOutput
	cluster *devcluster.Cluster
	admin   *adminclient.Client
	bench   *bench.Bench
}

func (c *demoCmd) Run(ctx context.Context) error {
	if c.Rate == 0 {
		c.Rate = float64(min(demoRatePerCore*runtime.GOMAXPROCS(0), demoMaxRate))
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	outliveReader()
	dir, err := os.MkdirTemp("", "larch-demo-")
	if err != nil {
		return err
	}
	d := &demo{demoCmd: c, out: &demoOutput{stop: stop}}
	if err := d.runIn(ctx, dir); err != nil && ctx.Err() == nil {
		return fmt.Errorf("FAIL: %w\nThe nodes' data and logs are kept in %s", err, dir)
	}
	return errors.Join(cmp.Or(d.out.failure(), ctx.Err()), os.RemoveAll(dir))
}

// demoOutput is standard output. When it fails, as in larch demo | head, the demo stops as if it had been interrupted.
type demoOutput struct {
	stop context.CancelFunc
	err  atomic.Pointer[error]
}

func (o *demoOutput) Write(text []byte) (int, error) {
	n, err := os.Stdout.Write(text)
	if err != nil {
		o.err.Store(&err)
		o.stop()
	}
	return n, err
}

func (o *demoOutput) failure() error {
	if err := o.err.Load(); err != nil {
		return *err
	}
	return nil
}

func (d *demo) runIn(ctx context.Context, dir string) (err error) {
	d.announce("Starting three nodes in %s", dir)
	d.cluster, err = startLocal(ctx, devcluster.Config{Dir: dir, MemoryBytes: demoMemoryBytes})
	if err != nil {
		return err
	}
	defer d.cluster.Close()
	printLocal(d.cluster)
	d.admin = d.cluster.Admin()
	defer d.admin.Close()

	dial := func(ctx context.Context, options ...client.Option) (*client.Client, error) {
		return client.Dial(ctx, d.cluster.Addrs(), options...)
	}
	shop, err := target.DialCallers(ctx, dial, demoClients, demoPatience)
	if err != nil {
		return err
	}
	defer shop.Close()
	d.bench, err = bench.New(shop, bench.Config{
		Catalogue: bench.LarchmontCatalogue("", d.Keys, 0), Profile: bench.Larchmont,
		TimeScale: demoTimeScale, Fill: bench.FillNone, IDWindow: bench.LarchmontIDWindow,
		Watcher: demoPrinter{bench.Printer{To: d.out}},
	})
	if err != nil {
		return err
	}
	for _, act := range []func(context.Context) error{d.load, d.trade, d.judge} {
		err := act(ctx)
		for _, n := range d.cluster.Nodes() {
			err = errors.Join(err, n.Crashed())
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// demoPrinter leaves out the verdict on speed, which a run with a dead node is not meant to pass.
type demoPrinter struct{ bench.Printer }

func (demoPrinter) Trial(bench.Trial) {}

func (d *demo) announce(format string, args ...any) {
	fmt.Fprintf(d.out, "\n==> "+format+"\n", args...)
}

func (d *demo) load(ctx context.Context) error {
	d.announce("Loading a catalogue of %s into %d ranges",
		plural(int(d.bench.Catalogue().Keys), "stock record"), demoRanges)
	if err := d.admin.Split(ctx, d.bench.Catalogue().SplitKeys(demoRanges)); err != nil {
		return err
	}
	return d.bench.Load(ctx)
}

func (d *demo) trade(ctx context.Context) error {
	d.announce("For %v, %s carts a second are reserved, and then sold, released or abandoned; every answer is checked",
		d.Duration, bench.Grouped(d.Rate))
	both, ctx := errgroup.WithContext(ctx)
	both.Go(func() error {
		_, err := d.bench.Run(ctx, bench.Plan{Rate: d.Rate, Duration: d.Duration})
		return err
	})
	both.Go(func() error { return d.disturb(ctx) })
	return both.Wait()
}

// disturb splits, kills and restarts, a fifth of the run apart.
func (d *demo) disturb(ctx context.Context) error {
	var victim *devcluster.Node
	split := func(ranges int) error {
		d.announce("Splitting into %d ranges", ranges)
		return d.admin.Split(ctx, d.bench.Catalogue().SplitKeys(ranges))
	}
	steps := []func() error{
		func() error { return split(demoRanges * demoCuts / 2) },
		func() (err error) { victim, err = d.killBusiest(ctx); return err },
		func() error { return split(demoRanges * demoCuts) },
		func() error {
			d.announce("Starting n%d again; it has writes and splits to catch up on", victim.ID())
			return victim.Start(ctx)
		},
	}
	began := time.Now()
	for i, step := range steps {
		select {
		case <-time.After(time.Until(began.Add(d.Duration * time.Duration(i+1) / 5))):
		case <-ctx.Done():
			return ctx.Err()
		}
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

func (d *demo) killBusiest(ctx context.Context) (*devcluster.Node, error) {
	s, err := d.admin.Status(ctx)
	if err != nil {
		return nil, err
	}
	busiest := slices.MaxFunc(s.Nodes, func(a, b adminclient.NodeStatus) int { return a.Leaders - b.Leaders })
	nodes := d.cluster.Nodes()
	victim := nodes[slices.IndexFunc(nodes, func(n *devcluster.Node) bool { return n.ID() == busiest.ID })]
	d.announce("Killing n%d with SIGKILL; it leads %d of the %d ranges", busiest.ID, busiest.Leaders, s.Ranges)
	victim.Kill()
	return victim, nil
}

func (d *demo) judge(ctx context.Context) error {
	d.announce("Reading the counts back, and comparing the replicas")
	if err := d.bench.Audit(ctx, bench.AllKeys); err != nil {
		return err
	}
	ledger := d.bench.Report().Ledger
	if err := ledger.Err(); err != nil {
		return err
	}
	if ledger.Unsettled > 0 {
		return fmt.Errorf("the fate of %d writes is unknown", ledger.Unsettled)
	}
	catchingUp, cancel := context.WithTimeout(ctx, catchUpLimit)
	defer cancel()
	if err := d.admin.AwaitHealthy(catchingUp); err != nil {
		return err
	}
	v, err := d.admin.Verify(ctx)
	if err != nil {
		return err
	} else if err := v.Err(); err != nil {
		return err
	}
	fmt.Printf("\n%s checked, none wrong; %s sold in %s.\n",
		plural(int(ledger.Checked), "answer"), plural(int(ledger.Sold), "unit"), plural(int(ledger.Commits), "cart"))
	fmt.Printf("All %s that were written equal what was added less what was sold.\n",
		plural(int(ledger.KeysAudited), "count"))
	fmt.Printf("All checksums are equal, across %s of %s.\n\nPASS\n", plural(v.Replicas, "replica"), plural(v.Ranges, "range"))
	return nil
}
