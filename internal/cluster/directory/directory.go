// Package directory keeps the cluster's map: its settings, nodes, copysets and ranges.
//
// The map is stored in the directory range, but nobody reads it there. Each
// node has a Cache, fed by its own replica of that range or by a neighbour that
// is further on, and saved to its disk. So the range is needed only to change
// the map or to be sure of having its latest; reads, writes and elections go on without it.
//
// The map follows the truth and never leads it: a range's own log decides its
// bounds and members, and its leader publishes them afterwards. Every write is
// a Publish at an epoch, which is harmless to repeat and loses to a later one.
package directory

import (
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/fence"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/network/liveness"
	"github.com/larchkv/larch/internal/network/peer"
)

const upkeepPeriod = 250 * time.Millisecond

// Files is where a node keeps small files of its own. A store is one.
type Files interface {
	ReadFile(name string) ([]byte, error)
	WriteFile(name string, data []byte) error
}

// Config is what a Directory needs.
type Config struct {
	Cluster  uint64
	Self     Node // ID, Addr, Zone and Store as they are now
	Runtime  sched.Runtime
	Network  peer.Network
	Mux      *peer.Mux
	Liveness *liveness.Tracker
	Fence    *fence.Fence
	Files    Files
	Logger   *slog.Logger
	// Past returns the node's. Nil means that it has no replicas.
	Past func() Past
	// StandBy is told why the node may have been given up, and cannot be rebuilt. It must then be stopped, and its folder kept as it is.
	StandBy func(error)
}

// Directory is a node's cache of the directory, and its way of writing to it.
// Its methods never block. Callbacks run once, on any worker, and must not block.
type Directory struct {
	*Cache
	cfg Config

	writer      writer
	gossip      gossip
	saver       saver
	blocks      blocks
	joins       joinHandler
	addresses   addresses
	stays       stays
	inquiry     inquiry
	absence     absence
	hearings    sync.Map // by the name of a stay, its *hearing; a node adds at most one each time that it starts
	shunned     sync.Map // by node: see Shunned
	informed    atomic.Bool
	informing   atomic.Bool // Inform has been called
	replaceable sync.Map    // by an empty folder's disk id, until when it may succeed its node without further reads

	plan *BootstrapPlan // if the node was named to init
	// unpublished is the plan's records, until the directory is known to have them.
	unpublished []command.Record
	announcing  singleFlight
}

// Open loads what the node saved, and registers with Mux.
func Open(cfg Config) (*Directory, error) {
	if cfg.Past == nil {
		cfg.Past = func() Past { return Past{} }
	}
	d := &Directory{Cache: NewCache(), cfg: cfg}
	d.writer.cache, d.inquiry.strangerAt = d.Cache, cfg.Runtime.Now()
	d.gossip.d, d.saver.d, d.blocks.d, d.joins.d, d.addresses.d, d.stays.d, d.absence.d = d, d, d, d, d, d, d
	if err := d.saver.load(); err != nil {
		return nil, err
	}
	plan, err := PreparedPlan(cfg.Files)
	if err != nil {
		return nil, err
	}
	if plan != nil && plan.Cluster == cfg.Cluster {
		d.plan, d.unpublished = plan, plan.records()
		d.applyUnversioned(d.unpublished...)
	}
	cfg.Mux.Handle(peer.Directory, d.gossip.receive)
	return d, nil
}

// Start begins to follow the directory. Writes go through router, which must find its leader.
func (d *Directory) Start(router command.Submitter) {
	d.writer.router = router
	d.saver.start()
	d.addresses.claim()
	now := d.cfg.Runtime.Now()
	if d.Established() { // or its cluster is only being founded
		d.absence.end(now, false)
	}
	d.absence.ranAt.Store(int64(now))
	d.cfg.Runtime.After(0, func() {
		d.upkeep()
		sched.Every(d.cfg.Runtime, upkeepPeriod, d.upkeep)
	})
}

// InitialRanges returns the ranges that this node is to bootstrap, or has: none unless it was named to init.
func (d *Directory) InitialRanges() (mine []*keyspace.Descriptor) {
	if d.plan == nil {
		return nil
	}
	for _, r := range d.plan.ranges() {
		if m, member := r.On(d.cfg.Self.ID); member && m.Store.Disk == d.cfg.Self.Store.Disk {
			mine = append(mine, r)
		}
	}
	return mine
}

// Established reports whether the directory range has been seen to take writes.
func (d *Directory) Established() bool { return d.Record(settingsName).Version > 0 }

// Salvage returns the records with which a reformed directory is to go on: all that this node has, in order of name, but
// with the user ranges last. Other caches drop their tokens at the first page of the new generation, and that should bring them back.
func (d *Directory) Salvage() []command.Record {
	records, _ := d.everything()
	records = slices.DeleteFunc(records, func(rec command.Record) bool { return rec.Name == blocksName })
	records = append(records, d.blocks.skipLost())
	slices.SortFunc(records, func(a, b command.Record) int {
		if essential(a.Name) == essential(b.Name) {
			return strings.Compare(a.Name, b.Name)
		} else if essential(a.Name) {
			return -1
		}
		return 1
	})
	return records
}

func (d *Directory) upkeep() {
	d.absence.tick()
	d.gossip.tick()
	d.addresses.tick()
	d.announcing.run(d.announce)
	d.stays.tick()
}

// announce publishes one thing that the directory should have from this node but lacks.
func (d *Directory) announce(done func()) {
	for len(d.unpublished) > 0 && d.Record(d.unpublished[0].Name).Version > 0 {
		d.unpublished = d.unpublished[1:]
	}
	if len(d.unpublished) > 0 {
		d.writer.publishAll(d.unpublished, done)
		return
	}
	self := d.cfg.Self
	if own, ok := d.Fleet().Node(self.ID); ok && d.givenUp(d.NodeVersion(self.ID)) { // the directory was reformed on a node that had not heard of us
		d.writer.publish(own.record(1), func(error) { done() })
		return
	}
	d.UpdateNode(self.ID, func(n *Node) {
		n.Zone, n.Store, n.Gone = self.Zone, self.Store, false
	}, func(error) { done() })
}
