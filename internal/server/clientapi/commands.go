package clientapi

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/network/gate"
	"github.com/larchkv/larch/internal/routing/router"
	"github.com/larchkv/larch/internal/server/rpc"
	larchpb "github.com/larchkv/larch/proto"
)

// This file has the gRPC methods that are one command with a small reply, which every write is. None has a goroutine.

// brief is such a method.
type brief struct {
	decode func(request []byte) (key []byte, _ command.Command, _ error)
	encode func(*command.Result) proto.Message
}

var briefMethods = map[string]brief{
	larchpb.Larch_StockGet_FullMethodName:    {decoding(onKey(command.StockGet)), stockReply},
	larchpb.Larch_StockStatus_FullMethodName: {decoding(stockStatus), statusReply},
	larchpb.Larch_StockAdd_FullMethodName:    {decoding(stockAdd), onHandReply},
	larchpb.Larch_StockSet_FullMethodName:    {decodeStockSet, doneReply},
	larchpb.Larch_StockDelete_FullMethodName: {decoding(stockDelete), doneReply},
	larchpb.Larch_Reserve_FullMethodName:     {decoding(reserve), availableReply},
	larchpb.Larch_Extend_FullMethodName:      {decoding(extend), doneReply},
	larchpb.Larch_Commit_FullMethodName:      {decoding(onHold(command.Commit)), doneReply},
	larchpb.Larch_Release_FullMethodName:     {decoding(onHold(command.Release)), doneReply},

	larchpb.Larch_StockAdjust_FullMethodName: {decoding(stockAdjust), doneReply},
	larchpb.Larch_CartReserve_FullMethodName: {decoding(cartReserve), doneReply},
	larchpb.Larch_CartSource_FullMethodName:  {decodeCartSource, allocationReply},
	larchpb.Larch_CartExtend_FullMethodName:  {decoding(cartExtend), doneReply},
	larchpb.Larch_CartCommit_FullMethodName:  {decoding(cartSale(command.CartCommit)), doneReply},
	larchpb.Larch_CartSell_FullMethodName:    {decoding(cartSale(command.CartSell)), doneReply},
	larchpb.Larch_CartRelease_FullMethodName: {decoding(cartRelease), doneReply},

	larchpb.Larch_Exists_FullMethodName:    {decoding(onKey(command.Exists)), foundReply},
	larchpb.Larch_Set_FullMethodName:       {decoding(set), storedReply},
	larchpb.Larch_Delete_FullMethodName:    {decoding(onKey(command.Del)), foundReply},
	larchpb.Larch_Increment_FullMethodName: {decoding(increment), incrementReply},
}

// briefMethod is an rpc.Command.
type briefMethod struct {
	brief
	service *service
	writes  bool
}

// briefReads are those of the briefMethods that do not write.
var briefReads = []string{
	larchpb.Larch_StockGet_FullMethodName, larchpb.Larch_StockStatus_FullMethodName, larchpb.Larch_Exists_FullMethodName,
}

func (m briefMethod) Writes() bool { return m.writes }

func (m briefMethod) Prepare(k *rpc.Call, request []byte, c *command.Call) (command.Submitter, error) {
	key, cmd, err := m.decode(request)
	if err != nil {
		return nil, err
	}
	a, err := m.service.accessOf(k)
	if err == nil {
		err = a.fill(c, key, cmd)
	}
	if err != nil {
		return nil, err
	}
	if cmd.Op.Writes() {
		if !k.Gate().AdmitWrite() {
			return nil, failure(command.Unavailable, gate.FrozenReason)
		}
		c.Stamp = k.Stamp
	}
	if !k.Deadline.IsZero() {
		c.Timeout = min(max(time.Until(k.Deadline), 1), router.DefaultTimeout)
	}
	return a.Router, nil
}

func (m briefMethod) Reply(c *command.Call) (proto.Message, error) {
	if err := errorOf(c); err != nil {
		return nil, err
	}
	return m.encode(&c.Results[0]), nil
}

// request is a pointer to a generated message.
type request[T any] interface {
	*T
	proto.Message
}

