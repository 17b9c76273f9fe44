package directory

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
)

const (
	// replacementSilence is how long a node must have been silent before an empty folder at its address is taken for it.
	replacementSilence = 2 * time.Second
	// replacementReadTimeout is how long its ranges have to answer. The applicant waits a little longer, and so hears why it is refused.
	replacementReadTimeout = 3 * time.Second
	// replaceableFor is how long their answers count. Many ranges, or far ones, answer only in time for the applicant's next asking.
	replaceableFor = 10 * time.Second
	// readsAtOnce bounds the reads under way for one applicant.
	readsAtOnce = 256
)

// replace gives an applicant a node's id, once that node is silent and its ranges are served without it.
//
// The replacement begins a later incarnation, which turns the node's own folder into an old copy. That folder may only be
// waiting to be mounted, and an old copy can answer nobody's recovery request, so no range may still have need of it.
func (d *Directory) replace(n Node, p Profile, done func(Welcome, error)) {
	if n.Store.Disk == p.Store.Disk && n.Addr == p.Addr {
		done(d.welcome(n.ID), nil) // it was admitted before, and the answer was lost
		return
	}
	d.doWithout(n, p, done)
}

// offerReplacement answers a member whose folder we will never hear. If an empty folder could take its place, it is
// told that it may become one. A clone that has run apart may do so only at the address on record. Anywhere else it is
// most likely a staging node with the wrong --join, and its original may merely be rebooting.
//
// No offer is made while a replica of ours cannot vote without that member's answer. Other nodes may still hear the
// folder that we refuse, so the reads of doWithout may succeed only because that folder is part of their majority.
func (d *Directory) offerReplacement(p Profile, why error, done func(Welcome, error)) {
	n, known := d.Fleet().Node(p.Node)
	refusal := d.refusal(p, why)
	if !known || n.Addr != p.Addr && d.ranApart(p) || d.cfg.AwaitsAnswerFrom(p.Node) {
		done(refusal, nil)
		return
	}
	d.doWithout(n, p, func(w Welcome, err error) {
		refusal.Records, refusal.Replace, refusal.Outrun = w.Records, err == nil, d.outran(p.Node, p.Past)
		done(refusal, nil)
	})
}

// ranApart reports whether a member knows of something that never happened in this cluster. An old backup does not.
func (d *Directory) ranApart(p Profile) bool {
	for node, met := range p.Met {
		if node != p.Node && met > d.known(node) {
			return true
		}
	}
	unknownMove := func(rec command.Record) bool { return rec.Version != 0 && rec.Epoch > d.Record(rec.Name).Epoch }
	metRival := d.cfg.History.Omits(p.Met[d.cfg.Self.ID])
	return metRival || d.Disowns(p.Node, p.History) || slices.ContainsFunc(p.Addresses, unknownMove)
}

// acceptReplacement takes a seed's offer, unless it is the seed that seems to be in the wrong. A node that works with
// its neighbours never gives way, and one that has just started first gives them time to be heard.
func (d *Directory) acceptReplacement(w Welcome, seed Profile) {
	hasListened := d.cfg.Runtime.Now() >= d.openedAt+replacementSilence
	contradicted := d.hears(seed.Node) || d.addresses.movesLive(seed.Addresses, d.cfg.Self.ID) != 0
	if !hasListened || contradicted || !d.Outnumbered() || !d.isOddOneOut(w) {
		return
	}
	if !d.givenUp.Swap(true) {
		d.cfg.Replaced(w)
	}
}

