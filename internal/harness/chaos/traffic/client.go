package traffic

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/harness/check"
	"github.com/larchkv/larch/internal/harness/translate"
)

// goAPI is the Go client, used as any program would. An attempt includes the client's own retries.
type goAPI struct{ *client.Client }

func (goAPI) pipelines() bool { return false }
func (goAPI) close()          {}

func (d goAPI) send(ctx context.Context, ops []check.Op, answered func(*check.Op)) {
	for i := range ops {
		d.do(ctx, &ops[i])
		answered(&ops[i])
	}
}

func (d goAPI) getMany(ctx context.Context, ops []check.Op) {
	var gets sync.WaitGroup
	for i := range ops {
		gets.Go(func() { d.do(ctx, &ops[i]) })
	}
	gets.Wait()
}

// Once runs a command through the Go client, outside any history.
func Once(ctx context.Context, c *client.Client, key string, cmd command.Command) check.Op {
	ctx, cancel := context.WithTimeout(ctx, longTimeout)
	defer cancel()
	o := check.Op{Key: key, Command: cmd}
	goAPI{c}.do(ctx, &o)
	return o
}

// Scan returns the rows from start up to end, and all of them if limit is zero.
func Scan(ctx context.Context, c *client.Client, start, end string, limit int) (rows []command.Item, err error) {
	for row, err := range c.Scan(ctx, start, end, limit) {
		if err != nil {
			return nil, err
		}
		item := command.Item{Key: row.Key, Value: string(row.Value)}
		if row.Stock != nil {
			item.Stock, item.N, item.M, item.Shortfall = true, row.Stock.OnHand, row.Stock.Held, row.Stock.Shortfall
		}
		rows = append(rows, item)
	}
	return rows, nil
}

func (d goAPI) holds(ctx context.Context, key string, limit int) (rows []command.Item, err error) {
	for hold, err := range d.Holds(ctx, key, "", limit) {
		if err != nil {
			return nil, err
		}
		rows = append(rows, command.Item{Key: hold.Hold, N: hold.Quantity, M: hold.Left.Milliseconds()})
	}
	return rows, nil
}

func (d goAPI) openCarts(ctx context.Context, start, end string, limit int) (carts []command.Item, err error) {
	for cart, err := range d.CartList(ctx, start, end, limit) {
		if err != nil {
			return nil, err
		}
		carts = append(carts, command.Item{Key: cart.Name, N: cart.Version, M: cart.Left.Milliseconds()})
	}
	return carts, nil
}

func (d goAPI) load(ctx context.Context, c *command.Command) (command.Result, error) {
	var counts []client.Count
	for key, count := range c.LoadRows() {
		counts = append(counts, client.Count{Key: key, OnHand: count})
	}
	res, err := d.Do(ctx, client.StockLoad(counts, c.ID))
	if err != nil && !errors.Is(err, client.ErrConflict) {
		return command.Result{}, err
	} else if res.N < 1 || res.N > int64(len(counts)) { // its id is new, so it cannot conflict
		return command.Result{}, fmt.Errorf("a load took %d of %d rows: %v", res.N, len(counts), err)
	}
	codes := make([]byte, res.N)
	for i := range codes {
		if err := res.Refusal(i); err != nil {
			_, code := translate.ClientError(err)
			codes[i] = byte(code)
		}
	}
	return command.Result{N: res.N, Value: string(codes)}, nil
}

func (d goAPI) do(ctx context.Context, o *check.Op) {
	var err error
	switch c := &o.Command; c.Op {
	case command.Scan:
		o.Result.Items, err = Scan(ctx, d.Client, o.Key, c.End, int(c.N))
	case command.Holds:
		o.Result.Items, err = d.holds(ctx, o.Key, int(c.N))
	case command.CartScan:
		o.Result.Items, err = d.openCarts(ctx, o.Key, c.End, int(c.N))
	case command.StockLoad:
		o.Result, err = d.load(ctx, c)
	default:
		var res client.Result
		res, err = d.Do(ctx, translate.Op(o.Key, c))
		o.Result = command.Result{Found: res.Found, Value: string(res.Value), N: res.N}
		if c.Op == command.StockGet {
			o.Result.N, o.Result.Held, o.Result.Shortfall = res.Stock.OnHand, res.Stock.Held, res.Stock.Shortfall
		} else if c.Op == command.StockStatus {
			o.Result.N = int64(res.Status)
		} else if c.Op == command.CartSource {
			o.Result = allocationResult(res.Allocation())
		} else if res.Cart != nil {
			o.Result = cartResult(res.Cart)
		}
	}
	o.Status = command.Done
	if err != nil {
		status, code := translate.ClientError(err)
		setError(o, status, code, err.Error())
	}
}

// setError records an error in place of an answer. The text is kept if it is going to fail the run.
func setError(o *check.Op, status command.Status, code command.Code, text string) {
	o.Status, o.Result = status, translate.Refusal(&o.Command, code, text)
	if status != command.Done && status != command.Unknown && status != command.Stale && !status.Retryable() {
		o.Result.Value = text
	}
}
