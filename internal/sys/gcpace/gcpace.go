// Package gcpace steers Go's garbage collector in a process that has a memory budget.
//
// Both of its loops look at the live heap once a second, change a setting of the whole process, and never return.
package gcpace

import (
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/larchkv/larch/internal/sys/cadence"
)

const (
	// maxGCPercent keeps a small heap from growing to the whole budget for no gain.
	maxGCPercent = 1500
	// ampleLimitPercent of the live heap is the limit under which the runtime collects at a tolerable cost.
	ampleLimitPercent = 140
	// tightLimitPercent will do, at more cost, if it keeps the process within its memory.
	tightLimitPercent = 125

	// A live heap that is too large for the ceiling counts as a passing peak for peakSamples in a row, unless it is more
	// than peakPercent of the ceiling. No amount of collecting would then keep the process within its memory.
	peakSamples, peakPercent = 10, 110
)

// LeastRoomBytes is how much garbage a heap with so many live bytes should at least have room for.
// Go's own rule makes that a share of what is live. But most of a large heap here is runs and indexes, which have no
// pointers and cost nothing to mark, and the memory is worth more to the buffer pool.
func LeastRoomBytes(liveBytes int64) int64 {
	const ampleBytes = 448 << 20
	return min(liveBytes/2, max(ampleBytes, liveBytes/4))
}

// TightLimitBytes is the least limit under which a heap with so many live bytes should be kept for long.
func TightLimitBytes(liveBytes int64) int64 { return liveBytes * tightLimitPercent / 100 }

// Pace sets GOGC so as to aim each collection at four fifths of the heap's limit. Every
// collection delays some commands, so they should be as rare as memory allows.
// The limit alone would do that too, but a heap that lives at its limit keeps
// returning pages to the kernel and faulting them in again.
func Pace(limitBytes func() int64) {
	for percent := int64(100); ; cadence.Sleep(time.Second) {
		live := LiveBytes() + 1
		wanted := min(max(limitBytes()/5*4-live, LeastRoomBytes(live))*100/live, maxGCPercent)
		if wanted > percent*9/8 || wanted < percent*15/16 { // setting it stops the world
			percent = wanted
			debug.SetGCPercent(int(percent))
		}
	}
}

// AdjustLimit lifts the heap's limit above limitBytes while too much is live to keep to it.
// The collector would otherwise run without a pause and free nothing, and a node
// that is starved like that falls behind, which takes more memory still.
//
// The limit stops at ceilingBytes for as long as that leaves tightLimitPercent of the live heap, and during a passing peak.
// warn is called each time that the limit rises past warnBytes.
func AdjustLimit(limitBytes, ceilingBytes func() int64, warnBytes int64, warn func(liveBytes int64)) {
	var rule limitRule
	for limit := limitBytes(); ; cadence.Sleep(time.Second) {
		live := LiveBytes()
		rule.ceilingBytes = ceilingBytes()
		wanted := max(rule.next(live), limitBytes())
		if wanted > warnBytes && limit <= warnBytes {
			warn(live)
		}
		if wanted > limit || wanted < limit-limit/64 { // setting it stops the world
			limit = wanted
			debug.SetMemoryLimit(limit)
		}
	}
}

// limitRule works out the limit that each sample of the live heap calls for.
//
// Under a flood, a node's queues now and then fill together, and drain again because it refuses writes. A limit that
// followed such a peak past the ceiling would be filled with garbage at once, and the process would overrun its memory.
type limitRule struct {
	ceilingBytes int64
	// crampedSamples is how many samples in a row had less than tightLimitPercent under the ceiling.
	crampedSamples int
}

func (r *limitRule) next(liveBytes int64) (limitBytes int64) {
	if TightLimitBytes(liveBytes) > r.ceilingBytes {
		r.crampedSamples++
	} else {
		r.crampedSamples = 0
	}
	ampleBytes := liveBytes * ampleLimitPercent / 100
	if outgrown := r.crampedSamples > peakSamples || liveBytes > r.ceilingBytes*peakPercent/100; outgrown {
		return ampleBytes
	}
	return min(ampleBytes, r.ceilingBytes)
}

// LiveBytes returns what the last collection found live.
func LiveBytes() int64 {
	sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(sample)
	return int64(sample[0].Value.Uint64())
}
