package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/ticks"
)

// This file is what ReserveCart does about a reserve whose outcome is unknown.

func inDoubt(err error) bool { return errors.Is(err, ErrUnknown) || errors.Is(err, ErrStale) }

// sentAs is what all the copies of a write have in common. A write that is sent again without it counts as new, and
// could be applied after the cluster has forgotten the first.
type sentAs struct {
	token command.Token
	stamp ticks.Tick
}

// giveUp is the work on a cart in doubt. Its err may be read once done is closed.
type giveUp struct {
	done chan struct{}
	err  error
}

// reserveOrGiveUp runs the reserve of a cart, and gives the cart up if the outcome is unknown. That work outlasts ctx,
// but the caller does not wait for it any longer.
func (c *Client) reserveOrGiveUp(ctx context.Context, reserve Op, shared bool) error {
	stamp, err := c.awaitGiveUp(ctx, reserve.key)
	if err != nil {
		return err
	}
	p := newPending(&reserve)
	p.Stamp = stamp
	err = c.await(ctx, p, new(Result))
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

// awaitGiveUp waits until no earlier call is giving a cart up, since a repeat must not succeed while a release of ours
// is yet to be sent. If it has waited, it returns the stamp that the repeat would have had without that.
func (c *Client) awaitGiveUp(ctx context.Context, cart string) (ticks.Tick, error) {
	earlier, found := c.givingUp.Load(cart)
	if !found {
		return 0, nil
	}
	heard, began := c.time.Ticks.Reading(), c.runtime.Now()
	var err error
	select {
	case <-earlier.(*giveUp).done:
	case <-ctx.Done():
		err = &Error{Op: "reserve", Key: cart, Err: ErrUnknown, detail: "an earlier call is in doubt", cause: ctx.Err()}
	}
	if c.runtime.Now()-began >= min(heard.Window, c.IDWindow()) {
		err = &Error{Op: "reserve", Key: cart, Err: ErrStale}
	}
	return heard.Now, err
}

// endDoubt releases a cart whose reserve ended in doubt, and returns what to tell the caller.
//
// A cart that another call may share is first asked for once more, and a definite answer then stands. All that is sent
// for it has the reserve's stamp: past the id window, its name may be that of an order which was sold and forgotten.
func (c *Client) endDoubt(ctx context.Context, reserve Op, shared bool, doubt error) error {
	var first sentAs
	if shared {
		if errors.Is(doubt, ErrStale) {
			return doubt
		}
		first = doubt.(*Error).sentAs
		if _, err := c.insistAs(ctx, reserve, first); err == nil || errors.Is(err, ErrRefused) || errors.Is(err, ErrStale) {
			return err
		}
	}
	if _, err := c.insistAs(ctx, CartRelease(reserve.key), sentAs{stamp: first.stamp}); err != nil {
		// Not wrapped: errors.Is should say why the cart failed.
		return fmt.Errorf("%w\n%w: %v", doubt, errMayStayHeld, err)
	}
	return doubt
}

var errMayStayHeld = errors.New("the cart may stay held until it expires")

// finishGivingUp waits a while for the work that calls of ReserveCart have left behind, and says what it did not do.
func (c *Client) finishGivingUp() (undone error) {
	ctx, cancel := context.WithTimeout(context.Background(), min(c.timeout, DefaultTimeout))
	defer cancel()
	for cart, work := range c.givingUp.Range {
		g := work.(*giveUp)
		select {
		case <-g.done:
			if !errors.Is(g.err, errMayStayHeld) {
				continue
			}
		case <-ctx.Done():
		}
		undone = errors.Join(undone, fmt.Errorf("larch: release %q: %w: %w", cart, ErrUnknown, errMayStayHeld))
	}
	return undone
}
