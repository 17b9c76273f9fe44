package admission

import (
	"math"
	"sync/atomic"
	"time"
)

const (
	// target is the time that a task may wait for a processor and in all the pools together. A write waits in each
	// more than once.
	target = 18 * time.Millisecond
	// hiccup is the longest pause whose backlog of calls may all be under way together.
	hiccup = 90 * time.Millisecond
	// leastWork is how long the calls last that may be under way, however long tasks have waited for the processors.
	leastWork = 60 * time.Millisecond
	// The node's patience is for how long it serves the input that it has found in a socket, before it refuses the
	// rest. That begins at mostPatience, so that a node which has stood still can catch up.
	leastPatience, mostPatience = 15 * time.Millisecond, 500 * time.Millisecond
	// leastCalls may always be under way, so a few callers who each wait for their answer are never refused.
	leastCalls = 256
	// burstCalls may be under way on a node that has been idle, however long they wait at first.
	burstCalls = 1024

	// endingFactor widens the bounds for an ending. New calls alone never fill that much.
	endingFactor = 4
	// routedFactor widens them for a call that has been routed, so that the excess is refused before that is paid for.
	routedFactor = 2
	// A refused reserve may lose a sale, and a refused read only a line of a page. So for each callsPerFavour that are
	// admitted, one more reserve may have an ending's bounds. If all reserves had, they would leave no time for any read.
	callsPerFavour, mostCredit = 32, 32 * callsPerFavour

	// A limit changes by a factor of e in no less than responseTime. While it is in force it grows slowGrowth times
	// more slowly, since the short queues are then its own doing, and the excess is still waiting to come.
	responseTime, slowGrowth = 200 * time.Millisecond, 5
	// averagingPeriod is the time over which the usual traffic is averaged.
	averagingPeriod = time.Second
	// staysInForce is how long a limit lasts after a refusal, though the queues be short. That outlasts the throttles of
	// the routers that were refused, so the calls that they have held back do not find the node without bounds.
	staysInForce = time.Second
	// linger is for how long a measured wait, or a refusal, still tells of the present.
	linger = 100 * time.Millisecond
)

// floorEndsAt is the followers' lag at which nothing is left of a stage's leastWork; see Controller.WatchRanges.
// A call that is routed stands in the queues of two nodes, so Routing gives way sooner.
var floorEndsAt = [stages]float64{Routing: 1.5, Serving: 3}

// bounds are the queues behind which a call is refused.
type bounds struct {
	calls         int64 // under way
	backlogMillis int64 // see Arrival
}

var unbounded = bounds{math.MaxInt32, math.MaxInt32}

func (b bounds) allow(backlogMillis uint16, callsAhead int64) bool {
	return callsAhead < leastCalls || callsAhead < b.calls && int64(backlogMillis) <= b.backlogMillis
}

func (b bounds) widened(factor int64) bounds {
	return bounds{b.calls * factor, b.backlogMillis * factor}
}

// reading is what one sample has shown of the waits that a stage's calls meet.
type reading struct {
	turnWait      time.Duration // of a client's connection
	processorWait time.Duration
	diskWait      time.Duration // in the pools whose tasks may wait for the disk
	refusesEnough bool          // see mostRefusals
	followersLag  float64       // see Controller.WatchRanges
}

func (r reading) delay() time.Duration { return r.turnWait + r.processorWait + r.diskWait }

// standingWait is the part of a wait that does not pass. It falls at once and rises slowly, so a pause hardly shows.
type standingWait time.Duration

func (s *standingWait) follow(wait, elapsed time.Duration) time.Duration {
	*s = min(standingWait(wait), *s+standingWait(elapsed/2))
	return time.Duration(*s)
}

// limit sets a stage's bounds.
//
// They are in force only while tasks wait for longer than the target. They then begin at what a hiccup would leave
// behind, shrink for as long as tasks wait so, and grow while they do not. Time spent on the network or in a sync is
// no queue of this node's, and is not counted.
//
// Refusing need not shorten the tasks' wait. Processors may be taken by a catch-up or by another process, and a round
// has fixed costs, which smaller batches only make dearer. So the bounds stop shrinking while they still leave the node
// tens of milliseconds of work, and a call is refused only when others can use its processor. See
// journal/refusing-without-idling.md.
//
// Followers that are behind can always use it. Most of a write's cost is theirs, and comes after its answer. So the
// floor falls as their lag grows. It does so gradually, since small batches are dear, and leave them no more time.
// See journal/refusing-at-the-door.md.
type limit struct {
	calls, backlogMillis atomic.Int64 // the bounds in force
	refusingUntil        atomic.Int64
	credit               atomic.Int64 // admitted calls that have yet to pay for a favour; see callsPerFavour
	// These are since the last sample.
	underWay, admitted atomic.Int64

	// These are under Controller.mu.
	floorEndsAt        float64
	share              float64 // of the bounds with which it begins
	open, rate         float64 // usually: calls under way, and calls a second
	turnWait, diskWait standingWait
}

func (l *limit) refusing(now time.Duration) bool { return int64(now) < l.refusingUntil.Load() }

func (l *limit) inForce() bounds { return bounds{l.calls.Load(), l.backlogMillis.Load()} }

func (l *limit) enforce(b bounds) {
	l.calls.Store(b.calls)
	l.backlogMillis.Store(b.backlogMillis)
}

func (l *limit) adjust(now, elapsed time.Duration, seen reading) {
	weight := min(1, float64(elapsed)/float64(averagingPeriod))
	l.rate += weight * (float64(l.admitted.Swap(0))/elapsed.Seconds() - l.rate)
	l.open += weight * (float64(l.underWay.Swap(0)) - l.open)

	delay := seen.delay()
	if delay > target { // if the process stood still, that time tells nothing of its queues
		elapsed = min(elapsed, 4*samplePeriod)
	}
	leastShare := float64(leastPatience) / float64(mostPatience)
	ease := float64(target-delay) / float64(max(target, delay))
	if ease > 0 && l.refusing(now) {
		ease /= slowGrowth
	}
	l.share = min(1, max(leastShare, l.share*math.Exp(ease*float64(elapsed)/float64(responseTime))))
	seen.turnWait, seen.diskWait = l.turnWait.follow(seen.turnWait, elapsed), l.diskWait.follow(seen.diskWait, elapsed)
	if delay > target || l.refusing(now) {
		l.enforce(l.boundsFor(seen))
	} else {
		l.enforce(unbounded)
	}
}

// boundsFor takes the waits that are standing.
func (l *limit) boundsFor(standing reading) bounds {
	ceiling := max(burstCalls, l.open+l.rate*hiccup.Seconds())
	work := time.Duration(float64(leastWork) * max(0, 1-standing.followersLag/l.floorEndsAt))
	// A queue for the disk is work in hand, however few calls are in it.
	floor := max(leastCalls, l.rate*(work-standing.diskWait).Seconds())
	calls, patience := int64(max(floor, l.share*ceiling)), time.Duration(l.share*float64(mostPatience))
	switch {
	case standing.refusesEnough:
		return bounds{calls, unbounded.backlogMillis}
	case standing.turnWait > patience: // as with thousands of connections, none of which has a backlog of its own
		return bounds{leastCalls, patience.Milliseconds()}
	}
	return bounds{calls, patience.Milliseconds()}
}
