package rebalancer_test

import (
	"math"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/harness/sim/cluster"
	"github.com/larchkv/larch/internal/server/core"
)

// leave tells a machine to stop, and returns whether it has given up its leaderships yet.
func leave(m *cluster.Machine) (hasLeft func() bool) {
	left := false
	m.Do(func(member *core.Member) { member.Leave(func() { left = true }) })
	return func() bool { return left }
}

func TestAStoppingNodeSharesOutItsLoadInTurnsAndByCapacity(t *testing.T) {
	c := newChain(t, 3)
	stopping, small, large := c.Machine(1), c.Machine(2), c.Machine(3)
	small.Cores = 1
	c.watch(20 * time.Second)
	led, balanced := stopping.Member().Host.Stats().Leaders, c.count(observe.TransferForBalance)
	hasLeft := leave(stopping)
	if c.Run(250 * time.Millisecond); stopping.Member().Host.Stats().Leaders < led/2 {
		t.Errorf("it gave up most of its %d leaderships at once", led)
	}
	c.Require("it has left", 2*time.Second, hasLeft)
	if share := c.led(small) / (c.led(small) + c.led(large)); math.Abs(share-1.0/3) > 0.03 || c.led(stopping) > 0 {
		t.Errorf("the node with a third of the cores leads %.2f of the traffic", share)
	}
	// The last and smallest range can be misplaced, since each heir is chosen without regard to the ranges that follow.
	if c.Run(5 * time.Second); c.count(observe.TransferForBalance) > balanced+1 {
		t.Error("the others had to even out what they had been given")
	}
}

func TestAnIdleNodeHandsOverAtOnce(t *testing.T) {
	f := newFleet(t, 3, 1, nil)
	f.split(60)
	f.within(time.Minute, f.even())
	f.Run(time.Minute)
	f.Require("it has left", 200*time.Millisecond, leave(f.Machine(1)))
	if n := f.Machine(1).Member().Host.Stats().Leaders; n > 0 {
		t.Errorf("it still leads %d ranges", n)
	}
}

func TestANodeLeavesThoughNoRebalancerWorks(t *testing.T) {
	s := newShop(t, 3)
	defer s.StallRebalancers()()
	if s.Require("it has left", 4*time.Second, leave(s.Machine(1))); s.leaders(1) > 0 {
		t.Errorf("it still leads %d ranges", s.leaders(1))
	}
}
