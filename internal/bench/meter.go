package bench

import (
	"context"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// Usage is what one server process has used since it started.
type Usage struct {
	CPU         time.Duration
	MemoryBytes int64 // resident now
	PeakBytes   int64 // the most ever resident, or zero if that is not known
}

// Meter reads the usage of the servers that it can reach, each under a lasting name.
type Meter func(context.Context) map[string]Usage

// Cost is what a trial used.
type Cost struct {
	Servers      int     `json:"servers"`      // that could be measured
	ServerCores  float64 `json:"server_cores"` // kept busy, by all servers together
	ServerMicros float64 `json:"server_cpu_us_per_command"`
	// PeakMemoryBytes is that of the largest server, loading included if the meter knows it.
	PeakMemoryBytes int64   `json:"peak_memory_bytes"`
	GeneratorCores  float64 `json:"generator_cores"`
}

// merge joins the views that two shards have of the same servers.
func (c *Cost) merge(o Cost) {
	c.Servers, c.ServerCores = max(c.Servers, o.Servers), max(c.ServerCores, o.ServerCores)
	c.PeakMemoryBytes = max(c.PeakMemoryBytes, o.PeakMemoryBytes)
	c.GeneratorCores += o.GeneratorCores
}

// Processes meters processes on this machine through /proc. It asks for their
// ids each time, so that a restarted server is followed.
func Processes(pids func() []int) Meter {
	return func(context.Context) map[string]Usage {
		all := map[string]Usage{}
		for i, pid := range pids() {
			if u, err := processUsage(pid); err == nil {
				all[strconv.Itoa(i)] = u
			}
		}
		return all
	}
}

func processUsage(pid int) (Usage, error) {
	const clockTick = 10 * time.Millisecond // USER_HZ is 100 on every Linux port that Go supports
	p, err := procfs.NewProc(pid)
	if err != nil {
		return Usage{}, err
	}
	stat, err := p.Stat()
	if err != nil {
		return Usage{}, err
	}
	status, err := p.NewStatus()
	ticks := int(stat.UTime+stat.STime) + stat.CUTime + stat.CSTime // its own, and its reaped children's
	return Usage{CPU: time.Duration(ticks) * clockTick, MemoryBytes: int64(status.VmRSS), PeakBytes: int64(status.VmHWM)}, err
}

// meterPeriod bounds the CPU time that goes uncounted when a server dies.
const meterPeriod = 5 * time.Second

// metering follows a Meter from the end of a trial's warm-up.
type metering struct {
	meter  Meter
	memory atomic.Int64 // of the largest server, at the last sample
	quit   chan struct{}
	wg     sync.WaitGroup

	last map[string]Usage
	cpu  time.Duration
	cost Cost
}

func startMetering(ctx context.Context, meter Meter, begin time.Duration) *metering {
	m := &metering{meter: meter, quit: make(chan struct{}), last: map[string]Usage{}}
	m.wg.Go(func() {
		select {
		case <-time.After(begin - clock()):
		case <-m.quit:
			return
		}
		m.sample(ctx)
		began, ownBefore := clock(), ownCPU()
		stop := every(meterPeriod, func() { m.sample(ctx) })
		<-m.quit
		stop()
		m.sample(ctx)
		elapsed := float64(clock() - began)
		m.cost.Servers, m.cost.ServerCores = len(m.last), float64(m.cpu)/elapsed
		m.cost.GeneratorCores = float64(ownCPU()-ownBefore) / elapsed
	})
	return m
}

func (m *metering) sample(ctx context.Context) {
	if m.meter == nil {
		return
	}
	var largest int64
	for name, u := range m.meter(ctx) {
		if before, ok := m.last[name]; ok && u.CPU >= before.CPU {
			m.cpu += u.CPU - before.CPU
		} else if ok {
			m.cpu += u.CPU // it was restarted
		}
		m.last[name] = u
		largest = max(largest, u.MemoryBytes)
		m.cost.PeakMemoryBytes = max(m.cost.PeakMemoryBytes, u.MemoryBytes, u.PeakBytes)
	}
	m.memory.Store(largest)
}

func (m *metering) memoryBytes() int64 { return m.memory.Load() }

func (m *metering) stop() Cost {
	close(m.quit)
	m.wg.Wait()
	return m.cost
}

func ownCPU() time.Duration {
	var u unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &u) // fails only for bad arguments
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}
