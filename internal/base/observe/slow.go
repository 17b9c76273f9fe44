package observe

import (
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
)

// SlowAfter is the time on its leader from which an entry of writes is reported as slow.
const SlowAfter = 20 * time.Millisecond

// SlowEntry says where the time went for the oldest write of an entry. Every slow entry is reported, and the others
// cost one reading of the clock.
type SlowEntry struct {
	Range  keyspace.RangeID
	Writes int

	Queue     time.Duration // from its admission to its proposal, behind the range's uncommitted entries
	Replicate time.Duration // from there until a majority had synced it
	Apply     time.Duration // from there until it had been applied, behind the range's earlier entries and saves
}

// Total is the write's time on its leader.
func (e SlowEntry) Total() time.Duration { return e.Queue + e.Replicate + e.Apply }
