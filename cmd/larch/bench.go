package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/larchkv/larch/internal/base/keyrules"
	"github.com/larchkv/larch/internal/harness/bench"
	"github.com/larchkv/larch/internal/harness/bench/target"
)

func init() {
	register(measuring, "bench", "Offer checkout traffic, time it, and check every answer.", &benchCmd{})
}

type benchCmd struct {
	benchClusterFlags
	benchFaultFlags
	benchRegionFlags

	Keys      int64  `group:"Catalogue" help:"Number of stock keys." default:"1000000"`
	Ranges    int    `group:"Catalogue" help:"Split the keys into this many ranges before loading. By default 48. For larchmont it implies --no-rule, whose default is at least one for 500,000 keys."`
	Stores    int64  `group:"Catalogue" help:"Stores in the larchmont profile. By default 23, or more if each would have over 40 million products." placeholder:"N"`
	Catalogue string `group:"Catalogue" help:"The keys' prefix. By default each run makes a new one, and larchmont uses its own name." placeholder:"NAME"`
	// NoRule is off since the manual tells shops to set the rule. Turn it on to size a shop whose carts span ranges.
	// journal/rules.md has what the rule gains.
	NoRule bool `group:"Catalogue" help:"Do not set the rule that keeps each store of the larchmont profile together."`
	// LoadOnly and Reuse let many runs share one load, which takes minutes; the saving was not measured apart. They are off since
	// a run should need nothing from an earlier one. Turn them on for a large catalogue. See journal/the-shop.md.
	LoadOnly bool   `group:"Catalogue" help:"Load the catalogue, and stop." xor:"load"`
	Reuse    bool   `group:"Catalogue" help:"Do not split or load: an earlier run left this --catalogue of as many --keys." xor:"load"`
	Audit    string `group:"Catalogue" help:"Which keys to read back at the end: ${enum}. For larchmont, always those written." enum:"all,written" default:"all"`

	Profile    string        `group:"Traffic" help:"One of ${enum}." enum:"larchmont,ordinary,uniform,sale,hot" default:"ordinary"`
	SalePeriod time.Duration `group:"Traffic" help:"How long a sale stays on the same keys." default:"30s"`
	Rate       []float64     `group:"Traffic" help:"Carts a second for larchmont's carts, and otherwise commands a second; or several rates to run in turn. Without it, search for the highest that holds." placeholder:"N"`
	Duration   time.Duration `group:"Traffic" help:"Length of each trial at a given rate, or of the one that confirms a search." default:"20s"`
	Warmup     time.Duration `group:"Traffic" help:"Untimed traffic before each trial." default:"2s"`
	Surge      float64       `group:"Traffic" help:"Offer this rate for the middle third of each trial, or during --fault overload." placeholder:"N"`
	From       float64       `group:"Traffic" help:"The first rate of a search. By default 2,000 carts, or 50,000 commands." placeholder:"N"`
	Probe      time.Duration `group:"Traffic" help:"Length of a search's short trials. With 0 it walks from --from in long ones." default:"5s"`

	Ledger     string  `group:"The larchmont profile" help:"Carry the counts from run to run in this file, so that all are checked alike. Loading empties it." type:"path" placeholder:"FILE"`
	TimeScale  float64 `group:"The larchmont profile" help:"Shorten ttl, thinking and the id window so many times." default:"1"`
	Fill       string  `group:"The larchmont profile" help:"With 'holds', open as many carts or holds before each trial as a long run keeps; or 'none'. By default only an unscaled warm-up of 15m goes without." enum:",none,holds" default:""`
	Lines      int     `group:"The larchmont profile" help:"Give every cart so many lines, in place of one to six." placeholder:"N"`
	CartStores int     `group:"The larchmont profile" help:"Take each cart's lines from so many stores." default:"1"`
	SaleBeside float64 `group:"The larchmont profile" help:"Put one store on sale, beside so many carts a second in the others. --rate is then the sale's. One product is in all its carts, and sells out in each trial's last tenth." placeholder:"N"`
	// SingleHolds is off since the manual tells shops to use carts. Turn it on to size a checkout that reserves
	// each line by itself. journal/the-yardstick.md says why the unit changed.
	SingleHolds bool  `group:"The larchmont profile" help:"Give each line a hold of its own, in place of the cart commands. Rates are then in commands a second."`
	ExtraIDs    int64 `group:"The larchmont profile" help:"First make so many remembered names of carts and ids of writes, such as a day's. It also goes with --load-only." name:"extra-ids" placeholder:"N"`
	// BareCarts makes a name with one small write, in place of a reserve and an ending. It is off since the store then
	// remembers less than after a real day. Turn it on if real carts would take too long. See journal/the-yardstick.md.
	BareCarts  bool          `group:"The larchmont profile" help:"Make the carts' names among those by releasing carts that never came, which is quicker but stores no lines."`
	ExtraHolds int64         `group:"The larchmont profile" help:"Keep so many more single holds alive." placeholder:"N"`
	HoldsTTL   time.Duration `group:"The larchmont profile" help:"The ttl of those, and the least of the holds or carts that make up for the time scale. By default they outlast the run." name:"holds-ttl"`
	// AwaitExpiry checks that many holds expire on time: with 20 million it found 907 late, of 110,078 probed. It is off since
	// the run must outlast their ttl. Turn it on, with a short --holds-ttl, to test expiry. See journal/shop-on-vms.md.
	AwaitExpiry bool `group:"The larchmont profile" help:"At the end, watch them expire in place of releasing them."`
	// NoExtend lets the shop run on builds from before STOCK.EXTEND. It is off since it changes the mix: turn it on only to
	// compare with those. Its effect was not measured. journal/extend-and-delete.md is on that command.
	NoExtend bool `group:"The larchmont profile" help:"With --single-holds, repeat a reserve in place of each extend, for nodes that have none."`
	Clients  int  `group:"The larchmont profile" help:"Go clients, on all shards together. The default is 48."`
	// BindClients lets a client's commands share fewer packets. It is off since the shop's callers serve any store.
	// Turn it on to size a fleet that has services for each store. See journal/the-yardstick.md.
	BindClients bool          `group:"The larchmont profile" help:"Give each Go client, or connection of --via grpc, the traffic of its own store."`
	Deadline    time.Duration `group:"The larchmont profile" help:"How long a caller of the Go client waits for each attempt. The default is 250ms, which the report counts by in any case."`
	RetryFor    time.Duration `group:"The larchmont profile" help:"For how long a caller tries again, as through faults that you cause yourself. By default it makes three attempts."`
	Note        string        `group:"The larchmont profile" help:"Text for the report, about what the nodes cannot tell."`

	Via         string        `group:"Generator" help:"The Go client, gRPC calls by its library or as bare frames, or the Redis port in pipelines, in a stream or one by one: ${enum}." enum:"client,grpc,grpc-frames,redis,redis-streamed,redis-unpipelined" default:"client"`
	Connections int           `group:"Generator" help:"Connections for gRPC or Redis. The default is 48 for gRPC, 16 a node for Redis, or 2,000 in all unpipelined."`
	Lanes       int           `group:"Generator" help:"Goroutines that make and check traffic. The default is one for two cores."`
	Tick        time.Duration `group:"Generator" help:"How long due commands may gather, which counts as latency. By default it grows with the rate, from 100us to 1ms."`
	// Quiet leaves only the report: turn it on in scripts. It is off since the lines show when a stall came.
	// Nothing was measured, and the journal has no entry on it.
	Quiet    bool          `group:"Generator" help:"Print no line for each interval."`
	Interval time.Duration `group:"Generator" help:"How often to print a line. By default 1s, and for larchmont 10s."`

	Shard   int           `group:"Several machines" help:"This machine's number, from 0."`
	Shards  int           `group:"Several machines" help:"How many machines share the load. Rates are for all of them together." default:"1"`
	StartAt int64         `group:"Several machines" help:"When all begin their first trial, in Unix seconds." placeholder:"TIME"`
	Gap     time.Duration `group:"Several machines" help:"The time between their trials, in which all must get ready for the next." default:"5s"`
	// OwnStores lets a generator be in its stores' home region, and --bind-clients give a store one client in all. It is off since
	// a cart across stores could then never reach another shard's. Turn it on for those two. See journal/flat-cost.md.
	OwnStores bool `group:"Several machines" help:"Deal the larchmont profile's stores to the shards in turn. By default each has some products of every store."`
	// Merge gives one report of a load from several machines: turn it on when they have ended. It is off since it
	// runs no trial. There is no gain to measure. See journal/load-generator.md.
	Merge   bool     `group:"Several machines" help:"Send nothing; join the shards' JSON reports into one."`
	Reports []string `arg:"" optional:"" help:"The files to --merge." type:"existingfile"`
}

