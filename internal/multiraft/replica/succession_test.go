package replica

import (
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchkv/larch/internal/base/command"
)

// succeed has the leader take a write, and begin a succession by the second node.
func (g *group) succeed() *write {
	for _, n := range g.nodes {
		n.syncTime = 50 * time.Millisecond
	}
	leader := g.nodes[0]
	w := leader.submitWrite()
	leader.SetTime(leader.Runtime.Now())
	leader.Transfer(2)
	if leader.Advance(); leader.succession == nil {
		g.Fatal("the leader has not voted for its transferee")
	}
	return w
}

func TestAnEarlyVoteIsGivenOnlyOnceItIsDurable(t *testing.T) {
	bothWays(t, func(g *group) {
		leader, transferee := g.nodes[0], g.nodes[1]
		leader.syncsHeld, g.nodes[2].syncsHeld = true, true
		w := g.succeed()
		if g.run(200 * time.Millisecond); transferee.leadership != nil {
			g.Fatal("the transferee leads, though no other vote is on a disk")
		}
		g.expect(w, "while only the transferee has synced it")
		leader.syncsHeld = false
		if g.run(10 * time.Millisecond); transferee.leadership == nil {
			g.Error("the vote has waited for a further sync")
		}
		g.expect(w, "before the next leader's first commit", command.Done)
	})
}

func TestAnEarlyVoteIsNotGivenToATransfereeThatLacksEntries(t *testing.T) {
	bothWays(t, func(g *group) {
		leader, transferee := g.nodes[0], g.nodes[1]
		transferee.losesEntries, leader.sent = true, nil
		w := g.succeed()
		g.run(10 * time.Millisecond)
		transferee.election.skipPreVote() // as the last release would
		g.run(200 * time.Millisecond)
		g.expect(w, "once the other two have it", command.Done)
		if transferee.leadership != nil || !slices.Contains(leader.sent, pb.MsgVoteResp) {
			g.Fatalf("the transferee has not been refused: the leader sent %v", leader.sent)
		}
		transferee.losesEntries = false
		if g.run(3 * time.Second); transferee.leader == 0 || transferee.log.Commit < leader.log.Commit {
			g.Errorf("the transferee follows %d, and is at %+v", transferee.leader, transferee.log.State)
		}
	})
}
