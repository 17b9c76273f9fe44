package rpc_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"net"
	"testing"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"

	"github.com/larchkv/larch/internal/command"
	"github.com/larchkv/larch/internal/rpc"
	larchpb "github.com/larchkv/larch/proto"
)

// caller speaks HTTP/2 by hand, so that it can leave requests unfinished.
type caller struct {
	t      *testing.T
	framer *http2.Framer
	calls  uint32
	pongs  chan struct{} // closed with the connection
}

func serveRaw(t *testing.T, options ...grpc.ServerOption) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	server, node := grpc.NewServer(append(rpc.ServerOptions(), options...)...), newNode(t, nil)
	rpc.Register(server, rpc.Config{Node: func() *rpc.Node { return node }})
	go server.Serve(rpc.Meter(listener))
	t.Cleanup(server.Stop)
	return listener.Addr().String()
}

func newCaller(t *testing.T, address string) *caller {
	conn, err := net.Dial("tcp", address)
	check(t, err)
	t.Cleanup(func() { conn.Close() })
	c := &caller{t: t, framer: http2.NewFramer(conn, nil), pongs: make(chan struct{}, 1)}
	go func() {
		defer close(c.pongs)
		replies := http2.NewFramer(nil, conn)
		for f, err := replies.ReadFrame(); err == nil; f, err = replies.ReadFrame() {
			if ping, ok := f.(*http2.PingFrame); ok && ping.IsAck() {
				c.pongs <- struct{}{}
			}
		}
	}()
	_, err = io.WriteString(conn, http2.ClientPreface)
	check(t, err)
	check(t, c.framer.WriteSettings())
	return c
}

// begin sends a MiB each of up to that many requests, and returns how many it could.
func (c *caller) begin(requests int, token string) (begun int, err error) {
	const chunkBytes = 16 << 10
	chunk := make([]byte, chunkBytes)
	binary.BigEndian.PutUint32(chunk[1:], command.MaxValueBytes) // a little more than will come
	for ; begun < requests; begun++ {
		var block bytes.Buffer
		encoder := hpack.NewEncoder(&block)
		for _, field := range [][2]string{
			{":method", "POST"}, {":scheme", "http"}, {":authority", "larch"},
			{":path", larchpb.Larch_Set_FullMethodName}, {"content-type", "application/grpc"}, {"authorization", token},
		} {
			check(c.t, encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]}))
		}
		id := 2*c.calls + 1
		c.calls++
		err = c.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: block.Bytes(), EndHeaders: true})
		for sent := 0; sent < command.MaxValueBytes && err == nil; sent += chunkBytes {
			err = c.framer.WriteData(id, false, chunk)
		}
		if err != nil {
			break
		}
	}
	return begun, err
}

// connected waits until the node has read all that was sent, or has hung up.
func (c *caller) connected() bool {
	_ = c.framer.WritePing(false, [8]byte{}) // if it fails, so does the reader
	_, answered := <-c.pongs
	return answered
}

func TestRequestsThatAreNeverFinishedCloseTheirConnection(t *testing.T) {
	switch mib, err := newCaller(t, serveRaw(t)).begin(600, ""); {
	case err == nil:
		t.Fatalf("the node kept %d MiB of unfinished requests", mib)
	case mib < 100:
		t.Fatalf("the connection was closed with only %d MiB unread: %v", mib, err)
	}
}

func TestAStrangerCannotHaveAnotherDisconnected(t *testing.T) {
	address := serveRaw(t, grpc.InTapHandle(func(ctx context.Context, call *tap.Info) (context.Context, error) {
		if call.Header.Get("authorization")[0] != "token" {
			return ctx, status.Error(codes.Unauthenticated, "NOAUTH")
		}
		return ctx, nil
	}))
	behind, stranger := newCaller(t, address), newCaller(t, address)
	if _, err := behind.begin(8, "token"); err != nil || !behind.connected() {
		t.Fatal("a client that is a little behind was disconnected:", err)
	}
	mib, _ := stranger.begin(300, "none")
	if stranger.connected(); !behind.connected() {
		t.Fatalf("a client was disconnected by a stranger's %d MiB", mib)
	}
}
