// Package core assembles the deterministic part of a node: everything between
// the APIs and the sockets. A server gives it real clocks, disks and
// connections; the simulator gives it its own.
//
// A Core starts as no more than an open data folder. It becomes a Member once: when a
// cluster is bootstrapped on it, when it joins one, or on opening a folder that has done
// either. Before that it sends nothing, and no message may be delivered to it.
package core

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/base/budget"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/cluster/rebalancer"
	"github.com/larchkv/larch/internal/multiraft/host"
	"github.com/larchkv/larch/internal/network/peer"
	"github.com/larchkv/larch/internal/statemachine/format8"
	"github.com/larchkv/larch/internal/storage/datadir"
)

// Config is what a Core needs.
type Config struct {
	// Config has the disk, and the Addr, Runtime, Observer and Logger of the whole node.
	datadir.Config
	Zone    string
	Cluster uint64 // if not zero, the only one that the node may belong to

	Host       host.Tuning
	Rebalancer rebalancer.Tuning

	CPUTime func() time.Duration // that the process has used; nil if that is not known

	Budget *budget.Budget // which the APIs share; nil means that of an ample node
	Mux    *peer.Mux
	// Connect returns the node's network, once it knows who it is. The network
	// must take messages at once, and must deliver none until OnMember.
	Connect func(self datadir.Identity, nodes peer.Registry) peer.Network
	// OnMember is called once, from Open, Bootstrap or Join, when every handler is registered with Mux.
	OnMember func(*Member)
	// OnSuperseded is told that another copy of this folder has run since this one did. The
	// member then takes part in nothing, and must be stopped. Opened again, it catches up.
	OnSuperseded func()
	// OnStandBy is told why the member must take no further part. It is to be stopped, and opened again with that for StandBy.
	OnStandBy func(error)
	// StandBy, if set, is why the folder must take no part in its cluster. The Core then never becomes a Member.
	StandBy error
}

// ErrNotMember is the answer of a node that has joined no cluster yet.
var ErrNotMember = errors.New("this node is not part of a cluster yet: run larch init, or start it with --join")

// Core is a node, member or not. Its methods wait for the disk.
type Core struct {
	cfg    Config
	store  *datadir.Store
	member atomic.Pointer[Member]

	mu sync.Mutex // orders the two phases of a bootstrap, and joining
}

// Open recovers a data folder, and starts the node if it is a member of a cluster.
// If it is the start that fails, workers may be using the store, so the Core is returned too, for Close.
func Open(cfg Config) (*Core, error) {
	if cfg.Observer == nil {
		cfg.Observer = observe.Nobody{}
	}
	if cfg.Logger == nil {
		cfg.Logger = slog.New(slog.DiscardHandler)
	}
	if cfg.CPUTime == nil {
		cfg.CPUTime = func() time.Duration { return 0 }
	}
	cfg.Predecessor = format8.Folder
	s, err := datadir.Open(cfg.Config)
	if err != nil {
		return nil, err
	}
	if err := cfg.allow(s.Identity().Cluster); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	c := &Core{cfg: cfg, store: s}
	if s.Identity().Cluster != 0 && cfg.StandBy == nil {
		err = c.start()
	}
	return c, err
}

// allow says why the node may not belong to a cluster, if it may not.
func (cfg *Config) allow(cluster uint64) error {
	if cluster == 0 || cfg.Cluster == 0 || cluster == cfg.Cluster {
		return nil
	}
	return fmt.Errorf("%w: the --cluster-id of %s is %x, not %x", directory.ErrOtherCluster, cfg.Addr, cfg.Cluster, cluster)
}

// Close releases the data folder. The runtime must have stopped.
func (c *Core) Close() error { return c.store.Close() }

// Member returns the running node, or nil if it has not joined a cluster. It does not wait.
func (c *Core) Member() *Member { return c.member.Load() }

// Absence says why there is no Member.
func (c *Core) Absence() error { return cmp.Or(c.cfg.StandBy, ErrNotMember) }

// Profile implements directory.Bootstrapper. It is also what a node sends when it asks to join.
func (c *Core) Profile() (directory.Profile, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.profile()
}

func (c *Core) profile() (directory.Profile, error) {
	if c.cfg.StandBy != nil {
		return directory.Profile{}, c.cfg.StandBy
	}
	id := c.store.Identity()
	prepared, err := directory.PreparedPlan(c.store)
	p := directory.Profile{Addr: c.cfg.Addr, Zone: c.cfg.Zone, Store: id.Store, Cluster: id.Cluster, Node: id.Node, Prepared: prepared}
	p.IDWindow = c.cfg.Host.IDWindow
	if m := c.Member(); m != nil {
		p.Addresses, p.Version, p.Past = m.Directory.Addresses(), m.Directory.Version(), m.past()
	}
	return p, err
}

// Prepare implements directory.Bootstrapper.
func (c *Core) Prepare(plan directory.BootstrapPlan) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	self, err := c.profile()
	if err := errors.Join(err, c.cfg.allow(plan.Cluster)); err != nil {
		return err
	}
	return directory.Prepare(c.store, self, plan)
}

// Bootstrap implements directory.Bootstrapper.
func (c *Core) Bootstrap(cluster uint64) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	self, err := c.profile()
	switch {
	case err != nil || self.Cluster == cluster:
		return err
	case self.Cluster != 0:
		return fmt.Errorf("%w: %s is of cluster %x", directory.ErrOtherCluster, self.Addr, self.Cluster)
	case self.Prepared == nil || self.Prepared.Cluster != cluster:
		return fmt.Errorf("%s is not prepared to bootstrap cluster %x", self.Addr, cluster)
	}
	id, err := self.Prepared.Place(self)
	if err != nil {
		return err
	}
	return c.adopt(cluster, id, keyspace.StoreID{}, self.Prepared.Settings)
}

// Join takes the answer that some member's Directory.Admit gave to this node's Profile.
func (c *Core) Join(w directory.Welcome) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if m := c.Member(); m != nil {
		if m.Cluster != w.Cluster {
			return fmt.Errorf("%w: %s is of cluster %x, not %x", directory.ErrOtherCluster, c.cfg.Addr, m.Cluster, w.Cluster)
		}
		m.Directory.Greet(w)
		return nil
	}
	if err := w.Save(c.store); err != nil {
		return err
	}
	return c.adopt(w.Cluster, w.Node, w.Predecessor(), w.Fleet().Settings)
}

func (c *Core) adopt(cluster uint64, id keyspace.NodeID, previous keyspace.StoreID, settings directory.Settings) error {
	if err := c.store.Adopt(cluster, id, previous, settings.IDWindow); err != nil {
		return err
	}
	return c.start()
}

func (c *Core) start() error {
	m, err := assemble(c.cfg, c.store)
	if err != nil {
		return err
	}
	c.member.Store(m)
	if c.cfg.OnMember != nil {
		c.cfg.OnMember(m)
	}
	return nil
}
