package clientapi

import (
	"cmp"
	"context"
	"time"

	"google.golang.org/grpc/status"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/network/gate"
	"github.com/larchkv/larch/internal/routing/router"
	larchpb "github.com/larchkv/larch/proto"
)

// gatherBytes is where a listing stops, well within the 4 MiB that gRPC clients accept by default.
const gatherBytes = command.MaxItemBytes

// run takes one command through the router. Its result is zero if it fails.
func (s *service) run(ctx context.Context, key []byte, cmd command.Command) (command.Result, error) {
	a, err := s.accessFor(ctx)
	if err != nil {
		return command.Result{}, err
	}
	c, err := a.newCall(ctx, key, cmd)
	if err != nil {
		return command.Result{}, err
	}
	if cmd.Op.Bulky() {
		return a.read(ctx, c)
	}
	if c.Writes() {
		if g := callOf(ctx).conn.gate; !g.AdmitWrite() {
			return command.Result{}, failure(g.Refusal(), gate.FrozenReason)
		}
		c.Stamp = callOf(ctx).stamp
	}
	res, _, err := a.route(ctx, c)
	return res, err
}

// newCall returns the call for a command, if that is valid and allowed.
func (a access) newCall(ctx context.Context, key []byte, cmd command.Command) (*command.Call, error) {
	c := new(command.Call)
	c.Key, c.Commands = wire.View(key), []command.Command{cmd}
	if verdict, reason := a.check(&c.Request); verdict != command.Done {
		return nil, failure(verdict, reason)
	}
	if deadline, ok := ctx.Deadline(); ok {
		c.Deadline = a.Runtime.Now() + min(time.Until(deadline), time.Hour)
	}
	return c, nil
}

// read runs a call whose reply may be large, and repeats it with a higher reply size limit until the reply fits.
// It waits for no leader while it holds a claim, which the reads of other ranges may need.
func (a access) read(ctx context.Context, c *command.Call) (command.Result, error) {
	k, cmd, replyBytes := callOf(ctx), &c.Commands[0], smallBytes
	if cmd.Op.GetsValue() {
		replyBytes = k.conn.nextValueBytes()
	} else {
		replyBytes = router.FirstReplyBytes(a.Router, c.Key, cmd, smallBytes, gatherBytes)
	}
	var giveUpAt time.Time // on a leader
	for {
		var held *reservation
		if replyBytes > smallBytes {
			held = k.conn.replies.await(ctx, replyBytes)
			if held == nil {
				return command.Result{}, status.FromContextError(ctx.Err()).Err()
			}
		}
		if verdict, reason := a.check(&c.Request); verdict != command.Done { // its token may have been revoked meanwhile
			held.release()
			return command.Result{}, failure(verdict, reason)
		}
		cmd.M, c.Impatient = int64(replyBytes), held != nil
		res, key, err := a.route(ctx, c)
		if held != nil && ctx.Err() == nil && c.Status == command.Unavailable {
			held.release()
			if giveUpAt.IsZero() {
				giveUpAt = time.Now().Add(router.DefaultTimeout)
			}
			if !a.awaitLeader(ctx, c, key, time.Until(giveUpAt)) {
				return command.Result{}, err
			}
			continue
		}
		if cmd.Op.GetsValue() && err == nil {
			k.conn.sawValue(max(len(res.Value), res.Needs()))
		}
		if res.Needs() == 0 || replyBytes == gatherBytes {
			if held != nil {
				held.pooled.Keep(res.Size())
				k.keep(held)
			}
			return res, err
		}
		held.release()
		replyBytes = gatherBytes
		if cmd.Op.GetsValue() {
			replyBytes = res.Needs()
		}
	}
}

// awaitLeader reports whether the range of a key, which has refused c, serves a small read in time.
func (a access) awaitLeader(ctx context.Context, c *command.Call, key string, timeout time.Duration) bool {
	if timeout <= 0 {
		return false
	}
	probe := &command.Call{Deadline: c.Deadline, Timeout: timeout}
	probe.Key, probe.Commands = max(key, "\x00"), []command.Command{{Op: command.Exists}}
	_, _, err := a.route(ctx, probe)
	return err == nil
}

