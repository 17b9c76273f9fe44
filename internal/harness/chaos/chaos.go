// Package chaos attacks a cluster of real processes and judges every promise from outside.
//
// A run is a series of rounds. Each has keys of its own, on which traffic flows
// while ranges split and faults strike. Then the faults end, the cluster must
// recover, and the round's history is judged and dropped, so that memory stays
// bounded and a failure shows early. The run stops at the first round that
// fails, and leaves the cluster's folders as they were.
//
// Faults stay within what Larch promises to survive. Any number of nodes may be
// dead, frozen or cut off at once, but a round harms at most one disk, reboots
// no other machine if it does, and does not end until that disk is rebuilt.
package chaos

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/harness/chaos/traffic"
	"github.com/larchkv/larch/internal/harness/check"
	"github.com/larchkv/larch/internal/harness/geography"
	"github.com/larchkv/larch/internal/ops/adminclient"
)

// goClients is how many Go clients share the traffic. Each has its own idea of who leads.
const goClients = 4

// Config describes a run.
type Config struct {
	Dir      string        `json:"-"` // for the report, and for the nodes
	Seed     uint64        `json:"seed"`
	Duration time.Duration `json:"duration_ns"` // no round begins after it
	Round    time.Duration `json:"round_ns"`    // for how long each round starts new faults
	Rate     int           `json:"rate"`        // commands a second
	Splits   float64       `json:"splits"`      // a second, besides those that faults aim at
	IDWindow time.Duration `json:"id_window_ns"`
	// AtLeast is what the run must have been through in order to pass.
	AtLeast Counts `json:"at_least"`

	// Addrs names a cluster whose faults come from elsewhere, and must have ended by Duration.
	Addrs []string `json:"addrs,omitempty"`
	// Cluster, if not zero, is that cluster's id.
	Cluster uint64 `json:"-"`
	// TLS, if not nil, is for every port of that cluster. Its certificate or else Token must be an admin's.
	TLS   *tls.Config `json:"-"`
	Token string      `json:"-"`

	// Without Addrs, the run starts a cluster and injects the faults itself.

	Binary string `json:"-"` // by default, this program
	// NextBinary, if set, is of the next release, to which the cluster is upgraded in the course of the run.
	NextBinary string   `json:"next_binary,omitempty"`
	Nodes      int      `json:"nodes"`
	Replicas   int      `json:"replicas"`
	Faults     []string `json:"faults,omitempty"` // by default, all of FaultNames
	// Geography spreads the nodes over regions. The traffic's callers are near every node.
	Geography geography.Geography `json:"geography,omitzero"`

	Progress io.Writer `json:"-"`
}

// run is the state of Run.
type run struct {
	Config
	ledger  *ledger
	random  *rand.Rand // only for the goroutine that called Run
	prefix  string     // of every key
	lab     *lab       // nil if the faults come from elsewhere
	admin   *adminclient.Client
	clients []*client.Client
	watcher *watcher
	// These say that the run has founded the cluster, in that format or a later one.
	format10, format11, format12 bool

	earlier *inventory      // what earlier rounds left behind
	shops   []*traffic.Shop // that have yet to be judged

	mu     sync.Mutex
	split  []string    // the keys of acknowledged splits
	merged []string    // and of acknowledged merges
	doubt  check.Doubt // of the shops that have yet to be judged

	boundaries atomic.Int64 // counts those that were made to be merged away
}

// Run returns a report, which it also keeps up to date in cfg.Dir, or an error if it could not begin.
func Run(ctx context.Context, cfg Config) (*Report, error) {
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	r := &run{Config: cfg, ledger: newLedger(cfg), earlier: newInventory(nil), random: rand.New(rand.NewPCG(cfg.Seed, 0))}
	r.prefix = fmt.Sprintf("chaos/%08x/", rand.Uint32()) // not from the seed: a cluster may see one seed twice
	defer r.close()
	if err := r.open(ctx, abort); err != nil {
		return nil, err
	}
	for number, last := 1, false; !last && r.ledger.passing(); number++ {
		var err error
		last, err = r.round(ctx, number)
		if err != nil {
			r.ledger.failf(Completed, "round %d: %v", number, err)
		}
		if err := r.ledger.save(); err != nil {
			return nil, err
		}
	}
	report := r.ledger.conclude()
	return report, r.ledger.save()
}

