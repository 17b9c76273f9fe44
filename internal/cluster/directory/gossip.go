package directory

import (
	"sync"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/network/peer"
)

const (
	pageBytes   = 256 << 10
	pullTimeout = time.Second
	// parentTimeout is how long a gossip parent may seem dead before another is drawn.
	parentTimeout = time.Second
	// parentLasts is the least time for which a live parent is kept.
	parentLasts = time.Minute
	// fallbackParentLasts replaces it for a parent drawn after a failure, with which a node may be on an island.
	fallbackParentLasts = 3 * time.Second
)

// The kinds of message on peer.Directory.
const (
	pullMessage        byte = iota + 1 // since
	pageMessage                        // since, through, the sender's version, records
	addressMessage                     // zero, records; see addresses
	incarnationMessage                 // an incarnation, and the node that was met in it; see incarnations
	// Kinds 5 and 6 must not be used again. Nodes of format 10 send them to check a copied folder, and get no answer.
)

// gossip pulls changes from whichever neighbour's heartbeat shows the latest version.
//
// Nodes are neighbours because they share ranges, which need not connect them all. So each also watches a gossip
// parent: a node with a lower id, drawn at random. Parents form a random tree, whose depth and degrees grow with the
// logarithm of the cluster's size. They are redrawn now and then, and at once when one fails, then from all nodes, so
// that no failure parts the graph for long.
type gossip struct {
	d *Directory

	mu          sync.Mutex
	pullUntil   time.Duration // a pull is under way
	parent      keyspace.NodeID
	parentUntil time.Duration
}

func (g *gossip) tick() {
	g.mu.Lock()
	defer g.mu.Unlock()
	now := g.d.cfg.Runtime.Now()
	g.watchParent(now)
	if now >= g.pullUntil {
		if source := g.source(); source != 0 {
			g.pull(source, now)
		}
	}
}

func (g *gossip) watchParent(now time.Duration) {
	cfg := &g.d.cfg
	n, watched := cfg.Liveness.All()[g.parent]
	failed := watched && !n.Live && now-n.Since > parentTimeout
	if g.parent == 0 || failed || now > g.parentUntil {
		candidates := g.candidates(failed, failed)
		if len(candidates) == 0 && g.d.Fleet().Replicas == 1 {
			// The root of the tree would have no neighbour, since it shares no range. It serves by itself, and without
			// a neighbour it would never hear that larch recover has gone on without it.
			candidates = g.candidates(true, false)
		}
		g.parent = 0
		if len(candidates) == 0 {
			return
		}
		g.parent = candidates[cfg.Runtime.Random()%uint64(len(candidates))]
		lasts := parentLasts
		if failed {
			lasts = fallbackParentLasts
		}
		g.parentUntil = now + sched.Jitter(cfg.Runtime, lasts)
	}
	cfg.Liveness.Watch(g.parent)
}

// candidates returns the other nodes that may be drawn as a parent.
func (g *gossip) candidates(withHigherIDs, withGone bool) (ids []keyspace.NodeID) {
	self := g.d.cfg.Self.ID
	for _, n := range g.d.Fleet().Nodes {
		if n.State != Removed && n.ID != self && (withHigherIDs || n.ID < self) && (withGone || !n.Gone) {
			ids = append(ids, n.ID)
		}
	}
	return ids
}

// source picks one of the live neighbours that are furthest ahead, if any is ahead.
func (g *gossip) source() (best keyspace.NodeID) {
	version := g.d.Version()
	salt := keyspace.NodeID(g.d.cfg.Runtime.Random())
	for id, n := range g.d.cfg.Liveness.All() {
		if n.Live && (n.Directory > version || best != 0 && n.Directory == version && id^salt < best^salt) {
			best, version = id, n.Directory
		}
	}
	return best
}

func (g *gossip) pull(from keyspace.NodeID, now time.Duration) {
	g.pullUntil = now + pullTimeout
	g.d.cfg.Network.Send(from, peer.Directory, wire.Uint([]byte{pullMessage}, g.d.Version()))
}

func (g *gossip) receive(from keyspace.NodeID, message []byte) error {
	r := wire.Read(message)
	kind, since := r.Byte(), r.Uint()
	switch {
	case r.Err() != nil:
	case kind == pullMessage:
		records, through := g.d.Changes(since, pageBytes)
		b := wire.Uint(wire.Uint(wire.Uint([]byte{pageMessage}, since), through), g.d.Version())
		g.d.cfg.Network.Send(from, peer.Directory, appendRecords(b, records))
	case kind == addressMessage:
		records := readRecords(&r)
		if r.Err() == nil && g.d.addresses.movesLive(records, from) == 0 {
			g.d.addresses.hear(records)
		}
	case kind == incarnationMessage:
		if node := keyspace.NodeID(r.Uint()); r.Err() == nil {
			g.d.incarnations.publish(node, keyspace.Incarnation(since), func(error) {})
		}
	case kind == pageMessage:
		through, latest, records := r.Uint(), r.Uint(), readRecords(&r)
		// A page that starts beyond our version answers an earlier run of this process.
		if version := g.d.Version(); r.Err() == nil && since <= version && through > version {
			g.d.Apply(records, through)
			g.goOn(from, through < latest)
		}
	}
	return r.Err()
}

func (g *gossip) goOn(from keyspace.NodeID, more bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.pullUntil = 0
	if more {
		g.pull(from, g.d.cfg.Runtime.Now())
	}
}
