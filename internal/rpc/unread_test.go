package rpc_test

import (
	"bytes"
	"encoding/binary"
	"io"
	"net"
	"testing"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"

	"github.com/larchkv/larch/internal/command"
	"github.com/larchkv/larch/internal/rpc"
	larchpb "github.com/larchkv/larch/proto"
)

func TestRequestsThatAreNeverFinishedCloseTheirConnection(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	server, node := grpc.NewServer(rpc.ServerOptions()...), newNode(t, nil)
	rpc.Register(server, rpc.Config{Node: func() *rpc.Node { return node }})
	go server.Serve(rpc.Meter(listener))
	defer server.Stop()

	conn, err := net.Dial("tcp", listener.Addr().String())
	check(t, err)
	defer conn.Close()
	go io.Copy(io.Discard, conn)
	_, err = io.WriteString(conn, http2.ClientPreface)
	check(t, err)
	framer := http2.NewFramer(conn, nil)
	check(t, framer.WriteSettings())

	const calls, chunkBytes = 600, 16 << 10
	chunk := make([]byte, chunkBytes)
	binary.BigEndian.PutUint32(chunk[1:], command.MaxValueBytes) // a little more than will come
	for id := uint32(1); id < 2*calls && err == nil; id += 2 {
		var block bytes.Buffer
		encoder := hpack.NewEncoder(&block)
		for _, field := range [][2]string{
			{":method", "POST"}, {":scheme", "http"}, {":authority", "larch"},
			{":path", larchpb.Larch_Set_FullMethodName}, {"content-type", "application/grpc"},
		} {
			check(t, encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]}))
		}
		err = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: block.Bytes(), EndHeaders: true})
		for sent := 0; sent < command.MaxValueBytes && err == nil; sent += chunkBytes {
			err = framer.WriteData(id, false, chunk)
		}
		if err != nil && id < 2*100 {
			t.Fatalf("the connection was closed with only %d MiB unread: %v", id/2, err)
		}
	}
	if err == nil {
		t.Fatalf("the node kept %d MiB of unfinished requests", calls)
	}
}
