package chaos

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/harness/chaos/traffic"
	"github.com/larchkv/larch/internal/harness/check"
)

// feedReader follows the feed of the keys with a prefix, through a round's faults.
type feedReader struct {
	*run
	prefix string
	stop   func()

	mu     sync.Mutex
	counts check.Feed
}

// followFeed must be called before the first write to the prefix.
func (r *run) followFeed(ctx context.Context, prefix string) *feedReader {
	ctx, cancel := context.WithCancel(ctx)
	var reading sync.WaitGroup
	f := &feedReader{run: r, prefix: prefix, stop: func() { cancel(); reading.Wait() }}
	cursor, err := r.clients[0].FeedStart(ctx, prefix, traffic.End(prefix))
	f.counts.FromEmpty = err == nil
	reading.Go(func() {
		for ctx.Err() == nil {
			if cursor, err = f.read(ctx, cursor); err != nil {
				sleep(ctx, 100*time.Millisecond)
			}
		}
	})
	return f
}

// read takes the next events, or starts the feed if there is no cursor. A full disk or a flood can cost it its cursor.
func (f *feedReader) read(ctx context.Context, cursor string) (next string, err error) {
	if cursor == "" {
		return f.clients[0].FeedStart(ctx, f.prefix, traffic.End(f.prefix))
	}
	next, events, err := f.clients[0].FeedRead(ctx, cursor, 0, time.Second)
	f.mu.Lock()
	defer f.mu.Unlock()
	if errors.Is(err, client.ErrTrimmed) {
		f.counts = check.Feed{}
		f.ledger.count(func(c *Counts) { c.FeedsTrimmed++ })
		return "", err
	}
	for _, e := range events {
		f.ledger.judge(check.FeedWhole, f.counts.Take(command.Event{
			Key: e.Key, Time: command.LogicalTime(e.Time), ID: e.ID,
			OnHandDelta: e.OnHandDelta, HeldDelta: e.HeldDelta, ShortfallDelta: e.ShortfallDelta,
			OnHand: e.OnHand, Held: e.Held, Shortfall: e.Shortfall,
		}))
	}
	return next, err
}

// judge requires the events to come to add up to the counts, on a healthy cluster whose callers have left.
// Holds may still be expiring, so it compares them until they agree.
func (f *feedReader) judge(ctx context.Context) {
	err := f.compare(ctx)
	for end := time.Now().Add(rebuildTimeout); err != nil && time.Now().Before(end) && sleep(ctx, 300*time.Millisecond); {
		err = f.compare(ctx)
	}
	if ctx.Err() == nil {
		f.ledger.judge(check.FeedWhole, err)
	}
}

func (f *feedReader) compare(ctx context.Context) error {
	var rows []command.Item
	for row, err := range f.clients[0].Scan(ctx, f.prefix, traffic.End(f.prefix), 0) {
		if err != nil {
			return fmt.Errorf("scanning the keys of a feed: %w", err)
		}
		if s := row.Stock; s != nil {
			rows = append(rows, command.Item{Key: row.Key, Stock: true, N: s.OnHand, M: s.Held, Shortfall: s.Shortfall})
		}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.counts.AddsUpTo(rows)
}