// route also returns the key that it came to, which for a scan may lie in a later range.
func (a access) route(ctx context.Context, c *command.Call) (_ command.Result, key string, _ error) {
	key = c.Key
	if cmd := &c.Commands[0]; cmd.Op.Lists() {
		key = router.Gather(a.Router, c, int(cmd.M), ctx.Done())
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

func (s *service) StockGet(ctx context.Context, in *larchpb.KeyRequest) (*larchpb.Stock, error) {
	res, err := s.run(ctx, in.GetKey(), command.Command{Op: command.StockGet})
	return stockOf(&res), err
}

func stockOf(res *command.Result) *larchpb.Stock {
	return &larchpb.Stock{OnHand: res.N, Held: res.Held, Shortfall: res.Shortfall}
}

func (s *service) StockStatus(ctx context.Context, in *larchpb.StockStatusRequest) (*larchpb.StockStatusResponse, error) {
	res, err := s.run(ctx, in.GetKey(), command.Command{Op: command.StockStatus, ID: wire.View(in.GetName())})
	return &larchpb.StockStatusResponse{Status: larchpb.StockStatusResponse_Status(res.N)}, err
}

func (s *service) StockAdd(ctx context.Context, in *larchpb.StockAddRequest) (*larchpb.StockAddResponse, error) {
	cmd := command.Command{Op: command.StockAdd, ID: wire.View(in.GetId()), N: in.GetDelta(), Force: in.GetForce()}
	res, err := s.run(ctx, in.GetKey(), cmd)
	return &larchpb.StockAddResponse{OnHand: res.N}, err
}

const noCount = "a stock-take needs a count; to send zero, generate the client from the current larch.proto"

func (s *service) StockSet(ctx context.Context, in *larchpb.StockSetRequest) (*larchpb.Done, error) {
	if in.Count == nil {
		return nil, failure(command.Invalid, noCount)
	}
	cmd := command.Command{Op: command.StockSet, ID: wire.View(in.GetId()), N: in.GetCount(), Force: in.GetForce()}
	if in.IfOnHand != nil {
		cmd.If, cmd.M = command.IfEqual, in.GetIfOnHand()
	}
	_, err := s.run(ctx, in.GetKey(), cmd)
	return &larchpb.Done{}, err
}

func (s *service) StockDelete(ctx context.Context, in *larchpb.StockDeleteRequest) (*larchpb.Done, error) {
	_, err := s.run(ctx, in.GetKey(), command.Command{Op: command.StockDel, ID: wire.View(in.GetId())})
	return &larchpb.Done{}, err
}

func (s *service) Reserve(ctx context.Context, in *larchpb.ReserveRequest) (*larchpb.ReserveResponse, error) {
	cmd := command.Command{Op: command.Reserve, ID: wire.View(in.GetHold()), N: in.GetQuantity(), M: in.GetTtlMs()}
	res, err := s.run(ctx, in.GetKey(), cmd)
	return &larchpb.ReserveResponse{Available: res.N}, err
}

func (s *service) Extend(ctx context.Context, in *larchpb.ExtendRequest) (*larchpb.Done, error) {
	_, err := s.run(ctx, in.GetKey(), command.Command{Op: command.Extend, ID: wire.View(in.GetHold()), M: in.GetTtlMs()})
	return &larchpb.Done{}, err
}

func (s *service) Commit(ctx context.Context, in *larchpb.HoldRequest) (*larchpb.Done, error) {
	_, err := s.run(ctx, in.GetKey(), command.Command{Op: command.Commit, ID: wire.View(in.GetHold())})
	return &larchpb.Done{}, err
}

func (s *service) Release(ctx context.Context, in *larchpb.HoldRequest) (*larchpb.Done, error) {
	_, err := s.run(ctx, in.GetKey(), command.Command{Op: command.Release, ID: wire.View(in.GetHold())})
	return &larchpb.Done{}, err
}

func (s *service) Holds(ctx context.Context, in *larchpb.HoldsRequest) (*larchpb.HoldsResponse, error) {
	cmd := command.Command{Op: command.Holds, ID: wire.View(in.GetAfter()), N: cmp.Or(in.GetLimit(), command.MaxPageItems)}
	res, err := s.run(ctx, in.GetKey(), cmd)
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

func (s *service) Exists(ctx context.Context, in *larchpb.KeyRequest) (*larchpb.FoundResponse, error) {
	res, err := s.run(ctx, in.GetKey(), command.Command{Op: command.Exists})
	return &larchpb.FoundResponse{Found: res.Found}, err
}

func (s *service) Set(ctx context.Context, in *larchpb.SetRequest) (*larchpb.SetResponse, error) {
	cmd := command.Command{Op: command.Set, Value: wire.View(in.GetValue())}
	switch condition := in.GetCondition().(type) {
	case *larchpb.SetRequest_IfEqual:
		cmd.If, cmd.Expect = command.IfEqual, wire.View(condition.IfEqual)
	case *larchpb.SetRequest_IfExists:
		cmd.If = command.IfAbsent
		if condition.IfExists {
			cmd.If = command.IfPresent
		}
	}
	res, err := s.run(ctx, in.GetKey(), cmd)
	return &larchpb.SetResponse{Stored: res.Found}, err
}

func (s *service) Delete(ctx context.Context, in *larchpb.KeyRequest) (*larchpb.FoundResponse, error) {
	res, err := s.run(ctx, in.GetKey(), command.Command{Op: command.Del})
	return &larchpb.FoundResponse{Found: res.Found}, err
}

func (s *service) Increment(ctx context.Context, in *larchpb.IncrementRequest) (*larchpb.IncrementResponse, error) {
	res, err := s.run(ctx, in.GetKey(), command.Command{Op: command.Incr, N: in.GetDelta()})
	return &larchpb.IncrementResponse{Value: res.N}, err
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
