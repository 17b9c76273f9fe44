// Package traffic drives a cluster through the Go client and the Redis port,
// and records every attempt for package check.
//
// It makes histories that are hard to satisfy and cheap to judge: few keys,
// fought over, that retire after a few hundred commands or at the first outcome
// that a retry with the same id could not settle. It judges nothing itself.
package traffic

import (
	"context"
	"crypto/tls"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/harness/check"
)

const (
	clients = 64 // every other one speaks the Redis protocol
	// wideReads bounds the scans and MGETs under way, which crowd many keys at once.
	wideReads = 3

	// Most callers give up soon, and leave copies of their commands behind.
	// The rest wait to hear what the cluster makes of an outage.
	shortTimeout = 1500 * time.Millisecond
	longTimeout  = 10 * time.Second
	retryPause   = 50 * time.Millisecond
)

// Config describes a round of traffic.
type Config struct {
	Prefix   string // of every key; nothing may have been stored under it before
	Seed     uint64
	Rate     int // commands a second, roughly
	IDWindow time.Duration
	// These say that the cluster was founded in that format or a later one.
	Format10, Format11, Format12 bool
	Began                        time.Time // the zero of the history's clock

	Clients []*client.Client
	Redis   func() []string // the addresses of the Redis ports
	TLS     *tls.Config     // for those; nil for plain TCP
	Token   string
	// PlainCounters says that the Redis ports accept INCRBY. Without it, only the Go clients increment.
	PlainCounters bool
}

// api is a way into the cluster. It leaves an op that got no answer as it found it, Unknown.
type api interface {
	// send runs ops, those on one key in order, and calls answered as each one ends.
	send(ctx context.Context, ops []check.Op, answered func(*check.Op))
	// getMany runs Gets on several keys as one command.
	getMany(ctx context.Context, ops []check.Op)
	pipelines() bool
	close()
}

// Round is traffic on a set of keys of its own.
type Round struct {
	cfg       Config
	keys      pool
	wide      chan struct{}
	pipelines atomic.Uint64
	loads     atomic.Uint64
	stopped   atomic.Bool
	running   sync.WaitGroup

	mu      sync.Mutex
	history []check.Op
}

// Start starts a round, which runs until Stop.
func Start(ctx context.Context, cfg Config) *Round {
	r := &Round{cfg: cfg, wide: make(chan struct{}, wideReads)}
	r.keys.prefix, r.keys.random = cfg.Prefix, rand.New(rand.NewPCG(cfg.Seed, clients))
	for i := range clients {
		r.running.Go(func() { r.newCaller(i).run(ctx) })
	}
	for i, addr := range cfg.Redis() {
		c := &caller{Round: r, number: clients + i, api: &redisAPI{cfg: &r.cfg, choose: func() string { return addr }}}
		r.running.Go(func() { c.patrol(ctx) })
	}
	return r
}

// Stop returns once every command under way has ended.
func (r *Round) Stop() {
	r.stopped.Store(true)
	r.running.Wait()
}

// History returns every attempt so far.
func (r *Round) History() []check.Op {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clip(r.history)
}

// BusyKey names a key that is in use, or failing that one that might be.
func (r *Round) BusyKey() string {
	if keys := r.keys.some(1, stockKey, valueKey, counterKey); len(keys) > 0 {
		return keys[0].name
	}
	return r.cfg.Prefix
}

// SplitKey names the place before the keys in one of the Slots.
func (r *Round) SplitKey(slot int) string { return fmt.Sprintf("%s%06d", r.cfg.Prefix, slot) }

// ReadBack reads each key of a stopped round until it answers, and returns those that exist.
func (r *Round) ReadBack(ctx context.Context) ([]command.Item, error) {
	keys := r.keys.all
	rows := make([]command.Item, len(keys))
	var readers errgroup.Group
	for i := range clients {
		readers.Go(func() error {
			c := r.newCaller(i)
			defer c.api.close()
			for j := i; j < len(keys); j += clients {
				res, err := c.insist(ctx, keys[j].name, keys[j].read())
				if err != nil {
					return err
				}
				if res.Found || res.N > 0 || res.Shortfall > 0 {
					rows[j] = command.Item{Key: keys[j].name, Stock: !res.Found, Value: res.Value, N: res.N, M: res.Held}
					rows[j].Shortfall = res.Shortfall
				}
			}
			return nil
		})
	}
	err := readers.Wait()
	rows = slices.DeleteFunc(rows, func(row command.Item) bool { return row.Key == "" })
	return rows, err
}

