package core

import (
	"cmp"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/base/clustertime"
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/fence"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/cluster/loan"
	"github.com/larchkv/larch/internal/cluster/placement"
	"github.com/larchkv/larch/internal/cluster/readiness"
	"github.com/larchkv/larch/internal/cluster/rebalancer"
	"github.com/larchkv/larch/internal/cluster/ticker"
	"github.com/larchkv/larch/internal/cluster/upgrade"
	"github.com/larchkv/larch/internal/multiraft/host"
	"github.com/larchkv/larch/internal/network/liveness"
	"github.com/larchkv/larch/internal/network/pace"
	"github.com/larchkv/larch/internal/network/peer"
	"github.com/larchkv/larch/internal/routing/call"
	"github.com/larchkv/larch/internal/routing/cartdriver"
	"github.com/larchkv/larch/internal/routing/forward"
	"github.com/larchkv/larch/internal/routing/relay"
	"github.com/larchkv/larch/internal/routing/router"
	"github.com/larchkv/larch/internal/storage/datadir"
)

const (
	// clockTimeout is how long a starting node waits to hear the latest tick before it calls itself ready anyway.
	clockTimeout = 2 * time.Second
	// notableSilence is longer than a neighbour's restart takes.
	notableSilence = 3 * time.Second
)

// Member is a node that is part of a cluster. Its methods never block.
type Member struct {
	datadir.Identity
	Clock     *clustertime.Clock
	Workers   sched.Pool     // read streams and step ranges
	Rounds    *pace.Node     // paces its rounds
	Ticks     *ticks.Heard   // the latest tick, and with it the id window
	Ticker    *ticker.Ticker // reads and changes those in the directory
	Liveness  *liveness.Tracker
	Host      *host.Host
	Directory *directory.Directory
	Readiness *readiness.Probe
	Upgrader  *upgrade.Upgrader
	Carts     *cartdriver.Driver
	Keeper    *loan.Keeper   // has the marks that other nodes have lent to this one
	Router    *router.Router // runs calls wherever their ranges are led
	Links     *forward.Links // carries them there
	Relay     *relay.Network // takes every message round dead links

	rt         sched.Runtime
	started    time.Duration
	hasNews    atomic.Bool
	history    atomic.Int64 // the history window, which every entry asks for
	fence      *fence.Fence
	rebalancer *rebalancer.Rebalancer

	mu     sync.Mutex
	routed *directory.Fleet // whose nodes the router has
}

