package adminclient

import (
	"context"
	"time"
)

// AwaitSpread waits until every range has a leader and the live nodes have about
// equal shares of leaders and replicas, or until it stops getting nearer to that.
// Call it between splitting and loading: an empty range is cheap to move.
func (c *Client) AwaitSpread(ctx context.Context) error {
	return c.awaitNone(ctx, func(s *Status) int { return s.excess(leaders) + s.excess(replicas) })
}

// AwaitReplicas is like AwaitSpread, but leaves the leaders to even out later, which moves no data.
func (c *Client) AwaitReplicas(ctx context.Context) error {
	return c.awaitNone(ctx, func(s *Status) int { return s.excess(replicas) })
}

func leaders(n NodeStatus) int  { return n.Leaders }
func replicas(n NodeStatus) int { return n.Replicas }

func (c *Client) awaitNone(ctx context.Context, misplaced func(*Status) int) error {
	const period, timeout = 250 * time.Millisecond, 10 * time.Second
	least, improved := -1, time.Now()
	for {
		status, err := c.Status(ctx)
		if err != nil {
			return err
		}
		excess := misplaced(status) + status.Unavailable
		if least < 0 || excess < least {
			least, improved = excess, time.Now()
		}
		if excess == 0 || time.Since(improved) > timeout {
			return nil
		}
		select {
		case <-time.After(period):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// excess sums what live nodes have of something beyond 15% over the mean.
func (s *Status) excess(of func(NodeStatus) int) (excess int) {
	live, total := 0, 0
	for _, n := range s.Nodes {
		if n.Live {
			live, total = live+1, total+of(n)
		}
	}
	for _, n := range s.Nodes {
		if n.Live {
			excess += max(0, of(n)-total*115/100/live-1)
		}
	}
	return excess
}
