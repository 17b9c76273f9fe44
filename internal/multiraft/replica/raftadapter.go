package replica

import (
	"bytes"
	"cmp"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/storage/raftlog"
)

// This file has every message that a replica forges for its own RawNode: one that no peer sent, and that raft did not
// ask to have delivered. Each tells raft something true for which it has no method, and each relies on behaviour that
// raft does not document. The comments say which, and raftadapter_test.go checks it against a bare RawNode, so that a
// new version of raft which behaves otherwise fails there. A test also keeps forged messages out of the other files.

// forgeLaterTerm makes raft a follower of nobody in a later term.
//
// It relies on raft adopting the term of any message before it looks at the type, and on this type having no answer.
func forgeLaterTerm(term uint64) *pb.Message {
	return &pb.Message{Type: pb.MsgForgetLeader.Enum(), Term: &term}
}

// forgeCampaignNow makes a follower stand for election without a round of pre-votes.
//
// It relies on raft not checking that a transfer of the leadership comes from the leader.
func forgeCampaignNow(self keyspace.ReplicaID) *pb.Message {
	return &pb.Message{Type: pb.MsgTimeoutNow.Enum(), From: new(uint64(self))}
}

// forgeCampaignAfter makes a leader's order to stand for election, for a transferee that may not have its last entry yet.
// Raft ignores the entry's index, and election.observe waits for it.
func forgeCampaignAfter(last raftlog.EntryID, self, transferee keyspace.ReplicaID) *pb.Message {
	order := forgeCampaignNow(self)
	order.To, order.Term, order.Index = new(uint64(transferee)), &last.Term, &last.Index
	return order
}

// forgeVoteRequest makes a leader, whose log ends with that entry, vote for its transferee in the next term. The
// transferee did not ask, so the answer must not be sent.
//
// It relies on the context by which raft knows the election of a transfer, and on raft comparing the logs again when it
// is asked for a vote that it has given.
func forgeVoteRequest(transferee keyspace.ReplicaID, last raftlog.EntryID) *pb.Message {
	return &pb.Message{
		Type: pb.MsgVote.Enum(), From: new(uint64(transferee)), Term: new(last.Term + 1),
		Index: &last.Index, LogTerm: &last.Term, Context: []byte("CampaignTransfer"),
	}
}

// forgeOwnCommit is forgeCommit for what we have found out ourselves. The member that it names is sent no answer.
func forgeOwnCommit(other keyspace.ReplicaID, term, commit uint64) *pb.Message {
	m := forgeLeader(other, term)
	m.Commit = &commit
	return m
}

// forgeCommit tells a follower without a leader that an entry of its log is committed. The caller must then have raft
// forget the informant, whom it has taken for the leader.
//
// It relies on raft taking the commit index from any heartbeat of its own term.
func forgeCommit(informant keyspace.ReplicaID, term, commit uint64) *pb.Message {
	return &pb.Message{Type: pb.MsgHeartbeat.Enum(), From: new(uint64(informant)), Term: &term, Commit: &commit}
}

// forgeAppend makes an append for a replica that does not lead to send. It has as many as fit in one message of the
// entries from after up to last, and they may have yet to be fetched.
func forgeAppend(log *raftlog.Range, term, after, last uint64) *pb.Message {
	afterTerm, _ := log.TermAt(after)
	return &pb.Message{
		Type: pb.MsgApp.Enum(), Term: &term, Index: &after, LogTerm: &afterTerm, Commit: new(log.Commit),
		Entries: log.Entries(after+1, last+1, maxMessageBytes),
	}
}

// forgeAppendOfNobody makes raft take an append that no leader has sent, in the later of its sender's term and ours.
// The caller must then have raft forget its leader.
//
// It relies on raft taking an append from itself, and on a follower ignoring the acknowledgement that it so gets.
func forgeAppendOfNobody(m *pb.Message, self keyspace.ReplicaID, term uint64) *pb.Message {
	return &pb.Message{
		Type: pb.MsgApp.Enum(), From: new(uint64(self)), Term: new(max(term, m.GetTerm())),
		Index: m.Index, LogTerm: m.LogTerm, Commit: m.Commit, Entries: m.Entries,
	}
}

// forgedLeaderContext marks the heartbeat of forgeLeader. Real heartbeats have no context, since reads do without raft.
var forgedLeaderContext = []byte{0}

// forgeLeader tells a new RawNode who leads its term. The leader did not ask, so the answer must not be sent.
//
// It relies on raft copying a heartbeat's context into the answer, by which answersForgedLeader knows that.
func forgeLeader(leader keyspace.ReplicaID, term uint64) *pb.Message {
	return &pb.Message{Type: pb.MsgHeartbeat.Enum(), From: new(uint64(leader)), Term: &term, Context: forgedLeaderContext}
}

func answersForgedLeader(m *pb.Message) bool { return bytes.Equal(m.Context, forgedLeaderContext) }

