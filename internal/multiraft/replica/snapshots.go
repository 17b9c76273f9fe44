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
		r.sendSnapshot(id)
	}
}

func (r *Replica) sendSnapshot(to keyspace.ReplicaID) {
	m, ok := r.desc.Member(to)
	if f := r.leadership.follower(to); !ok || r.snapshots[to] || f != nil && f.lost {
		return
	}
	if r.snapshots == nil {
		r.snapshots = map[keyspace.ReplicaID]bool{}
	}
	r.snapshots[to] = true
	r.host.SendSnapshot(m)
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
	f.lost = lost
	l.r.rawNode().ReportSnapshot(uint64(f.Replica), status)
}

// NoteRoom reports whether a snapshot was refused only for want of room beside the member's old state. The member may not drop that,
// since it votes. So if this lasts it counts as Lost: the range removes it, if a majority works without it, and may then add it anew.
func (r *Replica) NoteRoom(to keyspace.ReplicaID, lacking bool) {
	const patience = 5 * time.Second // a compaction may be about to end
	switch f := r.leadership.follower(to); {
	case f == nil:
	case !lacking:
		f.noRoom = refusals{}
	case f.noRoom.since == 0:
		f.noRoom.since = r.now
	default:
		f.noRoom.lasting = r.now >= f.noRoom.since+patience
	}
}

// refusals is an unbroken series of them.
type refusals struct {
	since   time.Duration
	lasting bool
}

func (l *leadership) sendingSnapshot() bool {
	return slices.ContainsFunc(l.followers, func(f follower) bool { return f.live && l.r.snapshots[f.Replica] })
}
