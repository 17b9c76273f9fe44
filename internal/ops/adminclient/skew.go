package adminclient

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/larchkv/larch/internal/ops/adminpb"
)

// clockSamples is how often each node's wall clock is read. The quickest answer counts.
const clockSamples = 3

// An offset is how far a node's wall clock is ahead of ours, give or take half a round trip.
type offset struct{ ahead, doubt time.Duration }

// ClockSkew returns how far apart the wall clocks of the nodes that answer are. It is zero unless they surely differ.
func (c *Client) ClockSkew(ctx context.Context) (time.Duration, error) {
	dir, err := callAny(ctx, c, seedTimeout, adminpb.AdminClient.Directory, &adminpb.DirectoryRequest{})
	if err != nil {
		return 0, err
	}
	var mu sync.Mutex
	var offsets []offset
	r := c.newRoster(dir)
	inParallel(r.nodes, func(node uint32, _ *adminpb.Node) {
		found, failure := r.readClock(ctx, node)
		mu.Lock()
		defer mu.Unlock()
		if failure == nil {
			offsets = append(offsets, found)
		}
	})
	return skewOf(offsets), nil
}

func (r *roster) readClock(ctx context.Context, node uint32) (offset, error) {
	best := offset{doubt: math.MaxInt64}
	for range clockSamples {
		asked := time.Now()
		identity, err := ask(ctx, r, node, rosterTimeout, adminpb.AdminClient.Identify, &adminpb.Empty{})
		if err != nil {
			return best, err
		}
		if doubt := time.Since(asked) / 2; doubt < best.doubt {
			best = offset{time.Unix(0, identity.WallNs).Sub(asked) - doubt, doubt}
		}
	}
	return best, nil
}

// skewOf returns the spread of some offsets, or zero if the messages' delays could account for it.
func skewOf(offsets []offset) time.Duration {
	var spread time.Duration
	var surelyDiffer bool
	for _, a := range offsets {
		for _, b := range offsets {
			spread = max(spread, a.ahead-b.ahead)
			surelyDiffer = surelyDiffer || a.ahead-a.doubt > b.ahead+b.doubt
		}
	}
	if !surelyDiffer {
		return 0
	}
	return spread
}
