package command

import (
	"math"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
)

// Spent says where a call's time went, for the slow log. It stays on its node, and no answer depends on it.
type Spent struct {
	// A router fills these in as the call ends.
	Leader   keyspace.NodeID // the node that was asked last
	Attempts uint16          // how many copies were sent
	Routing  Millis          // all the time but that for which the last copy was awaited

	// The leader fills these in for the writes of a slow entry; see observe.SlowEntry. They reach only its own router.
	Queue, Replicate, Apply Millis
}

// Millis is a time in whole milliseconds. It is small because every call has several.
type Millis uint16

// MillisOf rounds d down, and to about a minute at most.
func MillisOf(d time.Duration) Millis { return Millis(min(max(d.Milliseconds(), 0), math.MaxUint16)) }

// Duration undoes MillisOf.
func (m Millis) Duration() time.Duration { return time.Duration(m) * time.Millisecond }
