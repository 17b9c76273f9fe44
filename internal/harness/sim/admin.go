package sim

import (
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/harness/sim/world"
	"github.com/larchkv/larch/internal/server/core"
)

// adminKinds are the admin commands that operators give, at the worst of times, on top of what the rebalancers do unasked.
var adminKinds = []func(*run){
	(*run).split, (*run).transfer, (*run).verify, (*run).changeMember, (*run).relocate, (*run).drain, (*run).grow,
}

func (r *run) adminCommand() {
	r.load.Burst(r.IntN(4))
	world.Pick(r.World, r.plan.adminKinds...)(r)
}

// atLeader gives an admin command to the leader of a range, if it has one.
func (r *run) atLeader(id keyspace.RangeID, f func(*core.Member, *keyspace.Descriptor)) {
	if leader, s := r.Leader(id); leader != nil {
		leader.Do(func(m *core.Member) { f(m, s.Range) })
	}
}

func (r *run) anyRange() keyspace.RangeID { return world.Pick(r.World, r.Ranges()...).ID }

// traceOutcome returns a callback that puts an admin command's outcome in the trace.
func (r *run) traceOutcome(format string, args ...any) func(error) {
	r.Logf("admin: "+format, args...)
	return func(err error) { r.Logf("admin: "+format+": %v", append(args, err)...) }
}

func (r *run) split() { r.splitAt(r.load.AnyKey()) }

func (r *run) splitAt(key string) {
	r.atLeader(r.RangeOf(key).ID, func(m *core.Member, d *keyspace.Descriptor) {
		m.Split(key, r.traceOutcome("split r%d at %s", d.ID, key))
	})
}

func (r *run) transfer() {
	r.atLeader(r.anyRange(), func(m *core.Member, d *keyspace.Descriptor) {
		to := world.Pick(r.World, d.Members...).Node
		r.Logf("admin: transfer the leadership of r%d to n%d", d.ID, to)
		m.Host.Transfer(d.ID, to)
	})
}

func (r *run) verify() { r.Verify(r.anyRange(), func(bool) {}) }

// changeMember starts a move that the rebalancer has to finish or take back. It never leaves too few voters.
func (r *run) changeMember() {
	to := r.Any().Member()
	if to == nil {
		return
	}
	r.atLeader(r.anyRange(), func(m *core.Member, d *keyspace.Descriptor) {
		change := keyspace.Change{Step: keyspace.AddLearner, Node: to.Node, Store: to.Store}
		switch member, ok := d.On(to.Node); {
		case d.IsJoint():
			change = keyspace.Change{Step: keyspace.LeaveJoint}
		case member.Learner && r.Chance(0.3):
			change.Step = keyspace.RemoveLearner
		case ok:
			change = keyspace.Change{Step: keyspace.EnterJoint, Voters: r.anyVoters(d)}
		}
		r.NoteChangeByHand(d)
		m.Host.Change(d.ID, d.Epoch, change, r.traceOutcome("%v: %+v", d, change))
	})
}

// anyVoters draws some of a range's members: at least as many as it should have voters, if it has so many.
func (r *run) anyVoters(d *keyspace.Descriptor) []keyspace.NodeID {
	spare := max(len(d.Members)-r.Replicas(), 0)
	return idsOf(r.shuffled(r.machinesOf(d))[world.Pick(r.World, spare, r.IntN(spare+1)):])
}

// drain empties a node for a while, if the others can take its replicas.
func (r *run) drain() {
	if len(r.Machines) == r.plan.fewestReplicas || r.drained {
		return
	}
	r.drained = true
	node := r.Any().ID
	r.Any().Do(func(m *core.Member) { m.SetState(node, directory.Draining, r.traceOutcome("drain n%d", node)) })
	r.After(r.Between(time.Second, r.plan.length), func() {
		r.Any().Do(func(m *core.Member) { m.SetState(node, directory.Active, r.traceOutcome("undrain n%d", node)) })
	})
}

func (r *run) grow() {
	if len(r.Machines) == r.Config.Nodes && r.Chance(0.3) {
		r.Add().Start()
	}
}
