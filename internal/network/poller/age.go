package poller

import "time"

// overlooked is a wait that is not worth a system call to measure.
const overlooked = 10 * time.Millisecond

// age knows for how long what is read from a socket may have lain there. A connection that has used up its quota is not
// read, and the wait counts against its commands' deadlines.
// It may miss a pause, so stamps come from package gate.
type age struct {
	arrived time.Time // what was last read came no earlier
	ahead   int       // bytes that came between arrived and mark, and are still unread
	mark    time.Time // all other bytes came later
	awaited bool      // the reader found nothing, and so will read as soon as more is noticed
}

// before precedes a read. The socket was first found readable, since the last one, at noticed.
// That is late if the process stood still, which only a reader that comes at once can allow for.
func (a *age) before(now, noticed time.Time, unread func() int) {
	if a.awaited && noticed.After(a.mark) {
		a.mark = noticed
	}
	if a.ahead > 0 {
		return
	}
	a.arrived = a.mark
	if now.Sub(a.mark) > overlooked {
		a.mark, a.ahead = now, unread()
	}
}

// after follows the read that began at a time.
func (a *age) after(began time.Time, bytes int, empty bool) {
	a.ahead -= bytes
	if empty {
		a.mark, a.ahead = began, 0
	}
}

// backlog leaves out the time before the input was counted, in which the process may have stood still.
func (a *age) backlog(now time.Time) time.Duration {
	if a.ahead <= 0 {
		return 0
	}
	return max(now.Sub(a.mark), 0)
}
