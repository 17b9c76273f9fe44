package replica

import (
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
)

const (
	// handoverLimit is how long writes are held back for an heir that is not quite current.
	handoverLimit = 200 * time.Millisecond
	// slowHandoverLimit replaces it on a slow node, which might otherwise never hear from its heir in time.
	slowHandoverLimit = time.Second
)

// handover is a leader's attempt to pass its leadership on. Writes wait meanwhile, and are then redirected.
type handover struct {
	heir      keyspace.ReplicaID
	heirSince time.Duration
	handing   bool // raft has been told
}

// Transfer begins to hand leadership to the voter on a node, if that is keeping up.
func (r *Replica) Transfer(to keyspace.NodeID) {
	r.drain()
	m, _ := r.desc.On(to)
	if f := r.follower(m.Replica); f != nil && r.heir == 0 && r.eligible(f) {
		r.nameHeir(f)
	}
}

func (r *Replica) eligible(f *follower) bool {
	n := r.host.Neighbour(f.Node)
	// Writes will wait for the heir, so it must be no further behind than what is in flight.
	abreast := f.match+2*maxUncommitted >= r.log.Commit && !f.fetching && r.now >= f.awaitUntil
	return !f.Learner && n.Fit() && !n.Leaving && r.current(f) && abreast && (r.host.Health().Unfit() || r.roomier(f) >= 0)
}

// roomier compares the room on a follower's disk with ours.
func (r *Replica) roomier(f *follower) int {
	return r.host.Health().Shortage() - r.host.Neighbour(f.Node).Shortage()
}

// current reports whether a follower is within a few entries of the commit.
func (r *Replica) current(f *follower) bool {
	const slack = 64
	silent := f.silentSince != 0 && r.now > f.silentSince+5*tick
	return f.live && !f.lost && f.match > 0 && f.match+slack >= r.log.Commit && !silent && !r.sending[f.Replica]
}

func (r *Replica) nameHeir(f *follower) {
	// A last entry flushes the queue, and gives the heir a fresh reading of the range's clock.
	if r.proposeWrites() {
		r.handover = handover{heir: f.Replica, heirSince: r.now}
	}
}

// seekHeir names a follower that had better lead, if this node is unfit, short of room or slow. The order differs
// from range to range. Room comes before speed, and no node hands over to its like, so leaderships cannot go round.
func (r *Replica) seekHeir() {
	own := r.host.Health()
	if !own.Ailing() {
		return
	}
	for i := range r.followers {
		f := &r.followers[(i+int(r.desc.ID%8))%len(r.followers)]
		if better := own.Unfit() || r.roomier(f) > 0 || own.Slow != "" && r.host.Neighbour(f.Node).Slow == ""; better && r.eligible(f) {
			r.nameHeir(f)
			return
		}
	}
}

// passOn carries a handover forward, and starts one if this node should not lead.
func (r *Replica) passOn() {
	limit := handoverLimit
	if r.host.Health().Slow != "" {
		limit = slowHandoverLimit
	}
	if r.heir == 0 {
		r.seekHeir()
	}
	switch heir := r.follower(r.heir); {
	case r.heir == 0:
	case r.handing:
		if r.raft.BasicStatus().LeadTransferee == 0 {
			r.handover = handover{} // raft has given up
		}
	case heir != nil && heir.match == r.log.Last().Index:
		r.rouse().TransferLeader(uint64(r.heir))
		r.handing, r.stirred = true, true
	case r.now > r.heirSince+limit:
		r.handover = handover{}
	}
}
