package rebalancer_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/harness/sim/cluster"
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

// writeLargeValues has a range log 2 MB a second.
func (s *shop) writeLargeValues() {
	s.send(key(0)+"/large", command.Command{Op: command.Set, Value: strings.Repeat("v", 20<<10)}, func(*command.Call) {})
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
