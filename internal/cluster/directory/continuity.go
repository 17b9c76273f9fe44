package directory

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/base/fence"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/wire"
)

// This file decides whether another node shares our history. Two histories never exchange data.
//
// Clones of volumes keep the cluster's id and their anchors. If they run apart, their logs and incarnations look later
// than the real ones. But each clone begins an incarnation that its original never had, and the other clones remember
// it. So two nodes talk only if each has had the incarnation by which the other knows it. That also shuts out a folder
// from before its node's latest incarnation, which cannot be told from a clone's original.
//
// A node that was not cloned cannot tell a clone that way. It goes by the directory instead: see doubts.

// ErrOtherHistory refuses a node whose folder does not continue the one that we knew, or which knows another of ours.
var ErrOtherHistory = errors.New("the two data folders have different histories")

// Past is what a member shows of where its folder has been.
type Past struct {
	Lineage keyspace.Lineage
	History fence.History // the folder's own incarnations, up to the present one
	// Recorded is the incarnation that the folder's copy of the directory has for its own node.
	Recorded keyspace.Incarnation
	// MovedIn is the incarnation in which the folder last changed its address, before its present opening.
	MovedIn keyspace.Incarnation
	// Met is the latest incarnation that the folder knows of each node. A handshake has only the listener's.
	Met fence.Incarnations

	// Build is the one that runs on the folder, and Active the cluster's version as far as that has heard.
	Build  formats.Build
	Active formats.Version
}

// Append encodes p. Builds that do not yet know each other's versions exchange this, so it may never change.
func (p Past) Append(b []byte) []byte {
	b = p.History.Append(wire.Uint(b, p.Lineage))
	b = p.Met.Append(wire.Uint(wire.Uint(b, p.Recorded), p.MovedIn))
	return wire.Uint(wire.Uint(b, p.Build), p.Active)
}

// ReadPast decodes a Past.
func ReadPast(r *wire.Reader) Past {
	return Past{
		Lineage: keyspace.Lineage(r.Uint()), History: fence.ReadHistory(r), Recorded: keyspace.Incarnation(r.Uint()),
		MovedIn: keyspace.Incarnation(r.Uint()), Met: fence.ReadIncarnations(r),
		Build: formats.Build(r.Uint()), Active: formats.Version(r.Uint()),
	}
}

// DecodePast decodes a Past that stands by itself. No bytes are the Past of a folder that has joined no cluster.
func DecodePast(b []byte) (Past, error) {
	if len(b) == 0 {
		return Past{}, nil
	}
	r := wire.Read(b)
	p := ReadPast(&r)
	return p, r.Err()
}

// Past returns what this node shows to a seed, whose id it may not know.
func (d *Directory) Past() Past {
	own, _ := d.Fleet().Node(d.cfg.Self.ID)
	return d.past(own.Store.Incarnation, d.Met(d.cfg.Fence.All()))
}

// PastFor returns what this node shows when it connects to another. It leaves out what has been recorded since the
// folder was opened. That would often be news to the listener, and a clone must restart to take its original's address.
func (d *Directory) PastFor(listener keyspace.NodeID) Past {
	return d.past(d.recordedAtOpen, fence.Incarnations{listener: d.known(listener)})
}

func (d *Directory) past(recorded keyspace.Incarnation, met fence.Incarnations) Past {
	return Past{
		Lineage: d.cfg.Lineage, History: d.cfg.History, Recorded: recorded, MovedIn: d.movedIn, Met: met,
		Build: d.cfg.Self.Build, Active: d.Formats().Active,
	}
}

// known returns the latest incarnation that we know a node to have had.
func (d *Directory) known(node keyspace.NodeID) keyspace.Incarnation {
	return max(d.cfg.Fence.Latest(node), d.recorded(node))
}

// Dialled is told of each node that connects, unless it has another address on record.
// It says why the node must not be heard, if its past is the reason.
func (d *Directory) Dialled(node keyspace.NodeID, p Past) error {
	if _, known := d.Fleet().Node(node); !known {
		d.noteStranger(node, p)
		return nil // the network refuses it, since it has no address on record
	}
	err := d.judge(node, p)
	switch {
	case p.Lineage > d.cfg.Lineage:
		d.meetLaterLineage(node, p)
	case p.Lineage < d.cfg.Lineage:
		// Our heartbeats then dial that node, and so tell it that it has been given up.
		d.cfg.Runtime.After(0, func() { d.cfg.Liveness.Watch(node) })
	case errors.Is(err, ErrOtherHistory):
		d.disputes.note(node)
	}
	return err
}

// noteStranger lets a node that we have never heard of dispute our history, but only if we have no neighbour at all.
// Our folder may then be from before the cluster grew, and strangers are all who could know.
func (d *Directory) noteStranger(node keyspace.NodeID, p Past) {
	if len(d.cfg.Liveness.All()) == 0 && p.Lineage >= d.cfg.Lineage && d.cfg.History.Omits(p.Met[d.cfg.Self.ID]) {
		d.disputes.note(node)
	}
}

