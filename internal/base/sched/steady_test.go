package sched

import (
	"testing"
	"time"
)

func TestASlewedClockMovesTheTimeNeitherAheadNorBack(t *testing.T) {
	for _, gain := range []time.Duration{12, -12} {
		for _, step := range []time.Duration{100 * time.Microsecond, 7 * time.Millisecond, time.Minute} {
			var truth, last time.Duration
			c := newSteadyClock(func() time.Duration { return truth + truth/gain }, func() time.Duration { return truth })
			for range 10_000 {
				truth += step
				now := c.now()
				if now < last || (now-truth).Abs() > time.Millisecond {
					t.Fatalf("gaining a part in %d, after %v it reads %v, and before that %v", gain, truth, now, last)
				}
				last = now
			}
		}
	}
}
