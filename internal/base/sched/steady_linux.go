package sched

import (
	"time"

	"golang.org/x/sys/unix"
)

// rawClock returns a clock that starts at zero, and that no time daemon adjusts. Where there is none, it returns the other.
func rawClock(other func() time.Duration) func() time.Duration {
	var start unix.Timespec
	if unix.ClockGettime(unix.CLOCK_MONOTONIC_RAW, &start) != nil {
		return other
	}
	return func() time.Duration {
		var now unix.Timespec
		_ = unix.ClockGettime(unix.CLOCK_MONOTONIC_RAW, &now) // it has worked before
		return time.Duration(now.Nano() - start.Nano())
	}
}
