package traffic

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/harness/check"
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
			item.Stock, item.N, item.M = true, row.Stock.OnHand, row.Stock.Held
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
			_, row := classify(err)
			codes[i] = byte(row.Code)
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
	case command.StockLoad:
		o.Result, err = d.load(ctx, c)
	default:
		var res client.Result
		res, err = d.Do(ctx, clientOp(o.Key, c))
		o.Result = command.Result{Found: res.Found, Value: string(res.Value), N: res.N}
		if c.Op == command.StockGet {
			o.Result.N, o.Result.Held = res.Stock.OnHand, res.Stock.Held
		}
	}
	o.Status = command.Done
	if err != nil {
		o.Status, o.Result = classify(err)
	}
}

func clientOp(key string, c *command.Command) client.Op {
	switch c.Op {
	case command.Get:
		return client.Get(key)
	case command.Exists:
		return client.Exists(key)
	case command.StockGet:
		return client.StockGet(key)
	case command.Set:
		conditions := [...]client.Condition{
			command.IfAbsent: client.IfAbsent(), command.IfPresent: client.IfPresent(), command.IfEqual: client.IfEqual([]byte(c.Expect)),
		}
		return client.SetIf(key, []byte(c.Value), conditions[c.If])
	case command.Del:
		return client.Delete(key)
	case command.Incr:
		return client.Increment(key, c.N)
	case command.StockAdd:
		return client.StockAdd(key, c.N, c.ID)
	case command.StockSet:
		if c.If == command.IfEqual {
			return client.StockSetIf(key, c.N, c.ID, c.M)
		}
		return client.StockSet(key, c.N, c.ID)
	case command.Reserve:
		return client.Reserve(key, c.ID, c.N, time.Duration(c.M)*time.Millisecond)
	case command.StockDel:
		return client.StockDelete(key, c.ID)
	case command.Extend:
		return client.Extend(key, c.ID, time.Duration(c.M)*time.Millisecond)
	case command.Commit:
		return client.Commit(key, c.ID)
	case command.Release:
		return client.Release(key, c.ID)
	}
	panic(fmt.Sprintf("operation %d is not the Go client's", c.Op))
}

var refusals = [...]error{
	command.Insufficient: client.ErrInsufficient,
	command.Mismatch:     client.ErrMismatch,
	command.Conflict:     client.ErrConflict,
	command.Expired:      client.ErrExpired,
	command.Released:     client.ErrReleased,
	command.Committed:    client.ErrCommitted,
	command.NoHold:       client.ErrNoHold,
	command.WrongType:    client.ErrWrongType,
	command.NotInteger:   client.ErrNotInteger,
	command.Overflow:     client.ErrOverflow,
}

// classify makes Invalid, which fails the run, of any error that the client does not document for an outage.
func classify(err error) (command.Status, command.Result) {
	switch {
	case errors.Is(err, client.ErrUnknown):
		return command.Unknown, command.Result{}
	case errors.Is(err, client.ErrTryAgain):
		return command.Unavailable, command.Result{}
	case errors.Is(err, client.ErrStale):
		return command.Stale, command.Result{}
	}
	for code, refusal := range refusals {
		if errors.Is(err, refusal) {
			return command.Done, command.Result{Code: command.Code(code)}
		}
	}
	return command.Invalid, command.Result{Value: err.Error()}
}
