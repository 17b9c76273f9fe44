package sim

import (
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/harness/sim/cluster"
	"github.com/larchkv/larch/internal/harness/sim/world"
	"github.com/larchkv/larch/internal/server/core"
)

// mergesRanges reports whether a seed's ranges merge: four in seven do, and half of those by themselves too.
func mergesRanges(seed uint64) bool { return seed%7 < 4 }

// mergeSoon lets ranges that have split by themselves merge within the run. Like cutRuns, it draws nothing.
func (p *plan) mergeSoon(seed uint64) {
	if p.Rebalancer.MergeAfter = 0; seed%7 < 2 {
		p.Rebalancer.MergeAfter = time.Second
	}
}

// planMerges has the operators undo splits throughout the fault phase, and often split at the same key again.
func (r *run) planMerges() {
	r.repeat(world.Pick(r.World, 150*time.Millisecond, 400*time.Millisecond, time.Second), func() {
		ranges := r.Ranges()[1:]
		if len(ranges) < 2 || r.Chance(0.2) {
			r.split()
			return
		}
		left := world.Pick(r.World, ranges[:len(ranges)-1]...)
		splitsAgain, trace := r.Chance(0.3), r.traceOutcome("merge at %s", left.End)
		r.atLeader(left.ID, func(m *core.Member, _ *keyspace.Descriptor) {
			m.Merge(left.End, func(err error) {
				if trace(err); err == nil && splitsAgain {
					r.later(0, func() { r.splitAt(left.End) })
				}
			})
		})
	})
	// A merge needs every replica, so faults at random moments mostly keep it from beginning. These come within one.
	for range 1 + r.IntN(6) {
		r.later(r.Between(0, r.plan.length), r.faultWithinMerge)
	}
	r.later(r.Between(0, r.plan.length/2), r.missMerge)
}

func (r *run) faultWithinMerge() {
	event := world.Pick(r.World, observe.RangeFrozen, observe.RangeFrozen, observe.MergeStarting, observe.MergeCommitted)
	r.trap(event, 0, func(trapped *cluster.Machine) error {
		r.later(r.Spread(20*time.Microsecond, 30*time.Millisecond), func() {
			r.trapped = trapped
			world.Pick(r.World, r.plan.faultKinds...)(r)
		})
		if r.CanStall() && r.Chance(0.3) { // so that the others go on without this replica
			r.Wait(func(wake func()) { r.fault(wake, "%v stalls at %s", trapped, event) })
		}
		return nil
	})
}

// missMerge cuts a follower off once it has confirmed a freeze, often for so long that a snapshot must take it past the
// merge. Another follower is stalled until then, so that the merge cannot reach it first.
func (r *run) missMerge() {
	const confirmationTime = 60 * time.Millisecond
	pair := r.shuffled(slices.Clone(r.Machines))
	r.undoLater(pair[0].Set(&cluster.Trap{Event: observe.RangeFrozen, Spring: func() error {
		if !r.CanStall() {
			return nil
		}
		r.later(confirmationTime, func() {
			r.faults++
			r.Logf("FAULT: %v is cut off within a merge", pair[1])
			r.After(r.Between(2*time.Second, 8*time.Second), r.undoLater(r.Isolate(pair[1])))
		})
		r.Wait(func(wake func()) { r.After(confirmationTime, wake) })
		return nil
	}}))
}

// trimsSoon reports whether a few seconds of traffic take a range's log out of an absent follower's reach.
func (p *plan) trimsSoon() bool {
	return p.Host.TrimEntries <= 30 && max(p.Host.FlushPeriod, p.Host.FollowerPatience) < 6*time.Second
}

// skipMerge has a healthy cluster merge two ranges, and kills a follower before it hears that the merge is committed.
// The follower stays down until the log has been trimmed, so a snapshot must take it past the merge. The fault phase
// seldom gets so far, since it keeps most merges from beginning and ends most absences too soon.
func (r *run) skipMerge() {
	const period, patience = 200 * time.Millisecond, 10 * time.Second
	if slices.ContainsFunc(r.Machines, func(m *cluster.Machine) bool { return m.Damaged }) {
		return // damage that has yet to be read would be a second fault
	}
	r.split()
	r.Run(time.Second)
	ranges := r.Ranges()[1:]
	if len(ranges) < 2 {
		return
	}
	left := world.Pick(r.World, ranges[:len(ranges)-1]...)
	leader, _ := r.Leader(left.ID)
	if leader == nil {
		return
	}
	followers := slices.DeleteFunc(r.machinesOf(left), func(m *cluster.Machine) bool { return m == leader })
	absent, ended := world.Pick(r.World, followers...), false
	removeTrap := leader.Set(&cluster.Trap{Event: observe.MergeStarting, Range: left.ID, Spring: func() error {
		r.faults++
		r.Logf("FAULT that lasts: %v is killed as a merge commits", absent)
		absent.Kill()
		return nil
	}})
	leader.Do(func(m *core.Member) { m.Merge(left.End, func(error) { ended = true }) })
	r.Await(period, patience, func() bool { return ended })
	removeTrap()

	merged, _ := leader.Replica(left.ID)
	r.Await(period, patience, func() bool {
		r.load.Burst(8)
		now, _ := leader.Replica(left.ID)
		return absent.Process() != nil || now.Truncated > merged.Last
	})
	r.Logf("the fault ends")
	absent.Start()
	r.Settle(r.Now()+recoveryLimit, r.Lagging)
	r.Settle(r.Now()+repairLimit, r.NeedsRepair)
}
