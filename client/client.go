// Package client is the Go client for Larch.
//
// A Client sends each command straight to the node that leads its key, packs
// concurrent commands into shared frames, and retries through splits, elections
// and dead nodes. Its retries never apply a command twice. One Client serves a
// whole program: all its methods are safe for concurrent use. A program that makes
// more than about 500,000 blocking calls a second should spread them over several.
//
// While the nodes are busy, a Client holds commands for a few milliseconds, so that they share a packet.
// Otherwise it sends at once.
//
// A call ends as soon as its context's deadline passes. If the context is cancelled instead, and many calls
// are under way, the call may wait another 25 ms for its answer.
//
// Commands that overlap in time may take effect in any order.
//
// # Errors
//
// Every error is of one of these kinds, told apart with errors.Is:
//
//   - [ErrRefused], and a particular one such as [ErrInsufficient]: the answer is no.
//   - [ErrTryAgain]: not applied, and never will be. Retry when you like.
//   - [ErrUnknown]: a write may have been applied. Retry with the same id.
//   - [ErrStale]: a write may have been applied, and Larch can no longer tell. Do not retry.
//   - [ErrInvalid], [ErrUnauthenticated], [ErrForbidden], [ErrClosed]: mend the program.
//
// That holds too when a context ends: the error says whether the command can
// have been applied, besides matching the context's own.
package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/base/clustertime"
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/network/pace"
	"github.com/larchkv/larch/internal/network/watchdog"
	"github.com/larchkv/larch/internal/routing/call"
	"github.com/larchkv/larch/internal/routing/router"
	"github.com/larchkv/larch/internal/routing/seeds"
)

// DefaultTimeout is how long a command is retried if nothing says otherwise.
const DefaultTimeout = 10 * time.Second

// Option adjusts a Client.
type Option func(*options)

type options struct {
	tls           *tls.Config
	token         string
	clusterID     string
	timeout       time.Duration
	timeoutGiven  bool // by WithTimeout
	maxPending    int
	addressMap    func(string) string
	routerRuntime sched.Runtime // if set, the router waits by its clock
}

// WithTLS encrypts every connection. Without it they are in the clear, as a node on loopback expects.
// Use it, and WithToken, if the nodes have certificates. It cost them nothing that could be measured: see journal/security.md.
func WithTLS(config *tls.Config) Option { return func(o *options) { o.tls = config } }

// WithToken presents a token to every node. Space around it, such as the end of a file's line, is ignored.
func WithToken(token string) Option { return func(o *options) { o.token = strings.TrimSpace(token) } }

// WithClusterID names the cluster, as `larch status` does. Addresses that belong to another are then passed over.
// It is off since only the caller can know the id: use it wherever there is a second cluster. There is no gain to measure. See journal/identity.md.
func WithClusterID(id string) Option { return func(o *options) { o.clusterID = id } }

// WithTimeout sets how long to keep trying when there is no context, or it has no deadline.
func WithTimeout(d time.Duration) Option {
	return func(o *options) { o.timeout, o.timeoutGiven = min(d, maxTimeout), true }
}

// WithMaxPending bounds the commands that await an answer, by default 262,144.
// Any more fail at once with ErrTryAgain.
func WithMaxPending(n int) Option { return func(o *options) { o.maxPending = n } }

// WithAddressMap has the Client connect to translate(addr) wherever it would connect to addr. Use it where the nodes
// cannot be reached at the addresses that they advertise, as through forwarded ports. Certificates are still checked
// against addr. It has no effect on speed. See journal/distance.md.
func WithAddressMap(translate func(addr string) string) Option {
	return func(o *options) { o.addressMap = translate }
}

// Client is a connection to a cluster.
type Client struct {
	options
	seeds    []string
	cluster  uint64 // set by Dial
	runtime  *sched.System
	rounds   *pace.Client
	time     call.Time
	router   *router.Router
	watchdog *watchdog.Watchdog
	links    links

	ctx     context.Context // ends at Close
	cancel  context.CancelFunc
	running sync.WaitGroup
	refresh chan struct{} // asks for the topology ahead of time

	submitting atomic.Int64 // calls of GoAll that have yet to return
}

