package resp

import (
	"hash/maphash"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/sys/rawconn"
)

// Deadlines cannot always be kept: the node may stand still, or the link be slow. A library then hangs up, and sends
// its pipeline again on another connection. So the node remembers each pipeline whose client hung up after it had
// waited for as long as a library does, by its host and its first plain write. In a pipeline that begins likewise, as
// many plain writes as the first had begun are answered UNKNOWN, untried. That answer is true of a copy, and of a new
// command that only looks like one. A copy that goes to another node is not recognised.

var (
	copyReply      = []byte("-UNKNOWN this repeats a write whose connection broke\r\n")
	abandonedReply = []byte("-" + tryAgain + "the connection was closed first\r\n")
	headSeed       = maphash.MakeSeed()
)

// attempt is the plain writes of a client's current pipeline. Its connection sets the atomic fields, and others read them.
type attempt struct {
	socket net.Conn
	host   netip.Addr

	head   atomic.Uint64 // a hash of the host and the first write
	writes atomic.Int64  // up to the last that has been begun, here or by an earlier copy
	// impatientAt is from when a library may give up, by the clock of attempts. It is zero while the client is owed nothing.
	impatientAt atomic.Int64
	abandoned   atomic.Bool // the client has given up, so no more of its plain writes are begun

	// These are the connection's own.
	patientUntil time.Time     // what impatientAt is set to while the client is owed replies
	unread       time.Duration // for how long a long pipeline had lain in the socket before the node began to read it
	repeats      int64         // how many of the coming writes an earlier copy has begun
	headed       bool          // head is this pipeline's
	vetted       int64         // its writes so far, with those that were refused
	listed       bool          // it has been put in attempts.open
}

func (a *attempt) hungUp() bool {
	hungUp, _ := rawconn.Peer(a.socket)
	return hungUp
}

// endPipeline precedes input that follows all the replies. certain is false if that may only be the rest of a long pipeline.
func (a *attempt) endPipeline(certain bool) {
	if a.headed && (certain || a.repeats == 0) {
		a.repeats, a.vetted, a.headed = 0, 0, false
		a.writes.Store(0)
		a.impatientAt.Store(0)
	}
}

func (a *attempt) impatientBy(now time.Duration) bool {
	at := time.Duration(a.impatientAt.Load())
	return at != 0 && at <= now
}

// lostAttempt is one whose client has given up.
type lostAttempt struct {
	writes int64
	at     time.Duration // when the node found that out
	copied bool          // a pipeline has since been taken for its copy
}

// attempts is those of a server's connections. Its times are durations since the epoch.
type attempts struct {
	epoch   time.Time
	timeout timeout

	nextSweep atomic.Int64
	troubled  atomic.Bool // suspects or lost has something

	mu   sync.Mutex
	open map[*attempt]bool
	// suspects has, by head, all of open that can become impatient before nextSweep. A copy may be read before its first
	// connection has had a turn, so it asks the kernel about these itself.
	suspects map[uint64][]*attempt
	lost     map[uint64][]lostAttempt // by head; each took a connection for most of a second, which bounds them
}

// copyAwaited is for how long a lost attempt is kept: 20 s, in which go-redis has made all its tries.
func (t timeout) copyAwaited() time.Duration { return 4 * t.longestSending() }

func (s *attempts) now() time.Duration { return time.Since(s.epoch) }

// sweep renews suspects, and forgets the lost attempts whose time is over. What was taken for the copy may have been
// another caller's command, so an attempt is kept for a library's pause between tries in any case. mu is held.
func (s *attempts) sweep(now time.Duration) {
	next := now + s.timeout.pause()
	s.troubled.Store(true)
	s.nextSweep.Store(int64(next))
	clear(s.suspects)
	for a := range s.open {
		if a.impatientBy(next) {
			head := a.head.Load()
			s.suspects[head] = append(s.suspects[head], a)
		}
	}
	for head, lost := range s.lost {
		s.lost[head] = slices.DeleteFunc(lost, func(l lostAttempt) bool {
			return now-l.at > s.timeout.copyAwaited() || l.copied && now-l.at > s.timeout.hurried()
		})
		if len(s.lost[head]) == 0 {
			delete(s.lost, head)
		}
	}
	s.troubled.Store(len(s.suspects)+len(s.lost) > 0)
}

