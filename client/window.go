package client

import "time"

const (
	// queueTarget is how long calls may wait on their way to a node that has more than it can do.
	queueTarget = 50 * time.Millisecond
	// queuePatience is how long they must have waited longer than that before any is refused.
	// A burst, or the crowd that a pause leaves behind, should be served.
	queuePatience = 150 * time.Millisecond
	// leastWindow calls may always be open on a stream.
	leastWindow = 2048
	// windowLife is how long a limit lasts once the node has stopped answering.
	// Refusals must not hide a silent node from the router.
	windowLife = 500 * time.Millisecond
	// markPeriod spaces the calls that are timed.
	markPeriod = 5 * time.Millisecond
)

// window keeps a queue from standing between a client and an overloaded node.
//
// The node refuses what its ranges cannot take, but it has to read a call to do
// that, and one short of processor time reads late. So the client times some of
// its calls. If n were open when one was sent, and the node got to it after d,
// then the node serves n in d. That says how many it serves in the time that a
// call may take, and any more are refused before they cost the node anything.
//
// Only the client's own clock is used, and distance is allowed for. A window has no lock of its own.
type window struct {
	marks []mark        // not yet reached, oldest first
	base  time.Duration // what a call takes when it has no queue to speak of

	late      bool
	lateSince time.Duration
	limit     int
	until     time.Duration // when the limit lapses
	pressed   bool          // a call has been refused since the last mark was reached
}

// mark is a call that is being timed.
type mark struct {
	tag  uint64
	sent time.Duration
	open int
}

// admits reports whether the call with a tag, and any that come with it, may join those that are open.
func (w *window) admits(now time.Duration, tag uint64, open int) bool {
	if now < w.until && open >= w.limit {
		w.pressed = true
		return false
	}
	if n := len(w.marks); n == 0 || now >= w.marks[n-1].sent+markPeriod {
		w.marks = append(w.marks, mark{tag, now, open})
	}
	return true
}

// reach hears that the node has read all the calls before a tag.
func (w *window) reach(now time.Duration, tag uint64) {
	n := 0
	for n < len(w.marks) && w.marks[n].tag < tag {
		n++
	}
	if n > 0 {
		w.learn(now, w.marks[n-1])
		w.marks = w.marks[:copy(w.marks, w.marks[n:])]
	}
}

func (w *window) learn(now time.Duration, m mark) {
	took := max(now-m.sent, time.Microsecond)
	if m.open < leastWindow || took < w.base {
		w.base = took
	}
	allowed := w.base + queueTarget
	if !w.late {
		w.lateSince = now
	}
	w.late = took > allowed
	w.limit = max(leastWindow, int(time.Duration(m.open)*allowed/took))
	if w.pressed || w.late && now >= w.lateSince+queuePatience {
		w.until, w.pressed = now+windowLife, false
	}
}
