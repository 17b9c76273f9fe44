package replica

import (
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchkv/larch/internal/storage/raftlog"
)

// Raft's own transfer holds a write back for five waits on a disk, one after the other: the leader's last entry, the
// transferee's vote, the other votes, the new leader's first entry, and the write. Where syncs are slow, that is more
// than callers allow. A succession takes two:
//
//  1. The leader sends its last entry, tells the transferee to stand as soon as it has that, and at once votes for it
//     in the next term. The entry and both votes are synced together.
//  2. The new leader sends the waiting writes right behind its first entry, and those are synced together.
//
// No rule of Raft is relaxed. The early vote is recorded unasked, but it is given only when it is durable, and in
// answer to a request whose log raft has compared with ours. The price is that the leader cannot take the transfer
// back, so one that fails costs an election. That is why quick disks do without.

// Syncs count as slow from leastSlowSync. One that takes longer than mostSlowSync is a stall, and says nothing of the next.
const leastSlowSync, mostSlowSync = 30 * time.Millisecond, time.Second

// diskWait returns how long an append may take on this node's disk, or zero unless its syncs are slow. An append waits
// for the sync that is under way, and then for its own.
func (r *Replica) diskWait() time.Duration {
	if took := r.host.LastSync(); leastSlowSync <= took && took <= mostSlowSync {
		return 2 * took
	}
	return 0
}

// succession is what a leader keeps when it has voted for its transferee, until the range has a leader again.
type succession struct {
	ended *leadership     // it still counts acknowledgements; nil if it must not
	last  raftlog.EntryID // of that leadership; the vote is of the next term

	recording bool     // raft is answering the request that we have forged
	held      *Message // our vote, if it has been asked for before it is durable
}

// mayBeSucceeded reports whether a transfer that has just begun should be a succession.
func (l *leadership) mayBeSucceeded() bool {
	r, t := l.r, &l.transfer
	f := l.follower(t.to)
	if f == nil || t.raftTold || t.since != r.now || r.diskWait() == 0 {
		return false
	}
	hasAllComing := f.catchUp.streamedTo(r.log.Last().Index)
	disksAnswer := !t.stalled && r.host.Neighbour(f.Node).SlowSync <= r.diskWait()
	return hasAllComing && disksAnswer && l.pastReadBarrier() && l.othersSuffice()
}

// beginSuccession ends the leadership.
func (l *leadership) beginSuccession() {
	r, last := l.r, l.r.log.Last()
	r.host.Send(r.wrap(forgeCampaignAfter(last, r.self, l.transfer.to)))
	s := &succession{ended: l, last: last, recording: true}
	r.succession = s
	r.step(forgeVoteRequest(l.transfer.to, last))
	r.processReady()
	s.recording = false
}

// isEarlyVote reports whether one of raft's responses gives the vote that we have recorded early.
func (r *Replica) isEarlyVote(m *pb.Message) bool {
	s := r.succession
	return s != nil && m.GetType() == pb.MsgVoteResp && !m.GetReject() && m.GetTerm() == s.last.Term+1
}

// giveEarlyVote takes such a response. It waits for the record of the vote, but for nothing that was logged later.
func (r *Replica) giveEarlyVote(m *pb.Message) {
	if s := r.succession; !s.recording {
		s.held = new(r.wrap(m))
		r.releaseEarlyVote()
	}
}

func (r *Replica) releaseEarlyVote() {
	if s := r.succession; s != nil && s.held != nil && r.election.unsynced == 0 {
		r.host.Send(*s.held)
		s.held = nil
	}
}

// observeAsPredecessor sees a message before the replica does.
func (r *Replica) observeAsPredecessor(m *Message) {
	s := r.succession
	if s == nil {
		return
	}
	acknowledges := m.Kind == Raft && m.Raft.GetType() == pb.MsgAppResp && !m.Raft.GetReject()
	switch f := s.ended.follower(m.From); {
	case m.Kind == RecoveryRequest: // its sender may have forgotten what it acknowledged, and would depose a leader
		s.ended = nil
	case acknowledges && f != nil && m.Raft.GetTerm() == s.last.Term:
		f.match = max(f.match, m.Raft.GetIndex())
		r.commitAsPredecessor()
	}
}

// syncedAsPredecessor hears that our log is durable up to an entry that we made, or up to a vote.
func (r *Replica) syncedAsPredecessor(end raftlog.EntryID) {
	r.releaseEarlyVote()
	if s := r.succession; s != nil && s.ended != nil && end.Term == s.last.Term {
		s.ended.noteSynced(end.Index)
		r.commitAsPredecessor()
	}
}

// commitAsPredecessor answers the writes that were in flight, which would otherwise wait for the next leader's first
// commit. An entry is committed once a majority has acknowledged it in its own term, whether or not its leader still leads.
func (r *Replica) commitAsPredecessor() {
	r.processReady()
	s := r.succession
	if s == nil || r.leader != 0 || r.log.Term != s.last.Term+1 || r.log.Last() != s.last {
		return
	}
	commit := r.log.Commit
	for commit < s.last.Index && s.ended.quorumHas(commit+1) {
		commit++
	}
	if commit > r.log.Commit {
		r.step(forgeOwnCommit(s.ended.transfer.to, r.log.Term, commit))
		r.election.forgetLeader()
	}
}

// maxHurried is how many more entries of writes than usual a leader that hurries may have in flight.
const maxHurried = 16

// hurriedEntries returns how many it may have by now. They are spread over the wait for its first commit, since the
// writes that have waited for the election come back one by one, and the first few would take all.
func (l *leadership) hurriedEntries() uint64 {
	return maxUncommitted + uint64(min((l.r.now-l.began)/l.hurriedGap(), maxHurried))
}

func (l *leadership) hurriedGap() time.Duration {
	return max(l.r.diskWait(), leastSlowSync) / maxHurried
}

// hurries reports whether a new leader's writes should follow its first entry, without waiting for its commit.
// l may be nil.
func (l *leadership) hurries() bool {
	return l != nil && l.r.log.Commit < l.first && l.r.diskWait() > 0
}

// probeAgain sends the whole term so far to the followers that have yet to answer. Raft would wait for their answers.
func (l *leadership) probeAgain() {
	for _, f := range l.followers {
		if f.reachable() && f.match == 0 {
			l.r.step(forgeFollowerAlive(f.Replica, l.r.log.Term))
		}
	}
	l.r.processReady()
}
