package replica

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchkv/larch/internal/storage/raftlog"
)

// bareRaft is replica 1 of three, with none of Larch around it. Its log begins after index 10, in term 5.
type bareRaft struct {
	*raft.RawNode
	t   *testing.T
	log *raft.MemoryStorage
}

func newBareRaft(t *testing.T, entries ...*pb.Entry) *bareRaft {
	b := &bareRaft{t: t, log: raft.NewMemoryStorage()}
	index, term, members := new(uint64(10)), new(uint64(5)), pb.EnsureConfState(&pb.ConfState{Voters: []uint64{1, 2, 3}})
	b.must(b.log.ApplySnapshot(&pb.Snapshot{Metadata: &pb.SnapshotMetadata{Index: index, Term: term, ConfState: members}}))
	b.must(b.log.SetHardState(&pb.HardState{Term: term, Commit: index}))
	b.must(b.log.Append(entries))
	var err error
	b.RawNode, err = raft.NewRawNode(raftConfig(1, *index, b.log))
	b.must(err)
	return b
}

// newBareLeader returns one that leads term 6, and has its first entry, 11, on disk. No follower has answered.
func newBareLeader(t *testing.T) *bareRaft {
	b := newBareRaft(t)
	b.step(forgeCampaignNow(1))
	b.step(&pb.Message{Type: pb.MsgVoteResp.Enum(), From: new(uint64(2)), Term: new(uint64(6))})
	return b
}

func (b *bareRaft) must(err error) {
	b.t.Helper()
	if err != nil {
		b.t.Fatal(err)
	}
}

// step returns what raft then sends to its peers. As a Replica does, it logs entries and leaves offers unanswered.
func (b *bareRaft) step(in *pb.Message) (sent []*pb.Message) {
	b.must(b.Step(in))
	for b.HasReady() {
		for queue := b.Ready().Messages; len(queue) > 0; queue = queue[1:] {
			switch m := queue[0]; m.GetTo() {
			case raft.LocalApplyThread:
			case raft.LocalAppendThread:
				b.must(b.log.Append(m.Entries))
				queue = append(queue, m.Responses...)
			case 1:
				b.must(b.Step(m))
			default:
				sent = append(sent, m)
			}
		}
	}
	return sent
}

func TestAForgedLaterTermDeposesALeaderInSilence(t *testing.T) {
	b := newBareLeader(t)
	sent, s := b.step(forgeLaterTerm(9)), b.BasicStatus()
	if len(sent) > 0 || s.GetTerm() != 9 || s.GetVote() != 0 || s.SoftState != (raft.SoftState{}) {
		t.Errorf("raft sent %v, and stands at %v", sent, s)
	}
}

func TestAForgedCampaignSkipsThePreVote(t *testing.T) {
	sent := newBareRaft(t).step(forgeCampaignNow(1))
	if len(sent) != 2 || sent[0].GetType() != pb.MsgVote || sent[0].GetTerm() != 6 {
		t.Errorf("raft sent %v", sent)
	}
}

func TestAForgedRequestRecordsAVoteThatAShorterLogIsStillRefused(t *testing.T) {
	b := newBareLeader(t)
	b.step(forgeVoteRequest(2, raftlog.EntryID{Index: 11, Term: 6}))
	if s := b.BasicStatus(); s.GetTerm() != 7 || s.GetVote() != 2 || s.SoftState != (raft.SoftState{}) {
		t.Errorf("raft stands at %v", s)
	}
	shorter := forgeVoteRequest(2, raftlog.EntryID{Index: 10, Term: 6})
	if sent := b.step(shorter); len(sent) != 1 || !sent[0].GetReject() {
		t.Errorf("raft sent %v", sent)
	}
}

func TestAForgedPreVoteCountsOnlyOnce(t *testing.T) {
	b := newBareRaft(t)
	b.must(b.Campaign())
	if b.step(forgePreVote(1, 6)); b.BasicStatus().RaftState != raft.StatePreCandidate {
		t.Errorf("raft stands at %v", b.BasicStatus())
	}
}

func TestAForgedCommitChangesNothingElse(t *testing.T) {
	b := newBareRaft(t, raftlog.NewEntry(raftlog.EntryID{Index: 11, Term: 5}, false, nil))
	b.step(forgeCommit(2, 5, 11))
	b.must(b.ForgetLeader())
	if s := b.BasicStatus(); s.GetCommit() != 11 || s.GetTerm() != 5 || s.Lead != 0 {
		t.Errorf("raft stands at %v", s)
	}
}

