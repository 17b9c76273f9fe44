package replica

import (
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/storage/raftlog"
)

func TestARecoveringReplicaTakesOnlyCommittedEntriesAndAcknowledgesNone(t *testing.T) {
	bothWays(t, func(g *group) {
		leader, other, away := g.nodes[0], g.nodes[1], g.nodes[2]
		away.cutOff = true
		g.expect(leader.submitWrite(), "on two disks", command.Done)
		other.syncsHeld = true // which also withholds its recovery response
		unfinished := leader.submitWrite()
		g.expect(unfinished, "on one disk")

		away.reboot()
		away.cutOff, away.sent = false, nil
		before := away.log.Last()
		away.AskForMissed()
		if g.run(missedRequestPeriod); away.log.Last() != before {
			g.Error("it was sent entries, though it has missed no change of its range")
		}
		changed := *leader.desc
		changed.Epoch++
		leader.desc = &changed
		away.AskForMissed()
		g.run(10 * time.Millisecond)
		if want := leader.Replica.applied; away.log.Last() != want || away.Replica.applied != want {
			g.Errorf("its log ends at %v, and it has applied %v; %v is committed", away.log.Last(), away.Replica.applied, want)
		}
		if away.role() != recovering || slices.Contains(away.sent, pb.MsgAppResp) {
			g.Errorf("it has role %d, and has sent %v", away.role(), away.sent)
		}
		g.expect(unfinished, "still on one disk")
	})
}

func TestAnAppendOfNobodyIsCommittedInSilence(t *testing.T) {
	for sendersTerm, wantTerm := range map[uint64]uint64{5: 6, 8: 8} {
		b := newBareRaft(t)
		b.step(forgeCampaignNow(1))
		missed := &pb.Message{
			Term: &sendersTerm, Index: new(uint64(10)), LogTerm: new(uint64(5)), Commit: new(uint64(20)),
			Entries: []*pb.Entry{raftlog.NewEntry(raftlog.EntryID{Index: 11, Term: 5}, false, nil)},
		}
		sent := b.step(forgeAppendOfNobody(missed, 1, 6))
		b.must(b.ForgetLeader())
		if s := b.BasicStatus(); len(sent) > 0 || s.GetCommit() != 11 || s.GetTerm() != wantTerm || s.Lead != 0 {
			t.Errorf("raft sent %v, and stands at %v", sent, s)
		}
	}
}