// ScanBack reads all of a stopped round's keys with one scan, which joins the history.
func (r *Round) ScanBack(ctx context.Context) ([]command.Item, error) {
	res, err := r.newCaller(0).insist(ctx, r.cfg.Prefix, command.Command{Op: command.Scan, End: End(r.cfg.Prefix), N: math.MaxInt32})
	return res.Items, err
}

// Unsettled returns the keys of a stopped round that have a write of unknown outcome, and when that was given up.
func (r *Round) Unsettled() map[string]time.Duration {
	keys := map[string]time.Duration{}
	for _, k := range r.keys.all {
		if k.unsettledAt != 0 {
			keys[k.name] = k.unsettledAt
		}
	}
	return keys
}

// caller is one client, which waits for each answer before it goes on.
type caller struct {
	*Round
	number int
	random *rand.Rand
	api    api
}

func (r *Round) newCaller(number int) *caller {
	c := &caller{Round: r, number: number, random: rand.New(rand.NewPCG(r.cfg.Seed, uint64(number)))}
	c.api = newAPI(&r.cfg, number, c.random)
	return c
}

// newAPI returns the Go client for an even number, and for an odd one the Redis port of any node.
func newAPI(cfg *Config, number int, random *rand.Rand) api {
	if number%2 == 0 {
		return goAPI{cfg.Clients[number/2%len(cfg.Clients)]}
	}
	return &redisAPI{cfg: cfg, choose: func() string {
		addrs := cfg.Redis()
		return addrs[random.IntN(len(addrs))]
	}}
}

func (c *caller) run(ctx context.Context) {
	defer c.api.close()
	_, canLoad := c.api.(goAPI)
	const commandsPerTurn = 1.3
	period := time.Duration(commandsPerTurn * clients * float64(time.Second) / float64(c.cfg.Rate))
	for !c.stopped.Load() && ctx.Err() == nil {
		// All callers wake together, so that even light traffic races on its keys.
		time.Sleep(period - c.now()%period)
		switch n := c.random.IntN(100); {
		case n < 6:
			c.readWide(ctx, n < 4)
		case n == 6:
			c.api.close() // or callers would gather on the nodes that have not failed
		case n < 9 && canLoad:
			c.load(ctx)
		default:
			c.useKey(ctx)
		}
	}
}

// patrol keeps reading through one node, however ill. Other callers soon leave
// such a node, but a stale read is likeliest from one that has only just woken.
func (c *caller) patrol(ctx context.Context) {
	const period, timeout, keys = 250 * time.Millisecond, 400 * time.Millisecond, 16
	defer c.api.close()
	for !c.stopped.Load() && ctx.Err() == nil {
		var ops []check.Op
		for _, k := range c.keys.some(keys, stockKey, valueKey, counterKey) {
			ops = append(ops, c.begin(k.name, k.read()))
		}
		next := time.Now().Add(period)
		ctx, cancel := context.WithTimeout(ctx, timeout)
		c.api.send(ctx, ops, c.record)
		cancel()
		time.Sleep(time.Until(next))
	}
}

func (c *caller) now() time.Duration { return time.Since(c.cfg.Began) }

func (c *caller) useKey(ctx context.Context) {
	k := c.keys.take()
	if k == nil {
		return
	}
	commands := make([]command.Command, 1, 4)
	if c.api.pipelines() && c.random.IntN(3) == 0 {
		commands = commands[:2+c.random.IntN(3)]
	}
	_, isRedis := c.api.(*redisAPI)
	for i := range commands {
		commands[i] = k.next(c.random, c.cfg.IDWindow/4)
		if commands[i].Op == command.Incr && isRedis && !c.cfg.PlainCounters {
			commands[i] = k.read()
		}
	}
	var unsettledAt time.Duration
	for _, o := range c.attempt(ctx, k.name, commands...) {
		switch {
		case o.Status == command.Done && o.Command.Op == command.StockGet:
			k.saw(o.Result.N - o.Result.Shortfall)
		case o.Status == command.Unknown && o.Command.Op.Writes() && !c.settle(ctx, o):
			unsettledAt = c.now()
		}
	}
	c.keys.give(k, len(commands), unsettledAt)
}