// forgeFollowerAlive makes a leader probe a follower again, though its last probe has had no answer.
//
// It relies on raft resuming a paused follower at the answer to any heartbeat.
func forgeFollowerAlive(follower keyspace.ReplicaID, term uint64) *pb.Message {
	return &pb.Message{Type: pb.MsgHeartbeatResp.Enum(), From: new(uint64(follower)), Term: &term}
}

// match says that a member has the log, up to an index, on its disk.
type match struct {
	member keyspace.ReplicaID
	index  uint64
}

// restoreLeader makes a RawNode for a replica that has won the term of its last entry, and has dropped the RawNode
// that won it. The entries up to settled are committed. That one and all after it, of which there must be one, are of
// that term.
//
// Raft has no way to begin as a leader, so it is taken through the election again: it is shown the log as far as
// settled, stands, and is given the votes. It then appends as many blank entries as the log has real ones, of which the
// first is its own for a new term, and hears who has them. All that it asks for meanwhile was done long ago, with the
// real data, and is dropped. So no message leaves, and nothing is written.
//
// It relies on a new leader appending exactly one entry, and on raft keeping nothing that it has read from its storage.
func restoreLeader(
	self keyspace.ReplicaID, log raft.Storage, settled uint64, last raftlog.EntryID, matches []match,
) (*raft.RawNode, error) {
	_, members, err := log.InitialState()
	if err != nil {
		return nil, err
	}
	shown := &struct{ raft.Storage }{beforeElection{members, raftlog.EntryID{Index: settled, Term: last.Term}}}
	node, err := raft.NewRawNode(raftConfig(self, settled, shown))
	if err != nil {
		return nil, err
	}
	err = node.Step(forgeCampaignNow(self))
	for _, voter := range slices.Concat(members.Voters, members.LearnersNext) { // those are leaving, and still vote
		err = cmp.Or(err, node.Step(forgeVote(voter, last.Term)))
	}
	if rest := last.Index - settled - 1; rest > 0 {
		err = cmp.Or(err, node.Step(forgeBlankProposals(rest)))
	}
	for _, m := range matches {
		err = cmp.Or(err, node.Step(forgeAcknowledgement(m.member, last.Term, m.index)))
	}
	node.Ready()
	shown.Storage = log
	return node, cmp.Or(err, node.Step(forgeLogged(last)))
}

// forgeVote gives a candidate a vote, which may be its own.
func forgeVote(voter, term uint64) *pb.Message {
	return &pb.Message{Type: pb.MsgVoteResp.Enum(), From: &voter, Term: &term}
}

// forgePreVote gives a pre-candidate its own pre-vote for a term. It relies on raft counting the real one as a repeat.
func forgePreVote(self keyspace.ReplicaID, term uint64) *pb.Message {
	return &pb.Message{Type: pb.MsgPreVoteResp.Enum(), From: new(uint64(self)), Term: &term}
}

// forgeBlankProposals makes a leader append so many entries, which stand for those that the fast path has logged.
// Raft may write to the entries that it is given, so no two are the same object.
func forgeBlankProposals(count uint64) *pb.Message {
	blanks, entries := make([]pb.Entry, count), make([]*pb.Entry, count)
	for i := range blanks {
		entries[i] = &blanks[i]
	}
	return &pb.Message{Type: pb.MsgProp.Enum(), Entries: entries}
}

// forgeLogged tells raft that its storage has the entries up to last, so that it drops its own blank copies.
//
// It relies on raft not counting them as durable for that. The leader's own copy counts only by forgeAcknowledgement.
func forgeLogged(last raftlog.EntryID) *pb.Message {
	return &pb.Message{
		Type: pb.MsgStorageAppendResp.Enum(), From: new(raft.LocalAppendThread), Index: &last.Index, LogTerm: &last.Term,
	}
}

// forgeAcknowledgement tells a leader that a member, which may be itself, has synced its log up to an index.
//
// It relies on raft counting its own copy by the same message as a follower's.
func forgeAcknowledgement(member keyspace.ReplicaID, term, index uint64) *pb.Message {
	return &pb.Message{Type: pb.MsgAppResp.Enum(), From: new(uint64(member)), Term: &term, Index: &index}
}

// maxOfferedBytes is raft's limit on the committed entries that it has offered to be applied, and has not had back.
//
// Raft requires that the entries of a MsgStorageApply be applied, in order, and be reported. The dispatcher does that
// for every committed entry, but takes them from the log, since the fast paths commit entries that raft has not seen.
// The message is thus redundant, and this limit keeps it to one entry.
const maxOfferedBytes = 1

// forgeApplied tells raft that all entries up to an index have been applied, and stands for the responses of all the
// MsgStorageApply that those were or would have been in. Raft needs that to know that no change of members is pending.
//
// It relies on raft taking the applied index from the message's last entry, whether or not it has offered that entry,
// and on unanswered offers holding up nothing but further offers.
func forgeApplied(index uint64) *pb.Message {
	applied := []*pb.Entry{{Index: &index}}
	return &pb.Message{Type: pb.MsgStorageApplyResp.Enum(), From: new(raft.LocalApplyThread), Entries: applied}
}
