package client

import (
	"cmp"
	"context"
	"iter"
	"math"
	"strings"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/routing/router"
)

// StockGet reads a key's counts. Both are zero for a missing key.
func (c *Client) StockGet(ctx context.Context, key string) (Stock, error) {
	res, err := c.Do(ctx, StockGet(key))
	return res.Stock, err
}

// StockGetMany reads the counts of any number of keys. Each is read linearizably, but not all at one moment.
func (c *Client) StockGetMany(ctx context.Context, keys ...string) ([]Stock, error) {
	stocks := make([]Stock, len(keys))
	if err := c.readAll(ctx, keys, StockGet, func(i int, res Result) { stocks[i] = res.Stock }); err != nil {
		return nil, err
	}
	return stocks, nil
}

const (
	// maxReads bounds the reads that one readAll has under way, unless WithMaxPending allows fewer.
	maxReads = 2048
	// readsTogether are started at once, and so share their messages.
	readsTogether = 256
)

// readAll runs a read of each key, and passes take the results in order. It starts no more once one has failed.
func (c *Client) readAll(ctx context.Context, keys []string, read func(string) Op, take func(int, Result)) error {
	var failure error
	window := make([]*pending, min(len(keys), maxReads, cmp.Or(max(c.maxPending, 0), maxReads)))
	together := make([]*pending, 0, min(len(window), readsTogether))
	for sent, taken := 0, 0; taken < sent || failure == nil && sent < len(keys); taken++ {
		for failure == nil && sent < len(keys) {
			end := min(sent+cap(together), len(keys))
			if end > taken+len(window) {
				break
			}
			for together = together[:0]; sent < end; sent++ {
				p := newPending(new(read(keys[sent])))
				p.WaitOnOverload = true // or the overload that these reads cause would fail them all
				window[sent%len(window)], together = p, append(together, p)
			}
			c.startAll(ctx, together)
		}
		var res Result
		if failure = cmp.Or(failure, c.finish(ctx, window[taken%len(window)], &res)); failure == nil {
			take(taken, res)
		}
	}
	return failure
}

// StockAdd changes the count on hand, once for each id, and returns the new
// count. It is refused with ErrInsufficient if that would be below the count
// held. An empty id stands for a new one.
func (c *Client) StockAdd(ctx context.Context, key string, delta int64, id string) (onHand int64, err error) {
	res, err := c.Do(ctx, StockAdd(key, delta, id))
	return res.N, err
}

// StockSet records a stock-take, once for each id. It is refused with
// ErrInsufficient if count is below the count held. An empty id stands for a new one.
func (c *Client) StockSet(ctx context.Context, key string, count int64, id string) error {
	_, err := c.Do(ctx, StockSet(key, count, id))
	return err
}

// StockAddForced is StockAdd for a change that has already happened, such as a sale at a till. See Op.Force.
func (c *Client) StockAddForced(ctx context.Context, key string, delta int64, id string) (onHand int64, err error) {
	res, err := c.Do(ctx, StockAdd(key, delta, id).Force())
	return res.N, err
}

// StockSetForced is StockSet for a count that stands even if it is below the count held. See Op.Force.
func (c *Client) StockSetForced(ctx context.Context, key string, count int64, id string) error {
	_, err := c.Do(ctx, StockSet(key, count, id).Force())
	return err
}

// StockSetIf is StockSet, refused with ErrMismatch unless expected is the count on hand less the shortfall, which
// may be negative. The error's text has that count.
func (c *Client) StockSetIf(ctx context.Context, key string, count int64, id string, expected int64) error {
	_, err := c.Do(ctx, StockSetIf(key, count, id, expected))
	return err
}

// StockDelete removes a stock record, if there is one, once for each id. It is
// refused with ErrInsufficient if anything is held. The key's ids and ended holds
// are still remembered. An empty id stands for a new one.
func (c *Client) StockDelete(ctx context.Context, key, id string) error {
	_, err := c.Do(ctx, StockDelete(key, id))
	return err
}

// StockStatus says what has become of an id or a hold on a key. It changes nothing, so after
// StatusUnknown a command that is still on its way may yet apply. For a cart or an adjustment, ask CartGet.
func (c *Client) StockStatus(ctx context.Context, key, id string) (Status, error) {
	res, err := c.Do(ctx, StockStatus(key, id))
	return res.Status, err
}

// Reservation is a hold that was granted.
type Reservation struct {
	Hold      string
	Available int64 // on hand less held, just afterwards
}

// Reserve holds stock for at least ttl, unless the hold is committed or released
// sooner. It is refused with ErrInsufficient, or with ErrReleased if the hold's
// release came first. Repeating it returns its first answer, or ErrReleased or
// ErrExpired if the hold has so ended since. An empty hold stands for a new one.
func (c *Client) Reserve(ctx context.Context, key, hold string, quantity int64, ttl time.Duration) (Reservation, error) {
	op := Reserve(key, hold, quantity, ttl)
	res, err := c.Do(ctx, op)
	return Reservation{Hold: op.ID(), Available: res.N}, err
}

