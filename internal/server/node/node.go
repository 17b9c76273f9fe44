// Package node runs one Larch process: a core.Core, with real sockets, disks and
// clocks below it and the APIs above.
//
// A node takes its ports before it touches its folder, so a start that is
// refused changes nothing. It never bootstraps a cluster by itself. It may be
// killed at any moment; a stop in good order only spares the clients a delay.
package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/larchkv/larch/internal/base/budget"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/network/pace"
	"github.com/larchkv/larch/internal/network/peer"
	"github.com/larchkv/larch/internal/network/transport"
	"github.com/larchkv/larch/internal/ops/adminclient"
	"github.com/larchkv/larch/internal/server/admin"
	"github.com/larchkv/larch/internal/server/clientapi"
	"github.com/larchkv/larch/internal/server/console"
	"github.com/larchkv/larch/internal/server/core"
	"github.com/larchkv/larch/internal/server/forecast"
	"github.com/larchkv/larch/internal/server/problem"
	"github.com/larchkv/larch/internal/server/reactor"
	"github.com/larchkv/larch/internal/server/resp"
	"github.com/larchkv/larch/internal/server/rpc"
	"github.com/larchkv/larch/internal/server/slowclient"
	"github.com/larchkv/larch/internal/storage/datadir"
	"github.com/larchkv/larch/internal/storage/diskturns"
	"github.com/larchkv/larch/internal/storage/room"
	"github.com/larchkv/larch/internal/sys/cpuload"
)

const (
	// drainPeriod is how long answers in flight have to go out once the leaderships are gone.
	drainPeriod = 300 * time.Millisecond
	// stopTimeout bounds a stop, which a stalled disk could otherwise hold up for ever. It begins once the
	// load balancers know, and allows for the longest drain of the clients.
	stopTimeout = 29 * time.Second
)

// node is all that runs on one opening of the data folder. A process that must open its folder again, as for larch
// recover, stops its node and makes another. Only the tenure passes from one to the next.
type node struct {
	cfg      Config
	runtime  *sched.System
	metrics  *metrics
	core     *core.Core
	disk     *diskturns.FS
	limits   limits
	budget   *budget.Budget
	problems problem.Watch
	ids      forecast.Forecaster
	security
	failpoints failpoints
	standBy    error // see core.Config
	tenure     *tenure

	listeners struct{ main, resp, http net.Listener }
	gates     gates
	port      *transport.Port
	grpc      *rpc.Server
	stalls    *slowclient.Watcher
	reactor   *reactor.Reactor
	serving   sync.WaitGroup // the reactor, until the listeners are closed
	redis     *resp.Server
	unproven  struct{ redis, port reactor.Unproven } // empty on a node without tokens
	http      *http.Server
	console   *console.Console

	// These are set when the node becomes a member, and may be read once api is not nil.
	network  *transport.Network
	linkPace atomic.Pointer[pace.Links] // nil until the node is a member
	api      atomic.Pointer[clientapi.Node]

	leaving atomic.Bool
	sought  atomic.Bool // --join has led to a cluster
	sample  sample

	balancers                 balancers
	redisDrained, grpcDrained chan struct{} // closed when that port owes no more replies
}