func assemble(c *Core) (*Member, error) {
	cfg, s, rt := c.cfg, c.store, c.cfg.Runtime
	m := &Member{Identity: s.Identity(), Clock: clustertime.NewClock(rt), rt: rt}
	m.Ticks = ticks.NewHeard(ticks.Founding(cmp.Or(s.IDWindow(), cfg.Host.IDWindow)))
	m.Workers, m.Rounds = rt.MainPool("step", max(2, cfg.Host.Cores)), pace.NewNode(rt, m.Clock, cfg.Host.BusyRate)
	m.Relay = relay.New(relay.Config{Self: m.Node, Runtime: rt, Network: cfg.Connect(m.Identity, registry{m}), Mux: cfg.Mux, Addr: cfg.Addr, Registry: registry{m}})
	network := m.Relay
	m.fence = fence.New(fence.Config{
		Runtime: rt, Node: m.Node, Incarnation: m.Store.Incarnation, Known: s.Incarnations(), Save: s.SaveIncarnations,
	})
	m.Liveness = liveness.New(liveness.Config{Runtime: rt, Clock: m.Clock, Ticks: m.Ticks, Network: network, Mux: &m.Relay.Mux, Fence: m.fence, Tuning: cfg.Host.Outliers})
	m.Relay.Follow(m.Liveness)
	m.Liveness.OnChange(m.logSilences(cfg.Logger))
	if err := m.openDirectory(c, network); err != nil {
		return nil, err
	}
	m.Links = forward.New(forward.Config{
		Self: m.Node, Runtime: rt, Workers: m.Workers, Rounds: m.Rounds, Time: m.Time(), Budget: cfg.Budget,
		Network: m.Relay, Mux: &m.Relay.Mux, Host: local{m}, Locate: local{m}.locate, Router: local{m}.route,
		Removed: m.Removed, Vouch: m.vouch,
	})
	m.Router = router.New(router.Config{Runtime: rt, Ticks: m.Ticks, Links: m.Links})
	m.Ticker = ticker.New(ticker.Config{Runtime: rt, Ticks: m.Ticks, Router: m.Router, Leads: m.leadsDirectory})
	m.Ticker.Learn(m.Directory.Record(ticker.RecordName))
	m.learnHistoryWindow()
	m.Carts = m.newCartDriver(cfg)
	if err := m.openHost(cfg, s, network); err != nil {
		return nil, err
	}
	m.warnOfWindow(cfg)
	m.Router.SetAdmission(m.Host.Admission())
	m.rebalancer = rebalancer.New(rebalancer.Config{
		Node: m.Node, Store: m.Store, Runtime: rt, Network: network, Mux: cfg.Mux,
		Liveness: m.Liveness, Directory: m.Directory, Host: m.Host, Logger: cfg.Logger, Tuning: cfg.Rebalancer,
	})
	m.Upgrader = upgrade.New(upgrade.Config{
		Runtime: rt, Labeller: c.labeller, Store: s, Directory: m.Directory, Host: m.Host,
		Observer: cfg.Observer, Logger: cfg.Logger,
	})
	m.Keeper = loan.NewKeeper(m.acceptsTicket)
	m.Readiness = readiness.Start(readiness.Config{
		Node: m.Node, Runtime: rt, Network: network, Mux: cfg.Mux, Liveness: m.Liveness, Replicas: m.Host.Replicas,
		Wanted: func() int { return m.Directory.Fleet().Replicas },
	})

	m.Directory.OnChange(m.learn)
	m.learnNodes()
	for _, d := range m.Directory.Ranges() {
		m.learnRange(d)
	}
	m.started = rt.Now()
	m.Liveness.Start(liveness.Self{
		Report: m.report, Vitals: m.Host.Vitals, Syncing: s.Log.Stuck, Syncs: s.Syncs,
	})
	m.Directory.Start(m.Router)
	m.Upgrader.Start()
	m.rebalancer.Start()
	m.Ticker.Start()
	return m, nil
}

func (m *Member) openDirectory(c *Core, network peer.Network) (err error) {
	cfg, s := c.cfg, c.store
	m.Directory, err = directory.Open(directory.Config{
		Cluster: m.Cluster, Self: directory.Node{
			ID: m.Node, Addr: cfg.Addr, Zone: cfg.Zone, Store: m.Store, Mount: cfg.location().Mount, Build: cfg.Build,
		},
		Runtime: m.rt, Network: network, Mux: cfg.Mux, Liveness: m.Liveness, Fence: m.fence, Files: s, Logger: cfg.Logger,
		Lineage: m.Lineage, History: s.History(), GivenUp: c.giveUp, Replaced: func(w directory.Welcome) { c.reopen(&w) },
		Moved: cfg.Moved, FolderFormat: s.Format,
	})
	if err != nil || !m.Directory.Established() { // a folder that has lost its cache knows of no version
		return err
	}
	return cfg.Build.Check("the cluster", m.Directory.Formats().Active)
}

// warnOfWindow tells an operator who has given the node an id window that the cluster has another.
func (m *Member) warnOfWindow(cfg Config) {
	given, window := cfg.Host.IDWindow, m.Ticks.Reading().Window
	if given != window && given != ticks.DefaultWindow {
		cfg.Logger.Warn("ignoring this node's --id-window: change the cluster's with larch config set id-window",
			"flag", given, "id_window", window)
	}
}

// openHost loads the replicas, and creates those that the bootstrap plan gives the node.
func (m *Member) openHost(cfg Config, s *datadir.Store, network peer.Network) (err error) {
	m.Host, err = host.Open(host.Config{
		Store: s, Runtime: m.rt, Workers: m.Workers, Clock: m.Clock, Network: network, Mux: cfg.Mux, Liveness: m.Liveness, Fence: m.fence,
		Observer: cfg.Observer, Logger: cfg.Logger, Tuning: cfg.Host, CPUTime: cfg.CPUTime, HasDeadLink: m.Relay.HasDeadLink, Uninformed: m.Directory.Uninformed,
		StoreOf: m.storeOf, Spared: m.spared, RangeOf: m.Directory.Range, Removed: m.Removed, Vouch: m.vouch,
		Abreast: m.Directory.Abreast, Replicated: func() bool { return m.Directory.Fleet().Replicas != 1 },
		RangeBefore: m.Directory.RangeBefore, OnRange: m.Router.Learn, OnRecords: m.Directory.Apply,
		Ticks: m.Ticks, ReadTicks: m.Ticker.Read, Carts: m.Carts, Build: cfg.Build,
		HistoryWindow: func() time.Duration { return time.Duration(m.history.Load()) }, WallMillis: cfg.WallMillis,
	})
	if err != nil {
		return err
	}
	for _, d := range m.Directory.InitialRanges() {
		if err := m.Host.Bootstrap(d, m.Directory.FoundingFormat()); err != nil {
			return err
		}
	}
	return nil
}

