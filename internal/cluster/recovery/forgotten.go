package recovery

import (
	"cmp"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/ticks"
)

// This file finds the losses that the mend of carts cannot trace.
//
// The mend finds a lost sale by its cart's record, or by the cart's other keys. Their ranges keep those for the id
// window. A holding that has been behind for longer may thus lack sales of which nothing is left. Nothing tells it from
// the holding of a range that has had no writes, so both are named.

// beyondMend returns the keys that a plan sets back by longer than other ranges remember, in order.
func (c *census) beyondMend(p *Plan) (spans []keyspace.Span) {
	latest := c.latestTicks()
	for _, f := range p.Founded[1:] {
		if f.Loss != LaterWrites {
			continue
		}
		// A state that has had no reading is as old as the cluster, for all that it shows.
		if reached := cmp.Or(c.ranges[f.From].best().Ticks.Now, ticks.First); latest.MayHaveForgottenSince(reached) {
			spans = append(spans, f.Range.Span)
		}
	}
	return spans
}

// latestTicks returns the latest reading that the directory's records or any holding has.
func (c *census) latestTicks() ticks.Reading {
	latest := c.ticks()
	for _, r := range c.reports {
		for _, h := range r.Holdings {
			if h.Ticks.Now > latest.Now {
				latest = h.Ticks
			}
		}
	}
	return latest
}