// run runs a node on one opening of its folder. For startAnew, see datadir.Config.
func run(parent context.Context, cfg Config, tenure *tenure, startAnew bool) error {
	limits, err := shareOut(openFileLimit(), cfg.Host.MemoryBytes)
	if err != nil {
		return err
	}
	if cfg.Certs == "" {
		limits.port.Spare = 0 // nothing would tell an operator from a client
	}
	ctx, end := context.WithCancelCause(parent)
	defer end(nil)
	n := &node{cfg: cfg, tenure: tenure, runtime: sched.NewSystem(), metrics: newMetrics(cfg.Version), limits: limits, budget: budget.New(cfg.Host.MemoryBytes - slackBytes)}
	if err := n.folder().CheckFormat(formats.ThisBuild); err != nil { // before a lent mark is asked for
		return err
	}
	if err := n.secure(); err != nil {
		return err
	}
	n.standBy = cmp.Or(tenure.standBy, n.findOriginal(ctx))
	if err := n.listen(); err != nil {
		return err
	}
	n.stalls = slowclient.NewWatcher(n.budget, slowclient.DefaultTimeout)
	n.reactor = reactor.New(n.stalls)
	defer n.reactor.Close()
	n.redis = resp.New(resp.Config{
		Gate: n.gate, TLS: n.apiTLS, Version: cfg.Version, PlainCounters: cfg.PlainCounters,
		MaxConnections: n.limits.redis, MakeRoom: n.unproven.redis.MakeRoom, Budget: n.budget,
		MaxAnswerBytes: maxAnswerBytes(cfg.Host.MemoryBytes), Callers: &n.metrics.callers,
	})
	if interrupted := n.reclaimMark(ctx); interrupted {
		n.closeListeners()
		return nil
	}
	if err := n.open(startAnew, end); err != nil {
		n.closeListeners()
		return err
	}
	tenure.replace = nil
	n.serve()
	var searching sync.WaitGroup
	searching.Go(func() { n.search(ctx) })
	searching.Go(func() { n.giveWay(ctx, end) })
	searching.Go(func() { n.reopenOnceReadable(ctx, end) })
	searching.Go(func() { n.reclaimAside(ctx) })
	err = n.join(ctx)
	if err != nil {
		end(err)
	}
	searching.Wait()
	if planned := parent.Err() != nil; planned {
		n.warnBalancers()
	}
	if stopErr := n.stop(parent.Err() != nil); stopErr != nil || parent.Err() != nil {
		return errors.Join(err, stopErr)
	}
	return cmp.Or(err, context.Cause(ctx))
}

func (n *node) listen() error {
	for i, l := range []*net.Listener{&n.listeners.main, &n.listeners.resp, &n.listeners.http} {
		d := n.cfg.listenAddrs()[i]
		var err error
		*l, err = net.Listen("tcp", d.addr)
		if err == nil {
			continue
		}
		n.closeListeners()
		if errors.Is(err, syscall.EADDRINUSE) {
			return fmt.Errorf("the address %s is already in use: stop the process that has it, or choose another with %s", d.addr, d.flag)
		}
		return fmt.Errorf("%w: choose an address of this machine with %s", err, d.flag)
	}
	n.listeners.main, n.listeners.resp = n.gates.wrap(n.listeners.main), n.gates.wrap(n.listeners.resp)
	n.port = transport.Split(n.listeners.main, n.limits.port)
	return nil
}

func (n *node) closeListeners() {
	for _, l := range []net.Listener{n.listeners.main, n.listeners.resp, n.listeners.http} {
		if l != nil {
			l.Close()
		}
	}
}

func (n *node) open(startAnew bool, end func(cause error)) (err error) {
	cfg, mux := &n.cfg, &peer.Mux{}
	if err := datadir.MakePrivate(cfg.Dir); err != nil {
		return err
	}
	n.disk = diskturns.New(n.failpoints.disk(cfg.disk()))
	n.core, err = core.Open(core.Config{
		Config: datadir.Config{
			FS: n.disk, Dir: cfg.Dir,
			Addr: cfg.Advertise, Marks: datadir.MachineMarks(cfg.MarksDir),
			Runtime: n.runtime, Observer: n.failpoints.observer(n.metrics), Logger: cfg.Logger, Fatal: n.fatal, StartAnew: startAnew,
			MemoryBytes: memoryBudget(cfg.Host.MemoryBytes).forStore(), BufferPool: cfg.BufferPool, SegmentBytes: cfg.SegmentBytes,
			OpenFiles: n.limits.tables, Anchor: datadir.MachineAnchor, Inodes: datadir.MachineInodes,
			Moved: cfg.Moved, Machine: datadir.ThisMachine(), Build: formats.ThisBuild,
		},
		Region: cfg.Region, Zone: cfg.Zone, Cluster: cfg.Cluster,
		Host: cfg.Host, Rebalancer: cfg.Rebalancer, Mux: mux, Budget: n.budget, CPUTime: cpuload.ProcessTime,
		Processors: watchProcessors(n.runtime),
		Locate:     datadir.MachineLocation,
		WallMillis: func() int64 { return time.Now().UnixMilli() },
		Connect: func(self datadir.Identity, nodes peer.Registry) peer.Network {
			n.network = transport.New(transport.Config{
				Cluster: self.Cluster, Node: self.Node, Advertise: cfg.Advertise, Address: nodes.Address, Past: nodes.Past, VetPast: nodes.VetPast,
				Mux: mux, Logger: cfg.Logger, Defer: n.deferLink, Join: n.runtime.Join, TLS: n.peerTLS, Budget: n.budget,
			})
			return n.network
		},
		Reopen: func(replace *directory.Welcome) { end(reopening{replace: replace}) }, Replace: n.tenure.replace,
		OnMember: n.becomeMember, StandBy: n.standBy,
	})
	return err
}

