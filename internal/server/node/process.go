package node

import (
	"log/slog"
	"os"
	"runtime"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"syscall"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/larchkv/larch/internal/multiraft/host"
	"github.com/larchkv/larch/internal/sys/hugepages"
)

const (
	// MinMemoryBytes is the least that a node can work in.
	MinMemoryBytes = 128 << 20

	// maxGCPercent keeps a small heap from growing to the whole budget for no gain.
	maxGCPercent = 1500
	// goSharePercent of the budget is the Go runtime's. A quarter is the row cache's; the rest is for the binary and for overshoot.
	goSharePercent = 65
	// slackBytes come out of the row cache and the budget for requests, since neither the binary nor the overshoot shrinks with the memory.
	slackBytes = 64 << 20
	// leastRoomPercent of the live heap is what the runtime needs to collect at a tolerable cost.
	leastRoomPercent = 140
	// tightRoomPercent will do, at more cost, if it keeps the process within its memory.
	tightRoomPercent = 125
	// binaryBytes are resident besides the heap and the row cache.
	binaryBytes = 40 << 20
)

// MachineMemory returns the memory of this machine, or of its container if that is less.
func MachineMemory() int64 {
	total, _ := memlimit.FromSystem()
	if limit, err := memlimit.FromCgroup(); err == nil && limit > 0 {
		total = min(total, limit)
	}
	return int64(total)
}

// cpuTime returns the processor time that the process has used.
func cpuTime() time.Duration {
	var u syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u) // fails only for bad arguments
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

// FitProcess confines the Go runtime to a node's budget, and returns the tuning
// that suits it. Zero cores means all. GOGC and GOMEMLIMIT, if set, have the last word.
func FitProcess(cores int, memoryBytes int64, logger *slog.Logger) host.Tuning {
	if cores > 0 {
		runtime.GOMAXPROCS(cores)
	}
	if outsideHeapPercent > 0 {
		logger.Warn("this binary was built with cgo, and may take much more than --memory; " +
			"build it with make build, or with CGO_ENABLED=0 go install")
	}
	heapBytes := memoryBytes / 100 * (goSharePercent - outsideHeapPercent)
	hugepages.AdviseHeap(heapBytes)
	if os.Getenv("GOGC") == "" {
		go paceCollector(heapBytes)
	}
	tuning := host.DefaultTuning(runtime.GOMAXPROCS(0), memoryBytes)
	tuning.RowCacheBytes -= min(tuning.RowCacheBytes/2, slackBytes)
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(heapBytes)
		// Half of the tenth that a node may go over is left for the collector's overshoot.
		go relieveCollector(heapBytes, memoryBytes/100*(105-outsideHeapPercent)-tuning.RowCacheBytes-binaryBytes, logger)
	}
	return tuning
}

// paceCollector aims each collection at four fifths of the heap's limit. Every
// collection delays some commands, so they should be as rare as memory allows.
// The limit alone would do that too, but a heap that lives at its limit keeps
// returning pages to the kernel and faulting them in again.
func paceCollector(limitBytes int64) {
	live := []runtimemetrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for percent := int64(100); ; time.Sleep(time.Second) {
		runtimemetrics.Read(live)
		wanted := min(max(limitBytes*80/int64(live[0].Value.Uint64()+1)-100, 50), maxGCPercent)
		if wanted > percent*9/8 || wanted < percent*15/16 { // setting it stops the world
			percent = wanted
			debug.SetGCPercent(int(percent))
		}
	}
}

// relieveCollector lifts the heap's limit while too much is live to keep to it.
// The collector would otherwise run without a pause and free nothing, and a node
// that is starved like that falls behind, which takes more memory still.
// It stops at the ceiling for as long as that is bearable.
func relieveCollector(limitBytes, ceilingBytes int64, logger *slog.Logger) {
	live := []runtimemetrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for limit := limitBytes; ; time.Sleep(time.Second) {
		runtimemetrics.Read(live)
		liveBytes := int64(live[0].Value.Uint64())
		wanted := liveBytes * leastRoomPercent / 100
		if liveBytes*tightRoomPercent/100 <= ceilingBytes {
			wanted = min(wanted, ceilingBytes)
		}
		wanted = max(wanted, limitBytes)
		if wanted > limitBytes+slackBytes && limit <= limitBytes+slackBytes {
			logger.Warn("this node holds more than its memory allows for; give it more --memory, or fewer ranges", "live_mib", liveBytes>>20)
		}
		if wanted != limit {
			limit = wanted
			debug.SetMemoryLimit(limit)
		}
	}
}
