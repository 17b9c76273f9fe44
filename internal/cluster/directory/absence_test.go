package directory

import (
	"testing"
	"time"
)

func TestANodeThatWasAwayIsAbreastOnlyOnceItsNeighboursHaveHadTheirSay(t *testing.T) {
	for silent, within := range map[bool]time.Duration{false: time.Second, true: newsWait + time.Second} {
		c := newTestCluster(t, 3)
		c.nodes[1].dead, c.nodes[2].dead = true, silent
		c.run(5 * time.Second)
		n, began := c.restart(c.nodes[1]), c.now
		n.cfg.Liveness.Watch(2)
		n.cfg.Liveness.Watch(3)
		for !n.Abreast(false) && c.now < began+time.Minute {
			c.run(time.Millisecond)
		}
		if took := c.now - began; took == 0 || took > within || silent && took < newsWait {
			t.Errorf("with a silent neighbour (%v), it is abreast after %v", silent, took)
		}
	}
}
