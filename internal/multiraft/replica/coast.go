package replica

import (
	"slices"
	"sync"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/storage/raftlog"
)

// A leader whose followers are all abreast has as little to decide as they have:
// an entry goes to each of them, and is committed once a majority has it on disk.
// So it coasts: it does just that by itself, and tells raft afterwards, of many
// entries at once, before raft is asked to do anything else.
//
// It coasts only in a term of which it has applied an entry, with no split or
// change of members under way, and only with entries of writes.

// Raft's limits on what a follower has in flight do not apply to a coasting leader, so these do.
const (
	maxCoastEntries = 64
	maxCoastBytes   = 256 << 10
)

// coaster is what a leader has done that raft has yet to be told of.
type coaster struct {
	untold      uint64 // entries at the end of the log
	untoldBytes int
}

func (r *Replica) coasting() bool { return r.untold > 0 }

// stopCoasting brings raft up to date, and does what it then asks for.
func (r *Replica) stopCoasting() {
	if r.coasting() {
		r.tell()
		r.drain()
	}
}

// mayCoast reports whether the next entry of writes can do without raft.
func (r *Replica) mayCoast() bool {
	if r.untold >= maxCoastEntries || r.untoldBytes >= maxCoastBytes {
		r.stopCoasting()
	}
	if r.coasting() {
		return true
	}
	last := r.log.Last().Index
	behind := func(f follower) bool { return f.reachable() && (f.match < last || f.fetching) }
	// Raft will hear only of acknowledgements of coasted entries, so it must need no others.
	done := r.log.Commit == last && r.synced == last
	return done && !r.stirred && r.heir == 0 && r.applied.Index >= r.barrier && !slices.ContainsFunc(r.followers, behind)
}

// appendMessage is raft's message for one entry, with room for all that it points to.
type appendMessage struct {
	raft         pb.Message
	after        raftlog.EntryID
	term, commit uint64
	entries      [1]*pb.Entry
}

var spareAppendMessages = sync.Pool{New: func() any { return new(appendMessage) }}

// coast appends an entry, and sends it to the followers.
func (r *Replica) coast(data []byte) {
	a := spareAppendMessages.Get().(*appendMessage)
	defer spareAppendMessages.Put(a)
	a.after, a.term, a.commit = r.log.Last(), r.log.Term, r.log.Commit
	id := raftlog.EntryID{Index: a.after.Index + 1, Term: a.term}
	a.entries[0] = raftlog.NewEntry(id, false, data)
	r.untold, r.untoldBytes = r.untold+1, r.untoldBytes+len(data)
	r.write(a.entries[:], false, &Write{Replica: r, end: id})

	m := &a.raft
	m.Type, m.Term, m.Index, m.LogTerm, m.Commit, m.Entries = appendRequest, &a.term, &a.after.Index, &a.after.Term, &a.commit, a.entries[:]
	for i := range r.followers {
		if f := &r.followers[i]; f.reachable() {
			m.To = (*uint64)(&f.Replica)
			r.host.Send(r.wrap(m))
		}
	}
}

// takeCoasting deals with a message if that needs no decision, and reports whether it did.
func (r *Replica) takeCoasting(m *Message) bool {
	plain := m.Raft.GetType() == pb.MsgAppResp && !m.Raft.GetReject() && m.Raft.GetTerm() == r.log.Term
	if plain {
		r.commitCoasted()
	}
	return plain
}

// commitCoasted commits what a majority has on disk. Every entry beyond the commit is of our own term.
func (r *Replica) commitCoasted() {
	for ; r.log.Commit < r.log.Last().Index; r.log.Commit++ {
		have := 0
		if r.synced > r.log.Commit {
			have++
		}
		for i := range r.followers {
			if f := &r.followers[i]; !f.Learner && f.match > r.log.Commit {
				have++
			}
		}
		if have < r.desc.Majority() {
			return
		}
	}
}

// tell has raft propose as many blank entries as we have coasted, and hear who has them.
// The appends that it then wants made have been, with the real data, so they are dropped.
func (r *Replica) tell() {
	last := r.log.Last()
	told, blanks := last.Index-r.untold, slices.Repeat([]*pb.Entry{{}}, int(r.untold))
	if err := r.raft.Step(&pb.Message{Type: pb.MsgProp.Enum(), Entries: blanks}); err != nil {
		panic(r.desc.String() + ": raft has ceased to lead while we coasted: " + err.Error())
	}
	r.coaster = coaster{}
	for _, m := range r.raft.Ready().Messages {
		if m.GetType() == pb.MsgSnap { // raft would not ask twice
			r.sendSnapshot(keyspace.ReplicaID(m.GetTo()))
		}
	}
	r.step(&pb.Message{Type: pb.MsgStorageAppendResp.Enum(), From: new(raft.LocalAppendThread), Index: &last.Index, LogTerm: &last.Term})

	r.tellOfAcknowledgement(r.self, r.synced)
	for i := range r.followers {
		if f := &r.followers[i]; f.match > told {
			r.tellOfAcknowledgement(f.Replica, f.match)
		}
	}
	r.tellOfApplied()
	if r.CrossCheck {
		r.checkCoasted(told)
	}
}

func (r *Replica) tellOfAcknowledgement(from keyspace.ReplicaID, index uint64) {
	r.step(&pb.Message{Type: appendResponse, From: new(uint64(from)), Term: new(r.log.Term), Index: &index})
}