// load sends one stock-take for several keys, as an import does.
func (c *caller) load(ctx context.Context) {
	keys := c.keys.takeForLoad()
	if len(keys) == 0 {
		return
	}
	var rows []byte
	for _, k := range keys {
		rows = command.AppendLoadRow(rows, k.name, c.random.Int64N(300))
	}
	id := fmt.Sprint("load", c.loads.Add(1))
	o := c.attempt(ctx, keys[0].name, command.Command{Op: command.StockLoad, ID: id, Value: string(rows)})[0]
	settled := o.Status != command.Unknown || c.settle(ctx, o)
	for i, k := range keys {
		var unsettledAt time.Duration
		if o.Status == command.Unknown && (i > 0 || !settled) { // an answer need speak only of the first key
			unsettledAt = c.now()
		}
		c.keys.give(k, 1, unsettledAt)
	}
}

// settle retries a command with an id, for as long as that is sure to be remembered.
func (c *caller) settle(ctx context.Context, o check.Op) bool {
	for o.Command.ID != "" && c.now() < o.Call+c.cfg.IDWindow*2/3 && ctx.Err() == nil {
		if c.attempt(ctx, o.Key, o.Command)[0].Status == command.Done {
			return true
		}
		time.Sleep(retryPause)
	}
	return false
}

// insist retries a read until it is answered.
func (c *caller) insist(ctx context.Context, key string, read command.Command) (command.Result, error) {
	for ctx.Err() == nil {
		if o := c.attempt(ctx, key, read)[0]; o.Status == command.Done {
			return o.Result, nil
		}
		time.Sleep(retryPause)
	}
	return command.Result{}, fmt.Errorf("reading %q: %w", key, ctx.Err())
}

func (c *caller) readWide(ctx context.Context, scan bool) {
	select {
	case c.wide <- struct{}{}:
		defer func() { <-c.wide }()
	default:
		return
	}
	if scan {
		c.attempt(ctx, c.BusyKey(), command.Command{Op: command.Scan, End: End(c.cfg.Prefix), N: 1 + c.random.Int64N(20)})
		return
	}
	var ops []check.Op
	for _, k := range c.keys.some(4, valueKey, counterKey) {
		ops = append(ops, c.begin(k.name, k.read()))
	}
	if len(ops) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, shortTimeout)
	defer cancel()
	c.api.getMany(ctx, ops)
	for i := range ops {
		c.record(&ops[i])
	}
}

// attempt sends commands once, as a pipeline if there are several.
func (c *caller) attempt(ctx context.Context, key string, commands ...command.Command) []check.Op {
	timeout := shortTimeout
	if c.random.IntN(5) == 0 {
		timeout = longTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	ops, pipeline := make([]check.Op, len(commands)), c.pipelines.Add(1)
	for i := range ops {
		ops[i] = c.begin(key, commands[i])
		if len(ops) > 1 {
			ops[i].Pipeline = pipeline
		}
	}
	c.api.send(ctx, ops, c.record)
	return ops
}

func (c *caller) begin(key string, cmd command.Command) check.Op {
	return check.Op{
		Client: c.number, Key: key, Command: cmd, Status: command.Unknown, Call: c.now(), BeforeFormat12: !c.cfg.Format12,
	}
}

func (c *caller) record(o *check.Op) {
	o.Return = c.now()
	c.mu.Lock()
	defer c.mu.Unlock()
	if o.Command.Op == command.StockLoad {
		c.history = append(c.history, check.LoadOps(*o)...)
	} else {
		c.history = append(c.history, *o)
	}
}

// End returns the first key after all those with a prefix, whose last byte must not be 0xff.
func End(prefix string) string {
	end := []byte(prefix)
	end[len(end)-1]++
	return string(end)
}
