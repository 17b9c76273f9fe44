package pace

import (
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/clustertime"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/harness/sim/world"
)

type bench struct {
	*world.World
	rt    sched.Runtime
	clock *clustertime.Clock
}

func newBench() bench {
	w := world.New(1, nil)
	rt := w.Spawn(0)
	return bench{w, rt, clustertime.NewClock(rt)}
}

// offer has a node take commands at a rate for a second, and returns its period then.
func (b bench) offer(n *Node, rate int) time.Duration {
	for range 100 {
		n.Count(rate / 100)
		b.Run(10 * time.Millisecond)
	}
	return n.Period()
}

// next returns the cluster time at which a tick wakes one who asks now.
func (b bench) next(ticker *Ticker) (at time.Duration) {
	ticker.Next(sched.Func(func() { at = b.clock.Now() }))
	b.Run(2 * LongestPeriod)
	return at
}

// phase leaves out the microsecond by which a simulated timer is late.
func phase(at time.Duration) time.Duration {
	return (at % LongestPeriod).Truncate(10 * time.Microsecond)
}

func TestThePeriodFollowsTheRateAndTheClients(t *testing.T) {
	for _, c := range []struct {
		clients, rate int
		want          time.Duration
	}{
		{1, 15_000, 0}, {1, 17_000, shortestPeriod}, {1, 40_000, 2 * shortestPeriod}, {1, 1_000_000, LongestPeriod},
		{48, 6000, 0}, {48, 7000, LongestPeriod}, {12, 7000, shortestPeriod}, {11, 7000, 0},
	} {
		b := newBench()
		n := NewNode(b.rt, b.clock, DefaultBusyRate)
		for range c.clients {
			n.Enter()
		}
		if got := b.offer(n, c.rate); got != c.want {
			t.Errorf("%d clients send %d a second, and the period is %v, not %v", c.clients, c.rate, got, c.want)
		}
		if got := b.offer(n, c.rate*8/10); got != c.want {
			t.Errorf("at a fifth less than %d a second, the period has gone from %v to %v", c.rate, c.want, got)
		}
		if got := b.offer(n, 1000); got != 0 {
			t.Errorf("a node that has become quiet has a period of %v", got)
		}
	}
}

func TestANodesRoundFollowsItsClientsWriting(t *testing.T) {
	b := newBench()
	n, c := NewNode(b.rt, b.clock, 1), NewClient(b.rt, b.clock)
	if now := b.clock.Now(); b.next(&n.Ticker) != now {
		t.Error("a quiet node kept a command waiting")
	}
	c.Hear(b.offer(n, 1000), b.rt.Now())
	for range 20 {
		b.Run(b.Between(0, LongestPeriod))
		asked := b.clock.Now()
		wrote := b.next(&c.Ticker)
		if round := b.next(&n.Ticker); phase(wrote) != 0 || wrote-asked > LongestPeriod || phase(round) != LongestPeriod/lagShare {
			t.Fatalf("a command of %v was written at %v, and a round began at %v", asked, wrote, round)
		}
	}
}

func TestAClientKeepsToTheLongestPeriodOfLate(t *testing.T) {
	b := newBench()
	c := NewClient(b.rt, b.clock)
	c.Hear(time.Hour, 0)
	c.Hear(0, reviewPeriod)
	if c.Period() != LongestPeriod {
		t.Errorf("the period is %v", c.Period())
	}
	c.Hear(0, reviewPeriod+1)
	if c.Period() != 0 {
		t.Errorf("a period of %v outlasts the node's asking for it", c.Period())
	}
}
