// Package cluster runs Larch's core on simulated machines, and audits it as it runs.
//
// It decides nothing: what to ask of the cluster and what to break is up to a
// seed or a scenario. Whatever they do, a broken invariant fails the world.
package cluster

import (
	"fmt"
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/cluster/rebalancer"
	"github.com/larchkv/larch/internal/harness/geography"
	"github.com/larchkv/larch/internal/harness/sim/disk"
	"github.com/larchkv/larch/internal/harness/sim/network"
	"github.com/larchkv/larch/internal/harness/sim/world"
	"github.com/larchkv/larch/internal/multiraft/host"
)

// Config describes a cluster and its machines.
type Config struct {
	Nodes, Replicas, Zones int
	geography.Geography
	// Build is installed on each new machine, and NewBuild is the one to which an operator upgrades. Every build runs
	// this source, which goes by the versions that its nodes and ranges are at.
	// If NewBuild is zero, they are the builds of formats.Latest and formats.Rehearsal.
	Build, NewBuild formats.Build

	Host         host.Tuning
	Rebalancer   rebalancer.Tuning
	SegmentBytes int64
	// RecentLogBytes is as in datadir.Config.
	RecentLogBytes int
	OpenFiles      int   // see statedb.Config
	FileBytes      int64 // likewise
	PoolBytes      int64 // of each buffer pool; with none, every look-up in a file reads the disk

	Conditions network.Conditions
	Latency    time.Duration // see world.Process
	SyncTime   time.Duration // the longest that a healthy disk takes over a sync of the log
	Hiccups    float64       // the chance that a task is held up for a moment at each of StallPoints
	Drift      float64       // the most by which a clock's rate is off
}

// Cluster is some machines in a world of their own.
type Cluster struct {
	*world.World
	Config   Config
	Net      *network.Network
	Machines []*Machine // Machines[i] is node i+1
	Staged   []*Machine // the copies that Stage made last
	// Founder is the build with which the cluster was bootstrapped.
	Founder formats.Build
	// Tampered says that a replica's state was altered on purpose, so that checksums may differ.
	Tampered bool
	// DelaysMend keeps every node from mending after a recovery.
	DelaysMend bool
	// HoldUp is for how long each request that a client now sends is held up on its way.
	HoldUp time.Duration
	// OnRefusal, if set, is the operator who finds that a machine's process has ended because of its build.
	OnRefusal func(*Machine)

	audit          audit
	readdressed    int  // the addresses that Readdress has given out
	staged         int  // the copies that Stage has made
	mayBeFinalized bool // the cluster may be of the NewBuild's version
	bootstrapping  bool // the disks are being used from outside any process
}

// Bootstrap starts cfg.Nodes machines, makes a cluster of them, and waits until all can serve.
func Bootstrap(w *world.World, cfg Config) *Cluster {
	cfg.Host.CrossCheck = true
	c := &Cluster{World: w, Config: cfg, Net: network.New(w, cfg.Conditions)}
	c.Net.Geography = cfg.Geography
	c.Net.Addr = func(id keyspace.NodeID) string { return c.Machine(id).Addr }
	if cfg.NewBuild == 0 {
		c.Config.Build, c.Config.NewBuild = formats.Build(formats.Latest), formats.Build(formats.Rehearsal)
	}
	c.Founder = c.Config.Build
	c.mayBeFinalized = c.Founder == c.Config.NewBuild
	c.audit.start(c)
	for range cfg.Nodes {
		c.Add().Start()
	}
	c.Require("the machines start", time.Second, func() bool {
		return c.all(func(m *Machine) bool { return m.instance != nil && m.instance.node != nil })
	})
	release := func() {} // no range moves until the caller has had its say
	c.After(0, func() { c.init(); release = c.StallRebalancers() })
	defer func() { release() }()
	c.Require("a new cluster serves", 30*time.Second, func() bool {
		return c.all(func(m *Machine) bool { return m.Member() != nil && m.Member().Ready() })
	})
	return c
}

func (c *Cluster) init() {
	c.bootstrapping = true
	defer func() { c.bootstrapping = false }()
	var nodes []directory.Bootstrapper
	for _, m := range c.Machines {
		nodes = append(nodes, m.instance.node)
	}
	if _, err := directory.Init(nodes, directory.Settings{Replicas: c.Config.Replicas}, c.Uint64()); err != nil {
		c.Failf("init: %w", err)
	}
}

// Add makes a machine with an empty disk. Once started, it asks to join. It must have before the next is added.
func (c *Cluster) Add() *Machine {
	index := len(c.Machines)
	m := &Machine{
		ID: keyspace.NodeID(len(c.Machines) + 1), Disk: disk.New(), Build: c.Config.Build,
		Events: map[observe.Event]int{}, DirectoryEvents: map[observe.Event]int{},
		cluster: c, zone: fmt.Sprint("zone", c.Config.Zone(index, c.Config.Zones)), marks: marks{},
		box: FirstBox, left: map[string]box{},
	}
	if m.Addr = m.String(); m.ID > 9 { // larch init numbers the nodes in the order of their addresses
		m.Addr = fmt.Sprintf("nn%04d", m.ID)
	}
	m.PlaceIn(c.Config.Region(index))
	c.Machines = append(c.Machines, m)
	return m
}

// Machine returns a node's machine.
func (c *Cluster) Machine(id keyspace.NodeID) *Machine { return c.Machines[id-1] }

// Any draws a machine.
func (c *Cluster) Any() *Machine { return world.Pick(c.World, c.Machines...) }

// Isolate cuts some machines off from the rest, both ways.
func (c *Cluster) Isolate(side ...*Machine) (mend func()) {
	return c.Cut(func(from, to *Machine) bool { return slices.Contains(side, from) != slices.Contains(side, to) })
}

// Cut cuts each link for which cuts is true.
func (c *Cluster) Cut(cuts func(from, to *Machine) bool) (mend func()) {
	var mends []func()
	for _, from := range c.Machines {
		for _, to := range c.Machines {
			if from != to && cuts(from, to) {
				c.Logf("cut %v > %v", from, to)
				mends = append(mends, c.Net.Cut(from.ID, to.ID))
			}
		}
	}
	return together(mends)
}

// StallRebalancers keeps the running nodes from taking back a move that is made by hand.
func (c *Cluster) StallRebalancers() (release func()) {
	var releases []func()
	for _, m := range c.Machines {
		if m.Process() == nil {
			continue
		}
		for _, pool := range m.Process().Pools() {
			if pool.Name == rebalancerPool {
				releases = append(releases, pool.Stall())
			}
		}
	}
	return together(releases)
}

func together(undos []func()) func() {
	return func() {
		for _, undo := range undos {
			undo()
		}
	}
}

// Require fails the world unless what comes true within limit.
func (c *Cluster) Require(what string, limit time.Duration, done func() bool) {
	if !c.Await(10*time.Millisecond, limit, done) {
		c.Failf("not true within %v: %s\n%s", limit, what, c.Describe())
	}
}

// Close frees what the machines hold. After a failure it cannot, since a panic may have left locks held.
func (c *Cluster) Close() {
	if c.Failure() != nil {
		return
	}
	for _, m := range c.Machines {
		m.Kill()
	}
	c.World.Close()
}

// AllReady reports whether every machine that runs is Ready.
func (c *Cluster) AllReady() bool {
	return c.all(func(m *Machine) bool { return m.Process() == nil || m.Ready() })
}

func (c *Cluster) all(ok func(*Machine) bool) bool {
	for _, m := range c.Machines {
		if !ok(m) {
			return false
		}
	}
	return true
}
