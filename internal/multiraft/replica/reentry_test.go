package replica

import (
	"testing"
	"time"
)

// busyFastShare makes a write every millisecond, and returns the share of the time that the leader was on its fast path.
func (g *group) busyFastShare(d time.Duration) float64 {
	leader, fast := g.nodes[0], 0
	for range d.Milliseconds() {
		leader.submitWrite()
		if g.run(time.Millisecond); leader.leaderFast.active() {
			fast++
		}
	}
	return float64(fast) / float64(d.Milliseconds())
}

func TestARangeThatAlwaysHasAnEntryInFlightReturnsToItsFastPath(t *testing.T) {
	g := newGroup(t, Settings{CrossCheck: true}, 3, 0)
	for _, n := range g.nodes {
		n.syncTime = 8 * time.Millisecond
	}
	g.busyFastShare(200 * time.Millisecond)
	g.nodes[0].RequestHeartbeat()
	if share := g.busyFastShare(time.Second); share < 0.9 || share == 1 {
		t.Errorf("after one heartbeat, the leader was on its fast path for %.0f%% of the time", 100*share)
	}
	g.requireCaughtUp(g.nodes[2])
}

func TestALateAcknowledgementThroughRaftDoesNotEndTheFastPath(t *testing.T) {
	g := newGroup(t, Settings{CrossCheck: true}, 3, 0)
	leader, laggard := g.nodes[0], g.nodes[2]
	g.fastShare(2 * tick)
	laggard.syncsHeld = true
	g.fastShare(30 * time.Millisecond)

	ack := Item{Range: leader.desc.ID, From: laggard.self, To: leader.self, EntryID: leader.log.Last()}
	leader.Step(ack.Acknowledgement(Envelope{Node: laggard.id}))
	if match := leader.leadership.follower(laggard.self).match; !leader.leaderFast.active() || match != ack.Index {
		t.Errorf("the match is %d of %d, and the fast path's being active %v", match, ack.Index, leader.leaderFast.active())
	}
	ack.Term++
	if leader.Step(ack.Acknowledgement(Envelope{Node: laggard.id})); leader.leadership != nil {
		t.Error("an answer from a later term did not depose the leader")
	}
}
