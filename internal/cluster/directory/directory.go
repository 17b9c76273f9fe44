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
	"cmp"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/fence"
	"github.com/larchkv/larch/internal/base/formats"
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
	Lineage  keyspace.Lineage
	History  fence.History // of the node's folder
	Self     Node          // ID, Addr, Region, Zone, Store and Build as they are now
	Moved    bool          // the operator has said that addresses have changed
	Runtime  sched.Runtime
	Network  peer.Network
	Mux      *peer.Mux
	Liveness *liveness.Tracker
	Fence    *fence.Fence
	Files    Files
	Logger   *slog.Logger
	// FolderFormat returns the version of the folder's label. It must not block.
	FolderFormat func() formats.Version
	// AwaitsAnswerFrom reports whether a replica here cannot recover without a node. It must not block.
	AwaitsAnswerFrom func(keyspace.NodeID) bool
	// GivenUp is told, once, of a later lineage that has gone on without the node. The node must then freeze.
	GivenUp func(by keyspace.Lineage)
	// Replaced is told, once, that the cluster will never hear this folder again, and serves every range without it. The
	// node must then set the folder aside, and begin again with what the welcome says.
	Replaced func(Welcome)
}

// Directory is a node's cache of the directory, and its way of writing to it.
// Its methods never block. Callbacks run once, on any worker, and must not block.
type Directory struct {
	*Cache
	cfg Config

	writer         writer      // sends writes to the directory's range
	gossip         gossip      // passes changes between neighbours
	saver          saver       // keeps the cache on disk
	blocks         blocks      // hands out ids for new ranges
	joins          joinHandler // admits new nodes
	addresses      addresses   // follows nodes that move
	absence        absence     // keeps the node from serving just after it was away
	disputes       disputes
	doubts         doubts
	incarnations   incarnations
	givenUp        atomic.Bool          // Config.GivenUp or Config.Replaced has been called
	recordedAtOpen keyspace.Incarnation // the node's own, in the cache that was loaded
	movedIn        keyspace.Incarnation // see Past
	movedAtOpen    bool                 // the loaded cache had the node at another address
	openedAt       time.Duration
	informed       atomic.Bool
	informing      atomic.Bool // Inform has been called
	replaceable    sync.Map    // by an empty folder's disk id, until when it may succeed its node without further reads

	plan *BootstrapPlan // if the node was named to init
	// unpublished is the plan's records, until the directory is known to have them.
	unpublished []command.Record
	announcing  singleFlight
}

// Open loads what the node saved, and registers with Mux.
func Open(cfg Config) (*Directory, error) {
	cache, err := Load(cfg.Files, cfg.Cluster)
	if err != nil {
		return nil, err
	}
	d := &Directory{Cache: cache, cfg: cfg, openedAt: cfg.Runtime.Now()}
	own, _ := cache.Fleet().Node(cfg.Self.ID)
	d.writer.cache, d.recordedAtOpen = cache, own.Store.Incarnation
	d.movedAtOpen, d.movedIn = own.Addr != cfg.Self.Addr, cache.lastMove(cfg.Self.ID)
	d.gossip.d, d.saver.d, d.blocks.d, d.joins.d, d.addresses.d, d.absence.d, d.incarnations.d = d, d, d, d, d, d, d
	d.disputes.d, d.disputes.until = d, map[keyspace.NodeID]time.Duration{}
	d.doubts.d, d.doubts.open = d, map[claim]*doubt{}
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

func (d *Directory) upkeep() {
	d.absence.tick()
	d.gossip.tick()
	d.addresses.tick()
	d.announcing.run(d.announce)
	d.disputes.review()
	d.incarnations.tick()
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
	if own, _ := d.Fleet().Node(self.ID); own.State == Removed && d.Saved(nodePrefix) { // no restart can forget it
		d.Retire(self.ID, func(error) { done() })
		return
	}
	d.UpdateNode(self.ID, func(n *Node) {
		if n.Store.Incarnation <= self.Store.Incarnation { // a node's recorded incarnation never goes back: see doubts
			// A forgotten flag must not undo what the ranges survive, so a zone or a region can be changed but not
			// taken away.
			n.Zone, n.Store, n.Mount, n.Gone = cmp.Or(self.Zone, n.Zone), self.Store, self.Mount, false
			n.Build, n.Format = self.Build, d.cfg.FolderFormat()
			if recordsRegions(d.Formats().Active) {
				n.Region = cmp.Or(self.Region, n.Region)
			}
		}
	}, func(error) { done() })
}
