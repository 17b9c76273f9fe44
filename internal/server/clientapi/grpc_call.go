package clientapi

import (
	"context"
	"encoding/binary"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/stats"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"
	"google.golang.org/protobuf/proto"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/network/gate"
	"github.com/larchkv/larch/internal/network/transport"
	"github.com/larchkv/larch/internal/server/admin/adminpb"
	"github.com/larchkv/larch/internal/server/auth"
	larchpb "github.com/larchkv/larch/proto"
)

const (
	// windowBytes is what a client may send on a call unasked; HTTP/2 starts at this. gRPC
	// asks for more only once we start to receive a larger message, which we claim first.
	windowBytes = 64 << 10
	// smallBytes is the size up to which a request, or a reply, is counted with its call.
	smallBytes = 2 << 10
	// callBytes is what a plain call takes, its goroutine included.
	callBytes = 16 << 10
	// A call that sends more than any valid one claims overlongCopies times that, since gRPC rounds its buffers up.
	overlongCopies = 4

	prefixBytes = 5 // before each gRPC message: a flag and the length
	unknownSize = -1
)

// grpcCall is the memory of one gRPC call, from its headers to its trailers. It is guarded by its connection's lock.
type grpcCall struct {
	conn   *conn
	bytes  int  // in the connection's account
	window int  // what those leave for data that has not been received
	alone  bool // it began as the connection's only call, so its window is counted with the connection
	ended  bool

	caller auth.Session

	// Requests. Only the first can be large, since it is only reflection that takes more than one.
	begun    chan struct{} // closed once size is known, or no request will come
	size     int
	received int // bytes
	prefix   [prefixBytes]byte
	filled   int        // of prefix
	left     int        // of the latest message
	finished bool       // the client has ended them, which gRPC waits for even after a whole one
	stamp    ticks.Tick // of its headers

	// Replies.
	queued, written int // bytes given to gRPC, and bytes that it has sent

	kept      []*reservation
	idleLooks int
}

// adminServices begins the names of the methods by which operators, and other nodes, change the cluster.
var adminServices = "/" + strings.TrimSuffix(adminpb.Admin_ServiceDesc.ServiceName, "Admin")

type callKey struct{}

func callOf(ctx context.Context) *grpcCall { return ctx.Value(callKey{}).(*grpcCall) }