// Dial finds a cluster through any of its nodes, given as host:port. It keeps trying
// until ctx or the timeout ends. Connections for commands are opened when one needs them.
//
// Without WithClusterID it asks all the addresses, and fails with ErrOtherCluster if they disagree. It believes
// a cluster only if most of them are its nodes', alive or not. The Client then keeps to that cluster for good.
func Dial(ctx context.Context, addrs []string, opts ...Option) (*Client, error) {
	if len(addrs) == 0 {
		return nil, errors.New("larch: give the address of at least one node")
	}
	c := &Client{options: options{timeout: DefaultTimeout}, seeds: append([]string(nil), addrs...)}
	c.addressMap = func(addr string) string { return addr }
	for _, opt := range opts {
		opt(&c.options)
	}
	wanted, err := seeds.ParseCluster(c.clusterID)
	if err != nil {
		return nil, fmt.Errorf("larch: %w", err)
	}
	c.cluster = wanted
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.refresh = make(chan struct{}, 1)
	c.runtime = sched.NewSystem()
	c.time = call.Time{Clock: clustertime.NewClock(c.runtime), Ticks: new(ticks.Heard)}
	c.rounds = pace.NewClient(c.runtime, c.time.Clock)
	c.links.client, c.watchdog = c, watchdog.New(watchPeriod)
	c.router = router.New(router.Config{
		Runtime: cmp.Or[sched.Runtime](c.routerRuntime, c.runtime),
		Ticks:   c.time.Ticks, Links: &c.links, Timeout: c.timeout, MaxCalls: c.maxPending,
	})

	// No command exists before this succeeds, so none is stamped before a tick has been heard.
	t := &topology{client: c}
	if err := t.first(ctx); err != nil {
		c.Close()
		return nil, err
	}
	c.running.Go(t.follow)
	return c, nil
}

// IDWindow returns the least time for which the cluster remembers an id after it settles.
func (c *Client) IDWindow() time.Duration { return c.time.Ticks.Reading().Window }

// Close ends the commands that are under way, with ErrUnknown or ErrClosed, and
// closes all connections. It must not be called from a callback.
func (c *Client) Close() error {
	c.links.close()
	c.router.Close()
	c.running.Wait()
	c.runtime.Stop()
	return nil
}

// Do runs op and waits for its answer.
func (c *Client) Do(ctx context.Context, op Op) (res Result, err error) {
	err = c.await(ctx, newPending(&op), &res)
	return res, err
}

// Go starts op and returns at once. Unless it fails it costs no goroutine and no timer, so
// one caller can keep hundreds of thousands of commands under way.
//
// done is called once, within about the Client's timeout, on any goroutine and
// perhaps before Go returns. Other answers wait for it, so it must not block.
// It may call Go, even to retry at once what was refused. It may be nil.
func (c *Client) Go(op Op, done func(Result, error)) {
	c.GoAll([]Op{op}, func(_ int, res Result, err error) {
		if done != nil {
			done(res, err)
		}
	})
}

// GoAll is Go for many ops at once, which is cheaper still. done is called for
// each, with its place in ops. The slice is not kept, and the ops are
// independent: they take effect in any order.
func (c *Client) GoAll(ops []Op, done func(i int, res Result, err error)) {
	if done == nil {
		done = func(int, Result, error) {}
	}
	c.submitting.Add(1)
	defer c.submitting.Add(-1)
	var batch [128]*command.Call
	calls := batch[:0]
	for i := range ops {
		p := newPending(&ops[i])
		p.client, p.done, p.Tag = c, done, uint64(i)
		calls = append(calls, &p.Call)
		if len(calls) == len(batch) || i == len(ops)-1 {
			c.router.Submit(calls)
			calls = calls[:0]
		}
	}
}

// insist is Do, for a command that waits out an overload.
func (c *Client) insist(ctx context.Context, op Op) (res Result, err error) {
	p := newPending(&op)
	p.WaitOnOverload = true
	err = c.await(ctx, p, &res)
	return res, err
}
