package replica

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchkv/larch/internal/base/clustertime"
	"github.com/larchkv/larch/internal/statemachine/entry"
	"github.com/larchkv/larch/internal/storage/raftlog"
)

const (
	// leastMargin is how long any entry may wait to take effect before the range's clock stops for it.
	leastMargin = 250 * time.Millisecond
	// slownessLasts is for how long after a slow entry the next are given more, so that a slow range's clock keeps time.
	slownessLasts = 2 * time.Second
	// notableLoss is the least that is regained at once. Less waits for the clock to run again, so that a stall is regained in few pieces.
	notableLoss = clustertime.RangeLag
)

// rangeClock measures the intervals of which the range's clock is the sum. Each can only be too short.
//
// A hold's ttl and an id's window run from when their entry takes effect, which may be long after it was stamped: it
// waits for a majority, and then for the apply worker. So the clock runs no further than a margin past an entry
// that has yet to take effect, and there it stops. The entry's stamp declares its margin, and the state machine
// adds that to whatever the entry begins. Without margins a busy range's clock would hardly run at all.
//
// The next stamp *regains* the time for which the clock stood, and that for which no process ran. It says which
// entries waited meanwhile, and the state machine postpones by as much whatever they began.
type rangeClock struct {
	// reading is the clock as of the newest stamped entry, from an origin of our own. It has run on since stampedAt.
	reading, stampedAt time.Duration
	waiting            []waitingEntry // ascending, by index and by limit

	// since is stampedAt, less the time that is lost and may be regained.
	since time.Duration
	// The entries up to effective have taken effect, and those up to settled did so before any of that was lost.
	effective, settled uint64
	// latest is the last stamped entry that has taken effect, and shared the last of which a majority has heard that.
	latest, shared effect

	slowMargin, slowUntil time.Duration
}

// effect is an entry, and a time by which it had taken effect.
type effect struct {
	index uint64
	at    time.Duration
}

// waitingEntry is a stamped entry that is not known to have taken effect.
type waitingEntry struct {
	index uint64
	limit time.Duration // of the reading

	written, margin time.Duration // zero for another leader's
	since           time.Duration // the clock's, until it was written
	latest          effect        // likewise
}

// elapsed returns how far the clock has run since the newest stamp. Time beyond a limit is lost, unless the next stamp regains it.
func (c *rangeClock) elapsed(now time.Duration) time.Duration {
	if len(c.waiting) > 0 {
		c.stampedAt = max(c.stampedAt, now-(c.waiting[0].limit-c.reading))
	}
	return now - c.stampedAt
}

// owed returns how much a stamp should regain now.
func (c *rangeClock) owed(now time.Duration) time.Duration {
	elapsed := c.elapsed(now)
	lost := c.stampedAt - c.since
	if lost < notableLoss && len(c.waiting) > 0 && c.reading+elapsed >= c.waiting[0].limit {
		return 0
	}
	return lost
}

// carried returns the rest of what is lost, which is left for a later stamp.
func (c *rangeClock) carried(now time.Duration) time.Duration {
	owed := c.owed(now)
	return c.stampedAt - c.since - owed
}

// stalledAgain reports whether an entry has taken effect during a stall that goes on. A stamp should then regain what is lost so far,
// or that entry would be postponed by the rest too. But on a range that is merely slow it would take a write's place, so it waits longer than that explains.
func (c *rangeClock) stalledAgain(now time.Duration) bool {
	return len(c.waiting) > 0 && c.settled < c.effective && now >= c.latest.at+c.slowMargin+time.Second && c.owed(now) >= notableLoss
}

// margin is that of an entry that is stamped now.
func (c *rangeClock) margin(now time.Duration) time.Duration {
	margin := leastMargin
	if now < c.slowUntil {
		margin = max(margin, c.slowMargin)
	}
	if n := len(c.waiting); n > 0 {
		margin = max(margin, c.waiting[n-1].limit-c.reading-c.elapsed(now))
	}
	return (margin + time.Millisecond - 1).Truncate(time.Millisecond)
}

// stamp returns the clock's part of the Stamp of an entry that is proposed now.
//
// Entries stay pending until a majority knows that they took effect, so that the next leader
// can regain a gap. But a refund cannot wait for that, nor can a split.
func (c *rangeClock) stamp(now time.Duration, splits bool) entry.Stamp {
	s := entry.Stamp{Margin: c.margin(now), Regained: c.owed(now).Truncate(time.Millisecond), Settled: c.settled}
	if s.Elapsed = c.elapsed(now) + s.Regained; c.carried(now) == 0 {
		e := c.shared
		if splits || s.Margin > leastMargin {
			e = c.latest
		}
		s.Effective, s.Ago = e.index, max(now-e.at, 0)
	}
	return s
}

