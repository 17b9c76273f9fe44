package replica

import (
	"slices"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/storage/raftlog"
)

// A replica that has started without its mark waits for every other member. If one of them cannot answer, an operator
// can excuse it. Each of the other members then drops all messages to and from the excused replica, for good, and the
// next leader removes it (package host). The excused replicas are a minority, so they can commit nothing more.
//
// The others also waive the excused replica's answer. That loses nothing if their disks are the ones that they had
// before, since they are a majority. Only the operator can know that, and only of the disks that are there at the time.
// So a waiver ends with the incarnation that was given it.

// Excused tells the replica that a member has just been excused. What that member has answered no longer counts.
func (r *Replica) Excused() {
	r.processReady()
	if r.log.Recovery == raftlog.Normal {
		return
	}
	if r.role() != recovering {
		r.moveToTerm(r.log.Term + 1) // which ends any leadership
	}
	r.recovery.beginSurvey()
	r.publish()
}

// waived returns those of a descriptor's members whose answers we do without.
func (c *recovery) waived(d *keyspace.Descriptor) (replicas []keyspace.ReplicaID) {
	for _, m := range d.Members {
		if c.r.host.Waived(m.Replica) {
			replicas = append(replicas, m.Replica)
		}
	}
	return replicas
}

// sharesWaivers reports whether the sender of a response does without all the members that we do without, as far as it
// knows of them. One that still hears such a member could make a majority with it.
func (c *recovery) sharesWaivers(response *Message) bool {
	for _, id := range c.waived(c.survey.members) {
		if _, known := response.Descriptor.Member(id); known && !slices.Contains(response.Waived, id) {
			return false
		}
	}
	return true
}

// excusedTooMany reports whether we do without some members, and the voters that remember their logs are no quorum.
func (c *recovery) excusedTooMany() bool {
	s := c.survey
	remembers := func(m keyspace.Member) bool {
		_, answered := s.answered[m.Replica]
		return answered || m.Replica == c.r.self && c.r.log.Recovery != raftlog.Amnesiac
	}
	return len(c.waived(s.members)) > 0 && !s.members.HasQuorum(remembers)
}
