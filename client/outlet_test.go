package client

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"testing"
)

func TestAnOutletNeitherWaitsForItsPeerNorReorders(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	socket, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	if err != nil {
		t.Fatal(err)
	}
	o, _ := newOutlet(socket)
	peer, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer peer.Close()

	var written, received bytes.Buffer
	write := func() { io.CopyN(io.MultiWriter(o, &written), rand.Reader, 30_000) }
	for o.patiently(func() {}); !o.blocked(); {
		write()
	}
	io.CopyN(&received, peer, int64(written.Len()-len(o.backlog)))
	write() // the socket has room again, but the backlog must go first
	go o.patiently(func() { o.Close() })
	io.Copy(&received, peer)
	if !bytes.Equal(received.Bytes(), written.Bytes()) {
		t.Errorf("the %d bytes that came are not the %d that were written", received.Len(), written.Len())
	}
}
