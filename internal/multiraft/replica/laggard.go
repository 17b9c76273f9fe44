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

// Skip passes over the committed entries up to one, for a host that has the state which they lead to, with its epoch.
// The host must put that state in place behind the Works that it has, and then hand back this one, which has no
// entries. It weighs so much that no other is dispatched until then.
//
// Skip returns nil if the entries have effects beyond the state: if a caller here waits for one, or if one changes the
// descriptor, which always raises the epoch. A skipped checksum only goes unanswered, as it does after any snapshot.
func (r *Replica) Skip(to raftlog.EntryID, epoch uint64) *Work {
	d := &r.dispatcher
	isInBacklog := d.last < to.Index && to.Index <= r.log.Commit && r.logHas(to)
	onlyChangesState := epoch == r.desc.Epoch && r.leadership == nil && !r.proposer.hasProposals()
	if !isInBacklog || !onlyChangesState {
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
