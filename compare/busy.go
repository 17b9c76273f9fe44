package main

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/larchkv/larch/internal/harness/bench"
	"github.com/larchkv/larch/internal/harness/bench/cores"
)

// busy is what a trial kept busy, in cores.
type busy struct {
	// The servers' processes, together and the busiest of them.
	Servers       float64 `json:"servers"`
	BusiestServer float64 `json:"busiest_server"`
	// The cores of each machine and of the load, whatever ran on them.
	Machines []float64 `json:"machines"`
	Load     float64   `json:"load"`
	// Over all those cores: idle while a thread waited for the disk, and taken away by a VM's host.
	IOWait float64 `json:"io_wait"`
	Steal  float64 `json:"steal"`
}

// cpuHistory is how much the servers and the cores had been used at each moment of a run.
type cpuHistory struct {
	site    *site
	mu      sync.Mutex
	samples []cpuSample
}

type cpuSample struct {
	at      time.Time
	servers map[string]bench.Usage
	cores   map[int64]procfs.CPUStat
}

// watchCPU begins the history. The servers must have been started.
func (s *site) watchCPU() *cpuHistory {
	h := &cpuHistory{site: s}
	s.every(500*time.Millisecond, func(ctx context.Context) {
		stat, err := kernelStat()
		if err != nil {
			return // the samples on either side make up for it
		}
		sample := cpuSample{time.Now(), s.meter(ctx), stat.CPU}
		h.mu.Lock()
		defer h.mu.Unlock()
		h.samples = append(h.samples, sample)
	})
	return h
}

func kernelStat() (procfs.Stat, error) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return procfs.Stat{}, err
	}
	return proc.Stat()
}

// during compares the first and the last sample within a trial. One that was too short to have two gets zeros.
func (h *cpuHistory) during(t bench.Trial) (b busy) {
	h.mu.Lock()
	defer h.mu.Unlock()
	within := slices.DeleteFunc(slices.Clone(h.samples), func(s cpuSample) bool {
		return s.at.Before(t.Began) || s.at.Sub(t.Began).Seconds() > min(t.Seconds, t.ElapsedSeconds)
	})
	if len(within) < 2 {
		return b
	}
	first, last := within[0], within[len(within)-1]
	seconds := last.at.Sub(first.at).Seconds()
	for name, now := range last.servers {
		if then, ok := first.servers[name]; ok {
			used := (now.CPU - then.CPU).Seconds() / seconds
			b.Servers, b.BusiestServer = b.Servers+used, max(b.BusiestServer, used)
		}
	}
	// The kernel times idleness exactly and only samples work, so work is taken to be the rest.
	add := func(set cores.Set) (working float64) {
		for _, core := range set {
			then, now := first.cores[int64(core)], last.cores[int64(core)]
			idle, ioWait, steal := (now.Idle-then.Idle)/seconds, (now.Iowait-then.Iowait)/seconds, (now.Steal-then.Steal)/seconds
			b.IOWait, b.Steal, working = b.IOWait+ioWait, b.Steal+steal, working+max(0, 1-idle-ioWait)
		}
		return working
	}
	for _, machine := range h.site.machines {
		b.Machines = append(b.Machines, add(machine))
	}
	b.Load = add(h.site.generator)
	return b
}
