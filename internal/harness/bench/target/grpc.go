package target

import (
	"context"
	"crypto/tls"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/harness/bench"
	"github.com/larchkv/larch/internal/harness/translate"
	larchpb "github.com/larchkv/larch/proto"
)

// A fixed window turns off gRPC's bandwidth probing, which costs a ping and its answer for nearly every reply.
const windowBytes = 4 << 20

// GRPC drives a cluster as Callers does, but by plain gRPC calls, as a program in another language would.
type GRPC struct {
	blocking
	conns   []*grpc.ClientConn
	headers metadata.MD // carry the token
}

// DialGRPC spreads so many connections over the nodes. Each connects when first used.
func DialGRPC(addrs []string, connections int, config *tls.Config, token string) (*GRPC, error) {
	t, security := new(GRPC), insecure.NewCredentials()
	t.blocking = blocking{connections: connections, deadline: bench.Deadline, call: t.call}
	if config != nil {
		security = credentials.NewTLS(config)
	}
	if token != "" {
		t.headers = metadata.Pairs("authorization", "Bearer "+token)
	}
	for i := range connections {
		conn, err := grpc.NewClient("passthrough:///"+addrs[i%len(addrs)], grpc.WithTransportCredentials(security),
			grpc.WithStaticStreamWindowSize(windowBytes), grpc.WithStaticConnWindowSize(windowBytes))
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
	t.stop()
}

func (t *GRPC) call(ctx context.Context, connection int, j job) {
	if t.headers != nil {
		ctx = metadata.NewOutgoingContext(ctx, t.headers)
	}
	method, in := requestFor(j.call)
	var out counts
	end := status.Convert(t.conns[connection].Invoke(ctx, method, in, &out))
	conclude(j.call, &out, end.Code(), end.Message())
}

// counts stands for any of the replies, whose numbers are all in their first two fields.
type counts = larchpb.Stock

// conclude finishes a call by its gRPC status.
func conclude(call *command.Call, out *counts, code codes.Code, message string) {
	fate, res := command.Done, command.Result{N: out.GetOnHand(), Held: out.GetHeld()}
	switch code {
	case codes.OK:
	case codes.DeadlineExceeded, codes.Unavailable, codes.Canceled:
		fate = command.Unavailable
		if call.Writes() {
			fate = command.Unknown
		}
	default:
		fate, res.Code = translate.ErrorText(wire.ViewBytes(message))
		res = translate.Refusal(&call.Commands[0], res.Code, message)
	}
	if fate == command.Done {
		Answer(call, res)
	} else {
		Fail([]*command.Call{call}, fate, message)
	}
}

// requestFor returns a request that shares memory with the call.
func requestFor(call *command.Call) (method string, _ proto.Message) {
	c := &call.Commands[0]
	switch key, id := wire.ViewBytes(call.Key), wire.ViewBytes(c.ID); c.Op {
	case command.StockAdd:
		return larchpb.Larch_StockAdd_FullMethodName, &larchpb.StockAddRequest{Key: key, Delta: c.N, Id: id}
	case command.Reserve:
		request := &larchpb.ReserveRequest{Key: key, Hold: id, Quantity: c.N, TtlMs: c.M}
		return larchpb.Larch_Reserve_FullMethodName, request
	case command.StockSet:
		return larchpb.Larch_StockSet_FullMethodName, &larchpb.StockSetRequest{Key: key, Count: &c.N, Id: id}
	case command.Extend:
		return larchpb.Larch_Extend_FullMethodName, &larchpb.ExtendRequest{Key: key, Hold: id, TtlMs: c.M}
	case command.Commit:
		return larchpb.Larch_Commit_FullMethodName, &larchpb.HoldRequest{Key: key, Hold: id}
	case command.Release:
		return larchpb.Larch_Release_FullMethodName, &larchpb.HoldRequest{Key: key, Hold: id}
	case command.CartReserve:
		request := &larchpb.CartReserveRequest{Cart: key, Version: c.N, TtlMs: c.M}
		for key, quantity := range c.Lines() {
			request.Lines = append(request.Lines, &larchpb.Line{Key: wire.ViewBytes(key), Quantity: quantity})
		}
		return larchpb.Larch_CartReserve_FullMethodName, request
	case command.CartExtend:
		return larchpb.Larch_CartExtend_FullMethodName, &larchpb.CartExtendRequest{Cart: key, TtlMs: c.M}
	case command.CartCommit:
		return larchpb.Larch_CartCommit_FullMethodName, &larchpb.CartSaleRequest{Cart: key, Version: c.N}
	case command.CartRelease:
		return larchpb.Larch_CartRelease_FullMethodName, &larchpb.CartRequest{Cart: key}
	default:
		return larchpb.Larch_StockGet_FullMethodName, &larchpb.KeyRequest{Key: key}
	}
}
