package adminclient

import (
	"fmt"
	"io"
	"net"
	"strings"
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

// A proxy whose node is down takes the connection, and then closes it.
func TestOnlyAnAnswerInAnotherProtocolIsSaidNotToBeGRPC(t *testing.T) {
	for answer, want := range map[string]string{"": "is the node behind it running", "-ERR unknown command\r\n": "does not speak gRPC"} {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		defer l.Close()
		go func() {
			for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
				io.WriteString(conn, answer)
				conn.(*net.TCPConn).CloseWrite()
				io.Copy(io.Discard, conn)
				conn.Close()
			}
		}()
		c := New([]string{l.Addr().String()}, Credentials(nil, "")...)
		defer c.Close()
		if _, _, err := c.report(t.Context(), l.Addr().String(), time.Minute); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("after the answer %q: %v", answer, err)
		}
	}
}