const (
	firstCartRate, firstCommandRate = 2000, 50_000

	searchPrecision        = 0.05
	unpipelinedConnections = 2000
	grpcConnections        = 48
)

// Validate is called by kong.
func (c *benchCmd) Validate() error {
	forShop := c.Ledger != "" || c.Stores != 0 || c.NoRule || c.SingleHolds || c.ExtraIDs != 0 || c.BindClients
	switch {
	case c.Merge != (len(c.Reports) > 0):
		return errors.New("--merge takes the shards' report files, and nothing else takes files")
	case (c.Reuse || c.Shards > 1) && c.Catalogue == "" && !c.larchmont():
		return errors.New("with --reuse or --shards, name the keys with --catalogue")
	case c.Shards > 1 && !c.LoadOnly && (len(c.Rate) == 0 || c.StartAt == 0):
		return errors.New("shards cannot search, and must begin together: give them --rate and --start-at")
	case forShop && !c.larchmont():
		return errors.New("--ledger, --stores, --no-rule, --single-holds, --extra-ids and --bind-clients " +
			"need --profile larchmont")
	case c.BindClients && c.Via != "client" && c.Via != "grpc":
		return errors.New("--bind-clients needs --via client or grpc")
	case c.BareCarts && (c.ExtraIDs == 0 || c.SingleHolds):
		return errors.New("--bare-carts needs --extra-ids, and no --single-holds")
	case c.NodeBinary != "" && !c.Local:
		return errors.New("--node-binary needs --local")
	case c.TimeScale < 1 || c.Shards < 1 || c.Clients < 0 || c.Stores < 0 || c.ExtraIDs < 0:
		return errors.New("--time-scale, --shards, --clients, --stores and --extra-ids must be at least 1")
	}
	if err := c.config().Validate(); err != nil {
		return err
	}
	return cmp.Or(c.validateRegions(), c.validateFaults())
}

