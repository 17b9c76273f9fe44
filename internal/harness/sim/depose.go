package sim

import (
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/harness/sim/cluster"
)

// electionLimit is how long a majority has to elect a leader of its own before the fault is given up.
const electionLimit = 4 * time.Second

// partition is a range whose majority has taken a write, while a minority was cut off.
type partition struct {
	minority []*cluster.Machine
	key      string // that was written
	resume   func() // resumes the old leader
	mend     func()
}

// depose leaves a range's leader with a minority, often with a learner in it, until
// the rest have taken a write without them. Then it asks the minority to read.
func (r *run) depose() {
	d, learner := r.RangeOf(r.load.AnyKey()), r.Any()
	if _, member := d.On(learner.ID); !member {
		r.change(d, keyspace.AddLearner, learner)
	}
	installed := func() bool { _, ok := learner.Replica(d.ID); return ok }
	r.when(time.Second, installed, func() {
		r.divide(d.ID, nil, func(s *partition) {
			r.aimReads(s, s.minority)
			r.later(r.Between(100*time.Millisecond, time.Second), s.mend)
		})
	})
}

// divide cuts off a minority of a range, never with spared in it, and calls then once the rest have been sent a write.
func (r *run) divide(id keyspace.RangeID, spared *cluster.Machine, then func(*partition)) {
	leader, status := r.Leader(id)
	if leader == nil {
		return
	}
	r.faults++
	s := &partition{minority: r.minority(status.Range, leader, spared), key: r.load.KeyIn(status.Range.Span), resume: func() {}}
	r.Logf("FAULT: %v are cut off until r%d has gone on without them", s.minority, id)
	s.mend = r.undoLater(r.Isolate(s.minority...))
	if p := leader.Process(); slices.Contains(s.minority, leader) && r.Chance(0.8) {
		p.Pause() // or it would notice that it has lost its majority
		s.resume = r.undoLater(p.Resume)
	}
	r.After(electionLimit+time.Second, func() { s.resume(); s.mend() })

	elected := func() bool {
		leader, _ = r.Leader(id)
		return leader != nil && !slices.Contains(s.minority, leader)
	}
	r.when(electionLimit, elected, func() {
		r.load.WriteAt(leader, s.key)
		r.later(r.Between(50*time.Millisecond, 300*time.Millisecond), func() { then(s) })
	})
}

// minority draws as many of a range's voters as can be outvoted, and all its learners. The leader is first in line.
func (r *run) minority(d *keyspace.Descriptor, leader, spared *cluster.Machine) (minority []*cluster.Machine) {
	rest := d.Tally(func(keyspace.Member) bool { return true })
	for _, m := range append([]*cluster.Machine{leader}, r.shuffled(r.machinesOf(d))...) {
		switch member, _ := d.On(m.ID); {
		case m == spared || slices.Contains(minority, m):
		case member.Learner:
			minority = append(minority, m)
		case rest.Without(member.Vote()).Reached():
			minority, rest = append(minority, m), rest.Without(member.Vote())
		}
	}
	return minority
}

// aimReads resumes the old leader, and asks each machine for the key: at once, and again as it learns its standing.
func (r *run) aimReads(s *partition, machines []*cluster.Machine) {
	s.resume()
	for _, m := range machines {
		r.load.ReadAt(m, s.key)
		for range 2 {
			r.later(r.Spread(time.Millisecond, 2*time.Second), func() { r.load.ReadAt(m, s.key) })
		}
	}
}
