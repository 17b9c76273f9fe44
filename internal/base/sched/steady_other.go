//go:build !linux

package sched

import "time"

func rawClock(other func() time.Duration) func() time.Duration { return other }

// MachineTime stands still here.
func MachineTime() time.Duration { return 0 }
