package host

import (
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/multiraft/diskspace"
	"github.com/larchkv/larch/internal/multiraft/replica"
)

// A snapshot is written beside the state that it replaces. If it fits only in that state's place, the replica erases
// its state first. It stays a member, and its log, with its votes, waits as an orphan for the snapshot to adopt it. So
// any one other member can restore it, even if the third is lost meanwhile.
//
// The state is a copy of acknowledged writes. It is erased only on a leader's word that a majority of the voters,
// without this replica, have every entry that it stands for. That word may be old, so the range must also serve a read
// which this replica does not confirm.

// makeRoomFor erases the group's state, if that is safe and is all that keeps out a snapshot of so many bytes.
// othersHave is snapshot.Size's. The leader will offer the snapshot again.
func (g *group) makeRoomFor(bytes int64, othersHave uint64) {
	h := g.host
	g.post(func() {
		if !g.shouldVacate(bytes, othersHave) || !h.disk.Vacancy.BeginProbe() {
			return
		}
		g.abstains.Store(true)
		d := g.desc.Load()
		g.probe(d, d.Start, func(_ string, allServed bool) {
			defer h.disk.Vacancy.EndProbe()
			g.abstains.Store(false)
			isExpendable := allServed && d.Covers(g.desc.Load().Span) && g.shouldVacate(bytes, othersHave)
			if isExpendable && h.disk.Vacancy.Open(g.id, bytes, h.cfg.Runtime.Now()) {
				h.cfg.Logger.Warn("erasing a replica's old state, to make room for its snapshot", "range", g.id)
				h.cfg.Observer.Event(observe.ErasedForSnapshot, g.id)
				g.departure.elsewhere = d
				g.stop(func(r *replica.Replica) { r.Retire(0) })
				g.erase(false)
			}
		})
	})
}

// shouldVacate reports whether, by the leader's word, erasing the group's state is safe and helps. It runs in a step.
func (g *group) shouldVacate(bytes int64, othersHave uint64) bool {
	if !g.isAtRest() {
		return false
	}
	// A running replica that is not behind the others has no need of the snapshot. A stranded one has.
	// Entries beyond the commit index do not matter: the state has none of them, and the log stays.
	h, committed := g.host, g.log.Commit
	isSafe := committed < othersHave || g.phase == stranded && committed == othersHave
	roomMayComeBack := h.snapshots.Receiving() > 0
	helps := !roomMayComeBack && diskspace.FitsOnlyInstead(h.disk.Space(), bytes, g.applier.packedSize()) || h.cfg.FeignNoRoom
	return isSafe && helps
}

// feignsNoRoom picks the snapshots that a simulated node refuses for want of room: see Tuning.FeignNoRoom.
func (h *Host) feignsNoRoom() bool { return h.cfg.FeignNoRoom && h.cfg.Runtime.Random()%2 == 0 }
