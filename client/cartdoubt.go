package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/larchkv/larch/internal/base/command"
)

// This file is what ReserveCart does about a reserve whose outcome is unknown.

func inDoubt(err error) bool { return errors.Is(err, ErrUnknown) || errors.Is(err, ErrStale) }

// giveUp is the work on a cart in doubt. Its err may be read once done is closed.
type giveUp struct {
	done chan struct{}
	err  error
}

// claim marks a reserve as that of one call, and returns what gives up that call's claim to the cart.
// A plain release could land after another process has been told that it has the cart.
func claim(reserve *Op) (abandon Op) {
	reserve.command.ID = NewID()
	return Op{reserve.key, command.Command{Op: command.CartAbandon, ID: reserve.command.ID}}
}

// giveUpCart undoes a reserve that ended in doubt, and returns the error for its caller.
// That work outlasts ctx, but the caller does not wait for it any longer.
func (c *Client) giveUpCart(ctx context.Context, undo Op, doubt error) error {
	g := &giveUp{done: make(chan struct{}), err: doubt}
	c.givingUp.Store(g, undo.key)
	go func() {
		if _, err := c.insist(context.WithoutCancel(ctx), undo); err != nil {
			// Not wrapped: errors.Is should say why the cart failed.
			g.err = fmt.Errorf("%w\n%w: %v", doubt, errMayStayHeld, err)
		}
		c.givingUp.Delete(g)
		close(g.done)
	}()
	select {
	case <-g.done:
		return g.err
	case <-ctx.Done():
		return fmt.Errorf("%w\n%w", doubt, errMayStayHeld)
	}
}

var errMayStayHeld = errors.New("the cart may stay held until it expires")

// finishGivingUp waits a while for the work that calls of ReserveCart have left behind, and says what it did not do.
func (c *Client) finishGivingUp() (undone error) {
	ctx, cancel := context.WithTimeout(context.Background(), min(c.timeout, DefaultTimeout))
	defer cancel()
	for work, cart := range c.givingUp.Range {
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
