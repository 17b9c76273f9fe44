package pace

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/base/clustertime"
	"github.com/larchkv/larch/internal/base/sched"
)

// DefaultBusyRate has the period follow the use of the processors. journal/rounds-by-cpu.md has the measurements.
const DefaultBusyRate = 0

const (
	// leastRate is the commands a second below which the shortest period gathers too few to be any use.
	// Each period that is twice as long needs twice as many.
	leastRate = 2000
	// Below ampleRate, which doubles likewise, a period is only on trial. Such a rate may come from a few callers who each
	// wait for their answer, on a machine that is busy with something else. Rounds would slow them, and the rate shows it.
	ampleRate = 16_000
	// retrialAfter is how long a node waits after a trial that has lowered its rate. A trial lasts for one review.
	retrialAfter = 50 * reviewPeriod
	// stickiness is the share of the rate at which a period began, below which it may end before its dwell is over.
	stickiness = 0.75
)

// rungs are the periods of a node's rounds.
var rungs = [...]struct {
	period time.Duration
	limits
}{
	{0, limits{0, 0.72}},
	{shortestPeriod, limits{0.38, 0.74}},
	{LongestPeriod, limits{0.55, 1}},
}

// Node is the Ticker of a node. Its period is the shortest that leaves the processors some time to spare.
type Node struct {
	Ticker
	busyRate float64
	commands atomic.Int64 // since the last review
	reviewed atomic.Int64 // when that was

	mu        sync.Mutex // held for a review
	cpuShare  func() float64
	links     *Links // or nil
	ladder    ladder
	rung      int
	roseAt    time.Duration // when the rung last rose
	roseRate  float64       // the commands a second then
	lastRate  float64
	trialRate float64 // that before the present period, if the next review is to judge it; otherwise zero
	retrialAt time.Duration
}

// NewNode returns the Ticker of a node. Unless busyRate is zero, the node works in rounds from so many commands a
// second on, whatever its processors are doing, and twice as many make the period twice as long.
func NewNode(rt sched.Runtime, clock *clustertime.Clock, busyRate int) *Node {
	return &Node{Ticker: Ticker{rt: rt, clock: clock, lags: true}, busyRate: float64(busyRate)}
}

// Follow gives the node a way to learn what share of its processors' time has been used since it last asked.
func (n *Node) Follow(cpuShare func() float64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.cpuShare = cpuShare
}

// KeepTo has the node's longest rounds keep to the beat of its links, while they have one.
func (n *Node) KeepTo(links *Links) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.links = links
}

// Count notes commands that have arrived.
func (n *Node) Count(commands int) {
	n.commands.Add(int64(commands))
	now, reviewed := n.rt.Now(), n.reviewed.Load()
	elapsed := now - time.Duration(reviewed)
	if elapsed >= reviewPeriod && n.reviewed.CompareAndSwap(reviewed, int64(now)) {
		n.review(now, float64(n.commands.Swap(0))/elapsed.Seconds())
	}
}

func (n *Node) review(now time.Duration, rate float64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	rung := 0
	if n.busyRate != 0 {
		rung = n.rungForRate(rate / n.busyRate)
	} else if highest := n.rungForRate(rate / leastRate); highest > 0 && n.cpuShare != nil {
		rung = min(highest, n.rungForCPU(now, rate))
	}
	if n.busyRate == 0 {
		rung = n.try(rung, now, rate)
	}
	if rung > n.rung {
		n.roseAt, n.roseRate = now, rate
	}
	n.rung = rung
	period := rungs[rung].period
	if period == LongestPeriod && n.links != nil {
		period = max(period, beatsPerRound*n.links.Beat())
	}
	n.period.Store(int64(period))
}

// try returns the rung that is wanted, or a lower one if that has been seen to slow the callers.
func (n *Node) try(wanted int, now time.Duration, rate float64) (rung int) {
	before, steadyRate := n.trialRate, min(rate, n.lastRate)
	n.trialRate, n.lastRate = 0, rate
	if rate < stickiness*before {
		n.retrialAt = now + retrialAfter
		return min(wanted, n.rung-1)
	}
	if needsTrial := wanted > max(n.rung, n.rungForRate(rate/ampleRate)); !needsTrial {
		return wanted
	}
	if now < n.retrialAt {
		return n.rung
	}
	n.trialRate = steadyRate
	return wanted
}

// rungForRate takes a rate as a multiple of that for the shortest period.
func (n *Node) rungForRate(times float64) (rung int) {
	for rung = len(rungs) - 1; rung > 0; rung-- {
		needed := float64(rungs[rung].period / shortestPeriod)
		if rung <= n.rung {
			needed *= stickiness
		}
		if times >= needed {
			break
		}
	}
	return rung
}

func (n *Node) rungForCPU(now time.Duration, rate float64) int {
	mayEnd := rate < stickiness*n.roseRate || now > n.roseAt+dwell
	return n.ladder.next(n.cpuShare(), n.rung, rungs[n.rung].limits, mayEnd)
}