// decoding makes a brief's decode of a function that says what a request means.
func decoding[T any, R request[T]](
	meaning func(R) ([]byte, command.Command),
) func([]byte) ([]byte, command.Command, error) {
	return func(encoded []byte) ([]byte, command.Command, error) {
		in := R(new(T))
		if err := unmarshal(encoded, in); err != nil {
			return nil, command.Command{}, rpc.Malformed(err)
		}
		key, cmd := meaning(in)
		return key, cmd, nil
	}
}

func onKey(op command.Op) func(*larchpb.KeyRequest) ([]byte, command.Command) {
	return func(in *larchpb.KeyRequest) ([]byte, command.Command) { return in.Key, command.Command{Op: op} }
}

func onHold(op command.Op) func(*larchpb.HoldRequest) ([]byte, command.Command) {
	return func(in *larchpb.HoldRequest) ([]byte, command.Command) {
		return in.Key, command.Command{Op: op, ID: wire.View(in.Hold)}
	}
}

func stockStatus(in *larchpb.StockStatusRequest) ([]byte, command.Command) {
	return in.Key, command.Command{Op: command.StockStatus, ID: wire.View(in.Name)}
}

func stockAdd(in *larchpb.StockAddRequest) ([]byte, command.Command) {
	return in.Key, command.Command{Op: command.StockAdd, ID: wire.View(in.Id), N: in.Delta, Force: in.Force}
}

const noCount = "a stock-take needs a count; to send zero, generate the client from the current larch.proto"

func decodeStockSet(encoded []byte) (key []byte, cmd command.Command, _ error) {
	in := new(larchpb.StockSetRequest)
	if err := unmarshal(encoded, in); err != nil {
		return nil, cmd, rpc.Malformed(err)
	}
	if in.Count == nil {
		return nil, cmd, failure(command.Invalid, noCount)
	}
	cmd = command.Command{Op: command.StockSet, ID: wire.View(in.Id), N: *in.Count, Force: in.Force}
	if in.IfOnHand != nil {
		cmd.If, cmd.M = command.IfEqual, *in.IfOnHand
	}
	return in.Key, cmd, nil
}

func stockDelete(in *larchpb.StockDeleteRequest) ([]byte, command.Command) {
	return in.Key, command.Command{Op: command.StockDel, ID: wire.View(in.Id)}
}

func reserve(in *larchpb.ReserveRequest) ([]byte, command.Command) {
	return in.Key, command.Command{Op: command.Reserve, ID: wire.View(in.Hold), N: in.Quantity, M: in.TtlMs}
}

func extend(in *larchpb.ExtendRequest) ([]byte, command.Command) {
	return in.Key, command.Command{Op: command.Extend, ID: wire.View(in.Hold), M: in.TtlMs}
}

func set(in *larchpb.SetRequest) ([]byte, command.Command) {
	cmd := command.Command{Op: command.Set, Value: wire.View(in.Value)}
	switch condition := in.Condition.(type) {
	case *larchpb.SetRequest_IfEqual:
		cmd.If, cmd.Expect = command.IfEqual, wire.View(condition.IfEqual)
	case *larchpb.SetRequest_IfExists:
		cmd.If = command.IfAbsent
		if condition.IfExists {
			cmd.If = command.IfPresent
		}
	}
	return in.Key, cmd
}

func increment(in *larchpb.IncrementRequest) ([]byte, command.Command) {
	return in.Key, command.Command{Op: command.Incr, N: in.Delta}
}

func doneReply(*command.Result) proto.Message       { return &larchpb.Done{} }
func stockReply(res *command.Result) proto.Message  { return stockOf(res) }
func onHandReply(res *command.Result) proto.Message { return &larchpb.StockAddResponse{OnHand: res.N} }
func availableReply(res *command.Result) proto.Message {
	return &larchpb.ReserveResponse{Available: res.N}
}
func foundReply(res *command.Result) proto.Message  { return &larchpb.FoundResponse{Found: res.Found} }
func storedReply(res *command.Result) proto.Message { return &larchpb.SetResponse{Stored: res.Found} }
func incrementReply(res *command.Result) proto.Message {
	return &larchpb.IncrementResponse{Value: res.N}
}

func statusReply(res *command.Result) proto.Message {
	return &larchpb.StockStatusResponse{Status: larchpb.StockStatusResponse_Status(res.N)}
}

func stockOf(res *command.Result) *larchpb.Stock {
	return &larchpb.Stock{OnHand: res.N, Held: res.Held, Shortfall: res.Shortfall}
}
