package target

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/harness/bench"
)

// Client drives a cluster through the public Go client, as an application would.
type Client []single

type single struct{ *client.Client }

// Dial connects to a cluster. It opens a client for each lane, because a client
// has one lock, and passing that between cores would be the generator's main cost.
func Dial(ctx context.Context, addrs []string) (Client, error) {
	return DialWith(ctx, func(ctx context.Context, options ...client.Option) (*client.Client, error) {
		return client.Dial(ctx, addrs, options...)
	})
}

// DialWith is Dial for a caller that has options of its own, such as credentials.
func DialWith(ctx context.Context, dial Dialer) (Client, error) {
	return dialMany(ctx, dial, bench.DefaultLanes())
}

// Dialer opens one client.
type Dialer func(context.Context, ...client.Option) (*client.Client, error)

func dialMany(ctx context.Context, dial Dialer, clients int) (Client, error) {
	const unlimited = 1 << 30 // the generator bounds what is in flight
	var t Client
	for range clients {
		c, err := dial(ctx, client.WithMaxPending(unlimited))
		if err != nil {
			t.Close()
			return nil, err
		}
		t = append(t, single{c})
	}
	return t, nil
}

// Close ends the calls that are under way.
func (t Client) Close() {
	for _, c := range t {
		c.Close()
	}
}

// Submit implements bench.Target.
func (t Client) Submit(calls []*command.Call) { t[0].Submit(calls) }

// Lane implements bench.Laned.
func (t Client) Lane(i int) bench.Target { return t[i%len(t)] }

func (c single) Submit(calls []*command.Call) {
	var ops [128]client.Op
	for batch := range slices.Chunk(slices.Clone(calls), len(ops)) {
		for i, call := range batch {
			ops[i] = opOf(call)
		}
		c.GoAll(ops[:len(batch)], func(i int, res client.Result, err error) { finish(batch[i], &res, err) })
	}
}

func opOf(call *command.Call) client.Op {
	switch c := &call.Commands[0]; c.Op {
	case command.StockAdd:
		return client.StockAdd(call.Key, c.N, c.ID)
	case command.StockSet:
		return client.StockSet(call.Key, c.N, c.ID)
	case command.Reserve:
		return client.Reserve(call.Key, c.ID, c.N, time.Duration(c.M)*time.Millisecond)
	case command.Commit:
		return client.Commit(call.Key, c.ID)
	case command.Release:
		return client.Release(call.Key, c.ID)
	case command.Extend:
		return client.Extend(call.Key, c.ID, time.Duration(c.M)*time.Millisecond)
	default:
		return client.StockGet(call.Key)
	}
}

var (
	refusals = map[error]command.Code{
		client.ErrInsufficient: command.Insufficient, client.ErrMismatch: command.Mismatch,
		client.ErrConflict: command.Conflict, client.ErrExpired: command.Expired,
		client.ErrReleased: command.Released, client.ErrCommitted: command.Committed,
		client.ErrNoHold: command.NoHold, client.ErrWrongType: command.WrongType,
		client.ErrOverflow: command.Overflow,
	}
	failures = map[error]command.Status{
		client.ErrTryAgain: command.Unavailable, client.ErrUnknown: command.Unknown, client.ErrStale: command.Stale,
		client.ErrUnauthenticated: command.Unauthenticated, client.ErrForbidden: command.Forbidden,
	}
)

func finish(call *command.Call, res *client.Result, err error) {
	if err == nil {
		if call.Commands[0].Op == command.StockGet {
			res.N = res.Stock.OnHand
		}
		Answer(call, command.Result{N: res.N, Held: res.Stock.Held})
		return
	}
	kind := err
	if e, ok := errors.AsType[*client.Error](err); ok {
		kind = e.Err
	}
	if code, ok := refusals[kind]; ok {
		Answer(call, command.Result{Code: code})
		return
	}
	status, ok := failures[kind]
	if !ok {
		status = command.Invalid
	}
	if status != command.Unavailable { // those come in floods, and words for each would slow the generator
		call.Reason = err.Error()
	}
	call.Finish(status)
}
