package holds

import (
	"cmp"
	"math/bits"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/larchkv/larch/internal/filter"
	"github.com/larchkv/larch/internal/state"
)

const (
	// A hold that expires this soon is the last to be spilled, and a scan brings it back.
	// So there is about one scan in this time, unless that would be too many holds.
	near = 2 * time.Minute
	// scanAhead is how long before the horizon a scan begins.
	scanAhead = 10 * time.Second
	// maxSpilled bounds the work of one Spill.
	maxSpilled = 4096
	// Each hold to be spilled is the best of this many.
	sampleSize = 6
)

// Spill forgets some of the holds that exceed the limit, and reports whether there
// were any. All of the set's changes must be in the store.
func (s *Set) Spill() bool {
	t := &s.resident
	excess := min(t.n-s.cfg.Limit(), maxSpilled)
	if excess <= 0 || s.scan != nil { // a scan may have passed the place of a hold that we spilled now
		return false
	}
	random := s.cfg.Seed + s.cfg.Meta.Applied.Index
	draw := func() ref {
		random = random*6364136223846793005 + 1442695040888963407
		i, _ := bits.Mul64(random, uint64(t.n))
		return ref(i + 1)
	}
	for range excess {
		r := draw()
		for range sampleSize - 1 {
			if other := draw(); s.spillsBefore(t.slot(other), t.slot(r)) {
				r = other
			}
		}
		s.names.Add(t.hash(t.name(r)), s.cfg.Budget)
		s.horizon = min(s.horizon, t.slot(r).expires)
		t.remove(r)
	}
	s.spilled += excess
	return true
}

// spillsBefore prefers the hold that was made first, since most carts are paid for
// soon or never. But of two that are near, the one to expire last is wanted last.
func (s *Set) spillsBefore(a, b *slot) bool {
	if min(a.expires, b.expires) < s.cfg.Meta.Clock+near {
		return a.expires > b.expires
	}
	return a.expires-time.Duration(a.ttl)*time.Millisecond < b.expires-time.Duration(b.ttl)*time.Millisecond
}

// Scan reads through a range's stored holds, for those that expire next, and makes a new filter.
// The Set goes on changing meanwhile. One goroutine at a time may call Run.
type Scan struct {
	cfg    Config
	unread state.Bounds
	err    error

	from, until time.Duration // it has found all that it has read of the holds that expire between these
	room        int           // about the most that it brings back
	found       []named
	later       int // the holds that expire at until or after
	names       filter.Filter

	changed map[string]struct{} // since they were last saved, as the scan began; this is the Set's
}

type named struct {
	name string
	Hold
}

func (s *Set) scanAt() time.Duration {
	if s.horizon == never || s.scan != nil {
		return never
	}
	return max(s.horizon-scanAhead, s.rescan)
}

// BeginScan returns a Scan if it is time for one, which must be given to Finish when it has run.
func (s *Set) BeginScan() *Scan {
	if s.scanAt() > s.cfg.Meta.Clock {
		return nil
	}
	return s.newScan(s.cfg.Meta.Clock + near)
}

// newScan supersedes any that is under way.
func (s *Set) newScan(until time.Duration) *Scan {
	s.scan = &Scan{
		cfg: s.cfg, unread: state.HoldBounds(s.cfg.Meta.Range.Span), from: s.horizon, until: until,
		room: (s.cfg.Limit() + 1) / 2, names: filter.For(s.Len()),
	}
	for key := range s.changes.Within(s.scan.unread) {
		s.scan.noteChange(state.NameOfHold(key))
	}
	return s.scan
}

func (c *Scan) noteChange(name string) {
	if c.changed == nil {
		c.changed = map[string]struct{}{}
	}
	c.changed[strings.Clone(name)] = struct{}{}
}

// Run reads a few more holds, and reports whether they were the last.
func (c *Scan) Run() (done bool) {
	const some = 1024
	return c.read(some)
}

func (c *Scan) read(holds int) (done bool) {
	c.err = each(c.cfg.Store, c.unread, func(name string, h Hold) bool {
		if holds--; holds < 0 {
			c.unread.Lower = state.HoldKey(nil, name)
			return false
		}
		c.take(name, h)
		return true
	})
	return holds >= 0 || c.err != nil
}

func (c *Scan) take(name string, h Hold) {
	if h.Expires < c.from {
		return // it is resident
	}
	c.names.Add(xxh3.HashStringSeed(name, c.cfg.Seed), c.cfg.Budget)
	if h.Expires >= c.until {
		c.later++
		return
	}
	c.found = append(c.found, named{strings.Clone(name), h})
	if len(c.found) >= 2*c.room {
		c.narrow()
	}
}

// narrow keeps the earlier half of what has been found. Holds that expire together stay together.
func (c *Scan) narrow() {
	slices.SortFunc(c.found, func(a, b named) int { return cmp.Compare(a.Expires, b.Expires) })
	c.until = max(c.found[c.room].Expires, c.found[0].Expires+1)
	kept, _ := slices.BinarySearchFunc(c.found, c.until, func(n named, at time.Duration) int { return cmp.Compare(n.Expires, at) })
	c.found, c.later, c.room = c.found[:kept], c.later+len(c.found)-kept, max(c.room, kept)
}

// Finish takes in what a Scan has found, unless it has been superseded.
func (s *Set) Finish(c *Scan) error {
	if s.scan != c || c.err != nil {
		return c.err
	}
	t, first := &s.resident, c.until
	for _, n := range c.found {
		hash := t.hash(n.name)
		if _, changed := c.changed[n.name]; !changed && t.find(n.name, hash) == 0 {
			t.add(n.name, hash, n.Hold, true)
			first = min(first, n.Expires)
		}
	}
	s.scan, s.horizon, s.names, s.spilled = nil, c.until, c.names, c.later
	s.rescan = first + (c.until-first)/2 - scanAhead/2 // there is no room for more until some of these have gone
	for _, d := range t.queue {
		if d.at >= c.until {
			s.spilled = max(s.spilled-1, 0)
		}
	}
	if c.later == 0 {
		s.horizon, s.names, s.rescan = never, filter.Filter{}, 0
	}
	return nil
}
