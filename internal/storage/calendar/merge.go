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

// A Side is one of the two ranges of a merge.
type Side struct {
	Clock time.Duration
	// Delay is the most by which merges have made any of its holds late. It does not count unless HasHolds.
	Delay    time.Duration
	HasHolds bool
	// CanLeap says that it has few enough holds for a leap that Align would not ask of it.
	CanLeap bool
}

// AlignFairly is Align for ranges whose holds may have been through merges before. It also returns the merged Delay.
//
// Holds move only by whole Grains, so one side's must be delayed by the part of a Grain in which the clocks differ.
// Align leaves it to chance which, and the delays of a range that absorbs one neighbour after another would add up.
// So once a side's Delay would pass a Grain, its clock serves both if that makes for less, and the other side leaps one
// Grain further. A Delay then grows only if both sides have about as much, which is as the logarithm of the merges.
func AlignFairly(left, right Side) (clock, leftLeap, rightLeap, delay time.Duration) {
	clock, leftLeap, rightLeap = Align(left.Clock, right.Clock)
	delay = max(left.delayAt(clock, leftLeap), right.delayAt(clock, rightLeap))

	later, leftFurther, rightFurther, mayLeap := left.Clock+leftLeap, leftLeap, rightLeap+Grain, right.CanLeap
	if later == clock {
		later, leftFurther, rightFurther, mayLeap = right.Clock+rightLeap, leftLeap+Grain, rightLeap, left.CanLeap
	}
	lesser := max(left.delayAt(later, leftFurther), right.delayAt(later, rightFurther))
	if mayLeap && delay > Grain && lesser < delay {
		return later, leftFurther, rightFurther, lesser
	}
	return clock, leftLeap, rightLeap, delay
}

// delayAt returns the side's Delay once its holds have been postponed by a leap, and it has taken another clock.
func (s Side) delayAt(clock, leap time.Duration) time.Duration {
	if !s.HasHolds {
		return 0
	}
	return s.Delay + s.Clock + leap - clock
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
