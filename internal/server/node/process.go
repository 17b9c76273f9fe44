package node

import (
	"cmp"
	"log/slog"
	"os"
	"runtime"
	"runtime/debug"
	"sync/atomic"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/multiraft/host"
	"github.com/larchkv/larch/internal/network/liveness"
	"github.com/larchkv/larch/internal/storage/bufferpool"
	"github.com/larchkv/larch/internal/sys/cpuload"
	"github.com/larchkv/larch/internal/sys/gcpace"
	"github.com/larchkv/larch/internal/sys/hugepages"
	_ "github.com/larchkv/larch/internal/sys/malloc" // keeps a build with cgo within the budget
)

const (
	// MinMemoryBytes is the least that a node can work in.
	MinMemoryBytes = 128 << 20

	// memoryPerCoreBytes is the budget that each core needs. Every core adds workers, whose buffers no share counts.
	memoryPerCoreBytes = 128 << 20
)

// MachineMemory returns the memory of this machine, or of its container if that is less.
func MachineMemory() int64 {
	total, _ := memlimit.FromSystem()
	if limit, err := memlimit.FromCgroup(); err == nil && limit > 0 {
		total = min(total, limit)
	}
	return int64(total)
}

// FitProcess confines the Go runtime to a node's budget, and returns the tuning and the buffer pool
// that suit it. It uses no more cores than the budget has room for, and zero means all of those.
// GOGC and GOMEMLIMIT, if set, have the last word.
func FitProcess(cores int, memoryBytes int64, logger *slog.Logger) (host.Tuning, *bufferpool.Pool) {
	affordable := int(max(2, memoryBytes/memoryPerCoreBytes))
	if cores > affordable {
		logger.Warn("this node uses fewer cores than --cores allows; give it 128 MiB of --memory for each", "cores", affordable)
	}
	if cores > 0 || affordable < runtime.GOMAXPROCS(0) {
		runtime.GOMAXPROCS(min(cmp.Or(cores, affordable), affordable))
	}
	budget := memoryBudget(memoryBytes)
	divider := newMemoryDivider(budget)
	go hugepages.AdviseHeap(budget.mostHeap()).PopulateAhead()
	if os.Getenv("GOGC") == "" {
		go gcpace.Pace(divider.heapBytes.Load)
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(budget.mostHeap())
		go divider.run()
		go gcpace.AdjustLimit(divider.heapBytes.Load, divider.ceilingBytes.Load, budget.mostHeap()+slackBytes, func(liveBytes int64) {
			logger.Warn("this node holds more than its memory allows for; give it more --memory, or fewer ranges", "live_mib", liveBytes>>20)
		})
	}
	tuning := host.DefaultTuning(runtime.GOMAXPROCS(0), memoryBytes)
	return tuning, divider.pool
}

// watchProcessors returns a function that describes the process's cores, as they were at most a second ago.
func watchProcessors(rt sched.Runtime) func() liveness.Processors {
	var latest atomic.Pointer[liveness.Processors]
	meter := cpuload.NewMeter()
	latest.Store(&liveness.Processors{Cores: cpuload.UsableCores()})
	sched.Every(rt, time.Second, func() {
		latest.Store(&liveness.Processors{Cores: cpuload.UsableCores(), Occupied: meter.Share()})
	})
	return func() liveness.Processors { return *latest.Load() }
}
