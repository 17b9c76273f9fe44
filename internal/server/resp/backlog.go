package resp

import "time"

// fullSocketBytes of unread input may have filled a socket, so that more is waiting on the client's machine.
const fullSocketBytes = 32 << 10

// backlog says from when a connection's commands have been waiting. Their deadlines run from then.
//
// The rest of a long pipeline reaches this machine only as the node makes room for it, but its library's timeout has
// been running all along. So all input counts as having arrived with the first, until the client is seen to have
// nothing waiting to be sent: the socket runs dry between two commands, or has had room for a while.
type backlog struct {
	since           time.Time // when the commands that are now being read count as having arrived
	bytes, commands int       // that have been read since the backlog began
	dryAt           time.Time // when the socket ran dry, or zero if more has come since
	overdueAt       time.Time // when one of the backlog's commands first ran out of time, or zero

	socket fullness
}

// fullness follows how much input lies in a socket together.
type fullness struct {
	arrived time.Time
	bytes   int       // that have been read, of those that came no earlier than arrived
	fullAt  time.Time // when such bytes were last enough to have filled the socket
}

func (f *fullness) read(bytes int, arrived, now time.Time) {
	if arrived.After(f.arrived) {
		f.arrived, f.bytes = arrived, 0
	}
	if f.bytes += bytes; f.bytes >= fullSocketBytes {
		f.fullAt = now
	}
}

func (b *backlog) begin(since time.Time) { *b = backlog{since: since, socket: b.socket} }

// received takes bytes that reached this machine no earlier than arrived. continues says that they belong with
// the earlier input, even if the socket has run dry in between.
func (b *backlog) received(bytes int, arrived, now time.Time, continues bool, t timeout) {
	// A connection that many callers share may never run dry. But what comes to a socket that has long had room has
	// waited nowhere else.
	foundRoom := arrived.After(b.since) && arrived.Sub(b.socket.fullAt) > t.pause()
	b.socket.read(bytes, arrived, now)
	switch {
	case foundRoom && (!b.isDry() || b.isOverdue()):
		b.begin(arrived)
	case !b.isDry():
	case continues: // the backlog goes on, but the time that the client took does not count
		b.since = b.since.Add(now.Sub(b.dryAt))
	case !b.overflowed() || b.longOverdue(now, t):
		b.begin(later(b.dryAt, arrived))
	}
	b.bytes, b.dryAt = b.bytes+bytes, time.Time{}
}

// extend takes bytes that are known to belong to this backlog.
func (b *backlog) extend(bytes int, arrived, now time.Time) {
	b.socket.read(bytes, arrived, now)
	b.bytes, b.dryAt = b.bytes+bytes, time.Time{}
}

func (b *backlog) isDry() bool     { return !b.dryAt.IsZero() }
func (b *backlog) isOverdue() bool { return !b.overdueAt.IsZero() }

// noteDry notes that the socket has nothing more.
func (b *backlog) noteDry(now time.Time) {
	if !b.isDry() {
		b.dryAt = now
	}
}

func (b *backlog) noteOverdue(now time.Time) {
	if !b.isOverdue() {
		b.overdueAt = now
	}
}

// overflowed reports whether a long backlog was still being read when it became overdue. A node refuses commands
// faster than a client sends them, so a dry socket then no longer shows that the pipeline has ended.
func (b *backlog) overflowed() bool {
	long := b.bytes >= fullSocketBytes && b.commands > 1
	return long && b.isOverdue() && !b.dryAt.Before(b.overdueAt)
}

// longOverdue reports whether the node has had the time to refuse the rest of any ordinary pipeline.
func (b *backlog) longOverdue(now time.Time, t timeout) bool {
	return b.isOverdue() && now.Sub(b.overdueAt) > t.whole()/2
}
