package rpc

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larchkv/larch/internal/base/budget"
	"github.com/larchkv/larch/internal/server/reactor"
	"github.com/larchkv/larch/internal/server/slowclient"
)

// fewAccepts takes so many connections, and then waits in a way that lets a bubble's time pass.
type fewAccepts struct {
	net.Listener
	left int
	done <-chan struct{}
}

func (l *fewAccepts) Accept() (net.Conn, error) {
	if l.left--; l.left < 0 {
		<-l.done
		return nil, net.ErrClosed
	}
	return l.Listener.Accept()
}

func TestAConnectionThatHasCalledOutlastsTwentyIdleMinutes(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer l.Close()
	synctest.Test(t, func(t *testing.T) {
		memory := budget.New(budget.AmpleBytes)
		s := &testServer{t: t, address: l.Addr().String()}
		s.Server = NewServer(Config{Budget: memory, MaxRequestBytes: 4 << 20, Unmarshal: proto.Unmarshal, OperatorPrefix: "/admin"})
		s.RegisterService(&testService, nil)
		s.RegisterCommand(echoCommand, s)
		clients, accepted := reactor.New(slowclient.NewWatcher(memory, slowclient.DefaultTimeout)), make(chan *reactor.Conn, 2)
		go clients.Serve(&fewAccepts{l, cap(accepted), t.Context().Done()}, func(c *reactor.Conn) reactor.Protocol {
			accepted <- c
			return s.Accept(c)
		})
		t.Cleanup(func() { time.Sleep(time.Minute) }) // for the watcher to end
		c := s.dial(t)
		c.call(echoCommand, "abc")
		c.expect("1: 10 bytes", "1: status 0")
		s.dial(t).expectNothing()
		caller, silent := <-accepted, <-accepted

		clients.Close() // no time passes while the poller waits; the connections stay open, and can write
		time.Sleep(35 * time.Second)
		if silent.Context.Err() == nil {
			t.Error("the one that has never called is still open")
		}
		time.Sleep(20 * time.Minute)
		if caller.Context.Err() != nil {
			t.Fatal("the one that has called was closed")
		}
		check(t, c.socket.SetReadDeadline(time.Now().Add(100*time.Millisecond)))
		if frame, err := c.ReadFrame(); err == nil {
			t.Errorf("the one that has called was sent %v", frame)
		}
	})
}
