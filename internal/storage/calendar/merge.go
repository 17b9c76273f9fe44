package calendar

import (
	"cmp"
	"slices"
	"time"
)

// Align returns the clock with which two ranges go on as one, and by how much each must first postpone its holds.
//
// Neither clock will do as it is. The faster would end the other range's holds early, and the slower would bring back
// holds that have been seen expired. So the slower range leaps, by whole Grains, into the Grain of the faster, and its
// live holds leap with it. The earlier of the two clocks then serves both, since no hold expires within a Grain.
//
// No hold is therefore early, and none is late by as much as a Grain. Clocks that are close seldom need a leap at all.
func Align(left, right time.Duration) (clock, leftLeap, rightLeap time.Duration) {
	end := Round(max(left, right))
	leftLeap, rightLeap = end-Round(left), end-Round(right)
	return min(left+leftLeap, right+rightLeap), leftLeap, rightLeap
}

// Postponed returns c with every time later by some whole Grains.
func (c Calendar) Postponed(by time.Duration) Calendar {
	later := slices.Clone(c)
	for i := range later {
		later[i].first, later[i].last = later[i].first+by, later[i].last+by
	}
	return later
}

// Union returns a Calendar with the holds of two that go by one clock.
func Union(a, b Calendar) (both Calendar) {
	all := slices.Concat(a, b)
	slices.SortStableFunc(all, func(p, q period) int { return cmp.Compare(p.first, q.first) })
	for _, p := range all {
		if n := len(both); n > 0 && p.first <= both[n-1].last {
			before := both[n-1]
			both[n-1] = period{before.first, max(before.last, p.last), before.holds + p.holds, before.halved || p.halved}
		} else {
			both = append(both, p)
		}
	}
	for len(both) > maxPeriods {
		both.join()
	}
	return both
}
