package node

import (
	"log/slog"
	"os"
	"runtime"
	"runtime/debug"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/larchkv/larch/internal/multiraft/host"
	"github.com/larchkv/larch/internal/sys/gcpace"
	"github.com/larchkv/larch/internal/sys/hugepages"
	_ "github.com/larchkv/larch/internal/sys/malloc" // keeps a build with cgo within the budget
)

const (
	// MinMemoryBytes is the least that a node can work in.
	MinMemoryBytes = 128 << 20

	// goSharePercent of the budget is the Go runtime's. A quarter is the row cache's; the rest is for the binary and for overshoot.
	// With cgo, that rest also covers Pebble's fortieth, which is then outside the heap.
	goSharePercent = 65
	// slackBytes come out of the row cache and the budget for requests, since neither the binary nor the overshoot shrinks with the memory.
	slackBytes = 64 << 20
	// binaryBytes are resident besides the heap and the row cache.
	binaryBytes = 40 << 20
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

// FitProcess confines the Go runtime to a node's budget, and returns the tuning
// that suits it. Zero cores means all that the budget has room for.
// GOGC and GOMEMLIMIT, if set, have the last word.
func FitProcess(cores int, memoryBytes int64, logger *slog.Logger) host.Tuning {
	if cores > 0 {
		runtime.GOMAXPROCS(cores)
	} else if affordable := int(max(2, memoryBytes/memoryPerCoreBytes)); affordable < runtime.GOMAXPROCS(0) {
		runtime.GOMAXPROCS(affordable)
	}
	heapBytes := memoryBytes / 100 * goSharePercent
	hugepages.AdviseHeap(heapBytes)
	if os.Getenv("GOGC") == "" {
		go gcpace.Pace(heapBytes)
	}
	tuning := host.DefaultTuning(runtime.GOMAXPROCS(0), memoryBytes)
	tuning.RowCacheBytes -= min(tuning.RowCacheBytes/2, slackBytes)
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(heapBytes)
		// Half of the tenth that a node may go over is left for the collector's overshoot.
		ceilingBytes := memoryBytes/100*105 - tuning.RowCacheBytes - binaryBytes
		go gcpace.AdjustLimit(heapBytes, ceilingBytes, heapBytes+slackBytes, func(liveBytes int64) {
			logger.Warn("this node holds more than its memory allows for; give it more --memory, or fewer ranges", "live_mib", liveBytes>>20)
		})
	}
	return tuning
}