// local breaks a cycle in the assembly: the router needs its links, they need the host, and the host tells the router of its ranges.
type local struct{ *Member }

func (l local) Submit(calls []*command.Call) { l.Host.Submit(calls) }

func (l local) route(calls []*command.Call) { l.Router.Submit(calls) }

func (l local) locate(q *command.Request) *keyspace.Descriptor { return l.Router.Locate(q) }

// registry is a peer.Registry. The network is made before the directory that it asks.
type registry struct{ *Member }

func (r registry) Address(id keyspace.NodeID) string { return r.address(id) }

func (r registry) Past(to keyspace.NodeID) []byte { return r.Directory.PastFor(to).Append(nil) }

func (r registry) VetPast(from keyspace.NodeID, past []byte) error {
	p, err := directory.DecodePast(past)
	if err != nil {
		return err
	}
	return r.Directory.Dialled(from, p)
}

func (m *Member) learn(records []command.Record) {
	m.learnNodes()
	m.learnHistoryWindow()
	for _, rec := range records {
		m.Ticker.Learn(rec)
		if d, ok := directory.ParseRange(rec); ok {
			m.learnRange(d)
		}
	}
}

func (m *Member) learnHistoryWindow() {
	m.mu.Lock() // or an earlier reading could be stored last
	defer m.mu.Unlock()
	window, _ := m.Directory.HistoryWindow()
	m.history.Store(int64(window))
}

func (m *Member) learnRange(d *keyspace.Descriptor) {
	m.Router.Learn(d)
	m.Host.Learn(d)
}

func (m *Member) learnNodes() {
	m.mu.Lock()
	defer m.mu.Unlock()
	fleet := m.Directory.Fleet()
	if fleet == m.routed {
		return
	}
	m.routed = fleet
	var ids []keyspace.NodeID
	for _, n := range fleet.Nodes {
		if n.State != directory.Removed {
			ids = append(ids, n.ID)
		}
	}
	m.Router.SetNodes(ids)
}

// address is known of a removed node too, which may be the one that is waiting to hear of its removal.
func (m *Member) address(id keyspace.NodeID) string {
	n, _ := m.Directory.Fleet().Node(id)
	return n.Addr
}

// Removed reports whether a node is known to have left the cluster.
func (m *Member) Removed(id keyspace.NodeID) bool {
	n, _ := m.Directory.Fleet().Node(id)
	return n.State == directory.Removed
}

// vouch is this node's word as the second on a token: Done, Unauthenticated if it is revoked, or Unavailable if the node cannot say.
func (m *Member) vouch(c command.Credential) command.Status {
	switch {
	case !c.Given():
	case !m.Directory.Informed(): // first, so that a record from before is never believed
		return command.Unavailable
	case m.Directory.Record(c.Record).Epoch > c.Epoch:
		return command.Unauthenticated
	}
	return command.Done
}

// belongs reports whether a node is in the cluster, as far as we know.
func (m *Member) belongs(id keyspace.NodeID) bool {
	n, known := m.Directory.Fleet().Node(id)
	return known && n.State != directory.Removed
}

// spared matters only if a replica is a range's only one. Among several, a learner must take its snapshot to answer those that recover.
func (m *Member) spared() bool {
	fleet := m.Directory.Fleet()
	return fleet.Replicas == 1 && placement.Spares(fleet, m.Node)
}

func (m *Member) storeOf(id keyspace.NodeID) keyspace.StoreID {
	n, _ := m.Directory.Fleet().Node(id)
	return n.Store
}

