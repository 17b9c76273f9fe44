package rebalancer_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/harness/knownissue"
	"github.com/larchkv/larch/internal/harness/sim/cluster"
	"github.com/larchkv/larch/internal/server/core"
)

// stallPools stalls those of a machine's pools whose names begin so.
func stallPools(m *cluster.Machine, prefix string) (resume func()) {
	var resumes []func()
	for _, pool := range m.Process().Pools() {
		if strings.HasPrefix(pool.Name, prefix) {
			resumes = append(resumes, pool.Stall())
		}
	}
	return func() {
		for _, resume := range resumes {
			resume()
		}
	}
}

// writeLargeValues has the ranges log 2 MB a second between them.
func (s *shop) writeLargeValues() {
	large := command.Command{Op: command.Set, Value: strings.Repeat("v", 20<<10)}
	s.send(key(s.IntN(s.ranges))+"/large", large, func(*command.Call) {})
	s.After(10*time.Millisecond, s.writeLargeValues)
}

func TestABusyRangeMovesWithoutWaitingForItsNewcomer(t *testing.T) {
	for _, slowPool := range []string{"apply-low", "warm-up"} {
		t.Run(slowPool, func(t *testing.T) {
			s := &shop{ranges: 1, fleet: newFleet(t, 3, 1, func(c *cluster.Config) {
				c.Rebalancer.SplitRate, c.Rebalancer.Still, c.Host.TreeBytes = 0, true, 1
				c.Host.SnapshotChunkBytes, c.Host.ChoreBytesPerSec = 1000, 1<<20 // so that entries gather meanwhile
			})}
			s.within(time.Minute, nil)
			s.serve()
			s.writeLargeValues()
			newcomer := s.add()
			s.Run(5 * time.Second)
			leader, _ := s.Leader(s.RangeOf(key(0)).ID)
			votes := func() bool { return slices.Contains(s.RangeOf(key(0)).StayingVoters(), newcomer.ID) }

			s.since, s.slowest = s.Now(), 0
			resume := stallPools(newcomer, slowPool)
			s.setState(leader.ID, directory.Draining)
			s.Require("it has the range", 20*time.Second, func() bool {
				_, has := newcomer.Replica(s.RangeOf(key(0)).ID)
				return has
			})
			if s.Run(3 * time.Second); votes() {
				t.Error("the newcomer votes, though it is not ready")
			}
			resume()
			s.Require("the newcomer votes", 2*time.Second, votes)
			if s.Run(3 * time.Second); s.slowest > 100*time.Millisecond {
				t.Errorf("a command took %v", s.slowest)
			}
		})
	}
}

func TestARangeIsNotLeftWithAReplicaThatIsFarBehindWithApplying(t *testing.T) {
	s, behind := electBehind(t, (*shop).writeLargeValues)
	began := s.Now()
	for i := range s.ranges {
		s.do(key(i), command.Command{Op: command.Get})
	}
	if took := s.Now() - began; took > time.Second || behind.Events[observe.TransferForBacklog] == 0 {
		t.Errorf("the ranges answered after %v, and %d were passed on", took, behind.Events[observe.TransferForBacklog])
	}
}

func TestKnownIssueARangeStaysWithAReplicaWhoseSmallBacklogTakesLong(t *testing.T) {
	s, behind := electBehind(t, func(s *shop) {
		for i := range s.ranges {
			s.do(key(i), command.Command{Op: command.Set, Value: strings.Repeat("x", 4<<10)})
		}
	})
	s.Run(3 * time.Second)
	var shown error
	for i := range s.ranges {
		if leader, _ := s.Leader(s.RangeOf(key(i)).ID); leader == behind {
			shown = fmt.Errorf("it still leads %s", key(i))
		}
	}
	knownissue.Expect(t, "replaying-leader-keeps-its-ranges", shown)
}

// electBehind kills the leader of all ranges, after writes that one follower cannot apply.
func electBehind(t *testing.T, write func(*shop)) (*shop, *cluster.Machine) {
	s := &shop{ranges: 6, fleet: newFleet(t, 3, 1, func(c *cluster.Config) { c.Rebalancer.SplitRate = 0 })}
	s.split(s.ranges)
	s.within(time.Minute, s.even())
	dying, behind := s.Machine(1), s.Machine(3)
	s.StallRebalancers()
	for _, d := range s.Ranges() {
		s.Require("a transfer", 10*time.Second, func() bool {
			leader, _ := s.Leader(d.ID)
			if leader != nil && leader != dying {
				leader.Do(func(m *core.Member) { m.Host.Transfer(d.ID, dying.ID) })
			}
			return leader == dying
		})
	}
	t.Cleanup(stallPools(behind, "apply"))
	write(s)
	s.Run(1500 * time.Millisecond)
	dying.Kill()
	return s, behind
}
