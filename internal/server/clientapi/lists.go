package clientapi

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"

	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/routing/router"
	larchpb "github.com/larchkv/larch/proto"
)

// This file keeps the requests that list keys or lines within the memory budget.

const (
	// maxKeys bounds a StockGetMany, whose keys are all read at once.
	maxKeys = 1024
	// keyBytes is what one of those reads takes in memory.
	keyBytes = 1 << 10
)

// Unmarshal decodes a list only as far as one item too many, for which its request is refused.
// Each two bytes of a message could otherwise become a hundred in memory.
func (c codec) Unmarshal(data mem.BufferSlice, v any) error {
	switch v.(type) {
	case interface{ GetLines() []*larchpb.Line }:
		return unmarshalUpTo(data, v.(proto.Message), "lines", command.MaxCartLines+1)
	case *larchpb.KeysRequest:
		return unmarshalUpTo(data, v.(proto.Message), "keys", maxKeys+1)
	}
	return c.CodecV2.Unmarshal(data, v)
}

// unmarshalUpTo decodes a message as far as so many items of one of its lists.
func unmarshalUpTo(data mem.BufferSlice, message proto.Message, list protoreflect.Name, items int) error {
	buffer := data.MaterializeToBuffer(mem.DefaultBufferPool())
	defer buffer.Free()
	encoded, end := buffer.ReadOnlyData(), 0
	listField := message.ProtoReflect().Descriptor().Fields().ByName(list).Number()
	for items > 0 && end < len(encoded) {
		field, _, length := protowire.ConsumeField(encoded[end:])
		if length < 0 {
			return protowire.ParseError(length)
		}
		if end += length; field == listField {
			items--
		}
	}
	return proto.Unmarshal(encoded[:end], message)
}

// claim adds to the memory of a call for as long as it lasts, or fails if the connection may have no more.
func (k *grpcCall) claim(bytes int) error {
	if bytes <= smallBytes {
		return nil
	}
	k.conn.mu.Lock()
	defer k.conn.mu.Unlock()
	if k.ended || !k.conn.account.Try(bytes) {
		return failure(command.Overloaded, command.Memory.String())
	}
	k.bytes += bytes
	return nil
}

func (s *service) StockGetMany(ctx context.Context, in *larchpb.KeysRequest) (*larchpb.StockGetManyResponse, error) {
	a, err := s.accessFor(ctx)
	if err != nil {
		return nil, err
	}
	if len(in.GetKeys()) > maxKeys {
		return nil, failure(command.Invalid, fmt.Sprintf("one call may read at most %d keys", maxKeys))
	}
	if err := callOf(ctx).claim(len(in.GetKeys()) * keyBytes); err != nil {
		return nil, err
	}
	calls := make([]*command.Call, len(in.GetKeys()))
	for i, key := range in.GetKeys() {
		if calls[i], err = a.newCall(ctx, key, command.Command{Op: command.StockGet}); err != nil {
			return nil, err
		}
	}
	if err := a.await(ctx, calls...); err != nil {
		return nil, err
	}
	out := &larchpb.StockGetManyResponse{Stocks: make([]*larchpb.Stock, len(calls))}
	for i, c := range calls {
		if err := errorOf(c); err != nil {
			return nil, err
		}
		out.Stocks[i] = stockOf(&c.Results[0])
	}
	return out, nil
}

// await routes some calls, all at once, and returns when they have finished. It cancels them if ctx ends first.
func (a access) await(ctx context.Context, calls ...*command.Call) error {
	if len(calls) == 0 {
		return nil
	}
	var finished atomic.Int64
	done, count := make(chan struct{}), int64(len(calls))
	caller := command.CallerFunc(func(*command.Call) {
		if finished.Add(1) == count {
			close(done)
		}
	})
	tickets := make([]router.Ticket, len(calls))
	for i, c := range calls {
		c.Caller = caller
		tickets[i] = a.Router.Start(c, cmp.Or(c.Timeout, router.DefaultTimeout))
	}
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		for _, ticket := range tickets {
			a.Router.Cancel(ticket)
		}
		return status.FromContextError(ctx.Err()).Err()
	}
}
