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

func TestABusyRateSetsThePeriod(t *testing.T) {
	for rate, want := range map[int]time.Duration{
		15_000: 0, 17_000: shortestPeriod, 40_000: 2 * shortestPeriod, 1_000_000: LongestPeriod,
	} {
		b := newBench()
		n := NewNode(b.rt, b.clock, 16_000)
		if got := b.offer(n, rate); got != want {
			t.Errorf("at %d a second, the period is %v, not %v", rate, got, want)
		}
		if got := b.offer(n, rate*8/10); got != want {
			t.Errorf("at a fifth less than %d a second, the period has gone from %v to %v", rate, want, got)
		}
		if got := b.offer(n, 1000); got != 0 {
			t.Errorf("a node that has become quiet has a period of %v", got)
		}
	}
}

// The node's commands take a share of its processors whatever the period. Its packets take half without rounds, a
// quarter at the shortest period, and half as much at each longer one.
func TestThePeriodIsTheShortestThatLeavesTimeToSpareAndDoesNotFlap(t *testing.T) {
	for commandsShare, want := range map[float64]time.Duration{
		0.2: 0, 0.25: shortestPeriod, 0.45: shortestPeriod, 0.5: LongestPeriod,
	} {
		b := newBench()
		n := NewNode(b.rt, b.clock, DefaultBusyRate)
		n.Follow(func() float64 { return commandsShare + min(0.5, 0.25*shortestPeriod.Seconds()/n.Period().Seconds()) })
		b.offer(n, 100_000)
		for second := range 20 {
			if got := b.offer(n, 100_000); got != want {
				t.Fatalf("with commands taking %v, the period in second %d is %v, not %v", commandsShare, second, got, want)
			}
		}
		if got := b.offer(n, leastRate/2); got != 0 {
			t.Errorf("a busy machine with few commands has a period of %v", got)
		}
	}
}

func TestAThinLoadOnABusyMachineHasRounds(t *testing.T) {
	b := newBench()
	n := NewNode(b.rt, b.clock, DefaultBusyRate)
	n.Follow(func() float64 { return 1 })
	if got := b.offer(n, 10_000); got != LongestPeriod {
		t.Errorf("the period is %v", got)
	}
}

func TestRoundsDoNotSlowCallersWhoWaitForTheirAnswers(t *testing.T) {
	const roundTrip, step, length = 300 * time.Microsecond, 10 * time.Millisecond, time.Minute
	for _, callers := range []int{1, 2, 4} {
		b, answered := newBench(), 0
		n := NewNode(b.rt, b.clock, DefaultBusyRate)
		n.Follow(func() float64 { return 1 })
		for range length / step {
			commands := callers * int(step/max(roundTrip, n.Period()))
			n.Count(commands)
			answered += commands
			b.Run(step)
		}
		if most := callers * int(length/roundTrip); answered < most*95/100 {
			t.Errorf("%d callers had %d answers, and would have %d without rounds", callers, answered, most)
		}
	}
}

func TestABriefBurstOfWorkBeginsNoRounds(t *testing.T) {
	b, reviews := newBench(), 0
	n := NewNode(b.rt, b.clock, DefaultBusyRate)
	n.Follow(func() float64 {
		if n.Period() != 0 {
			t.Errorf("the period is %v", n.Period())
		}
		reviews++
		return float64(reviews % 2)
	})
	b.offer(n, 100_000)
	b.offer(n, 100_000)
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
		round := b.next(&n.Ticker)
		if phase(wrote) != 0 || wrote-asked > LongestPeriod || phase(round) != phase(LongestPeriod/lagShare) {
			t.Fatalf("a command of %v was written at %v, and a round began at %v", asked, wrote, round)
		}
	}
}

func TestAClientKeepsToTheLongestPeriodOfLate(t *testing.T) {
	b := newBench()
	c := NewClient(b.rt, b.clock)
	c.Hear(time.Hour, 0)
	c.Hear(0, reviewPeriod)
	if c.Period() != beatsPerRound*longestBeat {
		t.Errorf("the period is %v", c.Period())
	}
	c.Hear(0, reviewPeriod+1)
	if c.Period() != 0 {
		t.Errorf("a period of %v outlasts the node's asking for it", c.Period())
	}
}
