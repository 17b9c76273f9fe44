package liveness

import (
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/sched"
)

// The first node has four neighbours. Some are away for over a window, and one of those returns.
func TestAClockLeapsForANodeThatReturnsUnlessEnoughWitnessesAnswer(t *testing.T) {
	const window = 8 * time.Second
	for _, c := range []struct {
		away                    keyspace.NodeID // how many
		restarts, serves, leaps bool
	}{
		{away: 1, restarts: true},
		{away: 2, restarts: true},
		{away: 2, restarts: true, serves: true, leaps: true},
		{away: 3, restarts: true, leaps: true},
		{away: 1},
		{away: 3, leaps: true},
	} {
		p := newPair(t)
		first := p.nodes[1]
		first.self.IDWindow, first.Readings.Window = window, window
		first.self.CanServe = func(func(keyspace.NodeID) bool) bool { return c.serves }
		for id := keyspace.NodeID(3); id <= 5; id++ {
			p.start(id)
			sched.Every(first.process, heartbeatPeriod, func() { first.Watch(id) })
		}
		p.Run(window)
		for i := range c.away {
			p.nodes[2+i].process.Pause()
		}
		p.Run(2 * window)

		began := first.cfg.Clock.Now()
		if c.restarts {
			p.nodes[2].process.Kill(func() {})
			p.start(2)
		} else {
			p.nodes[2].process.Resume()
		}
		p.Run(3 * time.Second)
		if passed := first.cfg.Clock.Now() - began; passed > window != c.leaps {
			t.Errorf("%+v: in 3 s, the clock has moved by %v", c, passed)
		}
	}
}