// expect says from when a's client may give up.
func (s *attempts) expect(a *attempt, impatientAt time.Time) {
	at := max(impatientAt.Sub(s.epoch), 1)
	a.impatientAt.Store(int64(at))
	if a.listed && int64(at) > s.nextSweep.Load() {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if !a.listed {
		s.open[a], a.listed = true, true
	}
	if head := a.head.Load(); int64(at) <= s.nextSweep.Load() && !slices.Contains(s.suspects[head], a) {
		s.suspects[head] = append(s.suspects[head], a)
		s.troubled.Store(true)
	}
}

// begunByEarlierCopy returns how many writes were begun of a lost attempt with that head. If takes is set, one
// such attempt now counts as having had its copy.
func (s *attempts) begunByEarlierCopy(head uint64, takes bool) (writes int64) {
	if int64(s.now()) < s.nextSweep.Load() && !s.troubled.Load() {
		return 0
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	now := s.now()
	if int64(now) >= s.nextSweep.Load() {
		s.sweep(now)
	}
	for _, a := range s.suspects[head] {
		if s.open[a] && a.hungUp() && a.impatientBy(now) {
			s.lose(a)
		}
	}
	lost := s.lost[head]
	for _, l := range lost {
		writes = max(writes, l.writes)
	}
	if i := slices.IndexFunc(lost, func(l lostAttempt) bool { return !l.copied }); takes && i >= 0 {
		lost[i].copied = true
	}
	return writes
}

// lose takes an open attempt whose client has given up. mu is held.
func (s *attempts) lose(a *attempt) {
	delete(s.open, a)
	a.abandoned.Store(true) // first, so that the count is final
	head := a.head.Load()
	s.lost[head] = append(s.lost[head], lostAttempt{writes: a.writes.Load(), at: s.now()})
	s.troubled.Store(true)
}

// end takes the attempt of a connection that can deliver no more replies.
func (s *attempts) end(a *attempt) {
	if !a.listed {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.open[a] && a.impatientBy(s.now()) {
		s.lose(a)
	}
	delete(s.open, a)
}

// noteFirstWrite precedes the hold of each plain write. A lost attempt may be forgotten during that hold, and
// another be found, so a copy is looked for both before and after.
func (c *conn) noteFirstWrite() {
	a := &c.attempt
	if a.headed {
		return
	}
	type write struct {
		host    netip.Addr
		key     string
		command command.Command
	}
	head := maphash.Comparable(headSeed, write{a.host, c.next.parts[0].key, c.next.parts[0].command})
	a.repeats, a.headed = c.server.attempts.begunByEarlierCopy(head, false), true
	a.head.Store(head)
	a.unread, c.pipeline.flow.unread = c.pipeline.flow.unread, 0 // a flow can go on into later pipelines
}

// vetPlainWrite turns c.next into a refusal if an earlier copy of it has been begun, or a later one may be. Its hold
// may have refused it already, but TRYAGAIN is not true of a copy.
func (c *conn) vetPlainWrite() {
	a := &c.attempt
	if a.vetted++; a.vetted == 1 {
		a.repeats = max(a.repeats, c.server.attempts.begunByEarlierCopy(a.head.Load(), !c.pipeline.neverResends))
	}
	if c.pipeline.neverResends {
		a.repeats = 0
	}
	if refused := !c.next.writes(); refused && a.repeats == 0 {
		return
	}
	if a.writes.Load() == 0 {
		c.beginAttempt()
	}
	begun := a.vetted + max(a.repeats-1, 0) // a copy may be cut short before it gets as far as an earlier one did
	switch before := a.writes.Swap(begun); {
	case a.repeats > 0:
		a.repeats--
		c.next.replaceBy(copyReply)
	case a.abandoned.Load():
		a.writes.Store(before)
		c.next.replaceBy(abandonedReply)
	}
}

// beginAttempt takes the first plain write of a pipeline. Only the kernel knows for how long that has waited, if the
// node has stood still.
func (c *conn) beginAttempt() {
	a, p, all := &c.attempt, &c.pipeline, &c.server.attempts
	isCopy := a.repeats > 0
	if p.neverResends || a.abandoned.Load() && !isCopy {
		return
	}
	hungUp, silent := c.server.peer(c.Socket)
	if hungUp && max(silent, a.unread) >= p.timeout.hurried() {
		a.abandoned.Store(true)
	}
	// A copy takes the place of the lost attempt, so it must be remembered in turn if it is cut short. The age of a long
	// one may be hidden. But a prompt half close must not count, or its sender would be taken for a copy for ever.
	mayBeCutShort := a.abandoned.Load() || p.flow.long && !hungUp
	switch {
	case isCopy && mayBeCutShort:
		a.patientUntil = p.now
	case a.abandoned.Load():
		return
	default:
		a.patientUntil = earlier(p.flow.firstAt.Add(-a.unread), p.now.Add(-silent)).Add(p.timeout.hurried())
	}
	all.expect(a, a.patientUntil)
}

// followAttempt ends each turn. Replies do not renew a client's patience, since go-redis has one timeout for them all.
func (c *conn) followAttempt() {
	a, p, all := &c.attempt, &c.pipeline, &c.server.attempts
	switch {
	case a.writes.Load() == 0:
	case c.caughtUp() && p.idle(), p.neverResends:
		a.impatientAt.Store(0)
	case a.impatientAt.Load() == 0:
		all.expect(a, a.patientUntil)
	}
}

// checkClientAwaitsReplies is for the last replies of a pipeline. A socket takes them even if its client has gone.
func (c *conn) checkClientAwaitsReplies(now time.Time) {
	if a, all := &c.attempt, &c.server.attempts; a.impatientBy(now.Sub(all.epoch)) && c.caughtUp() && a.hungUp() {
		all.end(a)
	}
}
