package host

import (
	"sync"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/multiraft/replica"
	"github.com/larchkv/larch/internal/storage/datadir"
	"github.com/larchkv/larch/internal/storage/room"
)

// A snapshot is written beside the state that it replaces. If it fits only in that state's place, the replica erases
// its state first. It stays a member, and its log, with its votes, waits as an orphan for the snapshot to adopt it. So
// any one other member can restore it, even if the third is lost meanwhile.
//
// The state is a copy of acknowledged writes. It is erased only on a leader's word that a majority of the voters,
// without this replica, have every entry that it stands for. That word may be old, so the range must also serve a read
// which this replica does not confirm.

// vacancyTime is for how long room is kept for a snapshot that does not come. Its range may have outgrown that room.
const vacancyTime = time.Minute

// vacancy is the one replica of a node that has erased its state, and awaits its snapshot. Until that has come, the
// disk is as full to all other ranges as if it had, or they would catch up into the room. A restart forgets it.
type vacancy struct {
	mu    sync.Mutex       // no other lock is taken under it
	id    keyspace.RangeID // zero if there is none
	bytes int64            // of the snapshot
	until time.Duration    // or unlimited, while the snapshot is on its way
	// probing says that some replica is finding out whether it may take the vacancy.
	probing bool
}

// beginProbe reports whether the vacancy is free, and no other replica is after it. If so, endProbe must follow.
func (v *vacancy) beginProbe() bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.id != 0 || v.probing {
		return false
	}
	v.probing = true
	return true
}

func (v *vacancy) endProbe() {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.probing = false
}

// open makes the vacancy a range's, unless it is another's.
func (v *vacancy) open(id keyspace.RangeID, bytes int64, now time.Duration) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.id != 0 {
		return false
	}
	v.id, v.bytes, v.until = id, bytes, now+vacancyTime
	return true
}

func (v *vacancy) isFor(id keyspace.RangeID) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.id == id
}

// keepUntil sets the time after which the next check of the disk ends a range's vacancy, if it has one.
func (v *vacancy) keepUntil(id keyspace.RangeID, until time.Duration) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.id == id {
		v.until = until
	}
}

// keptForVacancy returns the room that other ranges may not take, and ends a vacancy whose time is up.
func (s *diskSpace) keptForVacancy() int64 {
	v := &s.vacancy
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.id != 0 && s.host.cfg.Runtime.Now() > v.until {
		v.id, v.bytes = 0, 0
	}
	return v.bytes + v.bytes/8 // the range may grow meanwhile, and the others stop only after their next message
}

// claimForOrphan is claim, for a member that has its log here and has lost its state. Until it has that again it cannot
// even vote or confirm a read, so it may take all of the reserve.
func (s *diskSpace) claimForOrphan(bytes int64) *room.Claim {
	if bytes > s.unclaimedFor(datadir.Freeing) {
		return nil
	}
	return s.host.cfg.Store.State.Quota().Claim(bytes)
}

// fitsOnlyInstead reports whether a snapshot has no room beside a state of the old size, but in its place would leave
// the node able to keep up. If it could not, it would fall behind again at once, and be sent snapshots for ever.
func fitsOnlyInstead(s datadir.Space, bytes, oldBytes int64) bool {
	return bytes > s.RoomFor(datadir.Reclaiming) && bytes-oldBytes <= s.RoomFor(datadir.Following)
}

// makeRoomFor erases the group's state, if that is safe and is all that keeps out a snapshot of so many bytes.
// othersHave is snapshot.Size's. The leader will offer the snapshot again.
func (g *group) makeRoomFor(bytes int64, othersHave uint64) {
	h := g.host
	g.post(func() {
		if !g.shouldVacate(bytes, othersHave) || !h.disk.vacancy.beginProbe() {
			return
		}
		g.abstains.Store(true)
		d := g.desc.Load()
		g.probe(d, d.Start, func(_ string, allServed bool) {
			defer h.disk.vacancy.endProbe()
			g.abstains.Store(false)
			isExpendable := allServed && d.Covers(g.desc.Load().Span) && g.shouldVacate(bytes, othersHave)
			if isExpendable && h.disk.vacancy.open(g.id, bytes, h.cfg.Runtime.Now()) {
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
	helps := !roomMayComeBack && fitsOnlyInstead(h.disk.get(), bytes, g.applier.packedSize()) || h.cfg.FeignNoRoom
	return isSafe && helps
}

// feignsNoRoom picks the snapshots that a simulated node refuses for want of room: see Tuning.FeignNoRoom.
func (h *Host) feignsNoRoom() bool { return h.cfg.FeignNoRoom && h.cfg.Runtime.Random()%2 == 0 }
