package replica

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/storage/raftlog"
)

// haltLasts is how long an operator has to halt a range's other replicas, and to reform it.
const haltLasts = 30 * time.Second

// ErrNotHalted refuses to reform a range around a replica that could still take part in it.
var ErrNotHalted = errors.New("the replica has not been halted, or that was too long ago")

// Halt takes the replica out of its range's elections, ahead of a reform, and calls done once that is durable.
// heard is the nodes that the operator has heard from. It refuses if the range may be better off than the operator can see.
//
// The replica becomes amnesiac, so it votes again only once the others have answered it, and answers none of them meanwhile. The
// one that is reformed never will. So a member that the operator did not hear finds nobody here to make a majority with.
// Nothing is discarded, and if the reform does not come, the operator can begin again.
func (r *Replica) Halt(heard []keyspace.NodeID, done func(error)) {
	r.processReady()
	if err := r.objectToHalt(heard); err != nil {
		done(err)
		return
	}
	r.withdraw(r.now+haltLasts, func() { done(nil) })
}

// AwaitReform takes the replica out of its range's elections too, since a reform that may yet be saved would erase all that it went on to acknowledge.
// It discards nothing, for that reform may also be lost, and the disk with it.
func (r *Replica) AwaitReform() {
	if r.processReady(); r.recovery.survey == nil || r.log.Recovery != raftlog.Amnesiac {
		r.withdraw(0, func() {})
	}
}

func (r *Replica) withdraw(haltedUntil time.Duration, saved func()) {
	r.moveToTerm(r.log.Term + 1)
	r.log.Recovery = raftlog.Amnesiac
	r.recovery.beginSurvey()
	r.recovery.survey.haltedUntil = haltedUntil
	r.publish()
	r.log.Append(nil, raftlog.WaiterFunc(saved))
}

func (r *Replica) objectToHalt(heard []keyspace.NodeID) error {
	switch {
	case r.leadership != nil && r.leadership.quorate:
		r.RequestHeartbeat() // by which it finds out, if its followers cannot vote
		return errors.New("this replica leads the range")
	case r.leadership == nil && r.leader != 0 && r.election.leaderSeemsWell():
		// One that has stepped down would be trusted for long. One that leads answers this.
		r.election.hearLeaderless(r.self)
		r.election.announceLeaderless()
		return fmt.Errorf("this replica follows a live leader, on n%d", r.nodeOf(r.leader))
	case r.applied.Index < min(r.log.Commit, r.lastDescriptorChange):
		return errors.New("this replica is still applying its log, and may have members or children that the operator has not seen")
	}
	for _, m := range r.desc.Members {
		if m.Replica != r.self && !slices.Contains(heard, m.Node) && r.host.Neighbour(m.Node).Live {
			return fmt.Errorf("this node is in touch with n%d, which the operator has not heard", m.Node)
		}
	}
	return nil
}

// Tail prepares to read the entries that a retired replica has not given to the apply worker, whether or not they are committed.
func (r *Replica) Tail() *raftlog.Fetch {
	return r.log.Fetch(r.log.Entries(r.dispatcher.last+1, r.log.Last().Index+1, math.MaxUint64))
}

// Halted reports whether the replica has lately been halted.
func (r *Replica) Halted() bool {
	return r.recovery.survey != nil && r.now < r.recovery.survey.haltedUntil
}
