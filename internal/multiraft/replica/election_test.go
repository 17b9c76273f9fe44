package replica

import (
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
)

// A node that is behind with its links answers probes too late to count as live, but its heartbeats keep arriving.
func TestALeaderThatIsHeardButNotLiveCausesNoCampaignForEachHeartbeat(t *testing.T) {
	bothWays(t, func(g *group) {
		const lasts = 20 * time.Second
		leader, doubter := g.nodes[0], g.nodes[1]
		keepWriting := func(d time.Duration) {
			for range d / tick {
				leader.submitWrite()
				g.run(tick)
			}
		}
		doubter.suspects = leader
		keepWriting(deafLeaderTime + maxBackoff)
		doubter.sent = nil
		keepWriting(lasts)
		requests := slices.DeleteFunc(doubter.sent, func(sent pb.MessageType) bool { return sent != pb.MsgPreVote })
		// It asks both others each time. The backoff's jitter can halve it.
		if campaigns, most := len(requests)/2, int(2*lasts/maxBackoff); campaigns == 0 || campaigns > most {
			g.Errorf("it campaigned %d times in %v, want 1 to %d", campaigns, lasts, most)
		}

		leader.cutOff = true
		g.run(2 * maxBackoff)
		if doubter.role() != leading && g.nodes[2].role() != leading {
			g.Error("once the leader has really gone, nobody is elected")
		}
	})
}
