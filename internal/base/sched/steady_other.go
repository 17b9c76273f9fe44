//go:build !linux

package sched

import "time"

func rawClock(other func() time.Duration) func() time.Duration { return other }
