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
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/cluster/rebalancer"
	"github.com/larchkv/larch/internal/cluster/recovery"
	"github.com/larchkv/larch/internal/multiraft/host"
	"github.com/larchkv/larch/internal/network/liveness"
	"github.com/larchkv/larch/internal/network/peer"
	"github.com/larchkv/larch/internal/statemachine/apply"
	"github.com/larchkv/larch/internal/statemachine/format8"
	"github.com/larchkv/larch/internal/storage/datadir"
)

// Config is what a Core needs.
type Config struct {
	// Config has the disk, and the Addr, Runtime, Observer and Logger of the whole node.
	datadir.Config
	Region  string
	Zone    string
	Cluster uint64 // if not zero, the only one that the node may belong to

	Host       host.Tuning
	Rebalancer rebalancer.Tuning

	// Locate finds the folder's mount: see datadir.MachineLocation. If it is nil, no disk is ever missed.
	Locate func(dir string) datadir.Location

	CPUTime func() time.Duration // that the process has used; nil if that is not known
	// Processors describes the process's cores as they are now. If it is nil, there are Host.Cores idle ones.
	Processors func() liveness.Processors
	// WallMillis reads the wall clock, only to label events. If it is nil, they are labelled with local time.
	WallMillis func() int64

	Budget *budget.Budget // which the APIs share; nil means that of an ample node
	Mux    *peer.Mux
	// Connect returns the node's network, once it knows who it is. The network
	// must take messages at once, and must deliver none until OnMember.
	Connect func(self datadir.Identity, nodes peer.Registry) peer.Network
	// OnMember is called once, from Open, Bootstrap or Join, when every handler is registered with Mux.
	OnMember func(*Member)
	// Reopen is told that the node must be stopped and its folder opened again, with that for Replace. It must not block.
	Reopen func(replace *directory.Welcome)
	// Replace, if set, is a seed's leave to set the folder aside and begin again. See directory.Config.Replaced.
	Replace *directory.Welcome
	// StandBy, if set, is why the folder must take no part in its cluster. The Core then never becomes a Member.
	StandBy error
	// DelaysMend, if set, keeps the node from mending after a recovery while it is true. It lets a test act first.
	DelaysMend func() bool
}

// ErrNotMember is the answer of a node that has joined no cluster yet.
var ErrNotMember = errors.New("this node is not part of a cluster yet: run larch init, or start it with --join")

// Core is a node, member or not. Its methods wait for the disk.
type Core struct {
	cfg    Config
	store  *datadir.Store
	member atomic.Pointer[Member]

	// waiting is why the folder of a member is not running as one, if it is not.
	waiting   error
	dormant   recovery.Folder // the store, for as long as that is so
	labeller  sched.Pool      // writes the label on behalf of a running member
	openedAt  time.Duration
	reopening atomic.Bool
	// ticketLapsedAt is when an unclaimed ticket is sure to have lapsed, or zero if there is none.
	ticketLapsedAt time.Duration
	ticketKeepers  [][]datadir.Keeper
	// informedKeepers is those of ticketKeepers that have heard our present incarnation. It only grows, and mu guards it.
	informedKeepers []keyspace.NodeID

	mu sync.Mutex // orders the two phases of a bootstrap, joining, and the steps of a recovery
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
	if cfg.WallMillis == nil {
		cfg.WallMillis = func() int64 { return cfg.Runtime.Now().Milliseconds() }
	}
	if cfg.CPUTime == nil {
		cfg.CPUTime = func() time.Duration { return 0 }
	}
	if cfg.Processors == nil {
		cfg.Processors = func() liveness.Processors { return liveness.Processors{Cores: cfg.Host.Cores} }
	}
	cfg.Predecessor, cfg.NewTagger = format8.Folder(), apply.NewTagger
	cfg.ListedAddr = func(f datadir.Folder, node keyspace.NodeID) string { return directory.SavedAddr(f, node) }
	cfg.ListedReplicas = func(f datadir.Folder) int { return directory.SavedReplicas(f) }
	cfg.Config.Replace = replacement(cfg.Replace)
	s, err := datadir.Open(cfg.Config)
	if err != nil {
		return nil, err
	}
	if err := cfg.allow(s.Identity().Cluster); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	c := &Core{
		cfg: cfg, store: s, dormant: recovery.Folder{Store: s, Runtime: cfg.Runtime},
		labeller: cfg.Runtime.Pool("label", 1), openedAt: cfg.Runtime.Now(),
	}
	if s.Identity().Cluster == 0 {
		return c, nil
	}
	c.outwaitTicket()
	return c, c.resume()
}

// resume finishes what the last opening of a member's folder began, and starts the member unless it must wait.
func (c *Core) resume() error {
	if w := c.cfg.Replace; w != nil {
		if err := w.Save(c.store); err != nil {
			return err
		}
		if err := c.enterFormats(w.Formats()); err != nil {
			return err
		}
	}
	if err := c.dormant.Resume(); err != nil {
		return err
	}
	if c.waiting = cmp.Or(frozen(c.store), c.waitAsCopy()); c.waiting != nil {
		return nil
	}
	return c.start()
}

