package client

import (
	"context"
	"errors"
	"fmt"
)

// This file is what ReserveCart does about a reserve whose outcome is unknown.

func inDoubt(err error) bool { return errors.Is(err, ErrUnknown) || errors.Is(err, ErrStale) }

// giveUp is the work on a cart in doubt. Its err may be read once done is closed.
type giveUp struct {
	done chan struct{}
	err  error
}

// reserveOrGiveUp runs the reserve of a cart, and gives the cart up if the outcome is unknown. That work outlasts ctx,
// but the caller does not wait for it any longer.
func (c *Client) reserveOrGiveUp(ctx context.Context, reserve Op, shared bool) error {
	// A repeat must not succeed while a release of ours is yet to be sent.
	if earlier, found := c.givingUp.Load(reserve.key); found {
		select {
		case <-earlier.(*giveUp).done:
		case <-ctx.Done():
			unknown := &Error{Op: "reserve", Key: reserve.key, Err: ErrUnknown, detail: "an earlier call is in doubt"}
			return errors.Join(unknown, ctx.Err())
		}
	}
	_, err := c.Do(ctx, reserve)
	if !inDoubt(err) {
		return err
	}
	g := &giveUp{done: make(chan struct{})}
	c.givingUp.Store(reserve.key, g)
	go func() {
		g.err = c.endDoubt(context.WithoutCancel(ctx), reserve, shared, err)
		c.givingUp.CompareAndDelete(reserve.key, g)
		close(g.done)
	}()
	select {
	case <-g.done:
		return g.err
	case <-ctx.Done():
		return err
	}
}

// endDoubt releases a cart whose reserve ended in doubt, and returns what to tell the caller.
// A cart that another call may share is first asked for once more, and a definite answer then stands.
func (c *Client) endDoubt(ctx context.Context, reserve Op, shared bool, doubt error) error {
	if shared {
		if _, err := c.insist(ctx, reserve); err == nil || errors.Is(err, ErrRefused) {
			return err
		}
	}
	if err := c.CartRelease(ctx, reserve.key); err != nil {
		// Not wrapped: errors.Is should say why the cart failed.
		return fmt.Errorf("%w\nthe cart may stay held until it expires: %v", doubt, err)
	}
	return doubt
}
