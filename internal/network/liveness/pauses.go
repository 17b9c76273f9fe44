package liveness

import (
	"math"
	"time"
)

// pausesRemembered is for how long a node that has stood still is expected to do so again. A host that steals a
// virtual machine's processors does so at random, and the few seconds of a window can be calm by chance.
const pausesRemembered = time.Minute

// pauseTimes is how much more time than its neighbours a node may have lost by chance, as pauses begin on all of them.
const pauseTimes = 5

// hiccups is how many pauses a node may have had lately, and still count as steady. That is as many as cannot make it
// slow, since it must be late in each part of a window.
const hiccups = parts - 1

// habitLapses is for how long a node must have run without a pause to count as steady again, however many it had.
// Machines whose hosts steal from them in turn are calm for some seconds, and would lead no better for that.
const habitLapses = 10 * time.Second

// pauses is how a node has stood still, going by the stamps of its probes. Those are readings of its own clock, one for
// each tick, so neither a slow link nor a pause of the observer's is held against it.
type pauses struct {
	number uint64        // of the last probe
	stamp  time.Duration // likewise
	// In about the last pausesRemembered, the node has paused so often, and lost so much time.
	count   float64
	lost    time.Duration
	endedAt time.Duration // the local time at which its last pause was seen
	// longUntil is the local time until which the node is known for pauses that come near to probedGapLimit.
	longUntil time.Duration
}

// note takes a probe of the node's, at a local time.
func (p *pauses) note(now time.Duration, number uint64, stamp time.Duration) {
	gap, isNext := max(0, stamp-p.stamp), number == p.number+1
	p.number, p.stamp = number, stamp
	kept := math.Exp(-float64(gap) / float64(pausesRemembered))
	p.count, p.lost = p.count*kept, time.Duration(float64(p.lost)*kept)
	// A longer gap is an outage, which says nothing of the next, and which no patience would have outlasted.
	if !isNext || gap < 2*probePeriod || gap > gapLimit {
		return
	}
	p.count, p.lost, p.endedAt = p.count+1, p.lost+gap-probePeriod, now
	if gap > probedGapLimit/2 {
		p.longUntil = now + pausesRemembered
	}
}

// pausesLikeOthers reports whether this node's own pauses explain its late answers, and half of its neighbours keep
// losing time of the same order. They would then lead no better than it does.
//
// Hiccups count only while most of the neighbours have had one within the window, as when pauses begin on all machines.
func (d *detector) pausesLikeOthers(now time.Duration, links []*link) bool {
	if !d.self.hasLateTimers(lateTimers) {
		return false
	}
	neighbours, justPaused, alike, alikeByHabit := 0, 0, 0, 0
	for _, l := range links {
		if l.history == nil {
			continue
		}
		neighbours++
		if l.pauses.count > 0 && now-l.pauses.endedAt < d.self.change().at {
			justPaused++
		}
		if d.pauses.lost < pauseTimes*l.pauses.lost {
			alike++
			if l.pauses.count > hiccups && now-l.pauses.endedAt < habitLapses {
				alikeByHabit++
			}
		}
	}
	if 2*justPaused <= neighbours {
		alike = alikeByHabit
	}
	return neighbours > 0 && 2*alike >= neighbours
}
