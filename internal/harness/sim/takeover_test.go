package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/harness/sim/cluster"
	"github.com/larchkv/larch/internal/multiraft/host"
	"github.com/larchkv/larch/internal/server/core"
)

// These tests are of how soon a busy range is back to its steady state, after an election or a follower's delay.

// busyRange is a cluster in which the range of key "0" gets a write every 5 ms, and its followers compare saves.
type busyRange struct {
	*testCluster
	leader    *cluster.Machine
	followers []*cluster.Machine
	slowest   time.Duration
}

func newBusyRange(t *testing.T) *busyRange {
	t.Parallel()
	tuning := host.DefaultTuning(1, 64<<20)
	tuning.CompareNodeRate = 0
	b := &busyRange{testCluster: tunedTestCluster(t, 1, tuning)}
	b.leader, _ = b.Leader(b.RangeOf("0").ID)
	b.followers = slices.DeleteFunc(slices.Clone(b.Machines), func(m *cluster.Machine) bool { return m == b.leader })
	b.write()
	b.Run(5 * time.Second)
	return b
}

func (b *busyRange) write() {
	q := b.next(command.StockAdd)
	q.Key = "0" + q.Key
	b.insist(q, 250*time.Millisecond, b.Now(), &b.slowest)
	b.After(5*time.Millisecond, b.write)
}

func (b *busyRange) holdsEntries(m *cluster.Machine) bool {
	status, _ := m.Replica(b.RangeOf("0").ID)
	return status.AwaitingSave > 0
}

// starveFollowers stands for a node that has no idle processor for its followers' work.
func starveFollowers(m *cluster.Machine) (undo func()) {
	for _, pool := range m.Process().Pools() {
		if pool.Name == "apply-low" {
			return pool.Stall()
		}
	}
	panic("followers have no pool")
}

func TestAnElectedReplicaDoesNotWaitInTheFollowersQueue(t *testing.T) {
	b := newBusyRange(t)
	for _, m := range b.followers {
		starveFollowers(m)
	}
	b.Run(500 * time.Millisecond)
	b.leader.Kill()
	if b.Run(2 * time.Second); b.slowest > 200*time.Millisecond {
		t.Errorf("a write took %v", b.slowest)
	}
}

func TestAFollowerThatWasBehindGoesOnComparingSaves(t *testing.T) {
	b := newBusyRange(t)
	undo := starveFollowers(b.followers[0])
	b.Run(3200 * time.Millisecond) // longer than a save may take to come
	undo()
	b.Run(100 * time.Millisecond)
	b.Require("it holds entries for a save", 4*time.Second, func() bool { return b.holdsEntries(b.followers[0]) })
}

func TestFollowersAwaitANewLeadersSavesAtOnce(t *testing.T) {
	b := newBusyRange(t)
	from, to, id := b.leader, b.followers[0], b.RangeOf("0").ID
	for range 5 { // since a follower's periodic request may happen to come in time
		from.Do(func(m *core.Member) { m.Host.Transfer(id, to.ID) })
		b.Run(350 * time.Millisecond)
		if leader, _ := b.Leader(id); leader != to || !b.holdsEntries(from) || !b.holdsEntries(b.followers[1]) {
			t.Fatalf("%v leads, and not both followers hold their entries", leader)
		}
		b.Run(2300 * time.Millisecond)
		from, to = to, from
	}
}

// comparesDuring reports, for each machine, whether it compares a save within a time after an action.
func (b *busyRange) comparesDuring(d time.Duration, action func()) map[*cluster.Machine]bool {
	for _, m := range b.Machines {
		clear(m.Events)
	}
	action()
	b.Run(d)
	compared := map[*cluster.Machine]bool{}
	for _, m := range b.Machines {
		compared[m] = m.Events[observe.SaveAudited] > 0
	}
	return compared
}

func TestATransfereeComparesWhatItWasHolding(t *testing.T) {
	b := newBusyRange(t)
	from, to, id := b.leader, b.followers[0], b.RangeOf("0").ID
	for range 5 { // since a periodic save may happen to come in time
		compared := b.comparesDuring(100*time.Millisecond, func() {
			from.Do(func(m *core.Member) { m.Host.Transfer(id, to.ID) })
		})
		if leader, _ := b.Leader(id); leader != to || !compared[to] || !compared[b.followers[1]] {
			t.Fatalf("after a transfer to %v, %v leads, and these have compared a save: %v", to, leader, compared)
		}
		b.Run(2300 * time.Millisecond)
		from, to = to, from
	}
}

func TestAFollowerComparesTheFirstSaveOfADeadLeadersSuccessor(t *testing.T) {
	b := newBusyRange(t)
	compared := b.comparesDuring(700*time.Millisecond, b.leader.Kill) // too short for a second save
	successor, _ := b.Leader(b.RangeOf("0").ID)
	for _, m := range b.followers {
		if m != successor && !compared[m] {
			t.Errorf("%v has compared no save", m)
		}
	}
}
