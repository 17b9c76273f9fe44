package replica

import (
	"testing"
	"time"
)

func TestFollowersHearOfALateApplyBeforeTheLeaderQuiesces(t *testing.T) {
	bothWays(t, func(g *group) {
		leader := g.nodes[0]
		leader.appliesHeld = true
		leader.submitWrite()
		g.run(time.Second + tick/2)
		leader.appliesHeld = false
		g.run(time.Second)
		for _, n := range g.nodes {
			if len(n.clock.waiting) > 0 {
				g.Errorf("n%d's clock still stands for %+v", n.id, n.clock.waiting)
			}
		}
	})
}
