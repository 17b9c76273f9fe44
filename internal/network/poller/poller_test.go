package poller

import (
	"bytes"
	"io"
	"net"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/network/pace"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// rounds has ticks that far apart.
type rounds time.Duration

func (r rounds) Period() time.Duration { return time.Duration(r) }
func (r rounds) Next(w sched.Waker)    { time.AfterFunc(r.Period(), w.Wake) }
func (rounds) Join(t sched.Task)       { t.Run() }

// connect returns a socket and its other end, which are closed after the test.
func connect(t *testing.T) (*Conn, *net.TCPConn) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer l.Close()
	other, err := net.Dial("tcp", l.Addr().String())
	check(t, err)
	t.Cleanup(func() { other.Close() })
	socket, err := l.Accept()
	check(t, err)
	c := NewConn(socket)
	t.Cleanup(func() { c.Close() })
	return c, other.(*net.TCPConn)
}

// eachWay runs a test on a watched socket and its other end, with and without the platform's own poller.
func eachWay(t *testing.T, test func(t *testing.T, c *Conn, ready pace.Alarm, other *net.TCPConn)) {
	p, paced := New(rounds(0)), New(rounds(time.Millisecond))
	defer p.Close()
	defer paced.Close()
	for name, watch := range map[string]func(*Conn, sched.Waker) error{
		"together":  p.Watch,
		"in rounds": paced.Watch,
		"alone":     func(c *Conn, w sched.Waker) error { return c.watchAlone(w, sched.Waker.Wake) },
	} {
		t.Run(name, func(t *testing.T) {
			c, other := connect(t)
			ready := pace.NewAlarm()
			check(t, watch(c, ready))
			test(t, c, ready, other)
		})
	}
}

func TestAnEndThatComesWithTheLastBytesIsSeen(t *testing.T) {
	eachWay(t, func(t *testing.T, c *Conn, ready pace.Alarm, other *net.TCPConn) {
		buffer := make([]byte, 100)
		if _, err := c.Read(buffer); err != ErrNotReady {
			t.Fatalf("an empty socket gave %v", err)
		}
		other.Write([]byte("last"))
		check(t, other.CloseWrite())
		got := ""
		for n, err := c.Read(buffer); err != io.EOF; n, err = c.Read(buffer) {
			got += string(buffer[:n])
			if err == ErrNotReady {
				<-ready
			}
		}
		if got != "last" {
			t.Errorf("read %q", got)
		}
	})
}

func TestWhatTheSocketWillNotTakeIsKeptUntilItDoes(t *testing.T) {
	eachWay(t, func(t *testing.T, c *Conn, ready pace.Alarm, other *net.TCPConn) {
		sent := bytes.Repeat([]byte("0123456789"), 3<<20)
		for _, part := range [][]byte{sent[:len(sent)-5], sent[len(sent)-5:]} {
			_, err := c.Write(part)
			check(t, err)
		}
		received := make(chan []byte)
		go func() {
			all, _ := io.ReadAll(other)
			received <- all
		}()
		for done, err := c.Flush(); !done; done, err = c.Flush() {
			check(t, err)
			<-ready
		}
		c.Close()
		if !bytes.Equal(<-received, sent) {
			t.Error("the bytes changed on their way")
		}
	})
}