// fatal ends the process at once: after a failed sync, nothing more may be acknowledged.
//
// Some file systems report a want of space only at a sync. That cannot be tried again either, so the process gives way
// to a new one, which recovers as from a crash, and waits for room.
func (n *node) fatal(err error) {
	restarts := room.Lacking(err) && n.cfg.Restart != nil
	news := "stopping, since the store cannot go on; mend the cause, then start the node again"
	if restarts {
		news = "starting again, since the disk had no room for what was written"
	}
	n.cfg.Logger.Error(news, "dir", n.cfg.Dir, "error", err)
	if n.cfg.FlushLog != nil {
		n.cfg.FlushLog()
	}
	if restarts {
		n.cfg.Restart()
	}
	os.Exit(1)
}

func (n *node) becomeMember(m *core.Member) {
	if opening := n.core == nil; opening {
		n.gates.setFloor(m.Ticks.Reading().Now)
	}
	n.gates.follow(n.runtime, m)
	if n.tokens != nil {
		n.tokens.follow(n.runtime, m)
	}
	n.linkPace.Store(pace.NewLinks(pace.LinksConfig{
		Runtime: n.runtime, Clock: m.Clock, CPUShare: cpuload.NewMeter().ShareWithoutTenants,
		Nearest: m.Liveness.Nearest,
	}))
	n.network.Start(n.port)
	m.Rounds.Follow(cpuload.NewMeter().Share)
	m.Rounds.KeepTo(n.linkPace.Load())
	n.reactor.SetDoor(reactor.Door{Admission: m.Admission, UnderWay: m.Router.UnderWay, Count: m.Rounds.Count})
	n.reactor.Open(m.Workers, &m.Rounds.Ticker)
	n.redis.Open(resp.Node{
		Router: m.Router, Glance: m.Router.Glance, Cluster: m.Cluster,
		Ticks: m.Ticks.Reading, Addresses: func() []string { return n.redisAddresses(m) },
	})
	n.watchProblems(m)
	n.forecastIDs(m)
	n.metrics.registry.MustRegister(gauges{n, m})
	n.api.Store(&clientapi.Node{
		Cluster: m.Cluster, ID: m.Node, Host: m.Links, Runtime: n.runtime, Rounds: m.Rounds,
		Router: m.Router, Directory: m.Directory.Cache, Time: m.Time(), HasNews: m.HasNews, Format: m.Upgrader.Active,
	})
	n.cfg.Logger.Info("member of a cluster", "cluster", fmt.Sprintf("%x", m.Cluster), "node", m.Node)
}

// deferLink is transport.Config.Defer. The network takes messages before there is a member to pace it.
func (n *node) deferLink(link sched.Waker, idle time.Duration) {
	if links := n.linkPace.Load(); links != nil {
		links.Defer(link, idle)
	} else {
		link.Wake()
	}
}

