package replica

import (
	"testing"
	"time"
)

func TestAFollowerThatReturnsIsCurrentOnlyOnceItHasAllThatItMissed(t *testing.T) {
	g := newGroup(t, Settings{}, 3, 0)
	leader, returned := g.nodes[0], g.nodes[2]
	g.fastShare(2 * tick)
	returned.syncTime = 200 * time.Millisecond
	for range 5 {
		leader.submitWrite()
		g.run(5 * time.Millisecond)
	}
	l := leader.leadership
	f := l.follower(returned.self)
	f.live = false // so the leader is about to find that the node is back
	leader.RequestHeartbeat()
	if g.run(20 * time.Millisecond); !f.live || l.keepsUp(f) {
		t.Errorf("with %d entries of %d, it is live: %v, and current: %v", f.match, leader.log.Commit, f.live, l.keepsUp(f))
	}
	if g.run(3 * time.Second); !l.keepsUp(f) {
		t.Errorf("with %d entries of %d, it is not current", f.match, leader.log.Commit)
	}
}
