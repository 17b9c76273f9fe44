package replica

import "time"

// A leader keeps few entries in flight, so that the writes which come meanwhile share the next. In one room that costs
// them a fraction of a millisecond, but at a distance it would cost a second round trip. So a distant quorum has room
// for spare entries: one for each entryGap of its round trip.
const (
	// leastEntryGap is the longest that a busy range's writes wait for an entry, unless maxSpareEntries lengthens it.
	leastEntryGap = 2 * time.Millisecond
	// maxSpareEntries keeps all that is in flight well within maxUnacknowledgedEntries.
	maxSpareEntries = 32
)

func entryGap(roundTrip time.Duration) time.Duration {
	return max(leastEntryGap, roundTrip/maxSpareEntries)
}

// spareEntries returns how many entries a busy range makes in a round trip. That is none in one room.
func spareEntries(roundTrip time.Duration) uint64 { return uint64(roundTrip / entryGap(roundTrip)) }

// hasSpareRoom reports whether the distance of the quorum allows for an entry beyond maxUncommitted.
//
// One round trip's spare entries may go at once. As many again may follow, but only an entryGap apart. Without those,
// a hot range would use up its room in a burst, and then wait for a whole round trip. They need no timer: a range
// that is so busy is visited at least as often, for its calls and its acknowledgements.
func (p *proposer) hasSpareRoom() bool {
	r, l := p.r, p.r.leadership
	if l == nil || l.roundTrip < leastEntryGap {
		return false
	}
	beyond, spare := r.log.Last().Index-r.log.Commit-maxUncommitted, spareEntries(l.roundTrip)
	isSpacedOut := r.now >= p.proposedAt+entryGap(l.roundTrip)
	return (beyond < spare || beyond < 2*spare && isSpacedOut) && r.log.BytesAfter(r.log.Commit) < maxInflightBytes
}

// quorumRoundTrip returns the round trip within which enough of the followers in reach answer to make a quorum.
// It is zero if they make none.
func (l *leadership) quorumRoundTrip() (least time.Duration) {
	found := false
	for i := range l.followers {
		limit := l.followers[i].roundTrip
		if found && limit >= least {
			continue
		}
		if l.hasQuorum(func(f *follower) bool { return f.reachable() && f.roundTrip <= limit }) {
			least, found = limit, true
		}
	}
	return least
}

// farthest returns the round trip to the most distant member, by which the timers of elections are stretched.
func (r *Replica) farthest() (roundTrip time.Duration) {
	for _, m := range r.desc.Members {
		if m.Replica != r.self {
			roundTrip = max(roundTrip, r.host.Neighbour(m.Node).RoundTrip)
		}
	}
	return roundTrip
}
