package gate

import (
	"math"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/sys/rawconn"
)

// This file keeps a node from inviting the retry of a write that it has itself held for the id window. That retry
// would count as new, although an earlier copy may have been applied and forgotten.

// Arrival says since when, by a listener's clock, some bytes count as having been in their socket.
//
// The kernel dates only a socket's last TCP segment. Earlier ones that came while the node stood still count as having
// come when that began: to forbid a harmless retry costs less than to invite one that counts twice.
type Arrival struct {
	since    time.Duration
	lastByte time.Duration // never before since
}

// OfLastByte returns the arrival of a command that ends where the bytes do.
func (a Arrival) OfLastByte() Arrival { return Arrival{a.lastByte, a.lastByte} }

// sighting dates the first so many bytes of a connection, but for those that an earlier sighting does.
type sighting struct {
	bytes uint64
	Arrival
}

const (
	// standstill is the least gap between pulses in which bytes count as having gone unseen.
	standstill = ticks.MinWindow
	// maxSightings bounds those of unread bytes. To join two only makes bytes look older.
	maxSightings = 16
)

// BeforeRead precedes a read of the socket, which would hide whether that has been full.
func (g *Gate) BeforeRead() {
	if g == nil {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.sightIfWoken()
	g.reading = true
}

// sightIfWoken is for a reader, which may wake from a pause before the pulse does.
func (g *Gate) sightIfWoken() (now time.Duration) {
	if now = g.from.now(); now-g.attendedAt > standstill && g.socket != nil {
		g.socket.Control(g.sight)
	}
	return now
}

// Arrival returns that of the commands that were last read.
func (g *Gate) Arrival() Arrival {
	if g == nil {
		return Arrival{}
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	now := g.sightIfWoken()
	g.reading = false
	switch g.forgetSightings(); {
	case g.blocked != nil:
		return *g.blocked
	case len(g.sightings) == 0:
		return Arrival{now, now}
	case g.read == g.sightings[0].bytes:
		return g.sightings[0].Arrival
	case g.read > g.sightings[len(g.sightings)-1].bytes:
		return Arrival{g.sightings[0].since, now}
	}
	return Arrival{g.sightings[0].since, g.sightings[0].since}
}

// forgetSightings drops those that end before the latest read.
func (g *Gate) forgetSightings() {
	for len(g.sightings) > 0 && g.sightings[0].bytes <= g.readBefore {
		g.sightings = g.sightings[1:]
	}
}

// sight dates the bytes that have come since the last sighting.
func (g *Gate) sight(fd uintptr) {
	now, attendedAt := g.from.now(), g.attendedAt
	g.attendedAt = now
	g.forgetSightings()
	came, sighted := rawconn.InputAt(fd, g.read), g.readBefore
	if len(g.sightings) > 0 {
		sighted = g.sightings[len(g.sightings)-1].bytes
	}
	lastByte := now - max(came.SinceLastSegment, 0)
	last := Arrival{lastByte, lastByte}
	earlier := last
	if now-attendedAt > standstill {
		earlier.since = min(lastByte, attendedAt)
	}
	switch {
	case came.Bytes <= sighted:
	case came.Segments-g.segments == 1 && came.Bytes > g.read:
		if g.read > sighted { // the reader may have stood still before it could ask for the arrival of those
			g.addSighting(g.read, Arrival{earlier.since, earlier.since})
		}
		g.addSighting(came.Bytes, last)
	default:
		g.addSighting(came.Bytes, earlier)
	}
	// A socket that nobody has read since a pause, and that is not even half full, has kept no sender waiting.
	hadRoom := now-attendedAt > standstill && !g.reading && came.RoomBytes > came.Bytes-g.read
	if g.blocked == nil && !hadRoom && came.Bytes > max(sighted, g.readBefore+fewBytes) && g.gate.Frozen(now) {
		g.blocked = &Arrival{earlier.since, earlier.since}
	}
}

func (g *Gate) addSighting(bytes uint64, arrival Arrival) {
	if len(g.sightings) == maxSightings {
		g.sightings[maxSightings-1].bytes = bytes
	} else {
		g.sightings = append(g.sightings, sighting{bytes, arrival})
	}
}

// recountSegments makes the count of segments exact, if all that have come have been read. Reads alone undercount them.
func (g *Gate) recountSegments(fd uintptr) {
	if came := rawconn.InputAt(fd, g.read); came.Bytes == g.read {
		g.segments, g.recount = came.Segments, false
	}
}

// Verdict returns the status with which to answer a write. If the write was not applied, and may have been here for
// the id window as it is now, that is Stale, lest it be retried. Of a younger write, only its sender knows the age.
//
// Unknown stays Unknown however old the write is. Stale is final, and a copy that is in doubt may yet apply.
func (g *Gate) Verdict(status command.Status, arrival Arrival) command.Status {
	if g == nil || !status.Retryable() {
		return status
	}
	if window := g.from.reading().Window; window > 0 && g.from.now()-arrival.since >= window {
		return command.Stale
	}
	return status
}

// ResubmitFor returns for how much longer a write that is in doubt may be submitted again, to settle it.
//
// Once the write has been here for the id window, another node may have said Stale to its repeat. It must then not
// apply. While the ticks run, the horizon sees to that. If they have stood still, the write waits for the horizon.
func (g *Gate) ResubmitFor(stamp ticks.Tick, arrival Arrival) time.Duration {
	if g == nil {
		return math.MaxInt64
	}
	heard := g.from.reading()
	if isRefused := heard.Horizon() > stamp.Add(heard.Period()); isRefused || heard.Window == 0 { // a leader may lag
		return math.MaxInt64
	}
	return arrival.since + heard.Window - g.from.now()
}
