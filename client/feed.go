package client

import (
	"cmp"
	"context"
	"iter"
	"strings"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/routing/router"
)

// Event is one change of a stock record.
type Event struct {
	Key string
	// Time is a logical time, which orders the events of a key. Together the two identify an event.
	Time int64
	// Wall is what the wall clock of the range's leader read. It is only a label, and may go back.
	Wall time.Time
	// Kind is add, set, del, import, reserve, commit, release, expire or adjust.
	Kind string
	// ID is the command's id or hold, or the name of a cart or an adjustment. The expiry of single holds has none.
	ID string

	OnHandDelta, HeldDelta, ShortfallDelta int64
	// Stock has the counts after the change.
	Stock
}

func eventOf(it command.Item) Event {
	e := it.Event()
	return Event{
		Key: strings.Clone(e.Key), Time: int64(e.Time), Wall: time.UnixMilli(e.WallMillis),
		Kind: e.Kind.String(), ID: strings.Clone(e.ID),
		OnHandDelta: e.OnHandDelta, HeldDelta: e.HeldDelta, ShortfallDelta: e.ShortfallDelta,
		Stock: Stock{OnHand: e.OnHand, Held: e.Held, Shortfall: e.Shortfall},
	}
}

// StockHistory yields the events of a key that are later than a Time and are still kept, oldest first.
// Pages, limit and errors are as for Scan.
func (c *Client) StockHistory(ctx context.Context, key string, after int64, limit int) iter.Seq2[Event, error] {
	return list(ctx, c, Op{key, command.HistoryAfter(command.LogicalTime(after), 0)}, limit, eventOf)
}

// FeedStart returns a cursor for the events of the keys from start up to, but not including, end. An empty end means
// no bound. Each change is either shown by any read that begins after FeedStart has returned, or given by the cursor.
// A few are both. The cluster keeps nothing for a cursor, and any of its clients can read from one.
func (c *Client) FeedStart(ctx context.Context, start, end string) (cursor string, err error) {
	unstarted := command.Cursor{Span: keyspace.Span{Start: start, End: end}}
	_, next, err := c.readFeed(ctx, unstarted, command.FeedFilter{}, 0, 0)
	if err != nil {
		return "", err
	}
	return next.String(), nil
}

// FeedRead returns up to limit events that follow a cursor, or up to 1,000 if limit is zero, and the cursor that follows
// those. Each key's events come once and in order, within about two seconds of their changes. If there are none yet,
// it waits for up to wait. With an error it returns the cursor that it was given.
//
// After ErrTrimmed some events are gone for good: call FeedStart, and then read the counts afresh.
func (c *Client) FeedRead(
	ctx context.Context, cursor string, limit int, wait time.Duration,
) (next string, events []Event, err error) {
	return c.readEvents(ctx, cursor, command.FeedFilter{}, limit, wait)
}

// FeedCrossings is a FeedRead of only those events that take OnHand - Held from above level to at most level, or back.
// So a level of 0 gives "sold out" and "back in stock". The cursor moves past the other events: keep the one that is
// returned, even if there are none.
func (c *Client) FeedCrossings(
	ctx context.Context, cursor string, level int64, limit int, wait time.Duration,
) (next string, events []Event, err error) {
	filter, err := command.Crosses(level)
	if err != nil {
		return cursor, nil, invalidFeedRead(err)
	}
	return c.readEvents(ctx, cursor, filter, limit, wait)
}

func invalidFeedRead(problem error) error {
	return &Error{Op: opNames[command.FeedSweep], Err: ErrInvalid, detail: problem.Error()}
}

func (c *Client) readEvents(
	ctx context.Context, cursor string, filter command.FeedFilter, limit int, wait time.Duration,
) (next string, events []Event, err error) {
	from, err := command.ParseCursor(cursor)
	if err != nil {
		return cursor, nil, invalidFeedRead(err)
	}
	res, to, err := c.readFeed(ctx, from, filter, limit, wait)
	if err != nil {
		return cursor, nil, err
	}
	for _, it := range res.Items {
		events = append(events, eventOf(it))
	}
	return to.String(), events, nil
}

// firstSweepBytes is the reply size limit with which a sweep of one range is first tried.
const firstSweepBytes = 4 << 10

func (c *Client) readFeed(
	ctx context.Context, from command.Cursor, filter command.FeedFilter, limit int, wait time.Duration,
) (command.Result, command.Cursor, error) {
	return router.AwaitEvents(from, wait, ctx.Done(), func(cursor command.Cursor) (command.Result, error) {
		call := &command.Call{Request: cursor.FeedRequest(int64(cmp.Or(limit, command.DefaultFeedLimit)), filter)}
		timeout, deadline := c.timeFor(ctx)
		if call.Deadline = deadline; deadline == 0 { // a context's time is for the wait, and too long for one page
			call.Timeout = timeout
		}
		// A node claims memory for all that a page may bring. So a new sweep, which often finds little, is tried small.
		replyBytes := listingBytes
		if cursor.To == 0 {
			replyBytes = router.FirstReplyBytes(c.router, call.Key, &call.Commands[0], firstSweepBytes, listingBytes)
		}
		router.Gather(c.router, call, replyBytes, ctx.Done())
		if call.Status == command.Done && call.Results[0].Needs() > 0 && replyBytes < listingBytes {
			router.Gather(c.router, call, listingBytes, ctx.Done())
		}
		if err := c.failure(call, ctx.Err()); err != nil {
			return command.Result{}, err
		}
		return call.Results[0], nil
	})
}
