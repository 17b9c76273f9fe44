package bench

import (
	"os"
	"runtime"
	"sync"

	"github.com/larchkv/larch/internal/sys/hugepages"
)

// ballast is never touched, so it takes no memory. It only counts as live heap.
var ballast [][]byte

// ReduceCollections lets this process gather much more garbage between collections.
// A collection delays commands for tens of milliseconds, which is charged to the
// store, and at the usual pace that is often enough to show in a p99.
func ReduceCollections() {
	const bytesPerLane, maxLanes = 256 << 20, 6
	ballast = make([][]byte, min(DefaultLanes(), maxLanes))
	for i := range ballast {
		ballast[i] = make([]byte, bytesPerLane)
	}
	hugepages.AdviseHeap(2 * int64(len(ballast)) * bytesPerLane) // for that garbage, and for the stacks of an overload
	// The memory for that garbage is touched now, so that no trial pays for the page faults.
	memory := make([][]byte, len(ballast))
	var wg sync.WaitGroup
	for i := range memory {
		wg.Go(func() {
			memory[i] = make([]byte, bytesPerLane)
			for at := 0; at < bytesPerLane; at += os.Getpagesize() {
				memory[i][at] = 1
			}
		})
	}
	wg.Wait()
	clear(memory)
	runtime.GC()
}
