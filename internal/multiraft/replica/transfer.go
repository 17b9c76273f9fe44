package replica

import (
	"cmp"
	"time"

	"github.com/larchkv/larch/internal/base/health"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/base/roundtrip"
)

const (
	// transferLimit is how long writes are held back for a transferee that is not quite current.
	transferLimit = 200 * time.Millisecond
	// slowTransferLimit replaces it on a slow node, or one whose own disk is slow, which might otherwise never hear from the transferee in time.
	slowTransferLimit = time.Second
	// abdicateAfter is how long a leader whose disk has stalled may get nothing applied, and find no transferee.
	abdicateAfter = 3 * time.Second
	// transferTrips of the transferee's round trips are added to those limits: one for the entries that are in flight,
	// one for the last entry, and one to spare.
	transferTrips = 3
)

// transfer is a leader's attempt to pass its leadership on. Writes wait meanwhile, and are then redirected.
type transfer struct {
	to       keyspace.ReplicaID // zero if there is none
	since    time.Duration
	raftTold bool // as it is once the transferee has every entry
	stalled  bool // our disk had, at the start
	slowDisk bool // our own had not synced them half way through transferLimit, so the transferee's may be no better
}

// Transfer begins to pass the leadership to the voter on a node, if that is keeping up.
func (r *Replica) Transfer(to keyspace.NodeID) {
	r.processReady()
	m, _ := r.desc.On(to)
	l := r.leadership
	if f := l.follower(m.Replica); f != nil && !l.transferring() && l.eligible(f) {
		l.beginTransfer(f)
	}
}

func (l *leadership) transferring() bool { return l.transfer.to != 0 }

func (l *leadership) eligible(f *follower) bool {
	r, n := l.r, l.r.host.Neighbour(f.Node)
	// Writes will wait for the transferee, so it must be no further behind than what is in flight.
	abreast := f.match+2*(maxUncommitted+spareEntries(f.roundTrip)) >= r.log.Commit && !f.catchUp.busy(r.now)
	isNear := l.current(f) && abreast || l.isBeingReplaced() && l.keepsUp(f)
	// On a disk that stalls on and off its election would take seconds, and it would soon pass the leadership back.
	steady := r.now >= n.SteadyAt || r.host.Health().Leaving
	own := r.host.Health()
	noWorse := own.Unfit() || own.Uninformed && !n.Uninformed || l.compareDisk(f) >= 0
	return f.Stays() && n.Fit() && steady && !n.Leaving && isNear && noWorse
}

// isBeingReplaced reports whether a change of voters is taking this leader out. All who stay may be far away.
func (l *leadership) isBeingReplaced() bool {
	self, _ := l.r.desc.Member(l.r.self)
	return self.Leaving
}

// compareDisk is positive if a follower is less short of disk space than we are.
func (l *leadership) compareDisk(f *follower) int {
	return cmp.Compare(l.r.host.Health().Shortage(), l.r.host.Neighbour(f.Node).Shortage())
}

func (l *leadership) beginTransfer(f *follower) {
	// A last entry flushes the queue, and gives the transferee a fresh reading of the range's clock.
	if l.r.proposer.proposeWrites() {
		l.transfer = transfer{to: f.Replica, since: l.r.now, stalled: l.r.host.Health().Stalled}
		l.r.host.Transferring()
		if l.transfer.stalled {
			l.fleeingAt = cmp.Or(l.fleeingAt, l.r.now)
		}
	}
}

// seekTransferee passes the leadership on if this node is ailing, to the healthier follower that is nearest to the
// range's home, and then to one that is not pressed. Among equals, the order differs from range to range.
func (l *leadership) seekTransferee() {
	r, own := l.r, l.r.host.Health()
	if !own.Ailing() || !own.Stalled && r.host.IsHandingOver() {
		return
	}
	var best *follower
	for i := range l.followers {
		f := &l.followers[(i+int(r.desc.ID%8))%len(l.followers)]
		if l.isHealthier(f, own) && l.eligible(f) && (best == nil || l.isBetterHeir(f, best)) {
			best = f
		}
	}
	if best == nil {
		return
	}
	if l.beginTransfer(best); l.transferring() && own.Leaving {
		r.event(observe.TransferForStop)
	} else if l.transferring() {
		r.event(observe.TransferForAilment)
	}
}

