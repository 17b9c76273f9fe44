package resp

import (
	"cmp"
	"strings"
	"time"

	"github.com/larchkv/larch/internal/base/command"
)

// A library that has waited a few seconds for a pipeline's replies sends all of it again, with what was applied. So a
// command has one deadline, which runs from its arrival through every queue: the socket, the waits for memory, its key's
// queue and the router. Whatever comes to its turn later than that is refused untried.
//
// Two kinds of pipeline are slowed instead, for as long as they are being served: one that only reads, since to repeat it
// does no harm, and one that is longer than a node can be expected to serve in that time, as a bulk load is, unless it is
// known to come from such a library.

const (
	// A backlog is long if it has more than this, at partBytes for each command besides its text.
	longBacklogBytes = 16 << 20
	// Behind a backlog of fullSocketBytes, more may be waiting on the client's machine.
	fullSocketBytes = 32 << 10
	// maxWithheldBytes of replies take no time to send, and so may be withheld.
	maxWithheldBytes = 1 << 20
	// impatience divides the timeout of what may be redis-rb, which waits for only a second.
	impatience = 3

	tooLate = "this waited for too long behind other commands, or for memory"
)

// habit is how a client library uses a connection.
type habit int

const (
	unknownHabit habit = iota
	resends            // it sends one pipeline at a time, and all of it again if the replies take long
	shares             // its callers' commands go in one stream, and it sends none again for being slow
	asked              // it began with INFO, as ioredis does and any other may, and has sent no plain write
	listens            // and now has, so it may be redis-rb, which sends all again after a second without any reply
)

// habitOf goes by the name that a library gives in CLIENT SETINFO, to which it may add details in brackets.
func habitOf(library string) habit {
	switch name, _, _ := strings.Cut(library, "("); name {
	case "go-redis", "redis-py":
		return resends
	case "ioredis", "node-redis", "Lettuce", "SE.Redis", "rueidis":
		return shares
	}
	return unknownHabit
}

// learnHabit sees each command, even one that is refused: a library gives its name once, and goes on whatever the answer.
// Some that give none show by their verbs in lower case. Only a plain write does harm if it is sent again.
func (d *deadlines) learnHabit(verb string, args []string) {
	if len(args) == 3 && strings.EqualFold(verb, "CLIENT") && strings.EqualFold(args[0], "SETINFO") && strings.EqualFold(args[1], "LIB-NAME") {
		d.habit = habitOf(args[2])
	}
	if d.habit != unknownHabit && d.habit != asked {
		return
	}
	switch verb {
	case "auth", "select", "client":
	case "info":
		if !d.greeted {
			d.habit = asked
		}
	case "hello": // go-redis 9 begins so
		d.habit = cmp.Or(d.habit, resends)
	case "set", "setnx", "del", "incr", "decr", "incrby", "decrby": // redis-rb, or else go-redis 8 or ioredis
		if d.timeout /= impatience; d.habit == asked {
			d.habit = listens
		} else {
			d.habit = resends
		}
	default:
		d.greeted = true
	}
}

// backlog dates a connection's input. It is all that has been read since the client last had nothing waiting to be sent:
// since the socket ran dry between two commands, or had long had room.
type backlog struct {
	since           time.Time // when the commands that are now being read count as having arrived
	bytes, commands int
	dryAt           time.Time // when the socket ran dry, unless more has come
	overdueAt       time.Time // when one of its commands first ran out of time
}

// fullness follows how much input lies in a socket together.
type fullness struct {
	arrived time.Time
	bytes   int       // that have been read, of those that came no earlier than that
	fullAt  time.Time // when such bytes were last enough to have filled it
}

func (f *fullness) read(bytes int, arrived, now time.Time) {
	if arrived.After(f.arrived) {
		f.arrived, f.bytes = arrived, 0
	}
	if f.bytes += bytes; f.bytes >= fullSocketBytes {
		f.fullAt = now
	}
}

// deadlines is what decides when a connection's commands are due.
type deadlines struct {
	backlog
	socket  fullness
	habit   habit
	timeout time.Duration
	now     time.Time // as of this turn
	wakeAt  time.Time // when the connection needs a turn, if nothing else gives it one

	greeted    bool      // a library of unknown habit has gone beyond its handshake
	unanswered bool      // some command was, when input last came
	wrote      bool      // a write has been admitted since the client last had all its replies, and had sent nothing more
	servedAt   time.Time // when a pipeline that only reads last moved
	lastDue    time.Time // the latest of the calls that have gone since the pipeline was last empty
	serving    int       // replies that moved it, and that the client has yet to take
	takenAt    time.Time // when it last took some, with nothing left to send
}

// dueIfWrite returns the deadline of a command that arrived at that time, in a pipeline that writes. A library that listens
// minds only a silence, so each reply that it takes begins its time again, up to what any other library would have.
// None does while more of its input waits: redis-rb takes none while it is sending, and then times out on that.
func (d *deadlines) dueIfWrite(arrived time.Time) time.Time {
	if d.habit != listens || !d.overdueAt.IsZero() {
		return arrived.Add(d.timeout)
	}
	heard := later(arrived, d.takenAt)
	return arrived.Add(min(heard.Sub(arrived)+d.timeout, impatience*d.timeout))
}

