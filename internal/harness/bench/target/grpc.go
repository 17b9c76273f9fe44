package target

import (
	"context"
	"crypto/tls"
	"math/rand/v2"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/harness/bench"
	"github.com/larchkv/larch/internal/harness/translate"
	larchpb "github.com/larchkv/larch/proto"
)

// GRPC drives a cluster as Callers does, but by plain gRPC calls, as a program in another language would.
type GRPC struct {
	conns []*grpc.ClientConn
	ctx   context.Context // carries the token
}

// DialGRPC spreads so many connections over the nodes. Each connects when first used.
func DialGRPC(addrs []string, connections int, config *tls.Config, token string) (*GRPC, error) {
	t, security := &GRPC{ctx: context.Background()}, insecure.NewCredentials()
	if config != nil {
		security = credentials.NewTLS(config)
	}
	if token != "" {
		t.ctx = metadata.AppendToOutgoingContext(t.ctx, "authorization", "Bearer "+token)
	}
	for i := range connections {
		conn, err := grpc.NewClient("passthrough:///"+addrs[i%len(addrs)], grpc.WithTransportCredentials(security))
		if err != nil {
			t.Close()
			return nil, err
		}
		t.conns = append(t.conns, conn)
	}
	return t, nil
}

// Close ends the calls that are under way.
func (t *GRPC) Close() {
	for _, conn := range t.conns {
		conn.Close()
	}
}

// Submit implements bench.Target.
func (t *GRPC) Submit(calls []*command.Call) {
	ctx, cancel := context.WithTimeout(t.ctx, bench.Deadline)
	context.AfterFunc(ctx, cancel)
	for _, call := range calls {
		go t.call(ctx, call)
	}
}

func (t *GRPC) call(ctx context.Context, call *command.Call) {
	res, err := invoke(ctx, larchpb.NewLarchClient(t.conns[rand.IntN(len(t.conns))]), call)
	fate := command.Done
	switch failure := status.Convert(err); failure.Code() {
	case codes.OK:
	case codes.DeadlineExceeded, codes.Unavailable, codes.Canceled:
		fate = command.Unavailable
		if call.Writes() {
			fate = command.Unknown
		}
	default:
		fate, res.Code = translate.ErrorText([]byte(failure.Message()))
		res = translate.Refusal(&call.Commands[0], res.Code, failure.Message())
	}
	if fate == command.Done {
		Answer(call, res)
	} else {
		Fail([]*command.Call{call}, fate, status.Convert(err).Message())
	}
}

func invoke(ctx context.Context, to larchpb.LarchClient, call *command.Call) (res command.Result, err error) {
	c, key := &call.Commands[0], []byte(call.Key)
	switch id := []byte(c.ID); c.Op {
	case command.StockAdd:
		out, err := to.StockAdd(ctx, &larchpb.StockAddRequest{Key: key, Delta: c.N, Id: id})
		return command.Result{N: out.GetOnHand()}, err
	case command.Reserve:
		out, err := to.Reserve(ctx, &larchpb.ReserveRequest{Key: key, Hold: id, Quantity: c.N, TtlMs: c.M})
		return command.Result{N: out.GetAvailable()}, err
	case command.StockSet:
		_, err = to.StockSet(ctx, &larchpb.StockSetRequest{Key: key, Count: &c.N, Id: id})
	case command.Extend:
		_, err = to.Extend(ctx, &larchpb.ExtendRequest{Key: key, Hold: id, TtlMs: c.M})
	case command.Commit:
		_, err = to.Commit(ctx, &larchpb.HoldRequest{Key: key, Hold: id})
	case command.Release:
		_, err = to.Release(ctx, &larchpb.HoldRequest{Key: key, Hold: id})
	case command.CartReserve:
		request := &larchpb.CartReserveRequest{Cart: key, Version: c.N, TtlMs: c.M}
		for key, quantity := range c.Lines() {
			request.Lines = append(request.Lines, &larchpb.Line{Key: []byte(key), Quantity: quantity})
		}
		_, err = to.CartReserve(ctx, request)
	case command.CartExtend:
		_, err = to.CartExtend(ctx, &larchpb.CartExtendRequest{Cart: key, TtlMs: c.M})
	case command.CartCommit:
		_, err = to.CartCommit(ctx, &larchpb.CartSaleRequest{Cart: key, Version: c.N})
	case command.CartRelease:
		_, err = to.CartRelease(ctx, &larchpb.CartRequest{Cart: key})
	default:
		out, err := to.StockGet(ctx, &larchpb.KeyRequest{Key: key})
		return command.Result{N: out.GetOnHand(), Held: out.GetHeld()}, err
	}
	return res, err
}
