package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/larchkv/larch/internal/base/command"
)

// Line is one product in a cart.
type Line struct {
	Key      string
	Quantity int64
}

// Cart is holds on several keys, under one name. Each key stands alone: others
// can see some lines held or sold before the rest are.
type Cart struct {
	Hold  string
	Lines []Line
}

// ReserveCart reserves every line, or fails and releases them all. Each key may
// appear once. An empty hold stands for a new one.
//
// The error joins those of the lines that failed. Once they have been sent, it goes
// on even if ctx has ended, for up to twice the Client's timeout; a hold that the releases
// miss expires by itself. After any error the hold's name is spent: try again under another.
//
// With a name it does not give up when ctx ends, and may go on for three times that timeout: if it succeeds
// and the cart is no longer wanted, release it. A repeat under the same name succeeds only if
// every line is still held, or one is found sold.
// One with another quantity fails with ErrConflict, and releases the cart unless a line is sold or all of them conflict.
// One that is refused and finds a line sold releases nothing, not even lines that it has added.
// Once CommitCart has begun, repeat only that: if the sold lines are out of reach, this releases the rest.
// Nor begin it while a call under that name is running, or has failed: each line goes to the sale or the release, whichever comes first.
func (c *Client) ReserveCart(ctx context.Context, hold string, ttl time.Duration, lines ...Line) (Cart, error) {
	cart := Cart{Hold: orNewID(hold), Lines: slices.Clone(lines)}
	seen := make(map[string]bool, len(lines))
	for _, l := range lines {
		if seen[l.Key] {
			return Cart{}, &Error{Op: "reserve", Key: l.Key, ID: cart.Hold, Err: ErrInvalid, detail: "the cart has two lines for this key; add them up"}
		}
		seen[l.Key] = true
	}
	named := hold != "" // so an earlier call may have used it
	if named {
		// Or another may be using it now. To give up would release lines from under that one's sale.
		var cancel context.CancelFunc
		ctx, cancel = outlast(ctx, c.timeout)
		defer cancel()
	}
	began := time.Now()
	errs := eachLine(ctx, cart, c.run, func(l Line) Op { return Reserve(l.Key, cart.Hold, l.Quantity, ttl) })
	err := errors.Join(errs...)
	// A line whose outcome is unknown may be held too, and a release stops it even if
	// it is still on its way. One that was refused is left alone: the hold may be another's.
	ours := Cart{Hold: cart.Hold}
	for i, l := range lines {
		if errs[i] == nil || errors.Is(errs[i], ErrUnknown) || errors.Is(errs[i], ErrStale) || named && errors.Is(errs[i], ErrTryAgain) {
			ours.Lines = append(ours.Lines, l)
		}
	}
	// But if some lines are to go, so are those that an earlier call made with other quantities, or half its cart would stay.
	changed := named && len(ours.Lines) > 0 && errors.Is(err, ErrConflict)
	for i, l := range lines {
		if changed && errors.Is(errs[i], ErrConflict) {
			ours.Lines = append(ours.Lines, l)
		}
	}
	ctx = context.WithoutCancel(ctx)
	if named || err == nil && since(began) >= ttl {
		// A repeat gets its first answer even if the hold has ended, and a line can lapse while another
		// is awaited. An extension tells, and this one adds nothing.
		ended := errors.Join(eachLine(ctx, ours, c.insist, func(l Line) Op { return Extend(l.Key, cart.Hold, time.Millisecond) })...)
		if sold := errors.Is(ended, ErrCommitted); sold && errors.Is(err, ErrRefused) {
			return Cart{}, err
		} else if sold {
			return cart, nil
		}
		err = cmp.Or(err, ended)
	}
	if err == nil {
		return cart, nil
	}
	if undoErr := c.ReleaseCart(ctx, ours); undoErr != nil {
		// Not wrapped: errors.Is should say why the cart failed.
		err = fmt.Errorf("%w\nsome lines may stay held until they expire: %v", err, undoErr)
	}
	return Cart{}, err
}

