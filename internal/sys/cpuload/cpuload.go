// Package cpuload measures how short a process is of processor time.
package cpuload

import (
	"runtime"
	"syscall"
	"time"
)

// ProcessTime returns the processor time that the process has used.
func ProcessTime() time.Duration {
	var u syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u) // fails only for bad arguments
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

// UsableCores returns on how many cores the process can run at once. An operator can change that while it runs.
func UsableCores() int { return min(runtime.GOMAXPROCS(0), allowedCores()) }

// usage is a pair of counters, in any one unit.
type usage struct{ busy, all float64 }

func (u usage) shareSince(earlier usage) float64 {
	if u.all <= earlier.all {
		return 0
	}
	return min(1, (u.busy-earlier.busy)/(u.all-earlier.all))
}

// Meter follows the use of the processors. One goroutine at a time may use it.
type Meter struct {
	started          time.Time
	process, machine usage
}

// NewMeter returns a Meter that begins now.
func NewMeter() *Meter {
	m := &Meter{started: time.Now()}
	m.Share()
	return m
}

// Share returns how much of the time since the last call has been used, from 0 to 1. It is the greater of two
// shares: the process's, of the cores that Go may use, and everybody's, of the processors that it may run on.
func (m *Meter) Share() float64 {
	process := usage{ProcessTime().Seconds() / float64(runtime.GOMAXPROCS(0)), time.Since(m.started).Seconds()}
	machine := machineUsage()
	share := max(process.shareSince(m.process), machine.shareSince(m.machine))
	m.process, m.machine = process, machine
	return share
}