// waitAsCopy says why the folder must wait as a copy, and what to do about it. It returns nil if the folder may run.
// A copy does not go on when its original stops, or the next restart of the original would hand its place to the copy.
func (c *Core) waitAsCopy() error {
	const secondCluster = "to make a second cluster of copies, run larch recover --new-cluster on them"
	copied := cmp.Or(c.cfg.StandBy, c.store.Misplaced())
	switch self := c.store.Identity(); {
	case c.store.IsUnreplicatedCopy():
		copied = cmp.Or(copied, fmt.Errorf("this data folder is a copy of n%d of cluster %x", self.Node, self.Cluster))
		return fmt.Errorf("%w, so this node waits and takes no part; with one replica of each range, nothing can show "+
			"that a copy has every write, so run the original if you can; to go on from this copy and lose any later "+
			"writes, switch the original off and run larch recover --restored with this node in --addr, and %s",
			copied, secondCluster)
	case copied != nil:
		return fmt.Errorf("%w, so this node waits and takes no part; to move the node here, stop that one and start "+
			"this one again with --moved, and %s", copied, secondCluster)
	}
	return nil
}

// HasReadErrorPassed is the store's.
func (c *Core) HasReadErrorPassed() bool { return c.store.HasReadErrorPassed() }

// Waiting says why a member's folder takes no part in its cluster, or returns nil. It does not wait.
func (c *Core) Waiting() error { return c.waiting }

// WaitsAsCopy reports whether the reason for Waiting is that the folder is a copy. It does not wait.
func (c *Core) WaitsAsCopy() bool { return c.waiting != nil && c.waitAsCopy() != nil }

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

// Identity returns who the folder belongs to. It does not wait.
func (c *Core) Identity() datadir.Identity { return c.store.Identity() }

// Absence says why there is no Member.
func (c *Core) Absence() error { return cmp.Or(c.waiting, ErrNotMember) }

// Profile implements directory.Bootstrapper. It is also what a node sends when it asks to join.
func (c *Core) Profile() (directory.Profile, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.profile()
}

func (c *Core) profile() (directory.Profile, error) {
	id := c.store.Identity()
	prepared, err := directory.PreparedPlan(c.store)
	p := directory.Profile{Addr: c.cfg.Addr, Zone: c.cfg.Zone, Store: id.Store, Cluster: id.Cluster, Node: id.Node, Prepared: prepared}
	p.Region, p.IDWindow = c.cfg.Region, c.cfg.Host.IDWindow
	p.Lineage, p.Build = id.Lineage, c.cfg.Build
	if m := c.Member(); m != nil {
		p.Addresses, p.Past = m.Directory.Addresses(), m.Directory.Past()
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
	if err := c.enterFormats(self.Prepared.Formats()); err != nil {
		return err
	}
	return c.adopt(cluster, 0, id, keyspace.StoreID{}, self.Prepared.Settings)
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
	predecessor, _ := w.Fleet().Node(w.Node)
	if err := c.cfg.location().CheckMounted(predecessor.Mount); err != nil && !c.cfg.Moved {
		return err
	}
	if err := c.enterFormats(w.Formats()); err != nil {
		return err
	}
	if err := w.Save(c.store); err != nil {
		return err
	}
	return c.adopt(w.Cluster, w.Lineage, w.Node, w.Predecessor(), w.Fleet().Settings)
}

// enterFormats gives an empty folder the version of the cluster that it is about to join, which need not be the build's.
func (c *Core) enterFormats(cluster directory.Formats) error {
	if err := cluster.Admit(c.cfg.Build); err != nil {
		return err
	}
	return c.store.RaiseFormat(cluster.Target)
}

// Build returns the one that the node runs. It does not wait.
func (c *Core) Build() formats.Build { return c.cfg.Build }

// FolderFormat returns the version of the folder's label. It does not wait.
func (c *Core) FolderFormat() formats.Version { return c.store.Format() }

func (c *Core) adopt(
	cluster uint64, lineage keyspace.Lineage, id keyspace.NodeID, previous keyspace.StoreID, settings directory.Settings,
) error {
	if err := c.store.Adopt(cluster, lineage, id, previous, settings.IDWindow); err != nil {
		return err
	}
	return c.start()
}

func (c *Core) start() error {
	m, err := assemble(c)
	if err != nil {
		return err
	}
	c.member.Store(m)
	c.settle(m)
	if c.cfg.OnMember != nil {
		c.cfg.OnMember(m)
	}
	return nil
}

func (c *Config) location() datadir.Location {
	if c.Locate == nil {
		return datadir.Location{}
	}
	return c.Locate(c.Dir)
}
