// Package calendar remembers roughly when a range's holds fall due, in a bounded space.
//
// It tells an idle range when its clock must next be advanced. It may name a time at
// which nothing is due, which costs an empty entry, and never omits one at which something is.
package calendar

import (
	"slices"
	"sort"
	"time"

	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/sys/prefetch"
)

// Grain is what times are rounded up to. Holds that fall due within one expire together.
const Grain = 100 * time.Millisecond

// maxPeriods bounds a Calendar. With fewer different times than this, it is exact.
const maxPeriods = 64

// Round returns the end of the Grain in which t lies.
func Round(t time.Duration) time.Duration { return (t + Grain - 1) / Grain * Grain }

// Calendar is periods that do not overlap, in order. All its times have been rounded.
type Calendar []period

type period struct {
	first, last time.Duration
	holds       int32
	halved      bool // by a split, so that holds is a guess, and zero does not prove the period empty
}

// find returns the place of the first period that does not end before t.
func (c Calendar) find(t time.Duration) int {
	if n := len(c); n > 1 && c[n-2].last < t { // most new holds are the last to fall due
		return n - 1 + c[n-1:].find(t)
	}
	return sort.Search(len(c), func(i int) bool { return c[i].last >= t })
}

// Prefetch asks for the first period and the last two, which are all that most entries use.
func (c Calendar) Prefetch() {
	if n := len(c); n > 0 {
		prefetch.Read(&c[0])
		prefetch.Slice(c[max(n-2, 0):])
	}
}

// Add counts a hold.
func (c *Calendar) Add(due time.Duration) {
	i := c.find(due)
	if i == len(*c) || (*c)[i].first > due {
		*c = slices.Insert(*c, i, period{first: due, last: due})
	}
	(*c)[i].holds++
	if len(*c) > maxPeriods {
		c.join()
	}
}

// join makes one period of the two neighbours that are shortest together.
func (c *Calendar) join() {
	all, best := *c, 0
	for i := range len(all) - 1 {
		if all[i+1].last-all[i].first < all[best+1].last-all[best].first {
			best = i
		}
	}
	a, b := all[best], all[best+1]
	*c = slices.Replace(all, best, best+2, period{a.first, b.last, a.holds + b.holds, a.halved || b.halved})
}

// Remove takes back a hold that has been added, and is not yet due.
func (c *Calendar) Remove(due time.Duration) {
	i := c.find(due)
	if i == len(*c) {
		return
	}
	p := &(*c)[i]
	p.holds = max(p.holds-1, 0)
	if p.holds == 0 && !p.halved {
		*c = slices.Delete(*c, i, i+1)
	}
}

// Pass forgets the periods that ended before now.
func (c *Calendar) Pass(now time.Duration) {
	if len(*c) > 0 && (*c)[0].last < now {
		*c = slices.Delete(*c, 0, c.find(now))
	}
}

// Next returns the first time, from now on, at which a hold may fall due. Now must have been passed.
func (c Calendar) Next(now time.Duration) (at time.Duration, ok bool) {
	if len(c) == 0 {
		return 0, false
	}
	return max(c[0].first, Round(now)), true
}

// Last returns the last time at which a hold may fall due, or zero.
func (c Calendar) Last() time.Duration {
	if len(c) == 0 {
		return 0
	}
	return c[len(c)-1].last
}

// Holds estimates how many are live. It is zero only if none is.
func (c Calendar) Holds(now time.Duration) (holds int) {
	for _, p := range c {
		share := min(1, float64(p.last+Grain-Round(now))/float64(p.last+Grain-p.first))
		holds += max(1, int(float64(p.holds)*share))
	}
	return holds
}

// Halved returns a Calendar for either half of a split.
func (c Calendar) Halved() Calendar {
	half := slices.Clone(c)
	for i := range half {
		half[i].holds, half[i].halved = half[i].holds/2, true
	}
	return half
}

// Append encodes c.
func (c Calendar) Append(b []byte) []byte {
	b = wire.Len(b, len(c))
	var end time.Duration
	for _, p := range c {
		b = wire.Bool(wire.Int(wire.Int(wire.Int(b, (p.first-end)/Grain), (p.last-p.first)/Grain), int(p.holds)), p.halved)
		end = p.last
	}
	return b
}

// Read decodes a Calendar.
func Read(r *wire.Reader) (c Calendar) {
	var end time.Duration
	n := r.Len()
	for c = slices.Grow(c, min(n, maxPeriods)); n > 0 && r.Err() == nil; n-- {
		first := end + time.Duration(r.Int())*Grain
		end = first + time.Duration(r.Int())*Grain
		c = append(c, period{first, end, int32(r.Int()), r.Bool()})
	}
	return c
}
