package rebalancer_test

import (
	"testing"
	"time"

	"github.com/larchkv/larch/internal/harness/sim/cluster"
	"github.com/larchkv/larch/internal/server/core"
)

func TestTheChildOfAStoppingLeaderIsLedAtOnce(t *testing.T) {
	const child = 1000
	f := newFleet(t, 3, 1, keepStill)
	f.Run(time.Second)
	leader, _ := f.Leader(f.RangeOf("m").ID)
	leader.Do(func(m *core.Member) { m.Host.Split("m", child, false, func(error) {}) })
	f.Run(500 * time.Microsecond) // the split has been proposed, and not yet committed
	leader.Do(func(m *core.Member) { m.Leave(leader.Kill) })
	f.Require("the child has a leader", 150*time.Millisecond, func() bool {
		successor, _ := f.Leader(child)
		return successor != nil && successor != leader
	})
}

func stallChecksums(m *cluster.Machine) {
	for _, pool := range m.Process().Pools() {
		if pool.Name == "verify" {
			pool.Stall()
		}
	}
}

func TestAVerificationEndsWhenItsRangeIsMergedAway(t *testing.T) {
	f := newFleet(t, 3, 1, keepStill)
	f.split(2)
	f.Run(2 * time.Second)
	left, right := f.RangeOf("a"), f.RangeOf("z")
	stallChecksums(f.Machine(f.followerOf("z", 0)))
	verifier, _ := f.Leader(right.ID)
	ended := false
	f.Verify(right.ID, func(bool) { ended = true })
	f.Run(100 * time.Millisecond)
	if ended {
		t.Fatalf("%v did not wait for the last checksum", verifier)
	}
	leader, _ := f.Leader(left.ID)
	leader.Do(func(m *core.Member) { m.Merge(left.End, func(error) {}) })
	f.Require("the verification ends", 2*time.Second, func() bool { return ended })
}
