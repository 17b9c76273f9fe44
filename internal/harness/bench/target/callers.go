package target

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/harness/bench"
	"github.com/larchkv/larch/internal/harness/translate"
)

// Callers drives a cluster as a fleet of services would: each command is a
// goroutine that makes a blocking call, with a deadline, on any of many clients.
type Callers struct {
	blocking
	clients Client

	lookOnce sync.Once
	hadKeys  bool // before the first block was loaded; if not, the catalogue needs no events
}

// DialCallers opens so many clients, for callers who give each attempt that long.
func DialCallers(ctx context.Context, dial Dialer, clients int, deadline time.Duration) (*Callers, error) {
	return DialEachCaller(ctx, func(int) Dialer { return dial }, clients, deadline)
}

// DialEachCaller is DialCallers for clients that differ, as in where they are.
func DialEachCaller(
	ctx context.Context, dialer func(client int) Dialer, clients int, deadline time.Duration,
) (*Callers, error) {
	all, err := dialMany(ctx, dialer, clients)
	if err != nil {
		return nil, err
	}
	t := &Callers{clients: all}
	t.blocking = blocking{connections: clients, deadline: deadline, call: t.call}
	return t, nil
}

// Close ends the calls that are under way.
func (t *Callers) Close() {
	t.clients.Close()
	t.stop()
}

func (t *Callers) call(ctx context.Context, client int, j job) {
	res, err := t.clients[client].Do(ctx, translate.Op(j.key, &j.call.Commands[0]))
	j.prefetch() // it has left the cache meanwhile
	finish(j.call, &res, err)
}

// Bulk implements bench.Costly.
func (t *Callers) Bulk() bench.Target { return t.clients }

// LoadBlock implements bench.Loader. A block that crosses the end of a range takes several loads.
func (t *Callers) LoadBlock(ctx context.Context, rows []client.Count) error {
	t.lookOnce.Do(func() {
		for range t.clients[0].Scan(ctx, "", "", 1) { // a row or an error
			t.hadKeys = true
		}
	})
	for len(rows) > 0 {
		op := client.StockLoad(rows, "")
		if !t.hadKeys {
			op = op.FirstLoad()
		}
		res, err := t.load(ctx, op)
		if err != nil {
			return err
		}
		for i := range int(res.N) {
			if err := res.Refusal(i); err != nil {
				return fmt.Errorf("%s: %w", rows[i].Key, err)
			}
		}
		rows = rows[res.N:]
	}
	return nil
}

// load may outlast the id window, since nothing else writes meanwhile and a second time does no harm.
func (t *Callers) load(ctx context.Context, op client.Op) (client.Result, error) {
	const pause, limit = 50 * time.Millisecond, 5 * time.Minute
	const spread = 4 // clients, so that no one connection limits the load
	c := t.clients[rand.IntN(min(spread, len(t.clients)))]
	for began := time.Now(); ; time.Sleep(pause) {
		res, err := c.Do(ctx, op)
		passing := errors.Is(err, client.ErrTryAgain) || errors.Is(err, client.ErrUnknown) || errors.Is(err, client.ErrStale)
		if !passing || ctx.Err() != nil || time.Since(began) > limit {
			return res, err
		}
	}
}
