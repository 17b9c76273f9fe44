package calendar

import (
	"errors"
	"time"
)

// ErrSkipping puts off a merge until a clock has made its Skip. Trying again will succeed, within about a minute.
var ErrSkipping = errors.New("one of the ranges is bringing its clock into line with the other's")

// A Skip is a stretch that a range's clock is going to leave out: on passing At, it gains By. Both are whole Grains.
// A deadline that lies beyond At must therefore be later by as much, if it is to come at the same real time.
// The zero Skip changes nothing.
type Skip struct{ At, By time.Duration }

// Over returns a deadline that allows for the Skip.
func (s Skip) Over(deadline time.Duration) time.Duration {
	if deadline > s.At {
		return deadline + s.By
	}
	return deadline
}

// Back undoes Over, so that the time from the clock to the deadline is real time.
func (s Skip) Back(deadline time.Duration) time.Duration {
	if deadline > s.At {
		return deadline - s.By
	}
	return deadline
}