// propose notes an entry that we have just stamped.
func (c *rangeClock) propose(index uint64, now time.Duration) {
	margin, carried := c.margin(now), c.carried(now)
	c.reading, c.stampedAt = c.reading+c.elapsed(now), now
	c.waiting = append(c.waiting, waitingEntry{index, c.reading + margin, now, margin, c.since, c.latest})
	if c.since = now - carried; carried == 0 {
		c.settled = c.effective
	}
}

// inherit notes that the log now ends with another leader's entries. Those before the last may have used up their margins.
func (c *rangeClock) inherit(index uint64, now time.Duration) {
	c.stampedAt, c.since, c.settled = now, now, c.effective
	c.waiting = append(c.waiting[:0], waitingEntry{index: index - 1, limit: c.reading}, waitingEntry{index: index, limit: c.reading + leastMargin})
}

// follow is inherit, for entries that add to the log. They may be read long after they were stamped, as when we were paused.
func (c *rangeClock) follow(entries []*pb.Entry, now time.Duration) {
	since, settled := c.since, c.settled
	c.inherit(entries[len(entries)-1].GetIndex(), now)
	if since, ok := c.gap(since, settled, entries); ok {
		c.recall(since, settled)
	}
}

// gap takes how a clock stood before the last entries of our log, and returns the since that follows, if that is notably before ours.
//
// The time that those entries do not account for may be regained. For what was settled, that is as if they had
// never come. Anything later may have taken effect after the gap, and so must still be pending, to be postponed.
func (c *rangeClock) gap(since time.Duration, settled uint64, entries []*pb.Entry) (_ time.Duration, ok bool) {
	for _, raw := range entries {
		if len(raw.Data) == 0 || since > c.since-notableLoss {
			continue
		}
		e, err := entry.Decode(raw)
		if since += e.Elapsed; err != nil || e.Effective > settled {
			return 0, false
		}
	}
	return since, since <= c.since-notableLoss
}

// hearAge takes another replica's word on how its clock stands. It may know of time that we have missed, if our log leads on from its.
func (r *Replica) hearAge(m *Message) {
	if !r.logHas(m.End) {
		return
	}
	last := r.log.Last().Index
	entries := r.log.Entries(m.End.Index+1, last+1, maxInflightBytes)
	if raftlog.NeedFetch(entries) || m.End.Index+uint64(len(entries)) < last {
		return
	}
	if since, ok := r.clock.gap(r.now-m.Age, m.Applied, entries); ok {
		r.recall(since, m.Applied)
	}
}

// recall takes word, from an earlier process or another replica, that the newest stamp is older than we knew.
func (c *rangeClock) recall(since time.Duration, settled uint64) {
	if since < c.since {
		c.since, c.settled = since, min(c.settled, settled)
	}
}

// recall is rangeClock's. It holds for the child of any split in the log too.
func (r *Replica) recall(since time.Duration, settled uint64) {
	r.clock.recall(since, settled)
	if r.handover.stampedAt > since {
		r.handover = Handover{stampedAt: since}
	}
}

// record prepares the log's next record. origin is the machine's time at our zero, and is not exact.
func (c *rangeClock) record(s *raftlog.State, origin time.Duration) {
	const slack = 5 * time.Millisecond
	s.StampedAt, s.Settled = (origin + c.since + slack).Truncate(time.Millisecond), c.settled
}

// runsFrom returns the time from which the first stamp after an entry counts, at the earliest. Only a leader knows.
func (c *rangeClock) runsFrom(index uint64) time.Duration {
	since := c.since
	for i := len(c.waiting) - 1; i >= 0 && c.waiting[i].index > index && c.waiting[i].margin != 0; i-- {
		since = c.waiting[i].since
	}
	return since
}

// Handover is how a parent's clock stood at a split. The child's runs on from there, so that splits cost holds no time.
type Handover struct{ stampedAt, margin time.Duration }

// handover is for the entry that has just been proposed or inherited.
func (c *rangeClock) handover() Handover {
	if len(c.waiting) == 0 { // raft's own change of members has no stamp
		return Handover{}
	}
	return Handover{c.stampedAt, c.waiting[0].limit - c.reading}
}

// tookEffect notes that the entries up to an index had taken effect by a time.
func (c *rangeClock) tookEffect(index uint64, at time.Duration) {
	c.elapsed(at)
	if c.effective = max(c.effective, index); c.stampedAt == c.since {
		c.settled = c.effective
	}
	n := 0
	for n < len(c.waiting) && c.waiting[n].index <= index {
		n++
	}
	if n == 0 {
		return
	}
	if e := c.waiting[0]; e.margin != 0 { // one stall does no more than double the margin
		c.slowMargin = min(2*min(at-e.written, e.margin), entry.MaxMargin)
		c.slowUntil = at + slownessLasts
	}
	last := c.waiting[n-1]
	if c.latest = (effect{last.index, at}); last.margin != 0 {
		c.shared = last.latest
	}
	c.waiting = slices.Delete(c.waiting, 0, n)
}
