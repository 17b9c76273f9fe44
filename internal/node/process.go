package node

import (
	"os"
	"runtime"
	"runtime/debug"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/larchkv/larch/internal/hugepages"
)

const (
	// MinMemoryBytes is the least that a node can work in.
	MinMemoryBytes = 128 << 20

	// gcPercent lets the heap reach three times what is live, memory allowing:
	// collection costs in proportion to how often it runs.
	gcPercent = 200
	// goSharePercent of the budget is the Go runtime's. A quarter is the row cache's; the rest is for the binary and for overshoot.
	goSharePercent = 65
)

// MachineMemory returns the memory of this machine, or of its container if that is less.
func MachineMemory() int64 {
	total, _ := memlimit.FromSystem()
	if limit, err := memlimit.FromCgroup(); err == nil && limit > 0 {
		total = min(total, limit)
	}
	return int64(total)
}

// FitProcess confines the Go runtime to a node's budget, and returns its number
// of cores. Zero cores means all. GOGC and GOMEMLIMIT, if set, have the last word.
func FitProcess(cores int, memoryBytes int64) int {
	if cores > 0 {
		runtime.GOMAXPROCS(cores)
	}
	hugepages.AdviseHeap(memoryBytes / 100 * goSharePercent)
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(memoryBytes / 100 * (goSharePercent - outsideHeapPercent))
	}
	return runtime.GOMAXPROCS(0)
}
