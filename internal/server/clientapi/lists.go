package clientapi

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/routing/router"
	"github.com/larchkv/larch/internal/server/rpc"
	larchpb "github.com/larchkv/larch/proto"
)

// This file keeps the requests that list keys or lines within the memory budget.

const (
	// maxKeys bounds a StockGetMany, whose keys are all read at once.
	maxKeys = 1024
	// keyBytes is what one of those reads takes in memory.
	keyBytes = 1 << 10
)

// decoder is given only new messages, which it need not reset.
var decoder = proto.UnmarshalOptions{Merge: true, DiscardUnknown: true}

// unmarshal decodes a list only as far as one item too many, for which its request is refused.
// Each two bytes of a message could otherwise become a hundred in memory.
func unmarshal(encoded []byte, message proto.Message) error {
	switch message.(type) {
	case interface{ GetLines() []*larchpb.Line }:
		return unmarshalUpTo(encoded, message, "lines", command.MaxCartLines+1)
	case *larchpb.KeysRequest:
		return unmarshalUpTo(encoded, message, "keys", maxKeys+1)
	}
	return decoder.Unmarshal(encoded, message)
}

// unmarshalUpTo decodes a message as far as so many items of one of its lists.
func unmarshalUpTo(encoded []byte, message proto.Message, list protoreflect.Name, items int) error {
	end := 0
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
	return decoder.Unmarshal(encoded[:end], message)
}

// keyRead is the call for one key of a StockGetMany, with the memory for its command and its result.
type keyRead struct {
	command.Call
	result  [1]command.Result
	command [1]command.Command
}

func (s *service) StockGetMany(ctx context.Context, in *larchpb.KeysRequest) (*larchpb.StockGetManyResponse, error) {
	a, err := s.accessOf(rpc.CallOf(ctx))
	if err != nil {
		return nil, err
	}
	if len(in.GetKeys()) > maxKeys {
		return nil, failure(command.Invalid, fmt.Sprintf("one call may read at most %d keys", maxKeys))
	}
	if !a.call.Claim(len(in.GetKeys()) * keyBytes) {
		return nil, errNoMemory
	}
	calls, reads := make([]*command.Call, len(in.GetKeys())), make([]keyRead, len(in.GetKeys()))
	for i, key := range in.GetKeys() {
		read := &reads[i]
		calls[i], read.Commands, read.Results = &read.Call, read.command[:0], read.result[:0]
		if err := a.fill(calls[i], key, command.Command{Op: command.StockGet}); err != nil {
			return nil, err
		}
	}
	began := time.Now()
	if err := a.await(ctx, calls...); err != nil {
		a.noteAbandoned(calls[0], len(calls)-1, began)
		return nil, err
	}
	if len(calls) > 0 {
		a.call.NoteIfSlow(calls[0], len(calls)-1, began, time.Now())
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

// await routes some calls, all at once and with the first one's Timeout, and returns when they have finished.
// It cancels them if ctx ends first.
func (a callAccess) await(ctx context.Context, calls ...*command.Call) error {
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
	for _, c := range calls {
		c.Caller = caller
	}
	a.Router.StartAll(calls, cmp.Or(calls[0].Timeout, router.DefaultTimeout), tickets)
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
