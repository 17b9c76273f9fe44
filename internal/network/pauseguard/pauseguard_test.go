package pauseguard

import (
	"errors"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/sys/rawconn"
)

const limit = time.Minute

type fixture struct {
	*testing.T
	*Listener
	clock atomic.Int64
}

func start(t *testing.T) *fixture {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	f := &fixture{T: t}
	f.Listener = guard(l.(*net.TCPListener), limit, func() time.Duration { return time.Duration(f.clock.Load()) })
	t.Cleanup(func() { f.Close() })
	return f
}

func (f *fixture) dial(text string) net.Conn {
	c, err := net.Dial("tcp", f.Addr().String())
	if err != nil {
		f.Fatal(err)
	}
	f.Cleanup(func() { c.Close() })
	c.SetDeadline(time.Now().Add(20 * time.Second))
	c.Write([]byte(text))
	return c
}

// serveOne returns the first byte of the next connection that is accepted.
func (f *fixture) serveOne() <-chan string {
	first := make(chan string, 1)
	go func() {
		b, n := make([]byte, 1), 0
		if c, err := f.Accept(); err == nil {
			n, _ = c.Read(b)
			c.Close()
		}
		first <- string(b[:n])
	}()
	return first
}

func TestOpenConnection(t *testing.T) {
	f := start(t)
	client := f.dial("a")
	c, err := f.Accept()
	if err != nil {
		t.Fatal(err)
	}
	for range 4 { // time passes, but the process runs
		f.clock.Add(int64(limit))
		f.notice()
	}
	if n, err := c.Read(make([]byte, 8)); n != 1 {
		t.Fatalf("before the pause: %d, %v", n, err)
	}

	result := make(chan error)
	go func() {
		_, err := c.Read(make([]byte, 8))
		result <- err
	}()
	time.Sleep(20 * time.Millisecond) // most likely it is waiting by now; the answer is the same if not
	f.clock.Add(int64(limit + 1))
	client.Write([]byte("b"))
	if err := <-result; !errors.Is(err, ErrPaused) {
		t.Errorf("after the pause: %v", err)
	}
}

func TestASparedConnectionOutlastsAPauseButKnowsOfIt(t *testing.T) {
	f := start(t)
	f.dial("a")
	c, err := f.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	InputOf(c).Spare()
	f.clock.Add(int64(limit + 1))
	if n, err := c.Read(make([]byte, 8)); n != 1 || !InputOf(c).EndSparing() {
		t.Errorf("read %d bytes, and the pause went unnoticed: %v", n, err)
	}
}

func TestConnectionsAwaitingAccept(t *testing.T) {
	f := start(t)
	old := []net.Conn{f.dial("o"), f.dial("o"), f.dial("o")}
	f.clock.Add(int64(limit + 1))
	for !rawconn.Pending(f.inner) {
		time.Sleep(time.Millisecond)
	}
	for _, c := range old {
		if got := <-f.serveOne(); got != "" {
			t.Fatalf("read %q from before the pause", got)
		}
		var e net.Error
		if _, err := io.ReadAll(c); errors.As(err, &e) && e.Timeout() {
			t.Fatal("a connection from before the pause stayed open")
		}
	}
	first := f.serveOne()
	f.awaitDrain()
	f.dial("n")
	if got := <-first; got != "n" {
		t.Errorf("accepted the connection that sent %q", got)
	}
}

func TestFirstCallerAfterAQuietPauseIsServed(t *testing.T) {
	f := start(t)
	first := f.serveOne()
	time.Sleep(20 * time.Millisecond)
	f.clock.Add(int64(limit + 1))
	f.notice()
	f.awaitDrain()
	f.dial("n")
	if got := <-first; got != "n" {
		t.Errorf("got %q", got)
	}
}

func (f *fixture) awaitDrain() {
	for f.drained.Load() != 1 {
		time.Sleep(time.Millisecond)
	}
}
