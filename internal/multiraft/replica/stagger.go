package replica

import (
	"math/bits"
	"time"
)

// At an election, a busy range goes through raft, its new leader executes any entries that it still holds, and its
// callers wait. Hundreds of elections at once overload the nodes. So those that a reboot causes take turns.

const (
	// busyElectionCost is how many times as long as Settings.RejoinSpread allows an election needs in a busy range.
	busyElectionCost = 8
	// maxRejoinSpread is the longest that a node which has rebooted takes for that reason.
	maxRejoinSpread = 4 * time.Second
)

// busySpread returns the time that elections in all of the node's ranges need if those are busy, up to a limit.
func (r *Replica) busySpread(limit time.Duration) time.Duration {
	return min(busyElectionCost*r.RejoinSpread, limit)
}

// turnWithin returns this range's turn, in a time that all of the node's ranges share.
func (r *Replica) turnWithin(spread time.Duration) time.Duration {
	// Multiples of the golden ratio spread any run of ids evenly, where random times would bunch.
	turn, _ := bits.Mul64(uint64(r.desc.ID)*0x9e3779b97f4a7c15, uint64(spread))
	return time.Duration(turn)
}
