package host

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
)

// A rebuild is given up if nothing comes of it in this time, and at this rate.
const rebuildTime, rebuildBytesPerSec = time.Minute, 1 << 20

// rebuilds are the replicas that have asked to be removed, since their snapshots fit only in place of their states.
//
// A range has a voter fewer from that removal until its new replica here votes. So the room that the old one frees stays
// the range's for that long: it adds to Space.Kept, and to all other ranges the disk is as full as if the snapshot had come.
// A restart forgets them.
type rebuilds struct {
	host *Host
	// awaited is health.State.Awaits.
	awaited atomic.Uint64

	mu  sync.Mutex // no other lock is taken under it
	all map[keyspace.RangeID]rebuild
	// kept has each range's part of what the last review returned.
	kept map[keyspace.RangeID]int64
}

type rebuild struct {
	old    keyspace.ReplicaID
	voters int   // of the range, with the old replica or with the new
	bytes  int64 // of the snapshot
	erased bool  // the old replica has been
	until  time.Duration
}

// ask begins or prolongs the rebuild of a replica of d, unless its snapshot would need more room than it frees while another has a claim on that.
func (r *rebuilds) ask(d *keyspace.Descriptor, old keyspace.Member, bytes int64, grows bool) bool {
	now := r.host.cfg.Runtime.Now()
	r.mu.Lock()
	defer r.mu.Unlock()
	b, begun := r.all[d.ID]
	if grows && !begun && len(r.all) > 0 {
		return false
	}
	if b.voters = d.Voters(); old.Learner {
		b.voters++
	}
	b.erased, b.old, b.bytes = b.erased && b.old == old.Replica, old.Replica, bytes
	r.all[d.ID] = b.prolonged(now)
	return true
}

func (b rebuild) prolonged(now time.Duration) rebuild {
	b.until = now + rebuildTime + time.Duration(b.bytes/rebuildBytesPerSec)*time.Second
	return b
}

// noteErasure comes before a replica's room is freed.
func (r *rebuilds) noteErasure(id keyspace.RangeID) {
	r.advance(id, func(b *rebuild) { b.erased = true })
}

// noteSnapshot is told of one that has begun to come.
func (r *rebuilds) noteSnapshot(id keyspace.RangeID, bytes int64) {
	r.advance(id, func(b *rebuild) { b.bytes = bytes })
}

func (r *rebuilds) advance(id keyspace.RangeID, change func(*rebuild)) {
	now := r.host.cfg.Runtime.Now()
	r.mu.Lock()
	defer r.mu.Unlock()
	if b, ok := r.all[id]; ok {
		change(&b)
		r.all[id] = b.prolonged(now)
	}
}

// underWay reports whether room is kept for a range.
func (r *rebuilds) underWay(id keyspace.RangeID) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.all[id].erased
}

// keptFor returns how much of Space.Kept is a range's.
func (r *rebuilds) keptFor(id keyspace.RangeID) int64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.kept[id]
}

// review ends the rebuilds that are over, and returns the room that the rest still need. It is told the size of the largest snapshot that would fit.
func (r *rebuilds) review(fits int64) (kept int64) {
	h := r.host
	r.mu.Lock()
	all := maps.Clone(r.all)
	r.mu.Unlock()
	var awaited keyspace.RangeID
	parts := map[keyspace.RangeID]int64{}
	for _, id := range slices.Sorted(maps.Keys(all)) {
		b, d, g := all[id], h.cfg.RangeOf(id), h.ranges.group(id)
		if h.cfg.Runtime.Now() > b.until || d != nil && d.Removed(b.old) && d.Voters() >= b.voters {
			r.end(id, b)
			continue
		}
		if !b.erased {
			continue
		}
		var come int64
		if g != nil && g.self > b.old {
			come = g.applier.packedSize()
		} else if awaited == 0 && b.bytes <= fits {
			awaited = id
		}
		parts[id] = max(0, b.bytes-come) + b.bytes/8 // it has then to catch up
		kept += parts[id]
	}
	r.mu.Lock()
	r.kept = parts
	r.mu.Unlock()
	r.awaited.Store(uint64(awaited))
	return kept
}

func (r *rebuilds) end(id keyspace.RangeID, as rebuild) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.all[id] == as {
		delete(r.all, id)
	}
}