// isOddOneOut reports whether it is our folder that has strayed, and not that of the seed which offers to replace it.
// A clone at a dead node's address makes the same offer, on behalf of its own cluster. If in doubt, we wait.
func (d *Directory) isOddOneOut(offer Welcome) bool {
	self := d.cfg.Self
	// Unless the seed's side has gone on with another folder of our node, ours may be all that is left of a history that
	// the others have fallen back from. No number of refusals rules that out, since a node that was away repeats what it
	// is told. A clone looks the same, and waits for an operator.
	if isLeftBehind := offer.Outrun || d.cfg.History.Omits(offer.Met[self.ID]); !isLeftBehind {
		return false
	}
	if offer.History.Present() == d.known(offer.Seed) {
		return true // no clone runs in its original's incarnation
	}
	// The seed's folder may be from before the run that we have met, or we may have met its clone. That is one node's word
	// against another's, so we give way only if a second node refuses us too.
	if seedMayBeOld := offer.History.Omits(d.known(offer.Seed)); seedMayBeOld && len(d.Disputes()) < 2 {
		return false
	}
	theirs := Merge(offer.Records).Fleet()
	if listed, _ := theirs.Node(self.ID); listed.Addr != self.Addr || d.outran(offer.Seed, offer.Past) {
		return false
	}
	livesElsewhere := slices.ContainsFunc(theirs.Nodes, func(n Node) bool {
		ours, _ := d.Fleet().Node(n.ID)
		return ours.Addr != n.Addr
	})
	ranHereSince := d.cfg.History.Omits(offer.Met[self.ID])
	return !livesElsewhere || ranHereSince || d.movedAtOpen
}

// doWithout welcomes an applicant in a node's place, if that node is silent and its ranges are served without it.
func (d *Directory) doWithout(n Node, p Profile, done func(Welcome, error)) {
	if !d.silent(n.ID, replacementSilence) {
		done(Welcome{}, fmt.Errorf("%s has the address or the disk of n%d, which may be running elsewhere; "+
			"it takes that node's place only once that has been silent for %v", p.Addr, n.ID, replacementSilence))
		return
	}
	if until, ok := d.replaceable.Load(p.Store.Disk); ok && d.cfg.Runtime.Now() < until.(time.Duration) {
		done(d.welcome(n.ID), nil)
		return
	}
	var answer sync.Once
	d.cfg.Runtime.After(replacementReadTimeout, func() {
		answer.Do(func() {
			done(Welcome{}, fmt.Errorf("%s has the address of n%d and an empty folder, but some ranges are not served without n%[2]d's data; "+
				"if its disk is not mounted, mount it and start the node again, and otherwise see larch status", p.Addr, n.ID))
		})
	})
	d.readAll(d.readsOf(n.ID), func() {
		if d.silent(n.ID, replacementSilence) {
			d.replaceable.Store(p.Store.Disk, d.cfg.Runtime.Now()+replaceableFor)
			answer.Do(func() { done(d.welcome(n.ID), nil) })
		}
	})
}

// silent reports whether a node has not been live for that long. If we were not watching it, it is live at first.
func (d *Directory) silent(id keyspace.NodeID, lasting time.Duration) bool {
	if id == d.cfg.Self.ID {
		return false
	}
	d.cfg.Liveness.Watch(id)
	n := d.cfg.Liveness.Get(id)
	return !n.Live && d.cfg.Runtime.Now()-n.Since >= lasting
}

// readsOf returns a read of the directory, and one of each range that a node is a member of. Only a leader with a majority answers one.
//
// Moves are published some time after they happen. So if ranges have one replica, any of them may be on that node alone.
func (d *Directory) readsOf(id keyspace.NodeID) []command.Request {
	reads := []command.Request{{Key: formatsName, Commands: []command.Command{{Op: command.Lookup}}}}
	unreplicated := d.Fleet().Replicas == 1
	for _, r := range d.Ranges() {
		if _, member := r.On(id); (member || unreplicated) && !r.IsDirectory() {
			reads = append(reads, command.Request{
				Key: cmp.Or(r.Start, "\x00"), Commands: []command.Command{{Op: command.Exists}},
			})
		}
	}
	return reads
}

// readAll calls answered if every read is answered.
func (d *Directory) readAll(reads []command.Request, answered func()) {
	if len(reads) == 0 {
		answered()
		return
	}
	calls := make([]*command.Call, min(len(reads), readsAtOnce))
	var done atomic.Int64
	count := command.CallerFunc(func(c *command.Call) {
		if c.Status == command.Done && c.Commands[0].Op == command.Lookup {
			d.learnLookedUp(c) // so that the welcome has the Formats by which the applicant must judge its build
		}
		if c.Status == command.Done && done.Add(1) == int64(len(calls)) {
			d.readAll(reads[len(calls):], answered)
		}
	})
	for i := range calls {
		calls[i] = &command.Call{Request: reads[i], Caller: count, WaitOnOverload: true}
	}
	d.writer.router.Submit(calls)
}
