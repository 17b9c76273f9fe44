package rebalancer_test

import (
	"testing"
	"time"

	"github.com/larchkv/larch/internal/harness/sim/cluster"
)

// newShopWithColdNode has just restarted the second node of three, which warms no range until resume is called.
func newShopWithColdNode(t *testing.T) (s *shop, resume func()) {
	s = &shop{ranges: 9, fleet: newFleet(t, 3, 1, func(c *cluster.Config) {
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
	for _, pool := range returning.Process().Pools() {
		if pool.Name == "warm-up" {
			resume = pool.Stall()
		}
	}
	return s, resume
}

func TestANodeThatReturnsLeadsABusyRangeOnlyOnceItHasWarmedIt(t *testing.T) {
	s, resume := newShopWithColdNode(t)
	if s.Run(7 * time.Second); s.leaders(2) > 0 {
		t.Errorf("it leads %d ranges, and has read no file", s.leaders(2))
	}
	resume()
	s.Require("it leads", 2*time.Second, func() bool { return s.leaders(2) >= 2 })
}

// Whoever reboots machines in turn stops the next as soon as the last one is ready.
func TestANodeIsNotReadyForTheNextStopWhileItIsCold(t *testing.T) {
	s, resume := newShopWithColdNode(t)
	if s.Await(100*time.Millisecond, 7*time.Second, s.Machine(2).Ready) {
		t.Fatal("n2 is ready, and has read no file")
	}
	resume()
	s.Require("n2 is ready", 3*time.Second, s.Machine(2).Ready)
	if s.Require("the next node has left", 10*time.Second, leave(s.Machine(3))); s.leaders(2) < s.ranges/3 {
		t.Errorf("n1 now leads %d ranges, and n2 leads %d", s.leaders(1), s.leaders(2))
	}
}
