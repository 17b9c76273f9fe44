package rpc_test

import (
	"context"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/larchkv/larch/internal/command"
	larchpb "github.com/larchkv/larch/proto"
)

// unsentValues is how many of the largest values fit in what one connection may owe.
const unsentValues = 31

var largeKey = &larchpb.KeyRequest{Key: []byte("large")}

func listenWithLargeValues(t *testing.T) string {
	large := command.Result{Found: true, Value: strings.Repeat("v", command.MaxValueBytes)}
	return listen(t, newNode(t, func(c *command.Call) { answer(c, large) }), nil)
}

func dialNarrow(t *testing.T, address string) *grpc.ClientConn {
	return dial(t, address, grpc.WithStaticStreamWindowSize(64<<10))
}

// askWithoutReading makes plain calls, one after another, and leaves their replies with the node.
func askWithoutReading(ctx context.Context, t *testing.T, conn *grpc.ClientConn, n int) (calls []grpc.ClientStream) {
	for range n {
		call, err := conn.NewStream(ctx, &grpc.StreamDesc{}, larchpb.Larch_Get_FullMethodName)
		check(t, err)
		check(t, call.SendMsg(largeKey))
		call.Header() // the node has answered
		calls = append(calls, call)
	}
	return calls
}

func read(call grpc.ClientStream) codes.Code {
	return status.Code(call.RecvMsg(new(larchpb.GetResponse)))
}

func TestUnreadRepliesAreBoundedOnAConnection(t *testing.T) {
	conn := dialNarrow(t, listenWithLargeValues(t))
	door := larchpb.NewLarchClient(conn)
	calls := askWithoutReading(t.Context(), t, conn, 2*unsentValues)
	_, err := door.Increment(t.Context(), &larchpb.IncrementRequest{Key: []byte("k")})
	check(t, err)
	for i, call := range calls {
		if got := read(call); i < unsentValues && got != codes.OK || i >= unsentValues && got != codes.Aborted {
			t.Fatalf("call %d ended %v", i, got)
		}
	}
	// Replies that are read, or given up, are owed no longer.
	for range 3 * unsentValues {
		_, err := door.Get(t.Context(), largeKey)
		check(t, err)
		ctx, cancel := context.WithCancel(t.Context())
		askWithoutReading(ctx, t, conn, 1)
		cancel()
	}
}

func TestUnreadRepliesAreBoundedOnANode(t *testing.T) {
	address := listenWithLargeValues(t)
	var first, last grpc.ClientStream
	for i := range 10 {
		if last = askWithoutReading(t.Context(), t, dialNarrow(t, address), unsentValues)[0]; i == 0 {
			first = last
		}
	}
	if first, last := read(first), read(last); first != codes.Unavailable || last != codes.OK {
		t.Errorf("the first connection's call ended %v, and the last one's %v", first, last)
	}
}
