package rebalancer

import (
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/cluster/placement"
)

// This file decides when a node takes over a range that has callers, for the sake of balance.
//
// It first applies the range's entries and brings its files into memory, and answers each repeat of the offer that it
// is preparing. So a node that comes back with cold caches gets its leaderships just as fast as it can warm them, and
// no caller waits for that.

const (
	// servedRate is the commands a second from which a range's next leader prepares for it.
	servedRate = 10
	// maxPreparation is how long a range's leader waits for that. The range can be neither split nor moved meanwhile.
	maxPreparation = 10 * time.Second
)

// answerOffer is consider, with those further conditions. The pieces of a hot range cannot wait for them.
func (r *receiver) answerOffer(from keyspace.NodeID, o message) message {
	if o.role != lead || o.yes || o.weight[placement.Rate] < servedRate {
		return r.consider(from, o)
	}
	answer := message{kind: consent, rangeID: o.rangeID, role: lead}
	switch p, isRepeat := r.promises[o.rangeID]; {
	case r.cfg.Host.Stats().Shedding && !r.isStopping(from): // its load counts only what it admits, so it seems to have the least
		r.forget(o.rangeID)
	case isRepeat && p.role == lead:
		p.until = r.now() + restTime
		r.promises[o.rangeID], answer.yes = p, true
		answer.load = r.current.Totals()
		answer.load.Led = answer.load.Led.Plus(-1, p.weight.Leading())
	default:
		answer = r.consider(from, o)
	}
	if answer.yes && !r.prepare(o.rangeID, lead) {
		answer.kind = preparing
	} else if answer.yes {
		r.cfg.Host.ExpectCalls(o.weight[placement.Rate])
	}
	return answer
}

// prepare reports whether the node could take on a role in a range without keeping the range's callers waiting.
// A replica answers nothing until it has applied its backlog, and Raft does not let it stand for election while a
// change of members is in that backlog.
func (r *receiver) prepare(id keyspace.RangeID, as role) (ready bool) {
	isWarm := as != lead || r.cfg.Host.PrepareToLead(id)
	status, _ := r.cfg.Host.Replica(id)
	return isWarm && status.UnappliedBytes <= behindBytes
}

// isStopping reports whether a neighbour must be rid of its leaderships, so that being busy is no reason to decline
// one.
func (r *receiver) isStopping(id keyspace.NodeID) bool { return r.cfg.Liveness.Get(id).Leaving }

func (r *receiver) isPressed(id keyspace.NodeID) bool {
	return placement.IsPressed(r.cfg.Liveness.Get(id).Load)
}

// isForBalance reports whether a leadership is offered only for the sake of balance, and so must be paid for.
func (r *receiver) isForBalance(from keyspace.NodeID, o message) bool {
	if isScattered := o.yes; isScattered || r.isStopping(from) {
		return false
	}
	status, isHeld := r.cfg.Host.Replica(o.rangeID)
	fleet := r.cfg.Directory.Fleet()
	// A node that is draining and cannot be spared must be rid of all its leaderships.
	if sender, _ := fleet.Node(from); sender.State == directory.Draining {
		return false
	}
	return !isHeld || fleet.HomeRank(status.Range, r.cfg.Node) >= fleet.HomeRank(status.Range, from)
}

// hearPreparing gives a transferee more time.
func (v *mover) hearPreparing(from keyspace.NodeID, id keyspace.RangeID) {
	w := v.ledRanges[id]
	if w == nil || w.move == nil || w.move.transferee != from || w.move.agreed {
		return
	}
	m := w.move
	if m.waited += v.now() - m.began; m.waited > maxPreparation {
		v.abandon(m)
		return
	}
	m.began = v.now()
	m.party(v.cfg.Node).answered = false // so that our own promise is renewed, and our load is as fresh as theirs
}
