package main

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/larchkv/larch/client"
)

func init() {
	register(using, "cart", "Reserve and sell several products together, all or none.", &cartCmd{})
}

type cartCmd struct {
	Reserve cartReserveCmd `cmd:"" help:"Make a cart hold exactly these lines."`
	Source  cartSourceCmd  `cmd:"" help:"Make a cart hold these quantities, from the first of their keys that have them."`
	Extend  cartExtendCmd  `cmd:"" help:"Make an open cart last longer."`
	Commit  cartCommitCmd  `cmd:"" help:"Sell the whole cart; or just these lines, and release the rest."`
	Sell    cartSellCmd    `cmd:"" help:"Sell these lines, and keep the rest held under a higher version."`
	Release cartReleaseCmd `cmd:"" help:"Give a cart up."`
	Get     cartGetCmd     `cmd:"" help:"Show a cart's state and lines."`
	List    cartListCmd    `cmd:"" help:"List the open carts, in order of name."`
}

type cartArg struct {
	Cart string `arg:"" help:"Your name for the cart."`
}

// versionArgs name a version of a cart, and some lines.
type versionArgs struct {
	cartArg
	Version int64    `arg:"" help:"The cart's version, from 1. Each change takes a higher one."`
	Lines   []string `arg:"" optional:"" help:"A key and a quantity for each line."`
}

// doWithLines runs a command that has lines, given as pairs of a key and a number, and no result.
func (d dataFlags) doWithLines(
	ctx context.Context, pairs []string, done string, op func([]client.Line) client.Op,
) error {
	var lines []client.Line
	for pair := range slices.Chunk(pairs, 2) {
		if len(pair) == 1 {
			return fmt.Errorf("each line is a key and a number, but no number follows %s", legible(pair[0]))
		}
		quantity, err := strconv.ParseInt(pair[1], 10, 64)
		if err != nil {
			return fmt.Errorf("in line %d, %q is not a decimal number", len(lines)+1, pair[1])
		}
		lines = append(lines, client.Line{Key: pair[0], Quantity: quantity})
	}
	return d.do(ctx, op(lines), saying(done))
}

// saying shows a result that is only a word, such as "committed".
func saying(done string) func(client.Result) (fields, string) {
	return func(client.Result) (fields, string) { return fields{done: true}, done }
}

type cartReserveCmd struct {
	dataFlags
	versionArgs
	TTL time.Duration `help:"How long the cart lasts unless it is committed or released." default:"15m" name:"ttl"`
}

func (c *cartReserveCmd) Run(ctx context.Context) error {
	return c.doWithLines(ctx, c.Lines, "reserved", func(lines []client.Line) client.Op {
		return client.CartReserve(c.Cart, c.Version, c.TTL, lines...)
	})
}

type cartExtendCmd struct {
	dataFlags
	cartArg
	TTL time.Duration `help:"How long the cart is to last from now, at least." default:"15m" name:"ttl"`
}

func (c *cartExtendCmd) Run(ctx context.Context) error {
	return c.do(ctx, client.CartExtend(c.Cart, c.TTL), saying("extended"))
}

type cartCommitCmd struct {
	dataFlags
	versionArgs
}

func (c *cartCommitCmd) Run(ctx context.Context) error {
	return c.doWithLines(ctx, c.Lines, "committed", func(lines []client.Line) client.Op {
		return client.CartCommit(c.Cart, c.Version, lines...)
	})
}

type cartSellCmd struct {
	dataFlags
	versionArgs
}

func (c *cartSellCmd) Run(ctx context.Context) error {
	return c.doWithLines(ctx, c.Lines, "sold", func(lines []client.Line) client.Op {
		return client.CartSell(c.Cart, c.Version, lines...)
	})
}

type cartReleaseCmd struct {
	dataFlags
	cartArg
}

func (c *cartReleaseCmd) Run(ctx context.Context) error {
	return c.do(ctx, client.CartRelease(c.Cart), saying("released"))
}

type cartGetCmd struct {
	dataFlags
	cartArg
}

func (c *cartGetCmd) Run(ctx context.Context) error {
	return c.with(ctx, func(db *client.Client) error {
		cart, err := db.CartGet(ctx, c.Cart)
		if err != nil {
			return err
		} else if cart.State == client.CartUnknown {
			return fmt.Errorf("there is no cart %s, or it has been forgotten", legible(c.Cart))
		}
		lines, t := []fields{}, newTable("KEY", "QUANTITY")
		for _, l := range cart.Lines {
			lines = append(lines, lineFields(l))
			t.row(legible(l.Key), l.Quantity)
		}
		forPrograms := fields{
			"state": cart.State.String(), "version": cart.Version, "last_tried": cart.LastTried,
			"ms_left": cart.Left.Milliseconds(), "lines": lines,
		}
		return c.print(forPrograms, func() {
			const summary = "%v at version %d (last tried %d), with %v left\n"
			fmt.Fprintf(stdout, summary, cart.State, cart.Version, cart.LastTried, cart.Left)
			if len(lines) > 0 {
				t.flush()
			}
		})
	})
}

func lineFields(l client.Line) fields {
	return withBytes(fields{"qty": l.Quantity}, "key", []byte(l.Key))
}

type cartListCmd struct {
	dataFlags
	Start string `arg:"" optional:"" help:"The first name to list." empty:"word"`
	End   string `arg:"" optional:"" help:"The name to stop before. The default is no bound." empty:"word"`
	Limit int    `help:"List at most this many; 0 for all." default:"0"`
}

// Run prints carts as they arrive, so with --json each is an object on a line of its own.
func (c *cartListCmd) Run(ctx context.Context) error {
	return c.with(ctx, func(db *client.Client) error {
		for cart, err := range db.CartList(ctx, c.Start, c.End, c.Limit) {
			if err != nil {
				return err
			}
			f := withBytes(fields{"version": cart.Version, "ms_left": cart.Left.Milliseconds()}, "name", []byte(cart.Name))
			err := c.print(f, func() {
				fmt.Fprintf(stdout, "%s\tversion %d, with %v left\n", legible(cart.Name), cart.Version, cart.Left)
			})
			if err != nil {
				return err
			}
		}
		return nil
	})
}

type stockAdjustCmd struct {
	dataFlags
	Name  string   `arg:"" help:"Your name for this adjustment; repeating it changes nothing."`
	Lines []string `arg:"" help:"A key and a delta for each count to change."`
}

func (c *stockAdjustCmd) Run(ctx context.Context) error {
	return c.doWithLines(ctx, c.Lines, "adjusted", func(deltas []client.Line) client.Op {
		return client.StockAdjust(c.Name, deltas...)
	})
}
