package ticks

import (
	"slices"
	"time"
)

const (
	// PulsePeriod is how often a Gate must be given a Pulse.
	PulsePeriod = 200 * time.Millisecond
	// catchUpRate is how much faster than real time a Gate may follow the ticks for a period, to make up a delay.
	catchUpRate = 2
	// maxRises bounds those that a Gate keeps for unread bytes. To leave one out only makes bytes look older.
	maxRises = 2 * horizonPeriods
)

// A Gate stamps the commands of one connection whose protocol has no stamps: Redis or gRPC. It has no lock of its own.
//
// Bytes get a tick that the node had heard before they reached the socket. To rise, a gate takes the tick, and then
// counts the bytes that have come. Only later ones get that tick, whatever happens to the process in between.
//
// A node that does not attend to a connection also holds up bytes that have not reached the socket: behind a full
// buffer, behind a handshake, or lost while its machine is suspended. So a gate follows the ticks only as far as the
// time for which its connection was attended explains. If they get further ahead than the tolerance, it freezes for
// good, and its connection is to be drained and closed. A node that is merely cut off attends all the while.
type Gate struct {
	heard  Reading // the latest to which it has risen
	frozen bool

	read  uint64 // bytes
	stamp Tick   // of those that were read last
	rises []rise // over unread bytes, ascending by both fields; replaced and never changed, so a Gate can be copied

	pulsedAt  time.Duration // local time, which stands still in a suspension
	ran       time.Duration // since the last inspection
	attended  time.Duration // since the last rise
	neglected time.Duration // for how long bytes have waited with none read
	// unexplained is by how much the ticks have outrun the time for which the connection was attended.
	unexplained time.Duration
	// These are the counts of bytes at the last inspection.
	receivedThen, readThen uint64
}

// rise says that all but the first so many bytes came after a tick had been heard.
type rise struct {
	bytes uint64
	to    Tick
}

// NoteRead follows each read of the socket.
func (g *Gate) NoteRead(bytes int) {
	for len(g.rises) > 0 && g.rises[0].bytes <= g.read {
		g.stamp, g.rises = g.rises[0].to, g.rises[1:]
	}
	g.read += uint64(bytes)
}

// Stamp returns a tick that was heard before any of what was last read had come.
func (g *Gate) Stamp() Tick { return max(g.stamp, First) }

// Freeze is for a gate whose client has been held up in some way that the gate cannot see.
func (g *Gate) Freeze() { g.frozen = true }

// Frozen reports whether the gate will never rise again. A reader may wake from a pause before the pulse does.
func (g *Gate) Frozen(now time.Duration) bool {
	stoodStill := now-g.pulsedAt > tolerancePeriods*g.period()
	return g.frozen || stoodStill
}

func (g *Gate) period() time.Duration {
	if g.heard.Now == 0 {
		return longestPeriod
	}
	return g.heard.Period()
}

// Pulse lets the gate rise to what the node has heard by a local time.
// received is given the count of bytes read, and returns the count of those that have reached the socket.
func (g *Gate) Pulse(heard Reading, now time.Duration, received func(read uint64) uint64) {
	g.frozen = g.Frozen(now)
	g.ran, g.pulsedAt = g.ran+min(now-g.pulsedAt, PulsePeriod), now
	isNews := heard.Now > g.heard.Now
	if g.frozen || !isNews && g.ran < g.period() {
		return
	}
	g.inspect(received(g.read))
	g.frozen = g.neglected > tolerancePeriods*g.period() || isNews && g.outrunBy(heard)
	if isNews && !g.frozen {
		g.riseTo(heard)
	}
}

// inspect judges whether the connection was attended since the last inspection, which is at most a period ago.
func (g *Gate) inspect(received uint64) {
	if leftUnread := g.read == g.readThen && g.read < g.receivedThen; leftUnread {
		g.neglected += g.ran
	} else {
		g.attended, g.neglected = g.attended+g.ran, 0
	}
	g.ran, g.receivedThen, g.readThen = 0, received, g.read
}

// outrunBy sets the ticks since the last rise against the time for which the connection was attended.
func (g *Gate) outrunBy(heard Reading) bool {
	if g.heard.Now == 0 || g.heard.Now.Generation() != heard.Now.Generation() {
		// The ticks measure nothing here. What is in the socket keeps its stamp all the same. A node that has
		// had no news is like one that is down, and one that missed the directory's new founding does not return.
		return false
	}
	// A silence explains no more than its own length. It may explain nothing, since the directory
	// may have been down. So a jump of more than the window freezes the gate in any case.
	explained := min(g.attended, g.heard.Window) + (catchUpRate-1)*min(g.attended, g.period())
	g.unexplained = max(g.unexplained+heard.Now.Sub(g.heard.Now)-explained, 0)
	outrun := g.unexplained > max(g.heard.Tolerance(), heard.Tolerance())
	g.unexplained = min(g.unexplained, heard.Tolerance()) // the window may have been shortened
	return outrun
}

// riseTo gives a tick to the bytes that come after the inspection which has just been made.
func (g *Gate) riseTo(heard Reading) {
	g.heard, g.attended = heard, 0
	kept := g.rises[:min(len(g.rises), maxRises-1)]
	for len(kept) > 0 && kept[len(kept)-1].bytes >= g.receivedThen {
		kept = kept[:len(kept)-1]
	}
	g.rises = append(slices.Clip(kept), rise{g.receivedThen, heard.Now})
}

// Gates makes those of one listener's connections. It has no lock of its own. The zero Gates has heard nothing.
//
// A connection may have awaited accept for any length of time. So it gets a copy of the gate that
// the listener had when its accept queue was last found empty. If that freezes, later connections get a new one.
type Gates struct {
	future Gate // for a connection that has yet to be made
	queued Gate // for those that await accept
}

// Pulse is like a Gate's. heard is zero until the node has had news since it started. That then counts as no delay.
func (gates *Gates) Pulse(heard Reading, now time.Duration) {
	gates.future.Pulse(heard, now, func(uint64) uint64 { return 0 })
	if gates.future.frozen {
		gates.future = Gate{heard: heard, stamp: heard.Now, pulsedAt: now}
	}
}

// NoteQueueEmpty says that, at some time since the last Pulse, no connection awaited accept.
func (gates *Gates) NoteQueueEmpty() { gates.queued = gates.future }

// Accept returns the gate of a connection that has just been accepted.
func (gates *Gates) Accept() Gate { return gates.queued }