// admit sees each call's headers. It runs on the connection's reader, which cannot wait
// without holding up the replies of other calls too, so a call for which there is no memory is refused.
func admit(guard tap.ServerInHandle) tap.ServerInHandle {
	return func(ctx context.Context, info *tap.Info) (_ context.Context, err error) {
		c := connOf(ctx)
		if strings.HasPrefix(info.FullMethodName, adminServices) && c.gate.Frozen() { // its operator has long given up
			c.Conn.Close()
			return ctx, status.Error(codes.Unavailable, gate.FrozenReason)
		}
		if guard != nil {
			ctx, err = guard(ctx, info)
			c.noteCaller(auth.SessionOf(ctx), err)
			if err != nil {
				return ctx, err
			}
			if !c.serves(auth.SessionOf(ctx)) {
				c.Conn.Close()
				return ctx, status.Error(codes.Unavailable, errNoPlace.Error())
			}
		}
		k, window := &grpcCall{conn: c, bytes: callBytes, window: smallBytes, size: unknownSize, begun: make(chan struct{})}, smallBytes
		k.stamp = c.gate.Stamp()
		switch info.FullMethodName { // any valid request must fit
		case larchpb.Larch_Set_FullMethodName, larchpb.Larch_StockGetMany_FullMethodName,
			larchpb.Larch_StockAdjust_FullMethodName, larchpb.Larch_CartReserve_FullMethodName,
			larchpb.Larch_CartCommit_FullMethodName, larchpb.Larch_CartSell_FullMethodName:
			window = windowBytes
		case larchpb.Larch_Scan_FullMethodName:
			window = 2 * smallBytes
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		k.alone, k.caller = len(c.calls) == 0, auth.SessionOf(ctx)
		if !k.alone {
			k.bytes += window - k.window
		}
		k.window = window
		if c.calls == nil || len(c.calls) >= maxCallsPerConnection || !c.account.Try(k.bytes) {
			return ctx, failure(command.Overloaded, "the node has no memory for so many calls at once")
		}
		c.calls[c.latest] = k
		if c.bodiless {
			k.begin(0)
		}
		return context.WithValue(ctx, callKey{}, k), nil
	}
}

// serves reports whether a caller may use this connection. A spare place is only for an operator. One who has just
// a token can still be displaced from it, or a stolen token could keep out the certificate that would revoke it.
func (c *conn) serves(caller auth.Session) bool {
	if transport.SpareOf(c.Conn) == nil {
		return true
	}
	grant, err := caller.Grant()
	return err == nil && grant.Require(auth.Admin) == nil
}

// noteCaller takes the guard's verdict on the latest call.
func (c *conn) noteCaller(caller auth.Session, refusal error) {
	c.stranger.Store(refusal != nil)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.caller, c.unknown = caller, status.Code(refusal) == codes.Unauthenticated
}

// end gives back a call's memory.
func (c *conn) end(stream uint32) {
	k := c.calls[stream]
	if k == nil {
		return
	}
	delete(c.calls, stream)
	k.ended = true
	c.account.Release(k.bytes)
	for _, r := range k.kept {
		r.release()
	}
}

// receive follows the call's messages. It returns false if the client sends what there is no memory for.
func (k *grpcCall) receive(p []byte) bool {
	k.received, k.idleLooks = k.received+len(p), 0
	for len(p) > 0 {
		n := min(k.left, len(p))
		k.left -= n
		if n == 0 {
			n = copy(k.prefix[k.filled:], p)
			k.filled += n
		}
		if k.filled == prefixBytes {
			k.filled, k.left = 0, int(binary.BigEndian.Uint32(k.prefix[1:]))
			if k.size != unknownSize && k.left > smallBytes {
				return false
			}
			k.begin(k.left)
		}
		p = p[n:]
	}
	return k.received <= k.window || k.resize(min(overlongCopies*k.received, windowBytes))
}

// begin takes the size of the first request, unless that is known.
func (k *grpcCall) begin(size int) {
	if k.size == unknownSize {
		k.size = size
		k.resize(min(k.window, prefixBytes+size))
		close(k.begun)
	}
}

func (k *grpcCall) resize(window int) bool {
	if k.alone {
		return true
	}
	if !k.conn.account.Try(window - k.window) {
		return false
	}
	k.bytes, k.window = k.bytes+window-k.window, window
	return true
}

// awaitRequest returns when there is memory for the first request, or ctx has ended, which gRPC finds out for itself.
func (k *grpcCall) awaitRequest(ctx context.Context, streaming bool) {
	select {
	case <-k.begun:
	case <-ctx.Done():
		return
	}
	switch {
	case k.size <= windowBytes, k.size > maxMessageBytes: // gRPC refuses the latter unread
	case streaming: // it could keep its claim for ever
		k.conn.Conn.Close()
	default:
		k.keep(k.conn.requests.await(ctx, k.size))
	}
}

// keep holds a reservation until the call has ended, and so its replies have left.
func (k *grpcCall) keep(r *reservation) {
	k.conn.mu.Lock()
	defer k.conn.mu.Unlock()
	if k.ended {
		r.release()
	} else {
		k.kept = append(k.kept, r)
	}
}

// events is told by gRPC of each call's progress. It is the only way to hold a call back before its request is read.
type events struct{}

func (events) HandleRPC(ctx context.Context, event stats.RPCStats) {
	switch e := event.(type) {
	case *stats.Begin:
		callOf(ctx).awaitRequest(ctx, e.IsClientStream)
	case *stats.OutPayload:
		k := callOf(ctx)
		k.conn.mu.Lock()
		defer k.conn.mu.Unlock()
		k.queued += e.WireLength
	}
}

func (events) TagRPC(ctx context.Context, _ *stats.RPCTagInfo) context.Context { return ctx }
func (events) HandleConn(context.Context, stats.ConnStats)                     {}

func (events) TagConn(ctx context.Context, _ *stats.ConnTagInfo) context.Context {
	return newCallParent(ctx)
}

// codec is gRPC's own, except that a large reply takes only the memory that was
// claimed for it. gRPC's pool has nothing between 32 KiB and 1 MiB.
type codec struct{ encoding.CodecV2 }

func (c codec) Marshal(v any) (mem.BufferSlice, error) {
	const pooledBytes = 32 << 10
	message, ok := v.(proto.Message)
	if !ok || proto.Size(message) <= pooledBytes {
		return c.CodecV2.Marshal(v)
	}
	b, err := proto.Marshal(message)
	return mem.BufferSlice{mem.SliceBuffer(b)}, err
}