func (c *benchCmd) larchmont() bool { return bench.Profile(c.Profile) == bench.Larchmont }

func (c *benchCmd) Run(ctx context.Context) error {
	if c.Merge {
		return c.merge()
	}
	c.IDWindow, c.Clients = cmp.Or(c.IDWindow, bench.ScaledIDWindow(c.TimeScale)), cmp.Or(c.Clients, bench.LarchmontClients)
	c.BindClients = c.BindClients || c.callsFromHomes()
	cluster, err := c.open(ctx, c.faults())
	if err != nil {
		return err
	}
	defer cluster.close()
	bench.ReduceCollections()
	as, err := cluster.application(ctx)
	if err != nil {
		return err
	}
	to, err := c.dial(ctx, cluster, as)
	if err != nil {
		return err
	}
	defer to.Close()
	cfg := c.meteredConfig(cluster)
	if c.larchmont() && c.Via != "client" { // only the Go client can load, and it fills and audits soonest
		untimed, err := target.DialCallers(ctx, as.dial, bench.DefaultLanes(), bench.Deadline)
		if err != nil {
			return err
		}
		defer untimed.Close()
		cfg.Untimed = untimed
	}
	b, err := bench.New(to, cfg)
	if err != nil {
		return err
	}
	if c.BindClients {
		to.(interface{ BindToStores(stores, stride int) }).BindToStores(b.Stores())
	}
	if !c.Reuse {
		if err := c.load(ctx, cluster, b); err != nil {
			return errors.Join(err, cluster.crashed())
		}
	}
	if c.larchmont() {
		if err := c.describe(ctx, cluster, b); err != nil {
			return err
		}
	}
	if !c.LoadOnly || c.ExtraIDs > 0 {
		err = c.trade(ctx, cluster, b)
	}
	return errors.Join(err, c.conclude(b.Report()), cluster.crashed())
}

func (c *benchCmd) describe(ctx context.Context, cluster *benchCluster, b *bench.Bench) error {
	setting, err := cluster.setting(ctx, b.Catalogue().Keys)
	setting.Via, setting.Clients, setting.BoundToStores = c.Via, c.connections(setting.Nodes), c.BindClients
	setting.TLS, setting.Note = c.Certs.config != nil, c.Note
	b.Describe(setting)
	return err
}

