package diskspace

import (
	"sync"
	"time"
)

const (
	// loanLingers is how long a LogLoan outlasts its last use. The log is flushed and trimmed meanwhile.
	loanLingers = 15 * time.Second
	// lentLogTimes is how many times Config.LogBytes the log may take during a loan, if the disk has the room.
	lentLogTimes = 4
)

// LogLoan says when the log may take more room than usual.
//
// A snapshot is of use only with the entries that are made while it travels, which for a large range takes minutes.
// A node that trimmed those would send one snapshot after another. So from when it captures a snapshot until its
// followers have caught up, its log may outgrow its budget, and its disk counts as full only somewhat later.
// The half of the reserve that is kept for freeing space is never lent.
type LogLoan struct {
	mu        sync.Mutex
	snapshots int           // captured, and on their way
	left      time.Duration // of the loan, if there are none
}

// lentOf returns how much of a reserve is lent. It is called once in each period.
func (l *LogLoan) lentOf(reserve int64, period time.Duration) int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.left = max(0, l.left-period); l.snapshots == 0 && l.left == 0 {
		return 0
	}
	return reserve * 3 / 8
}

// LogLimit returns how large the log may be for followers that are catching up, given its usual budget.
func (l *LogLoan) LogLimit(budget int64) int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.snapshots == 0 && l.left == 0 {
		return budget
	}
	return lentLogTimes * budget
}

// SnapshotBegan is told that a snapshot has been captured. SnapshotEnded must follow.
func (l *LogLoan) SnapshotBegan() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.snapshots++
}

// SnapshotEnded is told that it has arrived, or has failed.
func (l *LogLoan) SnapshotEnded() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.snapshots, l.left = l.snapshots-1, loanLingers
}

// EntriesSent prolongs a loan, since a follower is still being caught up from the log.
func (l *LogLoan) EntriesSent() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.left > 0 {
		l.left = loanLingers
	}
}
