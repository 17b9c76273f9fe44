package rebalancer_test

import (
	"testing"
	"time"

	"github.com/larchkv/larch/internal/harness/sim/cluster"
)

func TestANodeThatReturnsLeadsABusyRangeOnlyOnceItHasWarmedIt(t *testing.T) {
	s := &shop{ranges: 9, fleet: newFleet(t, 3, 1, func(c *cluster.Config) {
		c.Rebalancer.SplitRate, c.Host.TreeBytes, c.Host.FlushPeriod = 0, 1, time.Second
	})}
	s.split(s.ranges)
	s.serve()
	s.Run(10 * time.Second) // in which every replica gets files
	returning := s.Machine(2)
	returning.Kill()
	s.Run(2 * time.Second)
	returning.Start()
	s.Require("it has started", time.Second, func() bool { return returning.Member() != nil })
	var resume func()
	for _, pool := range returning.Process().Pools() {
		if pool.Name == "warm-up" {
			resume = pool.Stall()
		}
	}
	if s.Run(7 * time.Second); s.leaders(2) > 0 {
		t.Errorf("it leads %d ranges, and has read no file", s.leaders(2))
	}
	resume()
	s.Require("it leads", 2*time.Second, func() bool { return s.leaders(2) >= 2 })
}
