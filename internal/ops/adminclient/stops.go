package adminclient

import (
	"context"
	"time"
)

// Split stops several times, for the ranges that exist so far to spread. The last stop is at rangesPerNode for each
// node. Between two stops the ranges multiply by about stopGrowth, so that is all that any node has to give away.
// A node that gave away a thousand would be in touch with the whole cluster meanwhile, and would be its bottleneck.
const (
	firstStopRanges, stopGrowth = 24, 8
	rangesPerNode               = 6
	spreadTimeout               = 30 * time.Second
)

// stopsFor returns the numbers of ranges at which Split stops.
func stopsFor(nodes, replicas int) (stops []int) {
	if nodes <= replicas {
		return nil
	}
	last := rangesPerNode * nodes
	for stop := firstStopRanges; 3*stop < last; stop *= stopGrowth {
		stops = append(stops, stop)
	}
	return append(stops, last)
}

// stopToSpread waits until the ranges are even or, at an early stop, until no node has many. It only saves moves later.
func (c *Client) stopToSpread(ctx context.Context, last bool) {
	ctx, cancel := context.WithTimeout(ctx, spreadTimeout)
	defer cancel()
	if last {
		_ = c.AwaitSpread(ctx)
		return
	}
	_ = c.awaitNone(ctx, func(s *Status) (excess int) {
		for _, n := range s.Nodes {
			excess += max(0, n.Replicas-2*rangesPerNode-3*s.Ranges/len(s.Nodes))
		}
		return excess
	})
}
