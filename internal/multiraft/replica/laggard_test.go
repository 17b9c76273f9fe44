package replica

import (
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
)

// fastShare makes a write every 10 ms, and returns the share of them that the leader made on its fast path.
func (g *group) fastShare(d time.Duration) float64 {
	const gap = 10 * time.Millisecond
	leader, fast := g.nodes[0], 0
	for range d / gap {
		w := leader.submitWrite()
		if g.run(time.Millisecond); leader.leaderFast.active() {
			fast++
		}
		if g.run(gap - time.Millisecond); len(w.ends) != 1 || w.ends[0] != command.Done {
			g.Fatalf("a write has ended %v", w.ends)
		}
	}
	return float64(fast) / float64(d/gap)
}

func (g *group) requireCaughtUp(n *node) {
	g.Helper()
	if g.run(2 * time.Second); n.log.Last() != g.nodes[0].log.Last() {
		g.Errorf("the follower has %+v, and the leader %+v", n.log.Last(), g.nodes[0].log.Last())
	}
}

func TestASlowFollowerDoesNotKeepTheLeaderOffItsFastPath(t *testing.T) {
	g := newGroup(t, Settings{CrossCheck: true}, 3, 0)
	g.nodes[2].syncTime = 60 * time.Millisecond
	g.fastShare(200 * time.Millisecond)
	g.nodes[0].RequestHeartbeat()
	if share := g.fastShare(time.Second); share < 0.9 {
		t.Errorf("after one heartbeat, %.0f%% of the writes took the fast path", 100*share)
	}
	g.requireCaughtUp(g.nodes[2])
}

func TestAFollowerThatCatchesUpDoesNotKeepTheLeaderOffItsFastPath(t *testing.T) {
	g := newGroup(t, Settings{CrossCheck: true}, 3, 0)
	laggard := g.nodes[2]
	laggard.cutOff, g.nodes[0].catchUpTime = true, 800*time.Millisecond
	g.fastShare(2 * time.Second)
	laggard.cutOff = false
	if share := g.fastShare(800 * time.Millisecond); share < 0.8 || g.nodes[0].caughtUp == 0 {
		t.Errorf("%.0f%% of the writes took the fast path, while %d entries were fetched", 100*share, g.nodes[0].caughtUp)
	}
	g.nodes[0].catchUpTime = 0
	g.requireCaughtUp(laggard)
}

func TestAFollowerThatAwaitsItsTurnToRejoinDoesNotKeepTheLeaderOffItsFastPath(t *testing.T) {
	g := newGroup(t, Settings{CrossCheck: true, RejoinSpread: 10 * time.Second}, 3, 0)
	laggard := g.nodes[2]
	laggard.cutOff = true
	g.fastShare(200 * time.Millisecond)
	laggard.cutOff = false
	laggard.reboot()
	if share := g.fastShare(2 * time.Second); share < 0.8 || laggard.role() != recovering {
		t.Errorf("%.0f%% of the writes took the fast path, beside a follower in the role %v", 100*share, laggard.role())
	}
	g.requireCaughtUp(laggard)
}

func TestTheFollowerWithTheBetterLogIsElectedWithoutAwaitingItsTurn(t *testing.T) {
	for _, behind := range []int{1, 2} {
		g := newGroup(t, Settings{}, 3, 0)
		g.nodes[behind].losesEntries = true
		g.expect(g.nodes[0].submitWrite(), "with one follower", command.Done)
		g.nodes[0].cutOff = true
		if g.run(campaignGap / 3); g.nodes[3-behind].leadership == nil {
			t.Errorf("with n%d behind, the other does not lead yet", behind+1)
		}
	}
}
