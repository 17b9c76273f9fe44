package sched

import (
	"sync/atomic"
	"time"
)

// comparePeriod is how long a steadyClock goes by the quick clock alone. A slew of a tenth is then a millisecond at most.
const comparePeriod = 10 * time.Millisecond

// steadyClock keeps the time of a clock that nothing slews, at the price of reading one that is quick.
//
// Linux slews Go's monotonic clock along with the wall clock, by up to a tenth while a time daemon corrects that.
// Its raw clock is left alone, but takes a system call to read. Both start at zero.
type steadyClock struct {
	quick, raw func() time.Duration
	last       atomic.Pointer[comparison]
}

// comparison says how to read the quick clock until it shows a time.
type comparison struct {
	until, offset time.Duration
	floor         time.Duration // the most that earlier comparisons have given, so that the clock never goes back
}

func newSteadyClock(quick, raw func() time.Duration) *steadyClock {
	c := &steadyClock{quick: quick, raw: raw}
	c.last.Store(&comparison{until: comparePeriod})
	return c
}

func (c *steadyClock) now() time.Duration {
	for {
		quick, last := c.quick(), c.last.Load()
		if quick < last.until {
			return max(last.floor, quick+last.offset)
		}
		raw, again := c.raw(), c.quick()
		next := &comparison{until: again, offset: raw - again, floor: max(last.floor, last.until+last.offset)}
		if again-quick < comparePeriod/10 { // one that was interrupted is wrong by as long, and serves only once
			next.until += comparePeriod
		}
		if c.last.CompareAndSwap(last, next) {
			return max(next.floor, raw)
		}
	}
}
