package engine

import (
	"github.com/larchkv/larch/internal/command"
	"github.com/larchkv/larch/internal/directory"
	"github.com/larchkv/larch/internal/keyspace"
	"github.com/larchkv/larch/internal/liveness"
	"github.com/larchkv/larch/internal/multiraft"
	"github.com/larchkv/larch/internal/sched"
	"github.com/larchkv/larch/internal/store"
)

// Member is a node that is part of a cluster. Its methods never block.
type Member struct {
	store.Identity
	Clock     *sched.ClusterClock
	Liveness  *liveness.Tracker
	Host      *multiraft.Host
	Directory *directory.Directory
	// Router runs calls wherever their ranges are led.
	Router command.Submitter
}

func assemble(cfg Config, s *store.Store) (*Member, error) {
	m := &Member{Identity: s.Identity(), Clock: sched.NewClusterClock(cfg.Runtime)}
	network := cfg.Connect(m.Identity, m.address)
	m.Liveness = liveness.New(liveness.Config{Runtime: cfg.Runtime, Clock: m.Clock, Network: network, Mux: cfg.Mux})
	var err error
	m.Directory, err = directory.Open(directory.Config{
		Cluster: m.Cluster, Self: directory.Node{ID: m.Node, Addr: cfg.Addr, Zone: cfg.Zone, Store: m.Store},
		Runtime: cfg.Runtime, Network: network, Mux: cfg.Mux, Liveness: m.Liveness, Files: s, Logger: cfg.Logger,
	})
	if err != nil {
		return nil, err
	}
	m.Host, err = multiraft.Open(multiraft.Config{
		Store: s, Runtime: cfg.Runtime, Clock: m.Clock, Network: network, Mux: cfg.Mux, Liveness: m.Liveness,
		Observer: cfg.Observer, Logger: cfg.Logger, Tuning: cfg.Host,
		OnRange: func(*keyspace.Descriptor) {}, OnRecords: m.Directory.Apply,
	})
	if err != nil {
		return nil, err
	}
	m.Router = m.Host
	m.Liveness.Start(m.report)
	m.Directory.Start(m.Router)
	return m, nil
}

func (m *Member) address(id keyspace.NodeID) string {
	n, _ := m.Directory.Fleet().Node(id)
	return n.Addr
}

func (m *Member) report() liveness.Report {
	health := m.Host.Health()
	return liveness.Report{
		Store: m.Store, Stalled: health.Stalled, Leaving: health.Leaving, Full: health.Full,
		Directory: m.Directory.Version(),
	}
}

// Ready reports whether the node has a map of a working cluster, and so can route commands.
func (m *Member) Ready() bool { return m.Directory.Established() }

// Split divides the range that holds key, if it is led here; see multiraft.Host.Split.
func (m *Member) Split(key string, done func(error)) {
	m.Directory.NewRangeID(func(child keyspace.RangeID, err error) {
		if err != nil {
			done(err)
			return
		}
		m.Host.Split(key, child, done)
	})
}

// SetState records an operator's wish that any node be drained, removed or active again.
func (m *Member) SetState(node keyspace.NodeID, state directory.State, done func(error)) {
	m.Directory.UpdateNode(node, func(n *directory.Node) { n.State = state }, done)
}

// Leave hands over the node's leaderships, ahead of a shutdown.
func (m *Member) Leave(done func()) { m.Host.Leave(done) }
