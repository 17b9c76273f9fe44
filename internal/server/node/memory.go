package node

import (
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/storage/bufferpool"
	"github.com/larchkv/larch/internal/sys/cadence"
	"github.com/larchkv/larch/internal/sys/gcpace"
	"github.com/larchkv/larch/internal/sys/resident"
)

// A node's memory is divided between Go's heap and the buffer pool. The heap comes first: all that grows with the
// traffic is there, and can take up to heapPercent. But it seldom needs half of that, and lends the pool the rest.
const (
	// heapPercent of the memory is the most that the Go runtime is given.
	heapPercent = 65
	// The pool can have one part in poolShare while that fits. The rest is for the binary and the collector's overshoot.
	// With cgo, that rest also covers Pebble's fortieth, which is then outside the heap.
	poolShare = 4
	// To keep the process within mostPercent, the pool gives up all but one part in squeezedShare of that. The other
	// half of the tenth that a node may go over is left for the collector's overshoot.
	mostPercent, squeezedShare = 105, 8
	// sharedPercent is what the two may fill together while the heap lends. The pool gives way to any overshoot then.
	sharedPercent = 98
	// slackBytes come out of the pool and the budget for requests, since neither the binary nor the overshoot shrinks with the memory.
	slackBytes = 64 << 20
	// binaryBytes are resident besides the heap and the pool.
	binaryBytes = 40 << 20

	// A heap that lends keeps limitPercent of the size at which it must be collected, and at least one part in
	// garbageShare of the memory beyond what is live.
	limitPercent, garbageShare = 117, 8
	// The collector aims below the heap's limit, so only about filledPercent of that is resident.
	filledPercent = 88
)

// memoryBudget is a node's --memory.
type memoryBudget int64

func (m memoryBudget) most() int64 { return int64(m) / 100 * mostPercent }

func (m memoryBudget) mostHeap() int64 { return int64(m) / 100 * heapPercent }

// forStore is what the store's shares are parts of. The binary does not shrink with the memory, so shares of the whole
// would leave a small node's collector no room.
func (m memoryBudget) forStore() int64 { return max(int64(m)-binaryBytes, int64(m)/2) }

func (m memoryBudget) leastPool() int64 {
	share := int64(m) / poolShare
	return share - min(share/2, slackBytes)
}

func (m memoryBudget) squeezedPool() int64 { return m.leastPool() / squeezedShare }

// poolShareBeside returns as much of the pool's share as fits beside so many other bytes.
func (m memoryBudget) poolShareBeside(othersBytes int64) int64 {
	return max(min(m.leastPool(), m.most()-othersBytes), m.squeezedPool())
}

// squeeze returns the share of the pool beside a heap that has so many live bytes, and the most that the heap can then have.
func (m memoryBudget) squeeze(liveBytes int64) (ceilingBytes, poolBytes int64) {
	poolBytes = m.poolShareBeside(binaryBytes + gcpace.TightLimitBytes(liveBytes))
	return m.most() - binaryBytes - poolBytes, poolBytes
}

// divide returns the limits of a heap that has so many live bytes, and of a pool that could use demandBytes.
func (m memoryBudget) divide(liveBytes, demandBytes int64) (heapBytes, poolBytes int64) {
	shared := int64(m)/100*sharedPercent - slackBytes
	heapNeeds := max((liveBytes+gcpace.LeastRoomBytes(liveBytes))/100*limitPercent, liveBytes+int64(m)/garbageShare)
	poolBytes = min(demandBytes, shared-heapNeeds/100*filledPercent)
	if lends := poolBytes > m.leastPool() && heapNeeds < m.mostHeap(); !lends {
		return m.mostHeap(), m.leastPool()
	}
	return min(max(shared-poolBytes, heapNeeds), m.mostHeap()), poolBytes
}

// memoryDivider keeps dividing a process's memory.
type memoryDivider struct {
	budget       memoryBudget
	pool         *bufferpool.Pool
	heapBytes    atomic.Int64 // the heap's limit
	ceilingBytes atomic.Int64 // to which that may rise while much is live
}

func newMemoryDivider(budget memoryBudget) *memoryDivider {
	_, mostPool := budget.divide(0, int64(budget))
	d := &memoryDivider{budget: budget, pool: bufferpool.New(mostPool)}
	d.pool.SetLimit(budget.leastPool())
	d.heapBytes.Store(budget.mostHeap())
	ceilingBytes, _ := budget.squeeze(0)
	d.ceilingBytes.Store(ceilingBytes)
	return d
}

// run never returns.
func (d *memoryDivider) run() {
	const (
		// While the heap lends, or the memory is nearly full, a flood must not be able to fill a tenth of it between
		// two looks.
		watchfulPeriod, idlePeriod = 20 * time.Millisecond, 250 * time.Millisecond
		// The live heap counts as its recent peak, which takes about fadeTime to fade. So the pool is not always changing size.
		fadeTime = 2 * time.Minute
	)
	var peakLiveBytes int64
	for period := idlePeriod; ; cadence.Sleep(period) {
		peakLiveBytes = max(gcpace.LiveBytes(), peakLiveBytes-peakLiveBytes/int64(fadeTime/period))
		if period = idlePeriod; d.adjust(peakLiveBytes, resident.Bytes()) {
			period = watchfulPeriod
		}
	}
}

// adjust sets the limits, and reports whether the heap lends or the memory is nearly full.
func (d *memoryDivider) adjust(liveBytes, residentBytes int64) (needsWatching bool) {
	const nearlyFullPercent = 90
	heapBytes, poolBytes := d.budget.divide(liveBytes, d.pool.DemandBytes())
	ceilingBytes, shareBytes := d.budget.squeeze(liveBytes)
	lends := poolBytes > d.budget.leastPool()
	// What is live is known only after a collection, so the pool also gives way to whatever is resident now.
	othersBytes := residentBytes - d.pool.ResidentBytes()
	if shareBytes = min(shareBytes, d.budget.poolShareBeside(othersBytes)); lends {
		shareBytes = max(shareBytes, min(poolBytes, int64(d.budget)-othersBytes))
	}
	d.pool.SetLimit(shareBytes)
	d.ceilingBytes.Store(ceilingBytes)
	d.heapBytes.Store(heapBytes)
	return lends || residentBytes > int64(d.budget)/100*nearlyFullPercent
}
