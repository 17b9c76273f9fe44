package pace

import (
	"sync/atomic"
	"time"
)

const (
	// gaugePeriod is the time over which pressure is measured.
	gaugePeriod = 200 * time.Millisecond
	// activeWrites in that time make a connection count. Those that only carry liveness do not.
	activeWrites = 16
)

// gauge says whether a process is busy. Pressure is messages a second times the connections
// that they are spread over: on few connections messages share writes by themselves, and
// on many each pays for its own. It is much the same with a beat and without.
type gauge struct {
	limit    float64
	messages atomic.Int64
	busy     atomic.Bool

	began  time.Duration // this period
	active int
}

// tally is one connection's writes in a period.
type tally struct {
	began  time.Duration
	writes int
}

// count notes that a connection is to be written to.
func (g *gauge) count(t *tally, now time.Duration) {
	if elapsed := now - g.began; elapsed >= gaugePeriod {
		pressure := float64(g.messages.Swap(0)) * float64(g.active) / elapsed.Seconds()
		// The margin keeps a steady load from changing sides.
		g.busy.Store(pressure >= g.limit || g.busy.Load() && pressure >= g.limit*3/4)
		g.began, g.active = now, 0
	}
	if t.began != g.began {
		*t = tally{began: g.began}
	}
	if t.writes++; t.writes == activeWrites {
		g.active++
	}
}