// logSilences returns a listener that writes one line when a neighbour stays silent, and one when it is back.
func (m *Member) logSilences(logger *slog.Logger) func(keyspace.NodeID) {
	var logged sync.Map
	return func(id keyspace.NodeID) {
		was := m.Liveness.Get(id)
		if was.Live {
			if _, ok := logged.LoadAndDelete(id); ok {
				logger.Info("back in touch with a node", "peer", id)
			}
			return
		}
		m.rt.After(notableSilence, func() {
			if is := m.Liveness.Get(id); !is.Live && is.Since == was.Since && m.belongs(id) {
				logged.Store(id, true)
				logger.Warn("lost touch with a node", "peer", id, "addr", m.address(id))
			}
		})
	}
}

func (m *Member) report() liveness.Report {
	state := m.Host.Health()
	state.Rehearsed = formats.Rehearsing && m.Upgrader.Active() >= formats.Rehearsal
	return liveness.Report{Store: m.Store, State: state, Directory: m.Directory.Version(), Load: m.rebalancer.Load()}
}

// Ready reports whether the node can route commands: it has a map of a cluster
// that has worked, and has heard the tick with which to stamp them, or has nobody to hear it from.
func (m *Member) Ready() bool {
	return (m.HasNews() || m.rt.Now()-m.started > clockTimeout) && m.Directory.Established()
}

// HasNews reports whether there has been a reason, since the start, to believe that the
// node's tick is recent: a neighbour's heartbeat, or a range that it can lead by itself.
func (m *Member) HasNews() bool {
	if m.hasNews.Load() {
		return true
	}
	alone := len(m.Directory.Fleet().Nodes) == 1 || m.Host.Stats().Leaders > 0
	heard := alone && m.Directory.Abreast(true) // a clone that is about to be turned away must not draw the clients
	for _, n := range m.Liveness.All() {
		heard = heard || n.Boot != 0
	}
	if heard {
		m.hasNews.Store(true)
	}
	return heard
}

// Time returns what the node tells those whose calls it serves.
func (m *Member) Time() call.Time {
	return call.Time{Boot: m.Liveness.Boot(), Clock: m.Clock, Ticks: m.Ticks}
}

func (m *Member) leadsDirectory() bool { return m.Host.Leads(keyspace.DirectoryRange) }

// Silent returns the neighbours that this node cannot hear, in order. They may be down, or it and they may have lost each other's addresses.
func (m *Member) Silent() (nodes []keyspace.NodeID) {
	for id, n := range m.Liveness.All() {
		if (!n.Live || n.Boot == 0) && m.belongs(id) {
			nodes = append(nodes, id)
		}
	}
	slices.Sort(nodes)
	return nodes
}

// CutOff reports whether this node and the neighbours that it hears are no majority among them all.
// Those that the cluster has given up do not count.
func (m *Member) CutOff() bool {
	heard := 0
	for id, n := range m.Liveness.All() {
		if n.Live && n.Boot != 0 && m.belongs(id) {
			heard++
		}
	}
	awaited := slices.DeleteFunc(m.Silent(), func(id keyspace.NodeID) bool {
		n, _ := m.Directory.Fleet().Node(id)
		return n.Gone
	})
	return len(awaited) > heard
}

// Split divides the range that holds key, if it is led here; see host.Host.Split.
func (m *Member) Split(key string, done func(error)) {
	m.Directory.NewRangeID(func(child keyspace.RangeID, err error) {
		if err != nil {
			done(err)
			return
		}
		m.Host.Split(key, child, false, done)
	})
}

// Merge removes the boundary at key, if the range that ends there is led here; see rebalancer.Rebalancer.Merge.
func (m *Member) Merge(key string, done func(error)) { m.rebalancer.Merge(key, done) }

// SetState records an operator's wish that any node be drained, removed or active again.
func (m *Member) SetState(node keyspace.NodeID, state directory.State, done func(error)) {
	m.SetStateIf(directory.Guard{}, node, state, done)
}

// SetStateIf is SetState under a guard.
func (m *Member) SetStateIf(guard directory.Guard, node keyspace.NodeID, state directory.State, done func(error)) {
	// A stale cache could show the node in that state already, and nothing would be written.
	m.Directory.CatchUp(func(err error) {
		if err != nil {
			done(err)
			return
		}
		m.Directory.UpdateNodeIf(guard, node, func(n *directory.Node) { n.State = state }, done)
	})
}

// Leave transfers the node's leaderships, ahead of a shutdown.
func (m *Member) Leave(done func()) { m.Host.Leave(done) }
