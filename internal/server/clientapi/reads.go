package clientapi

import (
	"cmp"
	"context"
	"slices"
	"time"

	"google.golang.org/grpc/status"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/routing/router"
	"github.com/larchkv/larch/internal/server/rpc"
	larchpb "github.com/larchkv/larch/proto"
)

// This file has the gRPC methods whose replies may be large. Each has a goroutine, in which it waits for memory.

// gatherBytes is where a listing stops, well within the 4 MiB that gRPC clients accept by default.
const gatherBytes = command.MaxItemBytes

// run takes a read whose reply may be large through the router. Its result is zero if it fails.
func (s *service) run(ctx context.Context, key []byte, cmd command.Command) (command.Result, error) {
	a, err := s.accessOf(rpc.CallOf(ctx))
	if err != nil {
		return command.Result{}, err
	}
	c := new(command.Call)
	if err := a.fill(c, key, cmd); err != nil {
		return command.Result{}, err
	}
	return a.read(ctx, c)
}

// read runs a call whose reply may be large, and repeats it with a higher reply size limit until the reply fits.
// It waits for no leader while it holds a claim, which the reads of other ranges may need.
func (a callAccess) read(ctx context.Context, c *command.Call) (command.Result, error) {
	k, cmd, replyBytes := a.call, &c.Commands[0], rpc.SmallBytes
	if cmd.Op.GetsValue() {
		replyBytes = k.Sizes().NextValueBytes()
	} else {
		replyBytes = router.FirstReplyBytes(a.Router, c.Key, cmd, rpc.SmallBytes, gatherBytes)
	}
	began := time.Now()
	defer func() {
		if ctx.Err() != nil {
			a.noteAbandoned(c, 0, began)
		} else {
			k.NoteIfSlow(c, 0, began, time.Now())
		}
	}()
	var giveUpAt time.Time // on a leader
	for {
		var held *rpc.Reservation
		if replyBytes > rpc.SmallBytes {
			held = k.ReserveReply(ctx, replyBytes)
			if held == nil {
				return command.Result{}, status.FromContextError(ctx.Err()).Err()
			}
		}
		if verdict, reason := a.check(&c.Request); verdict != command.Done { // its token may have been revoked meanwhile
			held.Release()
			return command.Result{}, failure(verdict, reason)
		}
		cmd.M, c.Impatient = int64(replyBytes), held != nil
		res, key, err := a.route(ctx, c)
		if held != nil && ctx.Err() == nil && c.Status == command.Unavailable {
			held.Release()
			if giveUpAt.IsZero() {
				giveUpAt = time.Now().Add(router.DefaultTimeout)
			}
			if !a.awaitLeader(ctx, c, key, time.Until(giveUpAt)) {
				return command.Result{}, err
			}
			continue
		}
		if cmd.Op.GetsValue() && err == nil {
			k.Sizes().SawValue(max(len(res.Value), res.Needs()))
		}
		if res.Needs() == 0 || replyBytes == gatherBytes {
			if quietFeed := cmd.Op.Sweeps() && len(res.Items) == 0; held != nil && !quietFeed {
				k.Keep(held, res.Size())
			} else {
				held.Release() // a reader of the feed may go on to wait
			}
			return res, err
		}
		held.Release()
		replyBytes = gatherBytes
		if cmd.Op.GetsValue() {
			replyBytes = res.Needs()
		}
	}
}

// noteAbandoned tells the slow log of a call whose caller has given up. The router may still be writing its reply.
func (a callAccess) noteAbandoned(c *command.Call, moreKeys int, began time.Time) {
	var unanswered command.Call
	unanswered.Key, unanswered.Commands, unanswered.Status = c.Key, c.Commands, command.Unavailable
	a.call.NoteIfSlow(&unanswered, moreKeys, began, time.Now())
}

