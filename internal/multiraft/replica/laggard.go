package replica

import (
	"time"

	"github.com/larchkv/larch/internal/storage/raftlog"
)

// This file has the two reliefs of a follower that is far behind with applying. A shortcut is a snapshot in place of
// its backlog. A respite lets it take no entries for a while, if its log grows too large all the same.

// RespiteLasts is for how long a follower may go by a Respite. It bounds the time for which writes wait, if the members
// that the leader counted on fall behind.
const RespiteLasts = 1200 * time.Millisecond

func (r *Replica) askLeader(kind Kind) {
	if r.leader != 0 && r.leader != r.self {
		r.host.Send(r.message(kind, r.leader))
	}
}

// maySkip reports whether the committed entries have no effect but on the state: none changes the descriptor, and no
// caller here waits for one.
func (r *Replica) maySkip() bool {
	return r.leadership == nil && !r.proposer.hasProposals() && r.applied.Index >= r.lastDescriptorChange
}

// AskForShortcut asks the leader for a snapshot, with which to Skip.
func (r *Replica) AskForShortcut() { r.askLeader(ShortcutWanted) }

// NoteCommitted tells a follower that another member has applied an entry, of whose commit it may not have heard yet.
func (r *Replica) NoteCommitted(id raftlog.EntryID) {
	r.processReady()
	if r.role() == following && r.leader != 0 && id.Index > r.log.Commit && r.logHas(id) {
		r.step(forgeOwnCommit(r.leader, r.log.Term, id.Index))
		r.processReady()
	}
}

// Skip passes over the committed entries up to one, for a host that has the state which they lead to. It returns nil if
// that is not possible. Otherwise the host must put that state in place behind the Works that it has, and then hand back
// this one, which has no entries. It weighs so much that no other is dispatched until then.
func (r *Replica) Skip(to raftlog.EntryID) *Work {
	d := &r.dispatcher
	if !r.maySkip() || to.Index <= d.last || to.Index > r.log.Commit || !r.logHas(to) {
		return nil
	}
	w := &Work{Weight: r.ApplyBytes}
	d.bytes += w.Weight
	d.advance(w, to)
	return w
}

// AskForRespite asks the leader whether the range can do without this follower.
func (r *Replica) AskForRespite() { r.askLeader(RespiteWanted) }

// grantRespite answers RespiteWanted, if the members that keep up and have no respite make a majority. So of two slow
// followers only one sits out, and the other stays needed until the first has caught up. l may be nil.
func (l *leadership) grantRespite(request *Message) {
	f := l.follower(request.From)
	if f == nil {
		return
	}
	r := l.r
	takesEntries := func(other *follower) bool {
		if r.now >= other.sitsOutUntil && other.match >= r.log.Commit {
			other.sitsOutUntil = 0
		}
		return other != f && other.sitsOutUntil == 0 && !other.stalled && !other.full && l.keepsUp(other)
	}
	if l.hasQuorum(takesEntries) {
		f.sitsOutUntil = r.now + RespiteLasts + f.roundTrip + tick
		reply := request.Reply(Respite)
		reply.Number = r.log.Term
		r.host.Send(reply)
	}
}
