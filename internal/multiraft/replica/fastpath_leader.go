package replica

import (
	"slices"
	"sync"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/storage/raftlog"
)

// Raft's limits on what a follower has in flight do not apply on the fast path, so these do.
const (
	maxUnreportedEntries = 64
	maxUnreportedBytes   = 256 << 10
)

// leaderFastPath appends entries, sends them, counts who has them and commits them, all without raft.
// It reports to raft afterwards, many entries at once, before raft is asked to do anything else.
//
// This is safe because it is entered only where Raft leaves a leader no choice, and left before there is one:
//
//   - The term cannot change. The only message that it takes is an acknowledgement in our own term.
//     Any other goes through rawNode, which reports first, and so does every tick.
//   - The members cannot change. It is entered only once every split and change of members that we have
//     proposed has been applied, and it appends only entries of writes. An admin command goes through rawNode too.
//     We are therefore a voter throughout: raft deposes a leader as soon as it applies its own demotion.
//   - Every uncommitted entry is of our own term, since it is entered with nothing uncommitted.
//     So Raft's rule against counting the replicas of an earlier term's entry never arises,
//     and an entry is committed just when a majority of the voters have it on disk.
//   - Our own copy counts only once the log has synced it, and a learner's never does. A follower's match
//     never falls within a term. One whose disk has gone back deposes us before it takes part again: see recovery.
//   - It sends each entry after its predecessor, with the commit index, to the followers that are live. One
//     that has missed an entry rejects the next, which ends the fast path, and raft then repairs its log.
//
// While it is active, storage hides the unreported entries. Raft therefore sees a leader that has
// been idle, and then one that proposes some entries and hears them acknowledged. It must come to the
// same commit index, and handleReady stops the node if it comes to a lower one.
type leaderFastPath struct {
	r               *Replica
	unreported      uint64 // entries at the end of the log
	unreportedBytes int
}

func (p *leaderFastPath) active() bool { return p.unreported > 0 }

// leave brings raft up to date, and does what it then asks for.
func (p *leaderFastPath) leave() {
	if p.active() {
		p.report()
		p.r.processReady()
	}
}

// admitsNext reports whether the next entry of writes can do without raft.
func (p *leaderFastPath) admitsNext() bool {
	if p.unreported >= maxUnreportedEntries || p.unreportedBytes >= maxUnreportedBytes {
		p.leave()
	}
	if p.active() {
		return true
	}
	r, l, last := p.r, p.r.leadership, p.r.log.Last().Index
	behind := func(f follower) bool { return f.reachable() && (f.match < last || f.catchUp.fetching) }
	// Raft will hear only of acknowledgements of our entries, so it must need no others.
	done := r.log.Commit == last && l.synced == last && !r.mayBeReady
	return !r.NoFastPath && done && !l.transferring() && l.pastReadBarrier() && !slices.ContainsFunc(l.followers, behind)
}

// appendMessage is raft's message for one entry, with the memory for all that it points to.
type appendMessage struct {
	raft         pb.Message
	after        raftlog.EntryID
	term, commit uint64
	entries      [1]*pb.Entry
}

var (
	spareAppendMessages           = sync.Pool{New: func() any { return new(appendMessage) }}
	appendRequest, appendResponse = pb.MsgApp.Enum(), pb.MsgAppResp.Enum()
)

// propose appends an entry, and sends it to the followers.
func (p *leaderFastPath) propose(data []byte) {
	r, a := p.r, spareAppendMessages.Get().(*appendMessage)
	defer spareAppendMessages.Put(a)
	a.after, a.term, a.commit = r.log.Last(), r.log.Term, r.log.Commit
	id := raftlog.EntryID{Index: a.after.Index + 1, Term: a.term}
	a.entries[0] = raftlog.NewEntry(id, false, data)
	p.unreported, p.unreportedBytes = p.unreported+1, p.unreportedBytes+len(data)
	r.write(a.entries[:], false, &LogWrite{Replica: r, end: id})

	m := &a.raft
	m.Type, m.Term, m.Index, m.LogTerm, m.Commit, m.Entries = appendRequest, &a.term, &a.after.Index, &a.after.Term, &a.commit, a.entries[:]
	for i := range r.leadership.followers {
		if f := &r.leadership.followers[i]; f.reachable() {
			m.To = (*uint64)(&f.Replica)
			r.host.Send(r.wrap(m))
		}
	}
}

// take deals with a message if that needs no decision, and reports whether it did. The leadership has noted its match.
func (p *leaderFastPath) take(m *Message) bool {
	taken := p.active() && m.Raft.GetType() == pb.MsgAppResp && !m.Raft.GetReject() && m.Raft.GetTerm() == p.r.log.Term
	if taken {
		p.commit()
	}
	return taken
}

// commit advances the commit index over what a majority has on disk.
func (p *leaderFastPath) commit() {
	log, l := p.r.log, p.r.leadership
	for ; log.Commit < log.Last().Index; log.Commit++ {
		have := 0
		if l.synced > log.Commit {
			have++
		}
		for i := range l.followers {
			if f := &l.followers[i]; !f.Learner && f.match > log.Commit {
				have++
			}
		}
		if have < p.r.desc.Majority() {
			return
		}
	}
}

// report has raft propose as many blank entries as are unreported, and hear who has them.
// The appends that it then wants made have been, with the real data, so they are dropped.
func (p *leaderFastPath) report() {
	r, l, last := p.r, p.r.leadership, p.r.log.Last()
	known := last.Index - p.unreported
	if err := r.raft.Step(forgeBlankProposals(p.unreported)); err != nil {
		panic(r.desc.String() + ": raft has ceased to lead during the fast path: " + err.Error())
	}
	p.unreported, p.unreportedBytes = 0, 0
	for _, m := range r.raft.Ready().Messages {
		if m.GetType() == pb.MsgSnap { // raft would not ask twice
			r.sendSnapshot(keyspace.ReplicaID(m.GetTo()))
		}
	}
	r.step(forgeLogged(last))

	p.reportAcknowledgement(r.self, l.synced)
	for i := range l.followers {
		if f := &l.followers[i]; f.match > known {
			p.reportAcknowledgement(f.Replica, f.match)
		}
	}
	r.reportApplied()
	if r.CrossCheck {
		p.check(known)
	}
}

func (p *leaderFastPath) reportAcknowledgement(from keyspace.ReplicaID, index uint64) {
	p.r.step(forgeAcknowledgement(from, p.r.log.Term, index))
}
