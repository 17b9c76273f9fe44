package ticks

import (
	"time"
)

// Meet returns the marks of two ranges that have become one, given each range's marks and the time of its clock before
// which it has forgotten everything.
//
// A mark speaks only of its own range's records. The other range may have dated a record by the same time much later.
// So at each tick the result covers only what both ranges had covered by then.
func Meet(marks [2]Marks, forgotten [2]time.Duration) (met Marks) {
	covered := forgotten
	for len(marks[0])+len(marks[1]) > 0 {
		side := 0
		if len(marks[0]) == 0 || len(marks[1]) > 0 && marks[1][0].Tick < marks[0][0].Tick {
			side = 1
		}
		next, before := marks[side][0], min(covered[0], covered[1])
		marks[side], covered[side] = marks[side][1:], max(covered[side], next.Clock)
		if both := min(covered[0], covered[1]); both > before {
			met = met.With(Mark{Clock: both, Tick: next.Tick})
		}
	}
	return met
}