// awaitLeader reports whether the range of a key, which has refused c, serves a small read in time.
func (a callAccess) awaitLeader(ctx context.Context, c *command.Call, key string, timeout time.Duration) bool {
	if timeout <= 0 {
		return false
	}
	probe := &command.Call{Deadline: c.Deadline, Timeout: timeout}
	probe.Key, probe.Commands = max(key, "\x00"), []command.Command{{Op: command.Exists}}
	_, _, err := a.route(ctx, probe)
	return err == nil
}

// untilSweepStops returns a context that ends a read of the feed while its caller still waits, and within the time that
// a node has for any command. Its cursor then moves as far as it has come, however long the whole sweep would take.
func untilSweepStops(ctx context.Context, cmd *command.Command) (context.Context, context.CancelFunc) {
	if !router.MayStopShort(cmd) {
		return ctx, func() {}
	}
	limit := router.DefaultTimeout
	if deadline, ok := ctx.Deadline(); ok {
		limit = min(limit, time.Until(deadline))
	}
	return context.WithTimeout(ctx, limit*3/4)
}

// route also returns the key that it came to, which for a scan may lie in a later range.
func (a callAccess) route(ctx context.Context, c *command.Call) (_ command.Result, key string, _ error) {
	key = c.Key
	if cmd := &c.Commands[0]; cmd.Op.Lists() {
		gathering, cancel := untilSweepStops(ctx, cmd)
		defer cancel()
		key = router.Gather(a.Router, c, int(cmd.M), gathering.Done())
		if ctx.Err() != nil {
			return command.Result{}, key, status.FromContextError(ctx.Err()).Err()
		}
	} else if err := a.await(ctx, c); err != nil {
		return command.Result{}, key, err
	}
	if err := errorOf(c); err != nil {
		return command.Result{}, key, err
	}
	return c.Results[0], key, nil
}

func (s *service) Holds(ctx context.Context, in *larchpb.HoldsRequest) (*larchpb.HoldsResponse, error) {
	limit := min(cmp.Or(in.GetLimit(), command.MaxPageItems), command.MaxPageItems) // one page is always of one moment
	cmd := command.Command{Op: command.Holds, ID: wire.View(in.GetAfter()), N: limit}
	res, err := s.run(ctx, in.GetKey(), cmd)
	if isCutByNode := limit != in.GetLimit() && int64(len(res.Items)) == limit && res.More; isCutByNode {
		// At its limit a range adds up a hold and a line of one name. This caller has room for both in its next page.
		last := res.Items[limit-1]
		res.Items = slices.DeleteFunc(res.Items, func(it command.Item) bool {
			return it.Key == last.Key && last.M == command.EndsWithCart
		})
	}
	out := &larchpb.HoldsResponse{More: res.More}
	for _, it := range res.Items {
		out.Holds = append(out.Holds, &larchpb.Hold{Hold: []byte(it.Key), Quantity: it.N, MsLeft: it.M})
	}
	return out, err
}

func (s *service) Get(ctx context.Context, in *larchpb.KeyRequest) (*larchpb.GetResponse, error) {
	res, err := s.run(ctx, in.GetKey(), command.Command{Op: command.Get})
	return &larchpb.GetResponse{Found: res.Found, Value: wire.ViewBytes(res.Value)}, err
}

func (s *service) Scan(ctx context.Context, in *larchpb.ScanRequest) (*larchpb.ScanResponse, error) {
	cmd := command.Command{Op: command.Scan, End: wire.View(in.GetEnd()), N: cmp.Or(in.GetLimit(), command.MaxPageItems)}
	res, err := s.run(ctx, in.GetStart(), cmd)
	out := &larchpb.ScanResponse{}
	if res.More {
		out.Next = []byte(res.Value)
	}
	for _, it := range res.Items {
		row := &larchpb.Row{Key: []byte(it.Key), Content: &larchpb.Row_Value{Value: wire.ViewBytes(it.Value)}}
		if it.Stock {
			row.Content = &larchpb.Row_Stock{Stock: &larchpb.Stock{OnHand: it.N, Held: it.M, Shortfall: it.Shortfall}}
		}
		out.Rows = append(out.Rows, row)
	}
	return out, err
}