// config is the traffic that the flags ask for.
func (c *benchCmd) config() bench.Config {
	cfg := bench.Config{
		Catalogue: bench.Catalogue{Name: c.Catalogue, Keys: c.Keys},
		Profile:   bench.Profile(c.Profile), SalePeriod: c.SalePeriod,
		TimeScale: c.TimeScale, Fill: bench.Fill(c.Fill), ExtraHolds: c.ExtraHolds, StandingTTL: c.standingTTL(),
		SingleHolds: c.SingleHolds, NoExtend: c.NoExtend,
		CartLines: c.Lines, CartStores: c.CartStores, SaleBeside: c.SaleBeside,
		Shard: c.Shard, Shards: c.Shards, OwnStores: c.OwnStores, Lanes: c.Lanes, Tick: c.Tick, IDWindow: c.IDWindow,
		LoadOnly: c.LoadOnly && c.ExtraIDs == 0,
		Watcher:  bench.Printer{To: os.Stderr, Brief: c.Quiet, Wide: c.larchmont()}, Interval: int(c.Interval / time.Second),
	}
	if c.larchmont() {
		cfg.Catalogue, cfg.Interval = bench.LarchmontCatalogue(c.Catalogue, c.Keys, c.Stores), cmp.Or(cfg.Interval, 10)
		if c.Warmup < bench.SteadyAfter {
			cfg.Fill = cmp.Or(cfg.Fill, bench.FillHolds)
		}
	}
	return cfg
}

// meteredConfig adds what depends on the cluster.
func (c *benchCmd) meteredConfig(cluster *benchCluster) bench.Config {
	cfg := c.config()
	cfg.Disposable = cluster.temporary != ""
	if c.Shard == c.Shards-1 { // one shard's view is enough, and the last has the least traffic
		cfg.Meter = cluster.meter
		if c.larchmont() {
			cfg.Metrics = target.Metrics(cluster.admin, c.Certs.config, c.Token)
		}
	}
	return cfg
}

// standingTTL outlasts a list of rates, but not by much, since a run that is killed leaves the holds behind.
func (c *benchCmd) standingTTL() time.Duration {
	const forFilling, perHold = 20 * time.Minute, 20 * time.Microsecond
	if c.HoldsTTL != 0 || len(c.Rate) == 0 {
		return c.HoldsTTL
	}
	return forFilling + time.Duration(c.ExtraHolds)*perHold + time.Duration(len(c.Rate))*(c.Warmup+c.Duration+c.Gap)
}

// trade runs the trials and the audit. Larchmont's holds last so long that they are released even after an interrupt.
func (c *benchCmd) trade(ctx context.Context, cluster *benchCluster, b *bench.Bench) error {
	if c.Ledger != "" {
		if err := b.OpenLedger(c.Ledger); err != nil {
			return err
		}
	}
	var err error
	if c.ExtraIDs > 0 {
		err = b.MakeIDs(ctx, c.ExtraIDs, c.BareCarts)
	}
	if err == nil && !c.LoadOnly {
		err = c.offer(ctx, cluster, b)
	}
	if err == nil && c.AwaitExpiry {
		err = b.AwaitExpiry(ctx)
	}
	if c.larchmont() {
		ctx = context.WithoutCancel(ctx)
	} else if err != nil {
		return err
	}
	return errors.Join(err, b.Audit(ctx, bench.Scope(c.Audit)), b.CloseLedger())
}

type closableTarget interface {
	bench.Target
	Close()
}

// connections returns the number of Go clients on all shards together, or else of this shard's connections.
func (c *benchCmd) connections(nodes int) int {
	switch c.Via {
	case "client":
		return c.Clients
	case "grpc", "grpc-frames":
		return cmp.Or(c.Connections, grpcConnections)
	case "redis-unpipelined":
		return cmp.Or(c.Connections, unpipelinedConnections)
	}
	return cmp.Or(c.Connections, target.PipelinesPerNode*nodes)
}

