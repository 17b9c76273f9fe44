package replica

import (
	"slices"
	"time"
)

// rangeClock measures the intervals of which the range's clock is the sum.
//
// A replica knows only for how long it has had the newest entry that has a header, and as leader it adds that age to
// the clock. The entry was made no later than the replica got it, so no interval is too long, and no hold is early.
// The age survives a restart without a reboot, passes to a split's child, and may come from a voter with the same log.
type rangeClock struct {
	// since is a local time by which every entry in the log that has a header had been made.
	since time.Duration
	// undispatched are our own entries that have yet to go to the apply worker, in order.
	undispatched []ownEntry
}

// ownEntry is an entry that this replica made, and the local time from which its Elapsed counts.
type ownEntry struct {
	index uint64
	since time.Duration
}

// age returns the Elapsed of an entry that is made now.
func (c *rangeClock) age(now time.Duration) time.Duration { return now - c.since }

// propose notes an entry that we have just made.
func (c *rangeClock) propose(index uint64, now time.Duration) {
	c.since, c.undispatched = now, append(c.undispatched, ownEntry{index, c.since})
}

// inherit notes that the log now ends with another leader's entries.
func (c *rangeClock) inherit(now time.Duration) { c.since, c.undispatched = now, c.undispatched[:0] }

// dispatch notes that the entries up to an index go to the apply worker.
// It returns the local time from which the next one's Elapsed counts. Only a leader knows that.
func (c *rangeClock) dispatch(index uint64) time.Duration {
	c.undispatched = slices.DeleteFunc(c.undispatched, func(e ownEntry) bool { return e.index <= index })
	if len(c.undispatched) > 0 {
		return c.undispatched[0].since
	}
	return c.since
}

// Now returns the local time by which an entry that is proposed in this step is dated. The runtime's may be far later.
func (r *Replica) Now() time.Duration { return r.now }

// startClock takes the age of the log's entries from a split's parent, or from an earlier process on this machine.
func (r *Replica) startClock(parent Handover) {
	r.clock.since, r.handover = r.now, Handover{r.now}
	if parent != (Handover{}) {
		r.backdateClock(parent.since)
	}
	if r.log.StampedAt != 0 {
		r.backdateClock(r.log.StampedAt - r.Origin)
	}
}

// backdateClock takes word that every entry in the log had been made by a local time. So had any split among them.
func (r *Replica) backdateClock(since time.Duration) {
	r.clock.since, r.handover.since = min(r.clock.since, since), min(r.handover.since, since)
}

// hearAge takes the age of another replica's last entry, if that is our last too.
func (r *Replica) hearAge(m *Message) {
	if m.End == r.log.Last() {
		r.backdateClock(r.now - m.Age)
	}
}

// recordClock has the log's next record say how old its entries are, by the machine's clock.
func (r *Replica) recordClock() {
	const originError = 5 * time.Millisecond
	r.log.StampedAt = (r.Origin + r.clock.since + originError).Truncate(time.Millisecond)
}

// Handover is a local time by which a split had been made.
// The child's clock runs on from there, so that splits cost holds no time.
type Handover struct{ since time.Duration }
