package replica

import "time"

// maxLag is how long a follower that keeps pace may take to get an entry, sync it and say so.
const maxLag = time.Second

// pace measures how far a follower is behind in time. A count of entries cannot say that: on a busy range, a distant
// follower always lacks the hundreds that are in flight.
type pace struct {
	target uint64        // the leader's last entry, when the follower reached the previous target
	setAt  time.Duration // when that was
	timely bool          // it reached the previous target within maxLag
}

func (p *pace) noteMatch(match, last uint64, now time.Duration) {
	if match >= p.target {
		*p = pace{target: last, setAt: now, timely: p.target != 0 && now <= p.setAt+maxLag}
	}
}

// keepsUp reports whether a follower has all that it missed while it was away, and lacks only a few small entries,
// or what has been made within maxLag. Operators stop other nodes on the strength of this.
func (l *leadership) keepsUp(f *follower) bool {
	const maxLackedBytes = 1 << 20
	r := l.r
	if f.match < f.mustReach {
		return false
	}
	if l.current(f) && r.log.BytesAfter(min(f.match, r.log.Commit))-r.log.BytesAfter(r.log.Commit) <= maxLackedBytes {
		return true
	}
	keepsPace := f.pace.timely && r.now <= f.pace.setAt+maxLag
	return keepsPace && f.reachable() && !f.full && !r.snapshots[f.Replica]
}