// outlast returns a context for commands that have a timeout whatever becomes of ctx. They have
// its deadline if that is later, but no more than another timeout once it has been cancelled.
func outlast(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	end, _ := ctx.Deadline()
	if time.Until(end) <= timeout {
		return context.WithoutCancel(ctx), func() {}
	}
	longer, cancel := context.WithDeadline(context.WithoutCancel(ctx), end)
	stop := context.AfterFunc(ctx, func() { time.AfterFunc(timeout, cancel) })
	return longer, func() { stop(); cancel() }
}

// CartGrace is how long the holds of a cart last, at least, once CommitCart has
// begun to sell it. A caller that crashes has that long to finish the sale.
const CartGrace = 5 * time.Minute

// ErrPartlySold is joined to the errors of a CommitCart that knows some lines
// to be sold, but not all. Those errors name the others.
var ErrPartlySold = errors.New("larch: some of the cart's lines are sold")

// CommitCart sells every line, or none if one has lapsed. It first extends every
// hold to CartGrace, and begins to sell only if all are live and nearly all of that
// is left. From then on it goes on even if ctx ends, for up to the Client's timeout.
//
// The error joins those of the lines that failed. If it matches ErrTryAgain,
// ErrUnknown or ErrClosed, or if the caller crashes, some lines may be sold and
// the rest held: call CommitCart again within CartGrace, and it finishes the
// sale. If it holds only refusals, such as ErrExpired, nothing was sold unless it
// also matches ErrPartlySold. The live lines then stay held, to be given up with
// ReleaseCart or sold as a smaller cart. A line that was sold longer ago than the
// id window has been forgotten, and fails with ErrNoHold.
func (c *Client) CommitCart(ctx context.Context, cart Cart) error {
	return c.commitCart(ctx, cart, CartGrace)
}

func (c *Client) commitCart(ctx context.Context, cart Cart, grace time.Duration) error {
	err := c.extendCart(ctx, cart, grace)
	// A line that is sold shows that an earlier call found them all live, and there is no way back.
	begun := errors.Is(err, ErrCommitted)
	if err != nil && !begun {
		return err
	}
	sold := eachLine(context.WithoutCancel(ctx), cart, c.insist, func(l Line) Op { return Commit(l.Key, cart.Hold) })
	err = errors.Join(sold...)
	if err != nil && (begun || slices.Contains(sold, nil)) {
		return errors.Join(ErrPartlySold, err)
	}
	return err
}

// extendCart succeeds only if every line has nearly all of the grace left. While
// one line is awaited the others use theirs up, so after a long wait it begins again.
func (c *Client) extendCart(ctx context.Context, cart Cart, grace time.Duration) error {
	const attempts = 3
	for range attempts {
		began := time.Now()
		err := errors.Join(eachLine(ctx, cart, c.run, func(l Line) Op { return Extend(l.Key, cart.Hold, grace) })...)
		if err != nil || since(began) < grace/10 {
			return err
		}
	}
	return fmt.Errorf("larch: extending the lines of %q took too long to be sure that they are live: %w", cart.Hold, ErrTryAgain)
}

// since goes by both clocks: the monotonic one stands still while a machine sleeps, and the wall clock can be set back.
func since(t time.Time) time.Duration { return max(time.Since(t), time.Since(t.Round(0))) }

// ReleaseCart gives up every line. It is safe to repeat.
func (c *Client) ReleaseCart(ctx context.Context, cart Cart) error {
	return errors.Join(eachLine(ctx, cart, c.insist, func(l Line) Op { return Release(l.Key, cart.Hold) })...)
}

// eachLine sends a command for each line. Those that finish a cart insist, or the load that has failed it would fail its releases too.
func eachLine(ctx context.Context, cart Cart, send func(context.Context, Op) (command.Result, error), op func(Line) Op) []error {
	errs := make([]error, len(cart.Lines))
	var running sync.WaitGroup
	for i, l := range cart.Lines {
		running.Go(func() { _, errs[i] = send(ctx, op(l)) })
	}
	running.Wait()
	return errs
}
