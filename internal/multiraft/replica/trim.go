package replica

import (
	"fmt"

	"github.com/larchkv/larch/internal/base/observe"
)

// Flushed reports that the state is durable up to index.
func (r *Replica) Flushed(index uint64) { r.durable = max(r.durable, min(index, r.applied.Index)) }

// tidyLog lets go of entries: from memory once nobody in reach needs them, and
// from the log when enough are durable in the state.
func (r *Replica) tidyLog() {
	// A follower keeps the last few that another may lack, in case it is elected.
	const spare = 8
	keep := min(r.handed, max(r.floor, r.handed-spare))
	if r.leadership != nil {
		keep = r.handed
		r.floor = r.log.Commit
		for i := range r.followers {
			f := &r.followers[i]
			if !f.lost && r.now-f.liveAt <= r.Patience {
				r.floor = min(r.floor, f.match)
			}
			if r.current(f) {
				keep = min(keep, f.match)
			}
		}
	}
	if r.host.EntryCacheFull() {
		keep = r.log.Commit
	}
	r.log.Evict(keep)
	if to := min(r.durable, r.floor); to >= r.log.Base().Index+r.TrimEntries {
		r.trim(to)
	}
}

func (r *Replica) trim(to uint64) {
	r.stopCoasting() // raft must not find the log gone from under what it knows
	r.log.Trim(to)
	r.event(observe.LogTrimmed)
	if base := r.log.Base().Index; base > r.durable || r.durable > r.applied.Index || r.applied.Index > r.log.Commit {
		panic(fmt.Sprintf("%v: log marks out of order: truncated %d, durable %d, applied %d, committed %d",
			r.desc, base, r.durable, r.applied.Index, r.log.Commit))
	}
}

// Vacate gives up what it can of the log's segments before a number. Pressed,
// it keeps nothing for followers, who will need a snapshot if they are behind.
func (r *Replica) Vacate(before uint32, pressed bool) error {
	r.drain() // raft's unsent appends may refer to entries that are about to go
	to := r.durable
	if !pressed {
		to = min(to, r.floor)
	}
	if to > r.log.Base().Index {
		r.trim(to)
	}
	// What remains of an idle range is its vote; of one without a majority, its uncommitted entries too.
	if r.log.Pin() < before && r.log.Base().Index == r.log.Commit {
		r.event(observe.LogCarried)
		whole, err := r.log.FetchAll().Load() // reads nothing: uncommitted entries are always in memory
		if err != nil {
			return err
		}
		r.log.Carry(whole)
	}
	return nil
}