func TestAForgedLeaderIsFollowedAndItsAnswerIsKnown(t *testing.T) {
	b := newBareRaft(t)
	if sent := b.step(forgeLeader(2, 5)); b.BasicStatus().Lead != 2 || len(sent) != 1 || !answersForgedLeader(sent[0]) {
		t.Errorf("raft sent %v, and stands at %v", sent, b.BasicStatus())
	}
	heartbeat := &pb.Message{Type: pb.MsgHeartbeat.Enum(), From: new(uint64(2)), Term: new(uint64(5))}
	if slices.ContainsFunc(b.step(heartbeat), answersForgedLeader) {
		t.Error("the answer to a real heartbeat would not be sent")
	}
}

func TestAForgedSignOfLifeHasAFollowerProbedAgainAndCommitsNothing(t *testing.T) {
	b := newBareLeader(t)
	sent := b.step(forgeFollowerAlive(2, 6))
	if len(sent) != 1 || sent[0].GetType() != pb.MsgApp || b.BasicStatus().GetCommit() != 10 {
		t.Errorf("raft sent %v, and stands at %v", sent, b.BasicStatus())
	}
}

func TestBlankProposalsShareNoEntry(t *testing.T) {
	if entries := forgeBlankProposals(3).Entries; len(slices.Compact(entries)) != 3 {
		t.Error("if raft numbered these in place, they would all have one index")
	}
}

func TestBlankProposalsCommitOnlyByAcknowledgementsAndAreNeverSent(t *testing.T) {
	b, last := newBareLeader(t), raftlog.EntryID{Index: 12, Term: 6}
	b.step(forgeAcknowledgement(2, 6, 11))
	b.must(b.Step(forgeBlankProposals(1)))
	b.must(b.log.Append([]*pb.Entry{raftlog.NewEntry(last, false, []byte("real"))}))
	b.Ready()
	b.step(forgeLogged(last))
	if b.step(forgeAcknowledgement(2, 6, 12)); b.BasicStatus().GetCommit() != 11 {
		t.Error("raft counted the leader's copy before it was synced")
	}
	if b.step(forgeAcknowledgement(1, 6, 12)); b.BasicStatus().GetCommit() != 12 {
		t.Error("raft did not count the leader's copy")
	}
	sent := b.step(forgeAcknowledgement(3, 6, 11))
	if len(sent) != 1 || len(sent[0].Entries) != 1 || string(sent[0].Entries[0].Data) != "real" {
		t.Errorf("a follower that lags was sent %v", sent)
	}
}

func TestRaftCommitsWithItsOffersUnansweredAndStandsOnlyOnceToldThatAChangeIsApplied(t *testing.T) {
	b := newBareLeader(t)
	for index := uint64(12); index <= 13; index++ {
		b.must(b.ProposeConfChange(&pb.ConfChange{}))
		b.step(forgeFollowerAlive(2, 6))
		if b.step(forgeAcknowledgement(2, 6, index)); b.BasicStatus().GetCommit() != index {
			t.Fatalf("entry %d was not committed", index)
		}
	}
	b.step(forgeLaterTerm(7))
	for applied := uint64(11); applied <= 13; applied++ {
		b.step(forgeApplied(applied))
		b.step(forgeCampaignNow(1))
		if stands := b.BasicStatus().RaftState == raft.StateCandidate; stands != (applied == 13) {
			t.Errorf("with changes at 12 and 13, and %d applied, it stands: %v", applied, stands)
		}
	}
}

func TestAForgedAppendIsTakenFromAPeerThatDoesNotLead(t *testing.T) {
	b, term := newBareRaft(t), new(uint64(5))
	b.step(forgeLaterTerm(7))
	entries := []*pb.Entry{{Index: new(uint64(11)), Term: term}}
	tail := &pb.Message{From: new(uint64(2)), Term: term, Index: new(uint64(10)), LogTerm: term, Entries: entries}
	b.step(forgeAppendOfNobody(tail, 1, 7))
	if last, _ := b.log.LastIndex(); last != 11 || b.BasicStatus().GetTerm() != 7 {
		t.Errorf("the log ends at %d, and raft stands at %v", last, b.BasicStatus())
	}
}

func TestNoOtherFileForgesAMessage(t *testing.T) {
	step := regexp.MustCompile(`\.[sS]tep\((.*)`)
	var unforged []string
	names, _ := filepath.Glob("*.go")
	for _, name := range names {
		code, err := os.ReadFile(name)
		if err != nil {
			t.Fatal(err)
		}
		for _, call := range step.FindAllStringSubmatch(string(code), -1) {
			if !strings.HasSuffix(name, "_test.go") && !strings.HasPrefix(call[1], "forge") {
				unforged = append(unforged, name)
			}
		}
	}
	// Each of these passes on a message as it came, from a peer or from raft itself.
	if want := []string{"fastpath_check.go", "ready.go", "ready.go", "replica.go"}; !slices.Equal(unforged, want) {
		t.Errorf("raft gets messages that raftadapter.go has not made in %v, and should only in %v", unforged, want)
	}
}