func (c *benchCmd) dial(ctx context.Context, cluster *benchCluster, as clusterFlags) (closableTarget, error) {
	switch connections := c.connections(len(as.Addr)); {
	case c.Via == "grpc":
		return target.DialGRPC(as.Addr, connections, as.Certs.config, as.Token)
	case c.Via == "grpc-frames":
		return target.DialFrames(as.Addr, connections, as.Certs.config, as.Token)
	case c.callsFromHomes():
		return c.dialFromHomes(ctx, cluster.local, as)
	case c.Via == "client" && c.larchmont():
		return target.DialCallers(ctx, as.dial, (connections+c.Shards-1)/c.Shards, cmp.Or(c.Deadline, bench.Deadline))
	case c.Via == "client":
		return target.DialWith(ctx, as.dial)
	}
	ports, err := cluster.redisPorts(ctx)
	if err != nil {
		return nil, err
	}
	depth := target.PipelineDepth
	if c.Via == "redis-unpipelined" {
		depth = 1
	}
	server := target.RESP{TLS: as.Certs.config, Token: as.Token, Streamed: c.Via == "redis-streamed"}
	return server.DialAll(ports, c.connections(len(ports)), depth), nil
}

// load has every shard split, which is harmless to repeat, so that none loads into ranges that are not yet there.
func (c *benchCmd) load(ctx context.Context, cluster *benchCluster, b *bench.Bench) error {
	load := func() error {
		if err := c.arrange(ctx, cluster, b.Catalogue()); err != nil {
			return err
		}
		return b.Load(ctx)
	}
	if c.Ledger == "" {
		return load()
	}
	return bench.LoadWithLedger(c.Ledger, load)
}

// arrange makes a cluster ready for a catalogue that is about to be loaded. Whatever the shop asks of a cluster's
// operator belongs here. The nodes may split and merge its ranges later.
func (c *benchCmd) arrange(ctx context.Context, cluster *benchCluster, catalogue bench.Catalogue) error {
	layout := target.Layout{NoRule: c.NoRule, Ranges: c.Ranges}
	if len(c.Regions) > 0 {
		layout.Geography = cluster.local.Geography()
		layout.Survive, _ = keyrules.ParseSurvival(c.Survive) // kong has checked it
	}
	keys, err := layout.Arrange(ctx, cluster.admin, catalogue, os.Stderr)
	if err != nil {
		return err
	}
	fmt.Fprintf(os.Stderr, "splitting catalogue %s into %d ranges\n", catalogue.Name, len(keys)+1)
	return splitAndSpread(ctx, cluster.admin, keys, cluster.admin.AwaitSpread)
}

func (c *benchCmd) offer(ctx context.Context, cluster *benchCluster, b *bench.Bench) error {
	if len(c.Fault) > 0 {
		return c.offerWithFaults(ctx, cluster.injector, b)
	}
	if len(c.Rate) == 0 {
		from := cmp.Or(c.From, firstCommandRate)
		if c.larchmont() && !c.SingleHolds {
			from = cmp.Or(c.From, firstCartRate)
		}
		return b.Search(ctx, bench.SearchPlan{
			From: from, Warmup: c.Warmup, Probe: min(c.Probe, c.Duration), Duration: c.Duration, Precision: searchPrecision,
		})
	}
	for i, rate := range c.Rate {
		plan := bench.Plan{Rate: rate, Warmup: c.Warmup, Duration: c.Duration, Patience: c.RetryFor}
		plan.Surge = bench.Surge{Rate: c.Surge, At: c.Duration / 3, For: c.Duration / 3}
		if c.StartAt != 0 {
			plan.Start = time.Unix(c.StartAt, 0).Add(time.Duration(i) * (c.Warmup + c.Duration + c.Gap))
		}
		if _, err := b.Run(ctx, plan); err != nil {
			return err
		}
	}
	return nil
}

func (c *benchCmd) merge() error {
	reports := make([]bench.Report, len(c.Reports))
	for i, path := range c.Reports {
		if err := readJSON(path, &reports[i]); err != nil {
			return err
		}
	}
	all, err := bench.Merge(reports)
	if err != nil {
		return err
	}
	return c.conclude(all)
}

// conclude prints a report. A wrong answer is a failure; a rate that did not hold is only a result.
func (c *benchCmd) conclude(r bench.Report) error {
	return errors.Join(c.print(r, func() { r.Print(stdout) }), c.writeTimeline(&r), r.Ledger.Err())
}

func readJSON(path string, v any) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(text, v); err != nil {
		return fmt.Errorf("reading %s: %w", path, err)
	}
	return nil
}
