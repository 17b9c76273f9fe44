package replica

import (
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchkv/larch/internal/base/health"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/storage/raftlog"
)

const (
	// catchUpTimeout is how long a follower has to acknowledge entries before it is asked what became of them.
	catchUpTimeout = time.Second
	// bulkyBytes is the weight from which an append is too costly to repeat with every heartbeat.
	bulkyBytes = 32 << 10
	// maxFullBackoff is the longest between two tries of the same entries at a follower whose disk is full.
	maxFullBackoff = 10 * time.Second
	// maxDoublings bounds a follower's window at 4 MiB, which is 60 MB a second over a round trip of 70 ms.
	maxDoublings = 3
)

// catchUp sends a follower the entries that it has missed, one message at a time, through Host.CatchUp. Meanwhile it gets no others.
//
// That message is the follower's window. It doubles while most of the wait for an answer is the distance, and halves
// while most is the link, a queue or the follower's disk. So it stays small in one room and on a narrow link.
//
// Entries that are merely slow are not sent again, which would only lengthen the queue that they are in. An empty append
// that follows on from them goes the same way instead. If the follower rejects that, they were lost.
type catchUp struct {
	// streamed is the last entry that has been sent the ordinary way, by raft or by the fast path.
	streamed uint64
	// broken says that the follower may have missed some of those: it has acknowledged none since it last rejected one.
	broken     bool
	leftBehind bool // see leaderFastPath; it has a meaning only while that is active

	fetching bool // the host has a message to send
	// misplaced says that the last entries which were sent this way did not follow on from the follower's log.
	misplaced bool
	out       bool // entries have been given to it, and nothing is known of their fate
	after     uint64
	last      raftlog.EntryID // they are those from after to here
	end       uint64          // of the log, when they were given

	doublings int           // of the window, from maxMessageBytes
	sentAt    time.Duration // when the host sent the entries that are out

	awaitUntil time.Duration
	askedAt    time.Duration // when the first empty append was sent after them; zero if none was
	// lag is how long the last rejection took to come. More may follow for as long, and must not be taken for news.
	lag time.Duration

	bulkyAfter uint64 // the entry before the last bulky append that went the ordinary way
}

func (c *catchUp) busy(now time.Duration) bool { return c.fetching || c.out && now < c.awaitUntil }

// goesOnAlone reports whether the follower is being caught up, and raft need remember nothing meanwhile.
// It must while it is searching backwards for the place at which the two logs match.
func (c *catchUp) goesOnAlone(now time.Duration) bool { return c.busy(now) && !c.misplaced }

// expectsRejection reports whether it is no news that the follower lacks the entry at an index.
func (c *catchUp) expectsRejection(index uint64, now time.Duration) bool {
	return c.busy(now) && c.broken && index != c.after && index != c.last.Index
}

// streamedTo reports whether the follower can be expected to acknowledge the log up to an index, with no more help.
func (c *catchUp) streamedTo(index uint64) bool {
	return c.streamed == index && !c.broken && !c.out && !c.fetching
}

// takes sees each append that is to be sent, and reports whether it must go this way.
func (c *catchUp) takes(m *pb.Message) bool {
	if c.out || raftlog.NeedFetch(m.Entries) {
		return true
	}
	if raftlog.Weight(m.Entries) < bulkyBytes {
		c.streamed = m.GetIndex() + uint64(len(m.Entries))
		return false
	}
	repeat := m.GetIndex() == c.bulkyAfter
	c.bulkyAfter = m.GetIndex()
	return repeat
}

// send sends an append, or the empty one in its place.
func (c *catchUp) send(r *Replica, m *pb.Message) {
	fetch, gainBytes := r.log.Fetch(nil), int64(0)
	if c.out {
		m = &pb.Message{Type: m.Type, To: m.To, Term: m.Term, Commit: m.Commit, Index: new(c.last.Index), LogTerm: new(c.last.Term)}
		if c.askedAt == 0 {
			c.askedAt = r.now
		}
	} else {
		var last raftlog.EntryID
		fetch, last, gainBytes = r.fetchFor(m)
		// Only the ground that the follower gains is paced, or writes as fast as the pace would keep it behind for ever.
		end, entries := r.log.Last().Index, last.Index-m.GetIndex()
		if c.end != 0 && m.GetIndex() == c.last.Index {
			gainBytes -= gainBytes * int64(min(end-c.end, entries)) / int64(entries)
		}
		c.out, c.after, c.last, c.end, c.askedAt = true, m.GetIndex(), last, end, 0
	}
	c.fetching = true
	r.host.CatchUp(r.wrap(m), fetch, int(gainBytes))
}

