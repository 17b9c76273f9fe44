package replica

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/storage/raftlog"
)

// trimmer lets go of entries: from memory once nobody in reach needs them, and from the log once
// the state has them durably. Each replica trims for itself, so no entry is needed to order it.
//
// It never passes durable, or a restart could not replay its way back. It passes floor only
// when the node's log is over its budget, and a follower that is behind then needs a snapshot.
type trimmer struct {
	r       *Replica
	durable uint64 // the state has been flushed up to here
	floor   uint64 // as the leader last said: every member that is waited for has the entries up to here
}

// Flushed reports that the state is durable up to index.
func (r *Replica) Flushed(index uint64) {
	r.trimmer.durable = max(r.trimmer.durable, min(index, r.applied.Index))
}

// Keep says for which followers a log keeps the entries that they lack.
type Keep uint8

// These are in order of how short of room the log is.
const (
	KeepForAll Keep = iota // that are still waited for
	// KeepForLive is for those that can catch up now, or are being sent a snapshot.
	// Without its entries, a snapshot would be outdated as it arrived.
	KeepForLive
	KeepForNone
)

// Vacate gives up what it can of the log's segments before a number, or of all of them if that is zero.
//
// If what remains must be written again, it returns that. The host loads it on another worker, and calls Carry.
func (r *Replica) Vacate(before uint32, keep Keep) *raftlog.Fetch {
	r.processReady() // raft's unsent appends may refer to entries that are about to go
	// The entries that no follower lacks may be all that is in the way, as when one has only just left.
	rest := r.trimmer.vacate(before, KeepForAll)
	if isOutOfTheWay := before != 0 && r.log.Pin() >= before; isOutOfTheWay || rest != nil || keep == KeepForAll {
		return rest
	}
	return r.trimmer.vacate(before, keep)
}

// ShrinkLog gives up what it can of the memory in which the log indexes its entries.
func (r *Replica) ShrinkLog(keep Keep) {
	r.Vacate(0, keep) // no segment comes before the first, so nothing is to be carried
	r.log.Shrink()
}

// Carry writes the entries that Vacate returned again, at the head of the log, unless the range has changed since.
func (r *Replica) Carry(whole []*pb.Entry) {
	if r.log.Base().Index == r.log.Commit {
		r.event(observe.LogCarried)
		r.log.Carry(whole)
	}
}

func (t *trimmer) hearFloor(floor uint64) { t.floor = floor }

func (t *trimmer) advance() {
	// A follower keeps the last few that another may lack, in case it is elected.
	const spare = 8
	r, dispatched := t.r, t.r.dispatcher.last
	evictTo := min(dispatched, max(t.floor, dispatched-spare))
	if l := r.leadership; l != nil {
		evictTo, t.floor = dispatched, r.log.Commit
		for i := range l.followers {
			f := &l.followers[i]
			if !f.lost && r.now-f.liveAt <= r.FollowerPatience {
				t.floor = min(t.floor, f.match)
			}
			if l.current(f) {
				evictTo = min(evictTo, f.match)
			}
		}
	}
	if r.host.EntryCacheFull() {
		evictTo = r.log.Commit
	}
	r.log.Evict(evictTo)
	if to := min(t.durable, t.floor); to >= r.log.Base().Index+r.TrimEntries {
		t.trim(to)
	}
}

func (t *trimmer) trim(to uint64) {
	r := t.r
	r.log.Trim(to)
	r.event(observe.LogTrimmed)
	r.checkIndexes()
}

func (t *trimmer) vacate(before uint32, keep Keep) *raftlog.Fetch {
	log, to := t.r.log, t.durable
	switch l := t.r.leadership; {
	case keep == KeepForAll:
		to = min(to, t.floor)
	case keep == KeepForLive && l != nil:
		for i := range l.followers {
			f := &l.followers[i]
			// A snapshot outlasts a broken link, and so must the entries that follow it.
			if canCatchUp := f.reachable() && !f.stalled || t.r.snapshots[f.Replica]; canCatchUp && !f.full {
				to = min(to, max(f.match, f.snapshotFrom))
			}
		}
	}
	if to > log.Base().Index {
		t.trim(to)
	}
	// What remains of an idle range is its vote; of one without a majority, its uncommitted entries too.
	if log.Pin() < before && log.Base().Index == log.Commit {
		return log.FetchAll()
	}
	return nil
}
