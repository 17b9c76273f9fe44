package main

import (
	"context"
	"fmt"
	"time"

	"github.com/alecthomas/kong"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/base/command"
)

func init() { register(using, "stock", "Count, reserve and sell stock.", &stockCmd{}) }

type stockCmd struct {
	Get     stockGetCmd     `cmd:"" help:"Show how many are on hand, and how many of them are held."`
	Mget    stockMgetCmd    `cmd:"" help:"Show the counts of several keys."`
	Status  stockStatusCmd  `cmd:"" help:"Show what has become of an id or a hold."`
	Adjust  stockAdjustCmd  `cmd:"" help:"Change several counts, all or none, as for a transfer."`
	Add     stockAddCmd     `cmd:"" help:"Change the count on hand."`
	Set     stockSetCmd     `cmd:"" help:"Record a stock-take."`
	Del     stockDelCmd     `cmd:"" help:"Remove a stock record of which nothing is held."`
	Reserve stockReserveCmd `cmd:"" help:"Hold stock for a time."`
	Extend  stockExtendCmd  `cmd:"" help:"Make a live hold last longer."`
	Commit  stockCommitCmd  `cmd:"" help:"Turn a hold into a sale."`
	Release stockReleaseCmd `cmd:"" help:"Give a hold up."`
	Holds   stockHoldsCmd   `cmd:"" help:"List a key's live holds."`
	History stockHistoryCmd `cmd:"" help:"List the recent changes of a count, and what made each."`
}

type keyArg struct {
	Key string `arg:"" help:"The key."`
}

type holdArg struct {
	Hold givenName `arg:"" help:"Your name for the hold; repeating a command with it changes nothing."`
}

type idArg struct {
	ID *givenName `arg:"" optional:"" help:"Your id for this change; repeating it changes nothing. The default is a new one."`
}

// id returns the id as the Go client takes it, to which an empty one stands for a new one.
func (a idArg) id() string {
	if a.ID == nil {
		return ""
	}
	return string(*a.ID)
}

// givenName is an id or a hold that stands on the command line.
type givenName string

// Decode refuses what every interface refuses. The Go client would take an empty name, as from a variable that
// is not set, for one that was left out, and each repeat of the command would then count.
func (n *givenName) Decode(ctx *kong.DecodeContext) error {
	token, err := ctx.Scan.PopValue("name")
	if err != nil {
		return err
	}
	*n = givenName(fmt.Sprint(token.Value))
	return command.ValidateID(string(*n))
}

type stockGetCmd struct {
	dataFlags
	keyArg
}

func (c *stockGetCmd) Run(ctx context.Context) error {
	return c.do(ctx, client.StockGet(c.Key), func(r client.Result) (fields, string) {
		return withStock(fields{}, r.Stock), describeStock(r.Stock)
	})
}

func describeStock(s client.Stock) string {
	text := fmt.Sprintf("%d on hand, %d held, %d available", s.OnHand, s.Held, s.Available())
	if s.Shortfall > 0 {
		text += fmt.Sprintf(", %d short", s.Shortfall)
	}
	return text
}

func withStock(f fields, s client.Stock) fields {
	f["on_hand"], f["held"] = s.OnHand, s.Held
	if s.Shortfall > 0 {
		f["shortfall"] = s.Shortfall
	}
	return f
}

type stockMgetCmd struct {
	dataFlags
	Keys []string `arg:"" help:"The keys."`
}

func (c *stockMgetCmd) Run(ctx context.Context) error {
	return c.with(ctx, func(db *client.Client) error {
		stocks, err := db.StockGetMany(ctx, c.Keys...)
		if err != nil {
			return err
		}
		rows, t := []fields{}, newTable("KEY", "ON HAND", "HELD", "AVAILABLE", "SHORT")
		for i, s := range stocks {
			rows = append(rows, withBytes(withStock(fields{}, s), "key", []byte(c.Keys[i])))
			t.row(legible(c.Keys[i]), s.OnHand, s.Held, s.Available(), s.Shortfall)
		}
		return c.print(rows, t.flush)
	})
}

type stockStatusCmd struct {
	dataFlags
	keyArg
	Name string `arg:"" help:"The id or the hold."`
}

func (c *stockStatusCmd) Run(ctx context.Context) error {
	return c.do(ctx, client.StockStatus(c.Key, c.Name), func(r client.Result) (fields, string) {
		if r.Status == client.StatusUnknown {
			return fields{"status": nil}, "unknown: it has not arrived, or has been forgotten. " +
				"For a cart or a transfer, ask larch cart get"
		}
		return fields{"status": r.Status.String()}, r.Status.String()
	})
}

// forceFlag is off by default since it lets a count fall below what is held. Turn it on for a till or a stock-take.
// It has its own variable, so that no other --force turns it on. See journal/shortfall.md.
type forceFlag struct {
	Force bool `help:"It has already happened, so record it even if holds are left short." env:"LARCH_STOCK_FORCE"`
}