// fetchFor returns the entries that an append is to carry, the last of them, and their weight.
//
// Of those that are only on disk raft is shown just the first (see storage.Entries), so the rest of a full message is
// added here. An append may carry any stretch of its leader's log.
func (r *Replica) fetchFor(m *pb.Message) (_ *raftlog.Fetch, last raftlog.EntryID, weight int64) {
	end := m.GetIndex() + uint64(len(m.Entries))
	if !raftlog.NeedFetch(m.Entries) {
		last = raftlog.EntryID{Index: end, Term: m.Entries[len(m.Entries)-1].GetTerm()}
		return r.log.Fetch(m.Entries), last, raftlog.Weight(m.Entries)
	}
	f := r.leadership.follower(keyspace.ReplicaID(m.GetTo()))
	if cutDown := f.full && f.backoff.wait != 0; !cutDown {
		end = r.log.Last().Index
	}
	r.event(observe.LogFetched)
	span := r.log.Span(m.GetIndex()+1, end+1, maxMessageBytes<<f.catchUp.doublings)
	return r.log.FetchSpan(span), span.Last(), span.Weight()
}

// CaughtUp reports that the host is sending what CatchUp was given.
func (r *Replica) CaughtUp(to keyspace.ReplicaID) {
	if f := r.leadership.follower(to); f != nil && f.catchUp.fetching {
		c := &f.catchUp
		if c.askedAt == 0 {
			c.sentAt = r.now
		}
		c.fetching, c.awaitUntil, c.lag = false, r.now+catchUpTimeout+c.lag, 0
		r.rawNode().ReportUnreachable(uint64(to)) // forget the appends that we dropped meanwhile
	}
}

// acknowledged hears that the follower has the log up to an index, and reports whether that ends the wait.
func (c *catchUp) acknowledged(index uint64) bool {
	ends := c.out && index > c.after // or else it answers an earlier message
	c.out, c.misplaced, c.broken = c.out && !ends, c.misplaced && !ends, false
	return ends
}

// resizeWindow hears that the entries which were out have been acknowledged, by a follower that is a round trip away.
func (c *catchUp) resizeWindow(roundTrip, now time.Duration) {
	if now-c.sentAt < 2*roundTrip {
		c.doublings = min(c.doublings+1, maxDoublings)
	} else {
		c.doublings = max(c.doublings-1, 0)
	}
}

// rejected hears that the follower lacks the entry at an index, on which an append followed.
func (c *catchUp) rejected(index uint64, now time.Duration) {
	c.broken, c.streamed = true, 0
	switch {
	case !c.out:
	case index == c.after:
		c.out, c.misplaced = false, true
	case index == c.last.Index && c.askedAt != 0:
		c.out, c.lag, c.doublings = false, min(now-c.askedAt, quiescedHeartbeatPeriod), 0
	}
}

// fullBackoff spaces out the repeats of an append to a follower whose disk is full, since it drops what it has no room for.
type fullBackoff struct {
	after       uint64          // the entry that the append follows
	shortage    health.Shortage // the follower's
	needed      health.Shortage // as the append says
	wait, until time.Duration
}

// allows reports whether an append may go now, and cuts a repeat down to its first entry. Whatever may change the follower's mind ends the wait.
func (b *fullBackoff) allows(m *pb.Message, shortage, needed health.Shortage, now time.Duration) bool {
	switch {
	case m.GetIndex() != b.after || shortage != b.shortage || needed != b.needed:
		*b = fullBackoff{after: m.GetIndex(), shortage: shortage, needed: needed}
	case now < b.until:
		return false
	default:
		b.wait = min(max(2*b.wait, tick), maxFullBackoff)
		b.until, m.Entries = now+b.wait, m.Entries[:1]
	}
	return true
}

// doubt stops waiting, since the follower's node has fallen silent or come back. Unless it has restarted, the link may only be full.
func (c *catchUp) doubt(restarted bool) {
	c.out, c.awaitUntil, c.broken, c.streamed = c.out && !restarted, 0, true, 0
	c.doublings = 0
}
