package liveness

import (
	"testing"
	"time"
)

func TestStarvedNodesStopProbingWhenTheTrafficEnds(t *testing.T) {
	const stopped, running, length = 100 * time.Millisecond, 50 * time.Millisecond, 30 * time.Second
	c := newTrio()
	starve := func() (heartbeats int) {
		before := c.heartbeats
		for range length / (stopped + running) {
			for _, n := range c.nodes[1:] {
				n.process.Pause()
				c.After(stopped, n.process.Resume)
			}
			c.Run(stopped + running)
		}
		return c.heartbeats - before
	}
	starve()
	c.nodes[1].rate = 0
	starve()
	if idle, quiet := starve(), int(3*2*length/heartbeatPeriod); idle > quiet {
		t.Errorf("%d heartbeats without traffic, and not %d or fewer", idle, quiet)
	}
}
