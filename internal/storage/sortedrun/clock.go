package sortedrun

import "slices"

// clock is the runs that have something costly in memory, which it takes from those
// that have not used it lately when their weights pass a limit. It is the algorithm of that name.
type clock struct {
	limit int64
	weigh func(*Run) int64
	used  func(*Run) bool // since it was last asked
	take  func(*Run)

	ring   []*Run
	hand   int
	weight int64
}

func (c *clock) fits(weight int64) bool { return c.weight+weight <= c.limit }

func (c *clock) add(r *Run) {
	for len(c.ring) > 0 && !c.fits(c.weigh(r)) {
		c.hand = (c.hand + 1) % len(c.ring)
		if !c.used(c.ring[c.hand]) {
			c.evict(c.hand)
		}
	}
	c.ring, c.weight = append(c.ring, r), c.weight+c.weigh(r)
}

func (c *clock) evict(i int) {
	r, last := c.ring[i], len(c.ring)-1
	c.ring[i] = c.ring[last]
	c.ring, c.weight = slices.Delete(c.ring, last, last+1), c.weight-c.weigh(r)
	c.take(r)
}

func (c *clock) remove(r *Run) {
	if i := slices.Index(c.ring, r); i >= 0 {
		c.evict(i)
	}
}

func (c *clock) clear() {
	for len(c.ring) > 0 {
		c.evict(0)
	}
}
