package admission

import "time"

const (
	// longestSample is the most time between two samples that counts as running. Any more was a pause, or had no calls.
	longestSample = 4 * samplePeriod
	// longestCatchUp bounds the arrears, in time at the usual rate. A node that is further behind pauses more than it
	// can make up for, and its callers had better be told.
	longestCatchUp = time.Second
)

// queue follows the calls that a stage has yet to answer, and tells a queue that a pause has left from one that stands.
//
// Tasks are as late after a pause as in an overload, and most of either queue is in sockets, where it cannot be
// counted. But callers go on at their usual rate while a node stands still. So the calls that it has answered too few,
// its arrears, are the size of the queue that a pause has left, and that queue shrinks exactly while the node answers
// more than is usual. This holds whoever has paused: the node, its followers or its client. A surge leaves no arrears,
// and those of a node that has become too slow do not shrink.
//
// See journal/a-pause-is-no-overload.md.
type queue struct {
	// usualCalls are under way, and usualRate are admitted in a second. Neither a pause nor its catch-up changes them.
	usualCalls, usualRate float64
	// recentRate is the calls that were answered in a second, over about the last leastWork of running. It shows what a
	// node can do as soon as it is given more than is usual, as by an election.
	recentRate float64
	underWay   int64   // at the last sample
	arrears    float64 // in calls

	trial      trial
	isStanding bool // the last trial's verdict, until tasks are prompt again
}

// trial is a stretch of running time in which tasks have been late throughout. It ends after responseTime.
type trial struct {
	length             time.Duration
	admitted, answered float64
}

// traffic is what a stage has done since the last sample.
type traffic struct {
	admitted, refused int64
	underWay          int64 // now
}

// follow takes a sample.
func (q *queue) follow(elapsed time.Duration, isLate bool, t traffic) {
	ran, answered := min(elapsed, longestSample), float64(t.admitted+q.underWay-t.underWay)
	q.underWay = t.underWay
	q.trial = trial{q.trial.length + ran, q.trial.admitted + float64(t.admitted), q.trial.answered + answered}
	mostArrears := q.usualCallsIn(longestCatchUp)
	q.arrears = max(0, min(q.arrears+q.usualCallsIn(elapsed)-answered-float64(t.refused), mostArrears))

	switch {
	case !isLate:
		q.trial, q.isStanding = trial{}, false
		// No input waits now. So arrears beyond the calls under way were never sent, or have been given up.
		q.arrears -= max(0, q.arrears-float64(t.underWay)) * float64(ran) / float64(responseTime)
	case q.arrears == mostArrears:
		q.trial, q.isStanding = trial{}, true
	case q.trial.length >= responseTime:
		// The queue has two parts, the unread input and the calls under way, and they may shrink one after the other.
		hasShrunk := max(q.trial.admitted, q.trial.answered) > q.usualCallsIn(q.trial.length+target)
		q.trial, q.isStanding = trial{}, !hasShrunk
	}

	q.recentRate += float64(ran) / float64(leastWork) * (answered/elapsed.Seconds() - q.recentRate)
	if isLate && q.isCatchingUp() {
		return
	}
	weight := float64(ran) / float64(averagingPeriod)
	q.usualRate += weight * (float64(t.admitted)/elapsed.Seconds() - q.usualRate)
	q.usualCalls += weight * (float64(t.underWay) - q.usualCalls)
}

func (q *queue) usualCallsIn(d time.Duration) float64 { return q.usualRate * d.Seconds() }

// isCatchingUp reports whether the node has enough arrears to explain late tasks, and is not failing to work them off.
func (q *queue) isCatchingUp() bool { return q.arrears > q.usualCallsIn(target) && !q.isStanding }

// ceiling is how many calls may be under way without any arrears.
func (q *queue) ceiling() float64 { return max(burstCalls, q.usualCalls+q.usualCallsIn(hiccup)) }
