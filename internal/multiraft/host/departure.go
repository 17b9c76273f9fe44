package host

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/tidwall/btree"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/multiraft/replica"
	"github.com/larchkv/larch/internal/storage/raftlog"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// This file decides when a replica's state may be erased. The rule is that its keys must first be seen to be served
// without it (see probe.go), and assertExpendable checks that at every erasure.
//
// A descriptor or a message can prove that a replica has left its range. It cannot prove that the range still exists:
// all the later members may have been lost since, or put back to backups. So such news only dismisses the replica. It
// stops for good, and keeps its state and its log, from which larch recover can bring the keys back.

// A dismissed group whose keys are not served asks again, after a pause that doubles between these bounds.
const firstProbePause, lastProbePause = 100 * time.Millisecond, 3 * time.Second

// departure is a group's way to the erasure of its state. Unless a field says otherwise, stepping guards it.
type departure struct {
	group *group
	// elsewhere has the keys that have been found on other nodes. It is nil until the state may be erased.
	elsewhere *keyspace.Descriptor
	// offers are those since the last probe failed, by their first keys; see offers.go.
	offers btree.Map[string, *keyspace.Descriptor]
	// reasonToKeep, unless it is empty, has a copy of the state kept aside.
	reasonToKeep string
	// damaged says that part of the state cannot be read. It is set before any group starts.
	//
	// Damage may pass, as when files are put back, so such a dismissal is never recorded. Until the replica is erased,
	// nobody is told that it is lost.
	damaged bool
	// witness, unless it is nil, is what such a replica would have begun from; see replica.Testify.
	witness *replica.Start
	// recorded says that the log durably bars the dismissed replica from voting. Any goroutine may read it.
	recorded atomic.Bool
}

// testify has a damaged replica answer a member that is recovering.
func (s *departure) testify(m *replica.Message) {
	if g := s.group; g.phase == dismissed && s.witness != nil {
		replica.Testify(&g.host.settings, g, *s.witness, m)
	}
}

// remove dismisses a replica that has left its range.
func (g *group) remove() { g.retire("") }

// retire is remove. If there is a reason to, a copy of the state is kept.
func (g *group) retire(reasonToKeep string) {
	if !g.isAtRest() {
		return
	}
	g.stop(func(r *replica.Replica) { r.Retire(0) })
	g.dismiss(reasonToKeep)
}

// dismiss has a stopped group erased, once its keys are served elsewhere.
func (g *group) dismiss(reasonToKeep string) {
	g.enter(dismissed)
	g.departure.reasonToKeep = reasonToKeep
	g.applier.do(func() error { // behind the last splits and merges, which decide what keys the state has
		g.host.flusher.Shortly(func() { g.post(g.departure.recordDismissal) })
		g.post(func() {
			g.unpark()
			g.host.collectRightOf(g.desc.Load())
			g.departure.awaitServed(g.desc.Load().Start, firstProbePause)
		})
		return nil
	})
}

// recordDismissal makes a dismissed replica amnesiac, so that it can never vote on what it remembers. A restart would
// bring it back, though other members may by then have been told that it is lost, and have ceased to wait for it.
//
// The state must have been flushed. Or a restart would replay its splits, and their children would inherit the doubt.
func (s *departure) recordDismissal() {
	g := s.group
	if g.phase == dismissed && !s.damaged {
		g.log.Recovery = raftlog.Amnesiac
		g.log.Append(nil, onceSynced(func() { s.recorded.Store(true) }))
	}
}

// awaitServed erases a dismissed group once its keys, from one on, are served. Those before it have been seen to be.
func (s *departure) awaitServed(from string, pause time.Duration) {
	g := s.group
	if g.phase != dismissed {
		return // a neighbour has absorbed it
	}
	d := g.desc.Load()
	g.probe(d, from, func(unserved string, allServed bool) {
		switch {
		case g.phase != dismissed:
		case allServed:
			s.eraseDismissed(d)
		default:
			s.gatherOffers(unserved, func() { s.passOffered(unserved, pause) })
		}
	})
}

// passOffered goes on from a key that is not served, if it has been offered. If not, the wait begins again.
func (s *departure) passOffered(unserved string, pause time.Duration) {
	g := s.group
	h, d := g.host, g.desc.Load()
	next, allOffered := s.pastOffers(d, unserved)
	if (allOffered || next != unserved) && s.reasonToKeep == "" {
		s.reasonToKeep = "a removed replica makes way for a later state of its keys, which are not served"
	}
	s.offers.Clear() // an offer counts only while it is being repeated
	switch {
	case g.phase != dismissed:
	case allOffered:
		s.eraseDismissed(d)
	case next != unserved:
		s.awaitServed(next, pause)
	default:
		if pause < lastProbePause && 2*pause >= lastProbePause {
			h.cfg.Logger.Warn("keeping a removed replica, since no other node serves its keys", "range", d)
		}
		h.cfg.Runtime.After(pause, func() {
			g.post(func() { s.awaitServed(d.Start, min(2*pause, lastProbePause)) })
		})
	}
}

func (s *departure) eraseDismissed(elsewhere *keyspace.Descriptor) {
	g := s.group
	s.elsewhere = elsewhere
	if why := s.reasonToKeep; why != "" {
		g.applier.view(func(view *statedb.View) { g.keepAside(view, why) })
	}
	g.erase(true)
}

// assertExpendable stops the node rather than let it erase what may be the last copy of some keys.
//
// Only a group that has never started needs no probe. Its state is one that was erased before, under this same rule,
// and that the replay of a split has brought back.
func (s *departure) assertExpendable() {
	g := s.group
	d, elsewhere := g.desc.Load(), s.elsewhere
	if g.phase == opening {
		return
	}
	if elsewhere == nil || g.phase == dismissed && elsewhere.Span != d.Span {
		panic(fmt.Sprintf("%v: cannot be erased in phase %d; what is served elsewhere is %v", d, g.phase, elsewhere))
	}
}
