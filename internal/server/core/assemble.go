package core

import (
	"cmp"
	"time"

	"github.com/larchkv/larch/internal/base/chores"
	"github.com/larchkv/larch/internal/base/clustertime"
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/fence"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/cluster/leadership"
	"github.com/larchkv/larch/internal/cluster/loan"
	"github.com/larchkv/larch/internal/cluster/placement"
	"github.com/larchkv/larch/internal/cluster/readiness"
	"github.com/larchkv/larch/internal/cluster/rebalancer"
	"github.com/larchkv/larch/internal/cluster/ticker"
	"github.com/larchkv/larch/internal/cluster/upgrade"
	"github.com/larchkv/larch/internal/multiraft/admission"
	"github.com/larchkv/larch/internal/multiraft/host"
	"github.com/larchkv/larch/internal/network/liveness"
	"github.com/larchkv/larch/internal/network/pace"
	"github.com/larchkv/larch/internal/network/peer"
	"github.com/larchkv/larch/internal/routing/forward"
	"github.com/larchkv/larch/internal/routing/relay"
	"github.com/larchkv/larch/internal/routing/router"
	"github.com/larchkv/larch/internal/storage/datadir"
)

// assemble makes the parts of a member, each after those that it needs, and then starts them. The parts that receive
// messages register with the Mux as they are made, and the network delivers nothing until Config.OnMember.
func assemble(c *Core) (*Member, error) {
	cfg, s, rt := c.cfg, c.store, c.cfg.Runtime
	m := &Member{Identity: s.Identity(), Clock: clustertime.NewClock(rt), rt: rt}
	m.Ticks = ticks.NewHeard(ticks.Founding(cmp.Or(s.IDWindow(), cfg.Host.IDWindow)))
	m.Workers, m.Rounds = rt.MainPool("step", max(2, cfg.Host.Cores)), pace.NewNode(rt, m.Clock, cfg.Host.BusyRate)
	m.Relay = relay.New(relay.Config{
		Self: m.Node, Runtime: rt, Network: cfg.Connect(m.Identity, registry{m}), Mux: cfg.Mux, Addr: cfg.Addr,
		Registry: registry{m}, Removed: m.Removed,
	})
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
	m.Router = router.New(router.Config{
		Runtime: rt, Ticks: m.Ticks, Links: m.Links, Self: m.Node, Removed: func() bool { return m.Removed(m.Node) },
	})
	m.Ticker = ticker.New(ticker.Config{
		Runtime: rt, Ticks: m.Ticks, Router: m.Router, Leads: m.keepsTicks,
		Format: func() formats.Version { return m.Directory.Formats().Active },
	})
	m.Ticker.Learn(m.Directory.Record(ticker.RecordName))
	m.LearnHistoryWindow()
	m.Admission = admission.New(admission.Config{
		Runtime: rt, Cores: cfg.Host.Cores, MemoryBytes: cfg.Host.MemoryBytes, Main: m.Workers,
	})
	m.Carts = m.newCartDriver(cfg)
	m.Governor = leadership.New(leadership.Config{
		Runtime: rt, Liveness: m.Liveness, Processors: cfg.Processors, Observer: cfg.Observer, Logger: cfg.Logger,
	})
	if err := m.openHost(cfg, s, network); err != nil {
		return nil, err
	}
	m.warnOfWindow(cfg)
	m.warnOfRegion(cfg)
	m.Host.SetRoute(func(c *command.Call, timeout time.Duration) { m.Router.Start(c, timeout) })
	m.rebalancer = rebalancer.New(rebalancer.Config{
		Node: m.Node, Store: m.Store, Runtime: rt, Network: network, Mux: cfg.Mux,
		Liveness: m.Liveness, Directory: m.Directory, Host: m.Host, Observer: cfg.Observer, Logger: cfg.Logger,
		Governor: m.Governor, Processors: cfg.Processors, Tuning: cfg.Rebalancer,
	})
	m.Upgrader = upgrade.New(upgrade.Config{
		Runtime: rt, Labeller: c.labeller, Store: s, Directory: m.Directory, Host: m.Host,
		Observer: cfg.Observer, Logger: cfg.Logger,
	})
	m.Keeper = loan.NewKeeper(m.acceptsTicket, rt.Now)
	m.Keeper.Met = func(lender keyspace.NodeID) keyspace.Incarnation { return m.Liveness.Seen(lender).Incarnation }
	m.Readiness = readiness.Start(readiness.Config{
		Node: m.Node, Runtime: rt, Network: network, Mux: cfg.Mux, Liveness: m.Liveness, Replicas: m.Host.Replicas,
		Wanted: func() int { return m.Directory.Fleet().Replicas }, Warm: m.Host.PrepareToLead,
	})

	m.mender = m.newMender(cfg)
	m.Directory.OnChange(m.learn)
	m.learnOfMend()
	m.learnNodes()
	for _, d := range m.Directory.Ranges() {
		m.learnRange(d)
	}
	m.started = rt.Now()
	governed := leadership.Self{
		Shedding: m.Admission.Shedding, Commands: m.Host.Commands, Load: m.rebalancer.Load,
		Importing: func() bool { return m.Host.Chores().HasWholeNode(chores.Import) },
	}
	m.Liveness.Start(liveness.Self{
		Report: m.report, Vitals: func() liveness.Vitals { return m.vitals(&cfg, s) }, Syncing: s.Log.Stuck, Syncs: s.Syncs,
		IsAbroad: m.isAbroad, Ticked: func() { m.Governor.Look(governed) },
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
			ID: m.Node, Addr: cfg.Addr, Region: cfg.Region, Zone: cfg.Zone,
			Store: m.Store, Mount: cfg.location().Mount, Build: cfg.Build,
		},
		Runtime: m.rt, Network: network, Mux: cfg.Mux, Liveness: m.Liveness, Fence: m.fence, Files: s, Logger: cfg.Logger,
		Lineage: m.Lineage, History: s.History(), GivenUp: c.giveUp, Replaced: func(w directory.Welcome) { c.reopen(&w) },
		Moved: cfg.Moved, FolderFormat: s.Format, AwaitsAnswerFrom: m.AwaitsAnswerFrom,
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

// warnOfRegion tells an operator who has given the node a region that the cluster cannot record it yet.
func (m *Member) warnOfRegion(cfg Config) {
	if cfg.Region != "" && m.Directory.Established() && m.Directory.Formats().Active < formats.V11 {
		cfg.Logger.Warn("this node's --region takes effect after larch upgrade finalize", "region", cfg.Region)
	}
}

// openHost loads the replicas, and creates those that the bootstrap plan gives the node.
func (m *Member) openHost(cfg Config, s *datadir.Store, network peer.Network) (err error) {
	m.Host, err = host.Open(host.Config{
		Store: s, Runtime: m.rt, Workers: m.Workers, Clock: m.Clock, Network: network, Mux: cfg.Mux, Liveness: m.Liveness, Fence: m.fence,
		Observer: cfg.Observer, Logger: cfg.Logger, Tuning: cfg.Host, CPUTime: cfg.CPUTime,
		Slow: m.Governor.Slow, HasDeadLink: m.hasDeadLink, Uninformed: m.Directory.Uninformed,
		StoreOf: m.storeOf, Spared: m.spared, RangeOf: m.Directory.Range, Removed: m.Removed, Vouch: m.vouch,
		Compatriots: m.compatriots, Admission: m.Admission,
		HomeRank:  func(d *keyspace.Descriptor, id keyspace.NodeID) int { return m.Directory.Fleet().HomeRank(d, id) },
		IsPressed: func(id keyspace.NodeID) bool { return placement.IsPressed(m.Liveness.Get(id).Load) },
		Abreast:   m.Directory.Abreast, Replicated: func() bool { return m.Directory.Fleet().Replicas != 1 },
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

// local breaks a cycle in the assembly: the router needs its links, they need the host, and the host tells the router
// of its ranges.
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
