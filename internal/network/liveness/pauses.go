package liveness

import (
	"math"
	"slices"
	"time"
)

// pausesRemembered is for how long a node that has stood still is expected to do so again. A host that steals a
// virtual machine's processors does so at random, and the few seconds of a window can be calm by chance.
const pausesRemembered = time.Minute

// pauses is how a node has stood still, going by the stamps of its probes. Those are readings of its own clock, one for
// each tick, so neither a slow link nor a pause of the observer's is held against it.
type pauses struct {
	number uint64        // of the last probe
	stamp  time.Duration // likewise
	// lost is the time that the node has lost in about the last window, and mostLost the most that this has lately been.
	lost, mostLost time.Duration
	// longUntil is the local time until which the node is known for pauses that come near to probedGapLimit.
	longUntil time.Duration
}

// note takes a probe of the node's, at a local time.
func (p *pauses) note(now time.Duration, number uint64, stamp time.Duration) {
	gap, isNext := max(0, stamp-p.stamp), number == p.number+1
	p.number, p.stamp = number, stamp
	p.lost, p.mostLost = faded(p.lost, gap, window*probePeriod), faded(p.mostLost, gap, pausesRemembered)
	// A longer gap is an outage, which says nothing of the next, and which no patience would have outlasted.
	if !isNext || gap < 2*probePeriod || gap > gapLimit {
		return
	}
	p.lost += gap - probePeriod
	p.mostLost = max(p.mostLost, p.lost)
	if gap > probedGapLimit/2 {
		p.longUntil = now + pausesRemembered
	}
}

func faded(d, elapsed, memory time.Duration) time.Duration {
	return time.Duration(float64(d) * math.Exp(-float64(elapsed)/float64(memory)))
}

// pausesLikeOthers reports whether this node's own pauses explain its late answers, and half of its neighbours have
// lately had pauses of the same order. They would then lead no better than it does.
func (d *detector) pausesLikeOthers(links []*link) bool {
	if !d.self.hasLateTimers(lateTimers) {
		return false
	}
	var others []time.Duration
	for _, l := range links {
		if l.history != nil {
			others = append(others, l.pauses.mostLost)
		}
	}
	slices.Sort(others)
	return len(others) > 0 && d.pauses.lost < slowTimes*others[len(others)/2]
}
