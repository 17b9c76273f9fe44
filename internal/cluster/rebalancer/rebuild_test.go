package rebalancer_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/cluster/placement"
	"github.com/larchkv/larch/internal/harness/sim/cluster"
	"github.com/larchkv/larch/internal/harness/sim/disk"
)

func TestABriefPartitionDoesNotRestartARebuild(t *testing.T) {
	f := newFleet(t, 3, 1, func(c *cluster.Config) {
		c.Host.ChoreBytesPerSec, c.Host.SnapshotChunkBytes = 8<<10, 4<<10
	})
	random, value := rand.NewChaCha8([32]byte{}), make([]byte, 4<<10)
	for i := range 200 {
		_, _ = random.Read(value) // which cannot fail
		f.do(key(i), command.Command{Op: command.Set, Value: string(value)})
	}
	m := f.Machine(3)
	m.Kill()
	m.Disk = disk.New()
	m.Start()
	var learner keyspace.Member
	f.Require("the node has a learner", 30*time.Second, func() bool {
		learner, _ = f.RangeOf(key(0)).On(m.ID)
		return learner.Learner
	})
	f.Run(8 * time.Second)
	if now, _ := f.RangeOf(key(0)).On(m.ID); now != learner {
		t.Fatalf("the rebuild is too short for this test: the member is %+v", now)
	}
	mends := []func(){f.Net.Cut(1, m.ID), f.Net.Cut(2, m.ID), f.Net.Cut(m.ID, 1), f.Net.Cut(m.ID, 2)}
	f.Run(4 * time.Second)
	for _, mend := range mends {
		mend()
	}
	f.within(5*time.Minute, nil)
	if voter, _ := f.RangeOf(key(0)).On(m.ID); voter.Replica != learner.Replica {
		t.Errorf("the rebuild began as %+v, and ended as %+v", learner, voter)
	}
}

// Callers would leave the node only its floor of chores for the snapshots.
func TestANodeIsGivenNothingToLeadWhileItCatchesUpBySnapshot(t *testing.T) {
	f := newFleet(t, 3, 1, func(cfg *cluster.Config) {
		cfg.Rebalancer.ReplaceAfter, cfg.Host.FollowerPatience, cfg.Host.TrimEntries = time.Hour, time.Second, 10
		cfg.Host.ChoreBytesPerSec, cfg.Host.SnapshotChunkBytes = 1<<10, 1<<10
		cfg.Host.SavePeriod, cfg.Host.FlushPeriod = time.Second, time.Second
	})
	f.split(12)
	f.within(time.Minute, f.even())
	away, noise, value := f.Machine(3), rand.NewChaCha8([32]byte{}), make([]byte, 4<<10)
	away.Kill()
	f.Run(5 * time.Second)
	for i := range 50 {
		_, _ = noise.Read(value)
		f.do(fmt.Sprint(key(0), i), command.Command{Op: command.Set, Value: string(value)})
	}
	f.Run(10 * time.Second)
	away.Start()
	f.Require("a snapshot", 5*time.Second, func() bool {
		return away.Member() != nil && away.Member().Host.Stats().SnapshotsIn > 0
	})
	f.Run(12 * time.Second)
	if stats := away.Member().Host.Stats(); stats.SnapshotsIn == 0 || stats.Leaders > 0 {
		t.Errorf("it receives %d snapshots, and leads %d ranges", stats.SnapshotsIn, stats.Leaders)
	}
	f.within(5*time.Minute, f.even())
}

// Their neighbours then begin no copy for balance that needs them.
func TestNodesSayThatTheyRepairForAsLongAsTheyDo(t *testing.T) {
	f := newFleet(t, 4, 1, func(c *cluster.Config) {
		c.Host.ChoreBytesPerSec, c.Host.SnapshotChunkBytes = 4<<10, 4<<10
	})
	random, value := rand.NewChaCha8([32]byte{}), make([]byte, 4<<10)
	for i := range 20 {
		_, _ = random.Read(value) // which cannot fail
		f.do(key(i), command.Command{Op: command.Set, Value: string(value)})
	}
	f.within(time.Minute, nil)
	isRepairing := func(m *cluster.Machine) bool { // as far as any other node has heard
		return m.Member() != nil && slices.ContainsFunc(f.Machines, func(other *cluster.Machine) bool {
			if other == m || other.Member() == nil {
				return false
			}
			load, _ := placement.ParseLoad(other.Member().Liveness.Get(m.ID).Load)
			return load.IsRepairing
		})
	}
	dead := f.Machine(f.RangeOf(key(0)).Members[2].Node)
	dead.Kill()
	var heir keyspace.Member
	f.Require("a learner", time.Minute, func() bool {
		members := f.RangeOf(key(0)).Members
		heir = members[len(members)-1]
		return heir.Learner
	})
	f.Run(2 * time.Second)
	if leader, _ := f.Leader(f.RangeOf(key(0)).ID); !isRepairing(leader) || !isRepairing(f.Machine(heir.Node)) {
		t.Error("the sender or the receiver says nothing of the repair")
	}
	f.Require("the repair", time.Minute, func() bool { return f.without(dead.ID)() == nil })
	if f.Run(5 * time.Second); slices.ContainsFunc(f.Machines, isRepairing) {
		t.Error("a node still says that it repairs")
	}
}
