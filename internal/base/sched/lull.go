package sched

import "time"

const (
	// The wait between two visits is at most one part in lullShare of the time for which nothing has happened.
	lullShare = 4
	// It is also at most waitPerItem for each item that is visited, which is thousands of times what that costs.
	waitPerItem = 8 * time.Millisecond
	// LongestLull is the most that a Lull puts off a visit.
	LongestLull = 8 * time.Second
)

// Lull spaces out a chore that visits all of a node's replicas, for as long as nothing happens on the node.
// So the cost of an idle node hardly grows with its replicas. One goroutine at a time may use it.
type Lull struct{ activeAt, visitedAt time.Duration }

// Due reports whether to visit so many items now. active says whether anything has happened since the last call.
func (l *Lull) Due(now time.Duration, active bool, items int) bool {
	if active {
		l.activeAt = now
	}
	wait := min((now-l.activeAt)/lullShare, time.Duration(items)*waitPerItem, LongestLull)
	if now < l.visitedAt+wait {
		return false
	}
	l.visitedAt = now
	return true
}
