package fault

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/harness/bench"
)

// This file has the events that are made of traffic.

const (
	saleTimes = 10
	// overloadTimes is twice the held rate, for a trial at 60% of that.
	overloadTimes = 2 / 0.6

	defaultCrowdCarts = 100_000
	// A crowd's carts have crowdLines lines each, among crowdProducts products of their store.
	crowdLines, crowdProducts = 3, 48
	crowdCallers              = 256
	// crowdPause comes between a crowd's attempts, and between two looks at its stock.
	crowdPause = 50 * time.Millisecond
)

func (in *Injector) sale(_ context.Context, plan *bench.Plan) error {
	plan.Surge = bench.Surge{SaleTimes: saleTimes, For: in.cfg.For}
	plan.Script = in.announceSurge("one store is ten times as busy", "the sale is over")
	return nil
}

func (in *Injector) overload(_ context.Context, plan *bench.Plan) error {
	plan.Surge = bench.Surge{Rate: cmp.Or(in.cfg.OverloadRate, overloadTimes*plan.Rate), For: in.cfg.For}
	plan.Script = in.announceSurge(bench.Grouped(plan.Surge.Rate)+" a second are offered", "the usual load")
	return nil
}

func (in *Injector) announceSurge(during, after string) bench.Script {
	return func(ctx context.Context, stages *bench.Stages) error {
		stages.Begin(ctx, 0, during)
		stages.Begin(ctx, in.cfg.For, after)
		return nil
	}
}

// crowd reserves many carts that all fall due when the fault ends, and times how long their stock then stays held.
func (in *Injector) crowd(_ context.Context, plan *bench.Plan) error {
	carts := cmp.Or(in.cfg.Size, defaultCrowdCarts)
	plan.Script = func(ctx context.Context, stages *bench.Stages) error {
		due := time.Now().Add(in.cfg.For)
		stages.Begin(ctx, 0, bench.Grouped(carts)+" carts are reserved")
		shop, err := in.access.Dial(ctx)
		if err != nil {
			return err
		}
		defer shop.Close()
		c := newCrowd(shop, in.cfg.Catalogue)
		reserving, cancel := context.WithDeadline(ctx, due)
		defer cancel()
		if err := c.reserve(reserving, carts, due); err != nil {
			return fmt.Errorf("the crowd was not reserved within --fault-for: %w", err)
		}
		stages.Ready()
		if !stages.Begin(ctx, in.cfg.For, "they fall due") {
			return nil
		}
		return noteEnd(ctx, stages, c.awaitFree)
	}
	return nil
}

// crowd has products of its own in each of the catalogue's stores, so the trial's ledger knows nothing of it.
type crowd struct {
	shop     *client.Client
	prefixes []string // one for each store
	keys     []string // crowdProducts for each store
}

func newCrowd(shop *client.Client, catalogue bench.Catalogue) *crowd {
	c, name := &crowd{shop: shop}, "crowd/"+client.NewID()+"/"
	for store := range max(1, catalogue.Stores) {
		prefix := catalogue.StorePrefix(store) + name
		c.prefixes = append(c.prefixes, prefix)
		for product := range crowdProducts {
			c.keys = append(c.keys, fmt.Sprintf("%sproduct/%02d", prefix, product))
		}
	}
	return c
}

func (c *crowd) reserve(ctx context.Context, carts int, due time.Time) error {
	stock := func(i int) client.Op { return client.StockSet(c.keys[i], int64(carts), "stock") }
	if err := c.doAll(ctx, len(c.keys), stock); err != nil {
		return err
	}
	return c.doAll(ctx, carts, func(i int) client.Op {
		store, first := i%len(c.prefixes), i/len(c.prefixes)*crowdLines%crowdProducts
		var lines []client.Line
		for _, key := range c.keys[store*crowdProducts+first:][:crowdLines] {
			lines = append(lines, client.Line{Key: key, Quantity: 1})
		}
		return client.CartReserve(fmt.Sprint(c.prefixes[store], "cart/", i), 1, max(time.Until(due), time.Millisecond), lines...)
	})
}

// doAll has so many commands answered, and repeats those that get no answer.
func (c *crowd) doAll(ctx context.Context, count int, command func(i int) client.Op) error {
	callers, ctx := errgroup.WithContext(ctx)
	for caller := range crowdCallers {
		callers.Go(func() error {
			for i := caller; i < count; i += crowdCallers {
				op := command(i)
				_, err := c.shop.Do(ctx, op)
				for ; mayPass(err) && ctx.Err() == nil; _, err = c.shop.Do(ctx, op) {
					time.Sleep(crowdPause)
				}
				if err != nil {
					return err
				}
			}
			return nil
		})
	}
	return callers.Wait()
}

func mayPass(err error) bool {
	return errors.Is(err, client.ErrTryAgain) || errors.Is(err, client.ErrUnknown)
}

func (c *crowd) awaitFree(ctx context.Context) error {
	for ; ctx.Err() == nil; time.Sleep(crowdPause) {
		stock, err := c.shop.StockGetMany(ctx, c.keys...)
		if mayPass(err) {
			continue
		}
		if err != nil || !slices.ContainsFunc(stock, func(s client.Stock) bool { return s.Held > 0 }) {
			return err
		}
	}
	return ctx.Err()
}
