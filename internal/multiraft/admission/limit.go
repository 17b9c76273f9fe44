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
	// hiccup is how long the calls last, at the usual rate, that may come in one burst.
	hiccup = 90 * time.Millisecond
	// leastWork is how long the calls last that may be under way, however long tasks have waited for the processors.
	leastWork = 60 * time.Millisecond
	// The node's patience is for how long it serves the input that it has found in a socket, before it refuses the
	// rest. That begins at mostPatience, so that a node which has stood still can catch up.
	leastPatience, mostPatience = 15 * time.Millisecond, 500 * time.Millisecond
	leastShare                  = float64(leastPatience) / float64(mostPatience)
	// leastCalls may always be under way, so a few callers who each wait for their answer are never refused.
	leastCalls = 256
	// burstCalls may be under way on a node that has been idle, however long they wait at first.
	burstCalls = 1024

	// syncsPerWrite is how many of the log's syncs a write waits for: the one that is under way, and its own.
	syncsPerWrite = 2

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
	syncTime      time.Duration // of the log; no part of the delay
	callsInRanges int64         // which include all that wait for its syncs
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
// A node that is catching up after a pause is not overloaded, however late its tasks are. Its bounds do not shrink, and
// leave room for all that the pause has left; see queue. A node that is overloaded already gets no such room, since
// it has no time to spare in which to catch up.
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
	refusingUntil        atomic.Int64 // staysInForce after the last refusal
	overloadedUntil      atomic.Int64 // see followRefusals
	credit               atomic.Int64 // admitted calls that have yet to pay for a favour; see callsPerFavour
	underWay             atomic.Int64 // when a quota was last opened, or notOpened if none was since the last sample
	admitted, refused    atomic.Int64 // since the last sample
	expired              atomic.Int64 // likewise; see Quota.NoteExpired

	// These are under Controller.mu.
	floorEndsAt                  float64
	share                        float64 // of the bounds with which it begins
	queue                        queue
	turnWait, diskWait, syncTime standingWait
	// The present run of refusals has gone on for refusedFor of running time, and has had none for calmFor.
	refusedFor, calmFor time.Duration
}

const notOpened = -1

func (l *limit) refusing(now time.Duration) bool { return int64(now) < l.refusingUntil.Load() }

func (l *limit) overloaded(now time.Duration) bool { return int64(now) < l.overloadedUntil.Load() }

// followRefusals finds the stage overloaded once it has been refusing for responseTime, with no break of linger.
// A single burst is refused sooner than that. Only time in which the stage would have refused an excess counts, towards
// the run or towards a break: not a pause, and not the catch-up that the pause's arrears excuse.
func (l *limit) followRefusals(now, elapsed time.Duration, refused int64) {
	if ran := min(elapsed, longestSample); refused > 0 || l.excused(now) == 0 {
		l.refusedFor, l.calmFor = l.refusedFor+ran, l.calmFor+ran
	}
	if l.calmFor > linger {
		l.refusedFor = 0
	}
	if refused == 0 {
		return
	}
	// Routers' throttles break the run, by holding back the excess. The tightest bounds show that it is still there.
	isStillOverloaded := l.overloaded(now) && l.share == leastShare
	if l.calmFor = 0; l.refusedFor >= responseTime || isStillOverloaded {
		l.overloadedUntil.Store(int64(now + staysInForce))
	}
}

// excused returns the arrears for which the bounds leave room, in time at the usual rate.
func (l *limit) excused(now time.Duration) time.Duration {
	if !l.queue.isCatchingUp() || l.overloaded(now) {
		return 0
	}
	return time.Duration(l.queue.arrears / l.queue.usualRate * float64(time.Second))
}

func (l *limit) inForce() bounds { return bounds{l.calls.Load(), l.backlogMillis.Load()} }

func (l *limit) enforce(b bounds) {
	l.calls.Store(b.calls)
	l.backlogMillis.Store(b.backlogMillis)
}

func (l *limit) adjust(now, elapsed time.Duration, seen reading) {
	delay, t := seen.delay(), traffic{l.admitted.Swap(0), l.refused.Swap(0), l.underWay.Swap(notOpened)}
	if t.underWay == notOpened {
		t.underWay = l.queue.underWay
	}
	isLate, isRefusing := delay > target, l.refusing(now)
	l.queue.follow(elapsed, isLate, t)
	expired := l.expired.Swap(0)
	l.followRefusals(now, elapsed, t.refused+expired)
	if expired > 0 && l.overloaded(now) { // the queues outlast their callers, so they may not take their time to shrink
		l.share = leastShare
	}
	if isLate { // if the process stood still, that time tells nothing of its queues
		elapsed = min(elapsed, longestSample)
	}
	seen.turnWait, seen.diskWait = l.turnWait.follow(seen.turnWait, elapsed), l.diskWait.follow(seen.diskWait, elapsed)
	seen.syncTime = l.syncTime.follow(seen.syncTime, elapsed)

	excused := l.excused(now)
	// Lesser arrears come and go in an overload too, and must not keep the bounds from shrinking.
	if !isLate || excused <= hiccup {
		ease := float64(target-delay) / float64(max(target, delay))
		if ease > 0 && isRefusing {
			ease /= slowGrowth
		}
		l.share = min(1, max(leastShare, l.share*math.Exp(ease*float64(elapsed)/float64(responseTime))))
	}
	if isLate || isRefusing {
		l.enforce(l.boundsFor(seen, excused, l.overloaded(now)))
	} else {
		l.enforce(unbounded)
	}
}

// boundsFor takes the waits that are standing, and the arrears for which both bounds leave room.
func (l *limit) boundsFor(standing reading, excused time.Duration, isOverloaded bool) bounds {
	rate := l.queue.usualRate
	if !isOverloaded { // in an overload the usual rate soon is all that the node can do, and is the steadier measure
		rate = max(rate, l.queue.recentRate)
	}
	work := time.Duration(float64(leastWork) * max(0, 1-standing.followersLag/l.floorEndsAt))
	// A queue for the disk is work in hand, however few calls are in it.
	floor := max(leastCalls, rate*(work-standing.diskWait).Seconds())
	// Calls that wait for syncs are no work in hand. If they filled the bound, the rate and the floor would fall.
	syncing := min(rate*(syncsPerWrite*standing.syncTime).Seconds(), float64(standing.callsInRanges))
	calls := int64(max(floor+syncing, l.share*l.queue.ceiling()) + l.queue.usualCallsIn(excused))
	patience := time.Duration(l.share*float64(mostPatience)) + excused
	switch {
	case standing.refusesEnough:
		return bounds{calls, unbounded.backlogMillis}
	case standing.turnWait > patience: // as with thousands of connections, none of which has a backlog of its own
		return bounds{leastCalls + int64(syncing), patience.Milliseconds()}
	}
	return bounds{calls, patience.Milliseconds()}
}
