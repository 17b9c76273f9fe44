package gate

import (
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/sys/rawconn"
)

// This file keeps a node from inviting the retry of a write that it has itself held for the id window. That retry
// would count as new, although an earlier copy may have been applied and forgotten.

// Arrival is a time, by a listener's clock, at which some bytes had certainly reached their socket.
type Arrival time.Duration

// sighting says that the first so many bytes of a connection had arrived by some time.
type sighting struct {
	bytes uint64
	by    Arrival
}

// standstill is the least gap between pulses after which a gate asks the kernel how long its bytes have waited.
const standstill = ticks.MinWindow

// Arrival returns that of the commands that were last read.
func (g *Gate) Arrival() Arrival {
	if g == nil {
		return 0
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	now := g.from.now()
	wokeBeforePulse := now-g.pulsedAt > standstill
	if wokeBeforePulse && g.read > g.oldest.bytes && g.socket != nil {
		g.socket.Control(g.sight)
	}
	if g.read <= g.oldest.bytes {
		return g.oldest.by
	}
	return Arrival(now)
}

// sight dates the bytes in the socket. The kernel knows only when the last ones came, so an earlier sighting is kept
// until its bytes have been read.
func (g *Gate) sight(fd uintptr) {
	if received := rawconn.Received(fd, g.read); g.read >= g.oldest.bytes && received > g.oldest.bytes {
		waited := max(rawconn.SinceLastData(fd), 0)
		g.oldest = sighting{received, Arrival(g.from.now() - waited)}
	}
}

// Verdict returns the status with which to answer a write. If that would invite a retry, and the write has certainly
// been here for the id window as it is now, it is Stale instead. Of a younger write, only its sender knows the age.
func (g *Gate) Verdict(status command.Status, arrival Arrival) command.Status {
	if invitesRetry := status.Retryable() || status == command.Unknown; g == nil || !invitesRetry {
		return status
	}
	if window := g.from.reading().Window; window > 0 && g.from.now()-time.Duration(arrival) >= window {
		return command.Stale
	}
	return status
}