// serve starts the APIs. Each server runs until stop closes it.
func (n *node) serve() {
	n.grpc = n.newGRPCServer()
	n.registerHealth()
	admin.Register(n.grpc, admin.Node{
		Core: n.core, Resp: n.advertised(n.listeners.resp), HTTP: n.advertised(n.listeners.http),
		Problems: &n.problems, IDs: &n.ids, Version: n.cfg.Version,
		Began: n.tenure.began, MovedFrom: n.tenure.movedFrom, MayFound: n.mayFound,
		Ready: func() bool { return n.unready() == nil }, Traffic: console.NewMeter(n.runtime, n.metrics.latencies).Report,
		Tokens: n.tokens.report,
	})
	n.console = console.New(console.Config{
		Member: n.core.Member, Connect: func() *adminclient.Client { return n.adminClient(n.cfg.Advertise) }, Version: n.cfg.Version,
	})
	n.http = n.newHTTPServer()
	streams := &clientapi.Streams{
		Node: n.api.Load, TLS: n.apiTLS, Authorize: n.streamGuard(), Budget: n.budget, Callers: &n.metrics.callers,
	}
	serve := func(l net.Listener, unproven *reactor.Unproven, accept func(*reactor.Conn) reactor.Protocol) {
		if n.gate != nil {
			accept = unproven.Track(accept)
		}
		n.serving.Go(func() { n.reactor.Serve(l, accept) })
	}
	n.port.OnFull(n.unproven.port.MakeRoom)
	serve(n.port.Streams(), &n.unproven.port, streams.Accept)
	n.redisDrained, n.grpcDrained = make(chan struct{}), make(chan struct{})
	serve(drainingListener{n.listeners.resp, n.redisDrained}, &n.unproven.redis, n.redis.Accept)
	serve(drainingListener{n.port.GRPC(), n.grpcDrained}, &n.unproven.port, n.grpc.Accept)
	go n.serveHTTP()
	n.cfg.Logger.Info("started", "version", n.cfg.Version, "dir", n.cfg.Dir, "listen", n.cfg.Listen,
		"resp", n.cfg.Resp, "http", n.cfg.HTTP, "tls", n.ring != nil, "cores", n.cfg.Host.Cores, "memory_mib", n.cfg.Host.MemoryBytes>>20,
		"max_redis_connections", n.limits.redis, "max_grpc_connections", n.limits.port.Clients)
}

// advertised returns where others can reach a listener.
func (n *node) advertised(l net.Listener) string {
	addr := l.Addr().(*net.TCPAddr)
	if !addr.IP.IsUnspecified() {
		return addr.String()
	}
	host, _, _ := net.SplitHostPort(n.cfg.Advertise)
	return net.JoinHostPort(host, fmt.Sprint(addr.Port))
}

// redisAddresses returns where the Redis ports of the cluster's nodes are, if each is as far from its node's main port
// as this node's is. Nodes do not tell each other. A wrong one only makes a client ask for the cluster's id.
func (n *node) redisAddresses(m *core.Member) (addrs []string) {
	offset := n.listeners.resp.Addr().(*net.TCPAddr).Port - n.listeners.main.Addr().(*net.TCPAddr).Port
	for _, other := range m.Directory.Fleet().Nodes {
		host, port, _ := net.SplitHostPort(other.Addr)
		if number, err := strconv.Atoi(port); err == nil {
			addrs = append(addrs, net.JoinHostPort(host, strconv.Itoa(number+offset)))
		}
	}
	return addrs
}

// unready says why the node should be sent no commands, and no other node be restarted yet, if that is so.
func (n *node) unready() error {
	m := n.core.Member()
	switch {
	case n.api.Load() == nil:
		return n.core.Absence()
	case n.leaving.Load():
		return errors.New("this node is shutting down")
	case m == nil || !m.Ready() || m.HasNews() && !n.gates.following.Load():
		return errors.New("this node has not yet heard from its cluster's directory")
	case m.Removed(m.Node):
		return directory.ErrRemoved
	}
	return m.Readiness.Obstacle()
}

// stop ends a run. Unless the process is exiting, the machine stays up and so keeps the mark.
func (n *node) stop(exiting bool) error {
	n.leaving.Store(true)
	stopped := make(chan error, 1)
	go func() {
		n.transferLeaderships()
		var loan *datadir.Loan
		if exiting {
			loan = n.findKeepers()
		}
		n.closeAPIs()
		n.runtime.Stop()
		stopped <- n.closeStore(loan)
	}()
	select {
	case err := <-stopped:
		n.cfg.Logger.Info("stopped")
		return err
	case <-time.After(stopTimeout):
		return fmt.Errorf("the node did not stop within %v: check its disk; the next start will recover", stopTimeout)
	}
}

func (n *node) transferLeaderships() {
	if m := n.core.Member(); m != nil {
		var left sync.WaitGroup
		left.Add(1)
		m.Leave(left.Done)
		left.Wait()
		time.Sleep(drainPeriod)
	}
}

func (n *node) closeAPIs() {
	n.drainClients()
	n.http.Close()
	n.console.Close()
	n.closeListeners()
	n.serving.Wait()
	if n.api.Load() != nil {
		n.network.Close()
	}
}
