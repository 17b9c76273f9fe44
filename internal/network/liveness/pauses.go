package liveness

import (
	"math"
	"slices"
	"time"
)

// pausesRemembered is for how long a node that has stood still is expected to do so again. A host that steals a
// virtual machine's processors does so at random, and the few seconds of a window can be calm by chance.
const pausesRemembered = time.Minute

// pauseTimes is how much more time than its neighbours a node may have lost by chance, as pauses begin on all of them.
const pauseTimes = 5

// pauses is how a node has stood still, going by the stamps of its probes. Those are readings of its own clock, one for
// each tick, so neither a slow link nor a pause of the observer's is held against it.
type pauses struct {
	number uint64        // of the last probe
	stamp  time.Duration // likewise
	// lost is the time that the node has lost in about the last pausesRemembered.
	lost time.Duration
	// longUntil is the local time until which the node is known for pauses that come near to probedGapLimit.
	longUntil time.Duration
}

// note takes a probe of the node's, at a local time.
func (p *pauses) note(now time.Duration, number uint64, stamp time.Duration) {
	gap, isNext := max(0, stamp-p.stamp), number == p.number+1
	p.number, p.stamp = number, stamp
	p.lost = time.Duration(float64(p.lost) * math.Exp(-float64(gap)/float64(pausesRemembered)))
	// A longer gap is an outage, which says nothing of the next, and which no patience would have outlasted.
	if !isNext || gap < 2*probePeriod || gap > gapLimit {
		return
	}
	p.lost += gap - probePeriod
	if gap > probedGapLimit/2 {
		p.longUntil = now + pausesRemembered
	}
}

// pausesLikeOthers reports whether this node's own pauses explain its late answers, and half of its neighbours have
// lately lost time of the same order. They would then lead no better than it does.
func (d *detector) pausesLikeOthers(links []*link) bool {
	if !d.self.hasLateTimers(lateTimers) {
		return false
	}
	var others []time.Duration
	for _, l := range links {
		if l.history != nil {
			others = append(others, l.pauses.lost)
		}
	}
	slices.Sort(others)
	return len(others) > 0 && d.pauses.lost < pauseTimes*others[len(others)/2]
}
