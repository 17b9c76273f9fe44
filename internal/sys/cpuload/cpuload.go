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

// usage has counters of time, in any one unit. What a virtual machine's host has stolen is part of what is busy.
type usage struct{ busy, stolen, all float64 }

// shares are parts of some processors' time, from 0 to 1.
type shares struct{ busy, stolen float64 }

func (u usage) since(earlier usage) shares {
	all := u.all - earlier.all
	if all <= 0 {
		return shares{}
	}
	return shares{min(1, (u.busy-earlier.busy)/all), (u.stolen - earlier.stolen) / all}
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
	process, machine := m.next()
	return max(process.busy, machine.busy)
}

// ShareWithoutTenants is Share, but only the process's own if other programs have done most of the machine's work.
// Those may be taking only what it leaves, and it could not free the processors by doing less.
func (m *Meter) ShareWithoutTenants() float64 {
	process, machine := m.next()
	return withoutTenants(process, machine, float64(runtime.GOMAXPROCS(0))/float64(allowedCores()))
}

// withoutTenants takes the ratio of the cores that Go may use to those on which the process may run.
func withoutTenants(process, machine shares, coreRatio float64) float64 {
	if 2*process.busy*coreRatio < machine.busy-machine.stolen {
		return process.busy
	}
	return max(process.busy, machine.busy)
}

// next returns the shares since it was last called.
func (m *Meter) next() (process, machine shares) {
	own := usage{busy: ProcessTime().Seconds() / float64(runtime.GOMAXPROCS(0)), all: time.Since(m.started).Seconds()}
	all := machineUsage()
	process, machine = own.since(m.process), all.since(m.machine)
	m.process, m.machine = own, all
	return process, machine
}
