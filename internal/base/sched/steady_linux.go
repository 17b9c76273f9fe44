package sched

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// MachineTime reads a clock that no time daemon adjusts, and that all processes share until the machine reboots. It is zero if there is none.
func MachineTime() time.Duration {
	var now unix.Timespec
	// Nearly every wake-up makes this call, so it must not wake Go's monitor thread; see package rawconn.
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_MONOTONIC_RAW, uintptr(unsafe.Pointer(&now)), 0)
	return time.Duration(now.Nano())
}

// rawClock returns MachineTime from zero. Where there is none, it returns the other clock.
func rawClock(other func() time.Duration) func() time.Duration {
	start := MachineTime()
	if start == 0 {
		return other
	}
	return func() time.Duration { return MachineTime() - start }
}