func (l *leadership) isBetterHeir(f, than *follower) bool {
	host := l.r.host
	if rank, other := host.HomeRank(f.Node), host.HomeRank(than.Node); rank != other {
		return rank < other
	}
	return host.IsPressed(than.Node) && !host.IsPressed(f.Node)
}

// isHealthier reports whether a follower's node is free of what ails this one. The ailments count in this order: unfit,
// uninformed, short of disk space, at a dead link, slow. No node transfers to its like, so leaderships cannot go round.
func (l *leadership) isHealthier(f *follower, own health.State) bool {
	n := l.r.host.Neighbour(f.Node)
	switch {
	case own.Unfit():
		return true
	case own.Uninformed != n.Uninformed:
		return own.Uninformed
	case l.compareDisk(f) > 0:
		return true
	case n.Uninformed:
		return false
	}
	return own.DeadLink && !n.DeadLink || own.Slow != "" && !n.Hampered()
}

// advanceTransfer carries a transfer forward, and starts one if this node should not lead.
func (l *leadership) advanceTransfer() {
	r, t, limit := l.r, &l.transfer, transferLimit
	t.slowDisk = t.slowDisk || l.transferring() && r.now >= t.since+transferLimit/2 && l.synced < r.log.Last().Index
	if r.host.Health().Slow != "" || t.slowDisk || l.isBeingReplaced() {
		limit = slowTransferLimit
	}
	if !l.transferring() {
		l.seekTransferee()
	}
	if !l.transferring() {
		l.yieldToReadier()
	}
	f := l.follower(t.to)
	if f != nil {
		limit = roundtrip.Wait{Near: limit, Trips: transferTrips}.At(f.roundTrip)
	}
	// The last entry waits for the sync that is under way, and then for its own. To flee a stall for a disk as slow is worth that only if it lasts.
	switch {
	case f == nil:
	case l.fleeingAt != 0 && r.now > l.fleeingAt+abdicateAfter:
		limit += 2 * r.host.Neighbour(f.Node).SlowSync
	case t.slowDisk && !t.stalled:
		limit += 2 * min(r.host.Health().SlowSync, r.host.Neighbour(f.Node).SlowSync)
	}
	switch {
	case !l.transferring():
	case t.raftTold:
		if r.raft.BasicStatus().LeadTransferee == 0 {
			*t = transfer{} // raft has given up
		}
	case f != nil && f.match == r.log.Last().Index && l.electionIsWorthIt():
		r.rawNode().TransferLeader(uint64(t.to))
		t.raftTold, r.mayBeReady = true, true
	case r.now > t.since+limit:
		*t = transfer{}
	}
}

// electionIsWorthIt reports whether a transfer may go ahead. If its last entry has not been committed in time, the majority
// needs a slow disk, and so would the election. That is worth its seconds only if it rids the range of an unfit node.
func (l *leadership) electionIsWorthIt() bool {
	r := l.r
	return r.log.Commit == r.log.Last().Index || r.host.Health().Unfit() && l.othersSuffice()
}

// holdsUpOthers reports whether our stalled disk has long kept the range from moving, while the other voters could make a
// majority. None may be fit for a transfer: what they lack is on that disk.
func (l *leadership) holdsUpOthers() bool {
	r := l.r
	if r.applied != l.movedTo || r.applied == r.log.Last() || !r.host.Health().Stalled {
		l.movedTo, l.stuckAt = r.applied, 0
		return false
	}
	l.stuckAt = cmp.Or(l.stuckAt, r.now)
	return l.othersSuffice() && r.now > l.stuckAt+abdicateAfter
}

// othersSuffice reports whether the other voters may make a majority. If we have a dead link, one that is silent may be so only to us.
func (l *leadership) othersSuffice() bool {
	deadLink := l.r.host.Health().DeadLink
	return l.followersReach(l.r.desc.Quorum(), func(f *follower) bool {
		return !f.lost && (l.r.host.Neighbour(f.Node).Fit() || deadLink && !f.live)
	})
}

// abdicate ends our term, and tells the followers, who would otherwise trust a live node for long.
func (l *leadership) abdicate() {
	l.r.moveToTerm(l.r.log.Term + 1)
	l.r.election.announceLeaderless()
}
