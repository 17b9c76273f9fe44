package bench

import (
	"cmp"
	"context"
	"os"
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

// Metrics is what one node says of itself. What it does not say is zero.
type Metrics struct {
	// These count up from its start.
	CachedLookups, StoreLookups, DiskReads float64
	Syncs, SyncSeconds, WrittenBytes       float64

	Holds, OpenCarts, Replicas                      float64
	StateBytes, LogBytes, BudgetBytes, MachineBytes float64
}

// MetricsReader reads the nodes that it can reach, each under a lasting name.
type MetricsReader func(context.Context) map[string]Metrics

// NodeFigures sums up the nodes' Metrics over some time. Sizes are the largest node's at its end.
type NodeFigures struct {
	LiveHolds  int64 `json:"live_holds"` // on all nodes
	OpenCarts  int64 `json:"open_carts"` // likewise
	Ranges     int64 `json:"ranges"`
	StateBytes int64 `json:"state_bytes"`
	// StoredBytesPerCart is how much StateBytes has grown for each cart of the run so far, those of its fills included.
	StoredBytesPerCart float64 `json:"stored_bytes_per_cart,omitempty"`
	LogBytes           int64   `json:"log_bytes"`
	BudgetBytes        int64   `json:"memory_budget_bytes,omitempty"`
	MachineBytes       int64   `json:"machine_memory_bytes,omitempty"`
	Lookups            int64   `json:"lookups"`
	MissShare          float64 `json:"share_missing_row_cache"`
	DiskShare          float64 `json:"disk_reads_per_lookup"`
	SyncMillis         float64 `json:"log_sync_mean_ms"`
}

// Cost is what a trial used.
type Cost struct {
	Servers             int     `json:"servers"`      // that could be measured
	ServerCores         float64 `json:"server_cores"` // kept busy, by all servers together
	ServerMicros        float64 `json:"server_cpu_us_per_command"`
	ServerMicrosPerCart float64 `json:"server_cpu_us_per_cart,omitempty"` // with the reads and other writes that come with it
	// These are what all servers wrote to the disk in a second, and what one wrote for each cart.
	WrittenBytesPerSecond float64 `json:"written_bytes_per_second,omitempty"`
	WrittenBytesPerCart   float64 `json:"written_bytes_per_cart,omitempty"`
	// PeakMemoryBytes is that of the largest server, loading included if the meter knows it.
	PeakMemoryBytes int64   `json:"peak_memory_bytes"`
	GeneratorCores  float64 `json:"generator_cores"`
	GeneratorBytes  int64   `json:"generator_peak_memory_bytes"`

	Nodes *NodeFigures `json:"nodes,omitempty"`
}

// merge joins the views that two shards have of the same servers.
func (c *Cost) merge(o Cost) {
	c.Servers, c.ServerCores = max(c.Servers, o.Servers), max(c.ServerCores, o.ServerCores)
	c.PeakMemoryBytes = max(c.PeakMemoryBytes, o.PeakMemoryBytes)
	c.WrittenBytesPerSecond = max(c.WrittenBytesPerSecond, o.WrittenBytesPerSecond)
	c.GeneratorCores += o.GeneratorCores
	c.GeneratorBytes, c.Nodes = max(c.GeneratorBytes, o.GeneratorBytes), cmp.Or(c.Nodes, o.Nodes)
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
	return Usage{
		CPU:         time.Duration(ticks) * clockTick,
		MemoryBytes: int64(status.VmRSS), PeakBytes: int64(status.VmHWM),
	}, err
}

// meterPeriod bounds the CPU time that goes uncounted when a server dies.
const meterPeriod = 5 * time.Second

// reading is what had been used at some moment, since metering began.
type reading struct {
	at, ownCPU, cpu time.Duration
	servers         int
	memory          int64   // of the largest server, at that moment
	nodes           Metrics // counts are summed over the nodes, and so are holds
	hasNodes        bool
}

// metering follows the servers through a trial.
type metering struct {
	cfg    *Config
	lately atomic.Pointer[Cost]
	quit   chan struct{}
	wg     sync.WaitGroup

	usage   map[string]Usage
	metrics map[string]Metrics
	last    reading
	peak    int64
	cost    Cost // from the end of the warm-up
}

func startMetering(ctx context.Context, cfg *Config, begin time.Duration) *metering {
	m := &metering{cfg: cfg, quit: make(chan struct{}), usage: map[string]Usage{}, metrics: map[string]Metrics{}}
	m.lately.Store(&Cost{})
	m.wg.Go(func() {
		for clock() < begin {
			m.sample(ctx)
			if !m.wait(min(meterPeriod, begin-clock())) {
				return
			}
		}
		m.sample(ctx)
		first := m.last
		for more := true; more; m.sample(ctx) {
			more = m.wait(meterPeriod)
		}
		m.cost = m.last.since(first)
		m.cost.PeakMemoryBytes = m.peak
		if own, err := processUsage(os.Getpid()); err == nil {
			m.cost.GeneratorBytes = own.PeakBytes
		}
	})
	return m
}

func (m *metering) wait(d time.Duration) (goOn bool) {
	select {
	case <-time.After(d):
		return true
	case <-m.quit:
		return false
	}
}

func (m *metering) sample(ctx context.Context) {
	before := m.last
	if m.cfg.Meter != nil {
		m.addUsage(m.cfg.Meter(ctx))
	}
	m.last.at, m.last.ownCPU = clock(), ownCPU()
	if m.cfg.Metrics != nil {
		m.addMetrics(m.cfg.Metrics(ctx))
	}
	if before.at != 0 {
		cost := m.last.since(before)
		m.lately.Store(&cost)
	}
}

// growth is how far a counter has gone, allowing for a restart.
func growth[N time.Duration | float64](before, now N) N {
	if now < before {
		return now
	}
	return now - before
}

func (m *metering) addUsage(all map[string]Usage) {
	m.last.memory = 0
	for name, u := range all {
		if before, ok := m.usage[name]; ok {
			m.last.cpu += growth(before.CPU, u.CPU)
		}
		m.usage[name] = u
		m.last.memory = max(m.last.memory, u.MemoryBytes)
		m.peak = max(m.peak, u.MemoryBytes, u.PeakBytes)
	}
	m.last.servers = len(m.usage)
}

func (m *metering) addMetrics(all map[string]Metrics) {
	sum := &m.last.nodes
	for name, now := range all {
		if before, ok := m.metrics[name]; ok {
			sum.CachedLookups += growth(before.CachedLookups, now.CachedLookups)
			sum.StoreLookups += growth(before.StoreLookups, now.StoreLookups)
			sum.DiskReads += growth(before.DiskReads, now.DiskReads)
			sum.WrittenBytes += growth(before.WrittenBytes, now.WrittenBytes)
			sum.Syncs += growth(before.Syncs, now.Syncs)
			sum.SyncSeconds += growth(before.SyncSeconds, now.SyncSeconds)
		}
		m.metrics[name], m.last.hasNodes = now, true
	}
	sum.Holds, sum.OpenCarts, sum.Replicas, sum.StateBytes, sum.LogBytes = 0, 0, 0, 0, 0
	for _, n := range m.metrics {
		sum.Holds, sum.OpenCarts, sum.Replicas = sum.Holds+n.Holds, sum.OpenCarts+n.OpenCarts, max(sum.Replicas, n.Replicas)
		sum.StateBytes, sum.LogBytes = max(sum.StateBytes, n.StateBytes), max(sum.LogBytes, n.LogBytes)
		sum.BudgetBytes, sum.MachineBytes = max(sum.BudgetBytes, n.BudgetBytes), max(sum.MachineBytes, n.MachineBytes)
	}
}

func (r reading) since(first reading) Cost {
	elapsed := float64(max(1, r.at-first.at))
	c := Cost{
		Servers: r.servers, ServerCores: float64(r.cpu-first.cpu) / elapsed,
		PeakMemoryBytes: r.memory, GeneratorCores: float64(r.ownCPU-first.ownCPU) / elapsed,
		WrittenBytesPerSecond: (r.nodes.WrittenBytes - first.nodes.WrittenBytes) / elapsed * float64(time.Second),
	}
	if now, then := r.nodes, first.nodes; r.hasNodes {
		missed := now.StoreLookups - then.StoreLookups
		lookups := missed + now.CachedLookups - then.CachedLookups
		c.Nodes = &NodeFigures{
			LiveHolds: int64(now.Holds), OpenCarts: int64(now.OpenCarts), Ranges: int64(now.Replicas),
			StateBytes: int64(now.StateBytes), LogBytes: int64(now.LogBytes),
			BudgetBytes: int64(now.BudgetBytes), MachineBytes: int64(now.MachineBytes),
			Lookups: int64(lookups), MissShare: missed / max(1, lookups), DiskShare: (now.DiskReads - then.DiskReads) / max(1, lookups),
			SyncMillis: 1000 * (now.SyncSeconds - then.SyncSeconds) / max(1, now.Syncs-then.Syncs),
		}
	}
	return c
}

// storedBytes returns the size of the largest node's state, or zero if no node tells it.
func (cfg *Config) storedBytes(ctx context.Context) (bytes int64) {
	if cfg.Metrics != nil {
		for _, m := range cfg.Metrics(ctx) {
			bytes = max(bytes, int64(m.StateBytes))
		}
	}
	return bytes
}

// recent is the cost between the last two samples.
func (m *metering) recent() Cost { return *m.lately.Load() }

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
