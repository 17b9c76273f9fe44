package gate

import (
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/sys/rawconn"
)

// This file keeps a node from inviting the retry of a write that it has itself held for the id window. That retry
// would count as new, although an earlier copy may have been applied and forgotten.

// Arrival says since when, by a listener's clock, some bytes count as having been in their socket.
//
// The kernel dates only a socket's last byte. Those before it that came while the node stood still count as having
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

// Arrival returns that of the commands that were last read.
func (g *Gate) Arrival() Arrival {
	if g == nil {
		return Arrival{}
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	now := g.from.now()
	if wokeBeforePulse := now-g.attendedAt > standstill; wokeBeforePulse && g.socket != nil {
		g.socket.Control(g.sight)
	}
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
	received, last := rawconn.Received(fd, g.read), len(g.sightings)-1
	switch {
	case last >= 0 && received <= g.sightings[last].bytes:
	case len(g.sightings) == maxSightings:
		g.sightings[last].bytes = received
	default:
		lastByte := now - max(rawconn.SinceLastData(fd), 0)
		seen := sighting{received, Arrival{lastByte, lastByte}}
		if now-attendedAt > standstill {
			seen.since = min(lastByte, attendedAt)
		}
		if g.blocked == nil && received > g.readBefore+fewBytes && g.gate.Frozen(now) {
			g.blocked = &Arrival{seen.since, seen.since}
		}
		g.sightings = append(g.sightings, seen)
	}
}

// Verdict returns the status with which to answer a write. If that would invite a retry, and the write may have
// been here for the id window as it is now, it is Stale instead. Of a younger write, only its sender knows the age.
func (g *Gate) Verdict(status command.Status, arrival Arrival) command.Status {
	if invitesRetry := status.Retryable() || status == command.Unknown; g == nil || !invitesRetry {
		return status
	}
	if window := g.from.reading().Window; window > 0 && g.from.now()-arrival.since >= window {
		return command.Stale
	}
	return status
}