// Extend makes a live hold last at least ttl from now, and never shortens it. It
// is refused with ErrExpired, ErrReleased, ErrCommitted or ErrNoHold. It is safe
// to repeat, and each repeat counts from its own time.
func (c *Client) Extend(ctx context.Context, key, hold string, ttl time.Duration) error {
	_, err := c.Do(ctx, Extend(key, hold, ttl))
	return err
}

// Commit turns a hold into a sale. It is refused with ErrExpired, ErrReleased or ErrNoHold.
func (c *Client) Commit(ctx context.Context, key, hold string) error {
	_, err := c.Do(ctx, Commit(key, hold))
	return err
}

// Release gives a hold up, also one that has expired, was refused or has not yet
// arrived. It is refused with ErrCommitted.
func (c *Client) Release(ctx context.Context, key, hold string) error {
	_, err := c.Do(ctx, Release(key, hold))
	return err
}

// Get reads a plain value.
func (c *Client) Get(ctx context.Context, key string) (value []byte, found bool, err error) {
	res, err := c.Do(ctx, Get(key))
	return res.Value, res.Found, err
}

// Exists reports whether a key holds anything.
func (c *Client) Exists(ctx context.Context, key string) (bool, error) {
	res, err := c.Do(ctx, Exists(key))
	return res.Found, err
}

// Set stores a plain value.
func (c *Client) Set(ctx context.Context, key string, value []byte) error {
	_, err := c.Do(ctx, Set(key, value))
	return err
}

// SetIf stores a plain value if a condition holds.
func (c *Client) SetIf(ctx context.Context, key string, value []byte, condition Condition) (stored bool, err error) {
	res, err := c.Do(ctx, SetIf(key, value, condition))
	return res.Found, err
}

// Delete removes a key, and reports whether it was there.
func (c *Client) Delete(ctx context.Context, key string) (bool, error) {
	res, err := c.Do(ctx, Delete(key))
	return res.Found, err
}

// Increment adds to a plain value that is a decimal integer, or missing. It has
// no id, so after ErrUnknown a second call may add a second time.
func (c *Client) Increment(ctx context.Context, key string, delta int64) (int64, error) {
	res, err := c.Do(ctx, Increment(key, delta))
	return res.N, err
}

// Row is a key and what it holds.
type Row struct {
	Key   string
	Value []byte // if Stock is nil
	Stock *Stock
}

// Scan yields the keys from start up to, but not including, end, in order.
// An empty end means no bound, and so does a limit of zero. It reads in pages, from
// several ranges at once if they are small: each key is read linearizably, but not all
// at one moment. An error is the last thing yielded.
func (c *Client) Scan(ctx context.Context, start, end string, limit int) iter.Seq2[Row, error] {
	return list(ctx, c, Op{start, command.Command{Op: command.Scan, End: end}}, limit, rowOf)
}

func rowOf(it command.Item) Row {
	if it.Stock {
		return Row{Key: strings.Clone(it.Key), Stock: &Stock{OnHand: it.N, Held: it.M, Shortfall: it.Shortfall}}
	}
	return Row{Key: strings.Clone(it.Key), Value: []byte(it.Value)}
}

// Hold is a live hold.
type Hold struct {
	Hold     string
	Quantity int64
	Left     time.Duration // negative for the line of a cart, whose name is in Hold
}

// Holds yields a key's live holds whose names come after a given one, in order.
// Limit and errors are as for Scan. A listing that ends without an error is of one moment. Up to 5,000 holds always
// fit in one page. A longer listing ends with ErrTryAgain if the holds that it has yielded change before its last page.
func (c *Client) Holds(ctx context.Context, key, after string, limit int) iter.Seq2[Hold, error] {
	return list(ctx, c, Op{key, command.Command{Op: command.Holds, ID: after}}, limit, func(it command.Item) Hold {
		return Hold{Hold: strings.Clone(it.Key), Quantity: it.N, Left: time.Duration(it.M) * time.Millisecond}
	})
}

// listingBytes bounds the pages that one listing has asked for at a time.
const listingBytes = 4 << 20

func list[T any](ctx context.Context, c *Client, first Op, limit int, convert func(command.Item) T) iter.Seq2[T, error] {
	first.command.N = cmp.Or(int64(limit), math.MaxInt64)
	return func(yield func(T, error) bool) {
		l := router.Listing{Source: c.router, Key: first.key, Command: first.command, MaxReplyBytes: listingBytes}
		l.Timeout, _ = c.timeFor(ctx)
		l.Deadline = func() time.Duration { _, deadline := c.timeFor(ctx); return deadline }
		for page := range l.Pages(ctx.Done()) {
			if err := c.failure(page, ctx.Err()); err != nil {
				yield(*new(T), err)
				return
			}
			for _, it := range page.Results[0].Items {
				if !yield(convert(it), nil) {
					return
				}
			}
		}
	}
}