func (r *run) open(ctx context.Context, abort context.CancelCauseFunc) (err error) {
	if err := os.MkdirAll(r.Dir, 0o755); err != nil {
		return err
	}
	addrs := r.Addrs
	if len(addrs) == 0 {
		r.lab, err = openLab(ctx, r, abort)
		if err != nil {
			return err
		}
		addrs = r.lab.cluster.Addrs()
	}
	r.admin = adminclient.New(addrs, adminclient.Credentials(r.TLS, r.Token)...)
	r.admin.Pin(r.Cluster)
	r.watcher, err = watch(ctx, r)
	if err != nil {
		return err
	}
	if r.lab != nil {
		status, err := r.admin.Status(ctx)
		if err != nil {
			return err
		}
		r.format10, r.format11 = status.Format >= formats.V10.Number(), status.Format >= formats.V11.Number()
		r.format12 = status.Format >= formats.V12.Number()
	}
	var options []client.Option
	if r.Cluster != 0 {
		options = append(options, client.WithClusterID(fmt.Sprintf("%x", r.Cluster)))
	}
	if r.TLS != nil {
		options = append(options, client.WithTLS(r.TLS), client.WithToken(r.Token))
	}
	for range goClients {
		c, err := client.Dial(ctx, addrs, options...)
		if err != nil {
			return err
		}
		r.clients = append(r.clients, c)
	}
	return nil
}

func (r *run) close() {
	for _, c := range r.clients {
		c.Close()
	}
	if r.watcher != nil {
		r.watcher.stop()
	}
	if r.admin != nil {
		r.admin.Close()
	}
	if r.lab != nil {
		r.lab.close()
	}
}

// round reports whether it was the last, and fails only if it was cut short.
func (r *run) round(ctx context.Context, number int) (last bool, err error) {
	prefix := fmt.Sprintf("%s%05d/", r.prefix, number)
	cfg := traffic.Config{
		Prefix: prefix, Seed: r.random.Uint64(), Rate: r.Rate, IDWindow: r.IDWindow, Began: r.ledger.began,
		Clients: r.clients, Redis: r.watcher.redisAddrs, TLS: r.TLS, Token: r.Token,
		Format10: r.format10, Format11: r.format11, Format12: r.format12,
		PlainCounters: r.lab != nil,
	}
	shopPrefix := "chaos/carts/" + prefix // where no scan of the other keys reaches
	loadFeed, shopFeed := r.followFeed(ctx, prefix), r.followFeed(ctx, shopPrefix)
	defer loadFeed.stop()
	defer shopFeed.stop()
	load := traffic.Start(ctx, cfg)
	cfg.Prefix = shopPrefix
	shop := traffic.OpenShop(ctx, cfg)
	r.runFaults(ctx, load, shop)
	shop.Close()
	r.shops = append(r.shops, shop)

	// Faults from elsewhere are known to be over only at the end.
	last = r.ledger.now() >= r.Duration
	healed := r.lab != nil || last
	if healed {
		r.judgeRecovery(ctx)
	}
	if r.lab != nil && r.ledger.passing() {
		r.lab.judgeUpgrade(ctx, last)
	}
	healthyAt := time.Now()
	load.Stop()
	read, err := r.readBack(ctx, load)
	if err == nil && healed && r.ledger.passing() {
		r.judgeAtRest(ctx, load, prefix, read)
	}
	if r.lab != nil {
		r.lab.judgeLogs()
	}
	r.earlier.add(read)

	history := load.History()
	r.ledger.addRound(history, check.History(history, check.Options{IDWindow: r.IDWindow}))
	if err == nil && healed && r.ledger.passing() {
		err = r.judgeShops(ctx, healthyAt)
		loadFeed.judge(ctx)
		shopFeed.judge(ctx)
	}
	fmt.Fprintf(r.Progress, "round %d: %s\n", number, r.ledger.summary())
	if ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	return last, err
}

// runFaults splits and merges ranges and injects faults for a round, and returns when the last fault has ended.
func (r *run) runFaults(ctx context.Context, load *traffic.Round, shop *traffic.Shop) {
	splitting, endSplits := context.WithCancel(ctx)
	var splits sync.WaitGroup
	random := r.fork()
	splits.Go(func() {
		for r.Splits > 0 && splitting.Err() == nil {
			key := load.SplitKey(random.IntN(traffic.Slots))
			splits.Go(func() { r.splitAt(splitting, key) })
			splits.Go(func() { _ = r.admin.Split(splitting, []string{shop.SplitKey()}) }) // these are not counted
			beside, apart := load.SplitKey(random.IntN(traffic.Slots)), between(random, time.Millisecond, 10*time.Second)
			splits.Go(func() { r.splitAndMerge(splitting, beside, apart) })
			splits.Go(func() { _, _ = r.admin.Merge(splitting, []string{shop.SplitKey()}) })
			sleep(splitting, time.Duration(float64(time.Second)/r.Splits))
		}
	})
	if r.lab != nil {
		r.lab.runFaults(ctx, load)
	} else {
		sleep(ctx, min(r.Round, r.Duration-r.ledger.now()))
	}
	endSplits()
	splits.Wait()
}

// splitAt counts a split only if it is acknowledged, and must then find it at the round's end.
func (r *run) splitAt(ctx context.Context, key string) {
	if r.admin.Split(ctx, []string{key}) != nil {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.split = append(r.split, key)
	r.ledger.count(func(c *Counts) { c.Splits++ })
}

// fork returns a source for another goroutine, which still follows from the seed.
func (r *run) fork() *rand.Rand { return rand.New(rand.NewPCG(r.random.Uint64(), 0)) }

// sleep reports whether all of d passed before ctx ended.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}
