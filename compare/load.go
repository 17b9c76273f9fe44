package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync"
	"time"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/harness/bench"
)

// load fills a system's catalogue, and lets it come to rest.
func (s *site) load(ctx context.Context, b *bench.Bench, to bench.Target) error {
	if err := os.Remove(s.Ledger); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	began := time.Now()
	if err := b.Load(ctx); err != nil {
		return err
	}
	if postgres, ok := to.(*postgresCluster); ok {
		if err := postgres.finishLoading(ctx); err != nil {
			return err
		}
	}
	fmt.Printf("loading took %.0f s\n", time.Since(began).Seconds())
	return s.settle(ctx)
}

// loadBySets loads a target that has nothing quicker than a stock-take of each key.
func loadBySets(to bench.Target, rows []client.Count) error {
	var answered sync.WaitGroup
	answered.Add(len(rows))
	calls := make([]*command.Call, len(rows))
	for i, row := range rows {
		calls[i] = &command.Call{
			Request: command.Request{Key: row.Key, Commands: []command.Command{{Op: command.StockSet, N: row.OnHand}}},
			Caller:  command.CallerFunc(func(*command.Call) { answered.Done() }),
		}
	}
	to.Submit(calls)
	answered.Wait()
	for _, c := range calls {
		if c.Status != command.Done {
			return fmt.Errorf("no answer for %s: %v %s", c.Key, c.Status, c.Reason)
		}
	}
	return nil
}