// judge says why a node with that past must not be heard just now, or returns nil.
func (d *Directory) judge(node keyspace.NodeID, p Past) error {
	if p.Lineage != d.cfg.Lineage {
		return d.otherLineage(node, p.Lineage)
	}
	if err := d.checkContinuity(node, p); err != nil {
		return err
	}
	if err := d.negotiate(node, p); err != nil {
		return err
	}
	return d.doubts.check(node, p)
}

const outlived = "%w: n%d has met a later run of n%d than any on that node's present folder, " +
	"so that folder is an old one, or one of the two has run in a cluster of clones"

// checkContinuity says why our folder and another node's are of different histories, or returns nil.
func (d *Directory) checkContinuity(node keyspace.NodeID, p Past) error {
	err := d.checkContinues(node, p)
	if self := d.cfg.Self.ID; err == nil && d.cfg.History.Omits(p.Met[self]) {
		return fmt.Errorf(outlived, ErrOtherHistory, node, self)
	}
	return err
}

// checkContinues says why another node's folder does not continue the one that we knew, or returns nil.
func (d *Directory) checkContinues(node keyspace.NodeID, p Past) error {
	switch {
	case d.Disowns(node, p.History):
		return fmt.Errorf("%w: the folder of n%d has run in a cluster of clones", ErrOtherHistory, node)
	case p.History.Omits(d.known(node)), p.History.Omits(p.Met[node]): // the folder may have heard of that run itself
		return fmt.Errorf(outlived, ErrOtherHistory, d.cfg.Self.ID, node)
	}
	return nil
}

// outran reports whether this process has seen a node sync its log further than a folder of that node has.
func (d *Directory) outran(node keyspace.NodeID, p Past) bool {
	return p.History.Lacks(d.cfg.Liveness.Seen(node))
}

// vet is judge for a member that asks us as its seed, or answers us as ours, and so may teach us addresses. It waits
// for what may pass. asker is whichever of the two has asked, and so may be about to hear, or to say, that it has
// moved.
//
// A member is also refused while it has a new address for a node that we hear where it was. That gives away clones
// which have run without a directory.
func (d *Directory) vet(p Profile, asker keyspace.NodeID, done func(error)) {
	if known, _ := d.Fleet().Node(p.Node); known.Addr != p.Addr && (d.movedAtOpen || d.cfg.Moved) {
		p.MovedIn = 0 // we have reason to expect moves that we have not heard of
	}
	began := d.cfg.Runtime.Now()
	var look func()
	look = func() {
		waited := d.cfg.Runtime.Now() - began
		err, moved := d.judge(p.Node, p.Past), d.addresses.movesLive(p.Addresses, asker)
		switch {
		case errors.Is(err, errDoubted) && waited <= doubtLasts, err == nil && moved != 0 && waited < moveWait:
			d.cfg.Runtime.After(movePoll, look)
		case err == nil && moved != 0:
			done(fmt.Errorf("%s has n%d at another address than the one at which it is running; "+
				"if its folder has run in a cluster of clones, mend --join", p.Addr, moved))
		default:
			done(err)
		}
	}
	look()
}

// disputeLasts is how long a refusal counts. Nodes that refuse each other try again far more often.
const disputeLasts = 30 * time.Second

// disputes remembers the nodes that we have refused for their history, or that have refused us for ours.
// Neither side of a dispute can tell which has the right folder. But the side that is outnumbered must not serve.
type disputes struct {
	d *Directory

	// outnumbered says that more nodes dispute our history than we hear. It is as of the last review.
	outnumbered atomic.Bool

	mu    sync.Mutex
	until map[keyspace.NodeID]time.Duration
}

func (s *disputes) note(node keyspace.NodeID) {
	s.mu.Lock()
	s.until[node] = s.d.cfg.Runtime.Now() + disputeLasts
	s.mu.Unlock()
	s.review()
}

func (s *disputes) review() {
	heard := 0
	for id := range s.d.cfg.Liveness.All() {
		if s.d.hears(id) {
			heard++
		}
	}
	s.outnumbered.Store(len(s.d.Disputes()) > heard)
}

// Disputes returns, in order, the nodes that this one cannot talk to because their histories differ.
func (d *Directory) Disputes() []keyspace.NodeID {
	s, now := &d.disputes, d.cfg.Runtime.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.until, func(id keyspace.NodeID, until time.Duration) bool { return now > until || d.hears(id) })
	return slices.Sorted(maps.Keys(s.until))
}

// Outnumbered reports whether more nodes dispute this one's history than it hears. It then serves nothing.
func (d *Directory) Outnumbered() bool { return d.disputes.outnumbered.Load() }

// anyHeardNeighbour draws one of the nodes that we hear, or returns zero.
func (d *Directory) anyHeardNeighbour() keyspace.NodeID {
	neighbours := slices.Sorted(maps.Keys(d.cfg.Liveness.All()))
	heard := slices.DeleteFunc(neighbours, func(id keyspace.NodeID) bool { return !d.hears(id) })
	if len(heard) == 0 {
		return 0
	}
	return heard[d.cfg.Runtime.Random()%uint64(len(heard))]
}

// hears reports whether heartbeats come from a node.
func (d *Directory) hears(id keyspace.NodeID) bool {
	n := d.cfg.Liveness.Get(id)
	return n.Live && n.Boot != 0
}
