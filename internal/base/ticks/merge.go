package ticks

import (
	"time"
)

// Meet returns the pegs of two ranges that have become one, given each range's pegs and the time of its clock before
// which it has forgotten everything.
//
// A peg speaks only of its own range's records. The other range may have dated a record by the same time much later.
// So at each tick the result covers only what both ranges had covered by then.
func Meet(pegs [2]Pegs, forgotten [2]time.Duration) (met Pegs) {
	covered := forgotten
	for len(pegs[0])+len(pegs[1]) > 0 {
		side := 0
		if len(pegs[0]) == 0 || len(pegs[1]) > 0 && pegs[1][0].Tick < pegs[0][0].Tick {
			side = 1
		}
		next, before := pegs[side][0], min(covered[0], covered[1])
		pegs[side], covered[side] = pegs[side][1:], max(covered[side], next.Clock)
		if both := min(covered[0], covered[1]); both > before {
			met = met.With(Peg{Clock: both, Tick: next.Tick})
		}
	}
	return met
}
