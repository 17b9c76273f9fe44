package sim

import (
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/harness/sim/cluster"
	"github.com/larchkv/larch/internal/harness/sim/world"
	"github.com/larchkv/larch/internal/server/core"
)

// relocationLimit is how long the operators persist with a move.
const relocationLimit = 3 * time.Second

// relocate moves a range to wholly other nodes, or as nearly as there are any. Often the range has
// only just split, and often the nodes that it has left then crash, with all that still unflushed.
func (r *run) relocate() {
	if r.relocating > r.Now() {
		return // two at once would mostly get in each other's way
	}
	r.relocating = r.Now() + relocationLimit
	d := r.RangeOf(r.load.AnyKey())
	if r.Chance(0.7) {
		for _, m := range r.machinesOf(d) {
			r.delayFlushes(m, r.Between(time.Second, relocationLimit))
		}
	}
	// The range that moves is the parent of the last split, which may be the child of the first.
	start, span := d.Start, d.Span
	split := func() {
		start, span.Start = span.Start, r.load.KeyIn(span)
		r.splitAt(span.Start)
	}
	const gap = 100 * time.Millisecond
	splits := world.Pick(r.World, 0, 1, 1, 2, 2)
	for i := range splits {
		r.later(time.Duration(i)*gap, split)
	}
	r.later(time.Duration(splits)*gap, func() { r.moveAway(r.RangeOf(start)) })
}

func (r *run) moveAway(d *keyspace.Descriptor) {
	old := r.machinesOf(d)
	to := append(r.shuffled(without(r.Machines, old)), r.shuffled(old)...)[:r.Replicas()]
	r.Logf("admin: move r%d to %v", d.ID, to)
	unstall := func() {}
	if r.Chance(0.7) {
		unstall = r.undoLater(r.StallRebalancers())
		r.After(relocationLimit, unstall)
	}
	r.when(relocationLimit, func() bool { return r.stepTowards(d.ID, to) }, func() {
		unstall()
		r.relocating = 0
		r.Logf("admin: r%d has moved to %v", d.ID, to)
		if r.Chance(0.7) {
			for _, m := range without(old, to) {
				r.later(r.Spread(time.Millisecond, 300*time.Millisecond), func() { _ = r.crash(m) })
			}
		}
	})
}

// stepTowards asks for the next step of a move, and reports whether none is left. It never leaves too few voters.
func (r *run) stepTowards(id keyspace.RangeID, to []*cluster.Machine) (arrived bool) {
	leader, s := r.Leader(id)
	if leader == nil {
		return false
	}
	d := s.Range
	if d.IsJoint() {
		r.leaveJoint(leader, d)
		return false
	}
	for _, m := range to {
		if _, ok := d.On(m.ID); !ok {
			r.change(d, keyspace.AddLearner, m)
			return false
		}
	}
	for _, m := range to {
		member, _ := d.On(m.ID)
		if _, installed := m.Replica(id); member.Learner && !installed {
			return false
		}
	}
	switch leavers := without(r.machinesOf(d), to); {
	case !slices.Equal(d.StayingVoters(), idsOf(to)):
		r.propose(d, keyspace.Change{Step: keyspace.EnterJoint, Voters: idsOf(to)})
	case len(leavers) > 0:
		r.change(d, keyspace.RemoveLearner, leavers[0])
	default:
		return true
	}
	return false
}

// leaveJoint is in no hurry, so that faults find the range joint. A leader that is leaving may or may not hand over.
func (r *run) leaveJoint(leader *cluster.Machine, d *keyspace.Descriptor) {
	switch self, _ := d.On(leader.ID); {
	case r.Chance(0.8):
	case self.Leaving && r.Chance(0.7):
		leader.Do(func(m *core.Member) { m.Host.Transfer(d.ID, d.StayingVoters()[0]) })
	default:
		r.propose(d, keyspace.Change{Step: keyspace.LeaveJoint})
	}
}

// change asks for one step, which is refused if d is out of date. Only a running node can be added.
func (r *run) change(d *keyspace.Descriptor, step keyspace.Step, m *cluster.Machine) {
	change := keyspace.Change{Step: step, Node: m.ID}
	if member := m.Member(); member != nil {
		change.Store = member.Store
	} else if step == keyspace.AddLearner {
		return
	}
	r.propose(d, change)
}

func (r *run) propose(d *keyspace.Descriptor, change keyspace.Change) {
	r.atLeader(d.ID, func(leader *core.Member, _ *keyspace.Descriptor) {
		r.NoteChangeByHand(d)
		leader.Host.Change(d.ID, d.Epoch, change, r.traceOutcome("%v: %+v", d, change))
	})
}

func (r *run) machinesOf(d *keyspace.Descriptor) (machines []*cluster.Machine) {
	for _, member := range d.Members {
		machines = append(machines, r.Machine(member.Node))
	}
	return machines
}

func idsOf(machines []*cluster.Machine) (ids []keyspace.NodeID) {
	for _, m := range machines {
		ids = append(ids, m.ID)
	}
	slices.Sort(ids)
	return ids
}

func (r *run) shuffled(machines []*cluster.Machine) []*cluster.Machine {
	machines = slices.Clone(machines)
	r.Shuffle(len(machines), func(i, j int) { machines[i], machines[j] = machines[j], machines[i] })
	return machines
}

func without(machines, some []*cluster.Machine) []*cluster.Machine {
	return slices.DeleteFunc(slices.Clone(machines), func(m *cluster.Machine) bool { return slices.Contains(some, m) })
}