// dueIfRead returns the deadline of a read that arrived at that time.
func (d *deadlines) dueIfRead(arrived time.Time) time.Time {
	switch {
	case d.wrote:
		return d.dueIfWrite(arrived)
	case d.serving > 0 && d.habit != resends: // which takes no reply while it is still sending
		arrived = d.now
	default:
		arrived = later(arrived, d.servedAt)
	}
	return arrived.Add(d.timeout)
}

// due returns t's deadline. Where nothing is written, listings and large values have half as long again.
func (p *pipeline) due(t *task) time.Time {
	switch {
	case p.wrote || t.writes():
		return p.dueIfWrite(t.arrived)
	case t.lists() || p.readsLarge:
		return p.dueIfRead(t.arrived).Add(p.timeout / 2)
	}
	return p.dueIfRead(t.arrived)
}

// wouldOutstay reports whether t is a write whose reply could be kept well past its deadline, by reads that were sent with a later one.
func (p *pipeline) wouldOutstay(t *task) bool {
	return t.writes() && p.head != nil && p.lastDue.Sub(p.due(t)) > p.timeout/16
}

// expired reports whether a deadline has passed, and notes it if so.
func (d *deadlines) expired(due time.Time) bool {
	if d.now.Before(due) {
		return false
	}
	if d.overdueAt.IsZero() {
		d.overdueAt = d.now
	}
	return true
}

func (p *pipeline) late(t *task) bool { return p.expired(p.due(t)) }

// ranOut reports whether a call failed for want of time. The router keeps that by a clock of its own, hence the slack.
func (d *deadlines) ranOut(q *keyQueue) bool {
	return q.Status != command.Done && d.expired(q.due.Add(-d.timeout/16))
}

// wakeBy asks for a turn no later than at.
func (d *deadlines) wakeBy(at time.Time) {
	if d.wakeAt.IsZero() || at.Before(d.wakeAt) {
		d.wakeAt = at
	}
}

// withholds reports whether replies should wait, to tell callers who share the connection and keep its socket full from one long pipeline.
// They send no more until they are answered, so their backlog ends. It goes on sending regardless, and has its replies well within its time.
func (p *pipeline) withholds() bool {
	from, until := p.since.Add(p.timeout/2), p.since.Add(p.timeout*3/4)
	if p.habit != unknownHabit || !p.wrote || p.backlog.bytes < fullSocketBytes || p.unwritten > maxWithheldBytes || p.now.Before(from) || !p.now.Before(until) {
		return false
	}
	p.wakeBy(until)
	return true
}

// ranDry notes that the socket has nothing more.
func (d *deadlines) ranDry() {
	if d.dryAt.IsZero() {
		d.dryAt = d.now
	}
}

// received takes bytes that came no earlier than arrived.
func (d *deadlines) received(bytes int, arrived time.Time, midCommand bool) {
	// A connection that many callers share may never run dry. But what comes to a socket that has long had room has waited nowhere else.
	fresh := arrived.After(d.since) && (d.habit == shares || arrived.Sub(d.socket.fullAt) > d.timeout/8)
	d.socket.read(bytes, arrived, d.now)
	switch {
	case d.habit == resends && d.unanswered && d.now.Sub(d.socket.fullAt) < d.timeout/2:
		// It is the same pipeline, and its library's time runs on. A socket that stays roomy may be shared, whatever the spelling.
	case fresh && (d.dryAt.IsZero() || !d.overdueAt.IsZero()):
		d.backlog = backlog{since: arrived}
	case d.dryAt.IsZero():
	case midCommand: // the backlog goes on, but the time that the client took does not count
		d.since = d.since.Add(d.now.Sub(d.dryAt))
	case !d.overflowed() || d.outlasted():
		d.backlog = backlog{since: later(d.dryAt, arrived)}
	}
	// Less than this fits in the sockets, and so may all have been sent at the start, however long it has taken to refuse.
	if d.outlasted() && d.bytes > longBacklogBytes && d.habit != resends {
		d.since, d.overdueAt = d.now, time.Time{}
	}
	d.bytes, d.dryAt = d.bytes+bytes, time.Time{}
}

// overflowed reports whether b was still being read when it became overdue, and may have more behind it though the socket has run dry.
func (b *backlog) overflowed() bool {
	return !b.overdueAt.IsZero() && !b.dryAt.Before(b.overdueAt) && b.bytes >= fullSocketBytes && b.commands > 1
}

// outlasted reports whether the backlog has been overdue for so long that a client which is still sending is no impatient library.
func (d *deadlines) outlasted() bool {
	return !d.overdueAt.IsZero() && d.now.Sub(d.overdueAt) > d.timeout/2
}

// served notes a reply that shows the pipeline to be moving.
func (d *deadlines) served() {
	d.serving++
	if d.overdueAt.IsZero() && d.bytes+partBytes*d.commands > longBacklogBytes && d.habit != resends {
		d.since = d.now
	}
}

// taken notes that the client has so many of those.
func (d *deadlines) taken(replies int) {
	if replies > 0 {
		d.serving, d.servedAt = d.serving-replies, time.Now()
		if !d.dryAt.IsZero() { // or it may still be sending, and only its machine has them
			d.takenAt = d.servedAt
		}
	}
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
