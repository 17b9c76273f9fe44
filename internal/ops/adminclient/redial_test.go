package adminclient

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
)

func TestEachLookForASilentNodeDialsIt(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	var dials atomic.Int64
	go func() {
		for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
			dials.Add(1)
			conn.Close()
		}
	}()
	c := New([]string{l.Addr().String()}, Credentials(nil, "")...)
	defer c.Close()
	c.options = append(c.options, grpc.WithConnectParams(grpc.ConnectParams{
		Backoff: backoff.Config{BaseDelay: time.Hour, Multiplier: 1, MaxDelay: time.Hour},
	}))
	for look := range int64(3) {
		if _, _, err := c.report(t.Context(), l.Addr().String(), time.Minute); err == nil || dials.Load() <= look {
			t.Fatalf("look %d ended with %v, after %d dials", look+1, err, dials.Load())
		}
	}
}