func (f forceFlag) applyTo(op client.Op) client.Op {
	if f.Force {
		return op.Force()
	}
	return op
}

type stockAddCmd struct {
	dataFlags
	keyArg
	Delta int64 `arg:"" help:"How many to add; negative to take away."`
	idArg
	forceFlag
}

func (c *stockAddCmd) Run(ctx context.Context) error {
	op := c.applyTo(client.StockAdd(c.Key, c.Delta, c.id()))
	return c.do(ctx, op, func(r client.Result) (fields, string) {
		return withBytes(fields{"on_hand": r.N}, "id", []byte(op.ID())), fmt.Sprintf("%d on hand", r.N)
	})
}

type stockSetCmd struct {
	dataFlags
	keyArg
	Count int64 `arg:"" help:"How many are on hand."`
	idArg
	forceFlag
	IfEq *int64 `help:"Only if the count on hand, less the shortfall, is this. Write a negative one as --if-eq=-2." placeholder:"N"`
}

func (c *stockSetCmd) Run(ctx context.Context) error {
	op := client.StockSet(c.Key, c.Count, c.id())
	if c.IfEq != nil {
		op = client.StockSetIf(c.Key, c.Count, c.id(), *c.IfEq)
	}
	return c.do(ctx, c.applyTo(op), func(client.Result) (fields, string) {
		if c.Force { // more than the count stay on hand if more are held
			return withBytes(fields{"count": c.Count}, "id", []byte(op.ID())), fmt.Sprintf("counted %d", c.Count)
		}
		return withBytes(fields{"on_hand": c.Count}, "id", []byte(op.ID())), fmt.Sprintf("%d on hand", c.Count)
	})
}

type stockDelCmd struct {
	dataFlags
	keyArg
	idArg
}

func (c *stockDelCmd) Run(ctx context.Context) error {
	op := client.StockDelete(c.Key, c.id())
	return c.do(ctx, op, func(client.Result) (fields, string) {
		return withBytes(fields{"deleted": true}, "id", []byte(op.ID())), "deleted"
	})
}

type stockReserveCmd struct {
	dataFlags
	keyArg
	holdArg
	Quantity int64         `arg:"" help:"How many to hold."`
	TTL      time.Duration `help:"How long the hold lasts unless it is committed or released." default:"15m" name:"ttl"`
}

func (c *stockReserveCmd) Run(ctx context.Context) error {
	op := client.Reserve(c.Key, string(c.Hold), c.Quantity, c.TTL)
	return c.do(ctx, op, func(r client.Result) (fields, string) {
		return withBytes(fields{"available": r.N}, "hold", []byte(op.ID())),
			fmt.Sprintf("reserved %d as %s; %d available", c.Quantity, legible(op.ID()), r.N)
	})
}

type stockExtendCmd struct {
	dataFlags
	keyArg
	Hold string        `arg:"" help:"Your name for the hold."`
	TTL  time.Duration `help:"How long the hold is to last from now, at least." default:"15m" name:"ttl"`
}

func (c *stockExtendCmd) Run(ctx context.Context) error {
	return c.do(ctx, client.Extend(c.Key, c.Hold, c.TTL), func(client.Result) (fields, string) {
		return fields{"extended": true}, fmt.Sprintf("held for at least %v more", c.TTL)
	})
}

type stockCommitCmd struct {
	dataFlags
	keyArg
	holdArg
}

func (c *stockCommitCmd) Run(ctx context.Context) error {
	return c.do(ctx, client.Commit(c.Key, string(c.Hold)), saying("committed"))
}

type stockReleaseCmd struct {
	dataFlags
	keyArg
	holdArg
}

func (c *stockReleaseCmd) Run(ctx context.Context) error {
	return c.do(ctx, client.Release(c.Key, string(c.Hold)), saying("released"))
}

type stockHoldsCmd struct {
	dataFlags
	keyArg
	After string `help:"List only the holds whose names come after this." placeholder:"HOLD" empty:"word"`
	Limit int    `help:"List at most this many; 0 for all." default:"0"`
}

func (c *stockHoldsCmd) Run(ctx context.Context) error {
	return c.with(ctx, func(db *client.Client) error {
		holds, t := []fields{}, newTable("HOLD", "QUANTITY", "LEFT")
		for h, err := range db.Holds(ctx, c.Key, c.After, c.Limit) {
			if err != nil {
				return err
			}
			holds = append(holds, withBytes(fields{"qty": h.Quantity, "ms_left": h.Left.Milliseconds()}, "hold", []byte(h.Hold)))
			left := h.Left.String()
			if h.Left < 0 {
				left = "as its cart"
			}
			t.row(legible(h.Hold), h.Quantity, left)
		}
		return c.print(holds, t.flush)
	})
}
