package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/larchkv/larch/internal/base/keyspace"
)

// stepMissing hears that a member has no state. Any replica can supply that, and one
// without a leader must: it may need the member's vote, or its recovery response.
func (r *Replica) stepMissing(id keyspace.ReplicaID) {
	// A new range's other replicas are missing only until they apply the split too.
	const splitSpread = time.Second
	m, ok := r.desc.Member(id)
	if ok && (m.Learner || r.now > r.startedAt+splitSpread) && (r.leadership != nil || r.leader == 0) {
		r.offerSnapshot(id, r.log.Base().Index)
	}
}

// noteVacant hears whether a member without state has erased that to make room for its snapshot.
func (r *Replica) noteVacant(id keyspace.ReplicaID, vacant bool) {
	if f := r.leadership.follower(id); f != nil {
		f.vacant = vacant
	}
}

// snapshotWanted hears from raft that a follower needs entries which have been trimmed.
//
// Raft takes a snapshot to end where the log began when it asked for one. The real one is later, so raft asks again if
// the log has been trimmed meanwhile. The follower's own commit index shows whether it needs another.
func (r *Replica) snapshotWanted(id keyspace.ReplicaID) {
	f := r.leadership.follower(id)
	if logReachesIt := f != nil && f.commit >= r.log.Base().Index; logReachesIt && !f.lost && !r.snapshots[id] {
		r.leadership.snapshotEnded(f, true, false)
		f.commit = 0 // until it says so again
		return
	}
	r.sendSnapshot(id)
}

func (r *Replica) sendSnapshot(to keyspace.ReplicaID) { r.offerSnapshot(to, 0) }

// offerSnapshot begins a transfer, unless the member has one. See Host.SendSnapshot for needlessFrom.
func (r *Replica) offerSnapshot(to keyspace.ReplicaID, needlessFrom uint64) {
	m, ok := r.desc.Member(to)
	if f := r.leadership.follower(to); !ok || r.snapshots[to] || f != nil && f.lost {
		return
	}
	if r.snapshots == nil {
		r.snapshots = map[keyspace.ReplicaID]bool{}
	}
	r.snapshots[to] = true
	if f := r.leadership.follower(to); f != nil {
		f.snapshotFrom = r.applied.Index
	}
	r.host.SendSnapshot(m, needlessFrom)
}

// SnapshotEnded reports how SendSnapshot went. lost means that the member can never take one.
func (r *Replica) SnapshotEnded(to keyspace.ReplicaID, installed, lost bool) {
	delete(r.snapshots, to)
	if lost {
		r.recovery.noteLost(to)
	}
	if f := r.leadership.follower(to); f != nil {
		r.leadership.snapshotEnded(f, installed, lost)
	}
}

func (l *leadership) snapshotEnded(f *follower, installed, lost bool) {
	status := raft.SnapshotFailure
	if installed {
		status, l.heartbeatSoon, l.retell, l.idleTicks, f.silentSince = raft.SnapshotFinish, true, true, 0, 0
	}
	f.lost, f.vacant = lost, f.vacant && !installed
	l.r.rawNode().ReportSnapshot(uint64(f.Replica), status)
}

// OthersHave returns the last committed entry that a majority of the voters has synced, counting neither one member
// nor any that is out of reach. It is zero if there is none, or if this replica does not lead.
func (r *Replica) OthersHave(without keyspace.ReplicaID) (index uint64) {
	l := r.leadership
	if l == nil {
		return 0
	}
	for i := range l.followers {
		candidate := min(l.followers[i].match, l.synced, r.log.Commit)
		hasIt := func(f *follower) bool {
			return f.Replica != without && f.reachable() && !r.snapshots[f.Replica] && f.match >= candidate
		}
		if candidate > index && l.hasQuorum(hasIt) {
			index = candidate
		}
	}
	return index
}

func (l *leadership) sendingSnapshot() bool {
	return slices.ContainsFunc(l.followers, func(f follower) bool { return f.live && l.r.snapshots[f.Replica] })
}
