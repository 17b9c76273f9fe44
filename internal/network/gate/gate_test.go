package gate

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/sys/rawconn"
)

// port is a Listener whose pulses the test gives.
type port struct {
	*Listener
	t     *testing.T
	heard *ticks.Heard
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newPort(t *testing.T) port {
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	l := &Listener{inner: inner.(*net.TCPListener), opened: time.Now()}
	t.Cleanup(func() { l.Close() })
	return port{l, t, ticks.NewHeard(ticks.Founding(ticks.DefaultWindow))}
}

// tick has the node hear of more ticks, and look at its accept queue.
func (p port) tick(periods int) ticks.Tick {
	for range periods {
		p.heard.Hear(p.heard.Reading().Next())
	}
	p.Follow(p.heard)
	p.nextGate()
	return p.heard.Reading().Now
}

func (p port) dial() net.Conn {
	client, err := net.Dial("tcp", p.Addr().String())
	must(p.t, err)
	p.t.Cleanup(func() { client.Close() })
	for !rawconn.Pending(p.inner) {
		time.Sleep(time.Millisecond)
	}
	return client
}

func (p port) accept() net.Conn {
	server, err := p.Accept()
	must(p.t, err)
	p.t.Cleanup(func() { server.Close() })
	return server
}

// send returns once that many bytes wait in the server's socket, which must have been empty.
func (p port) send(client, server net.Conn, bytes int) {
	_, err := client.Write(make([]byte, bytes))
	for must(p.t, err); rawconn.Unread(server) < bytes; {
		time.Sleep(time.Millisecond)
	}
}

func (p port) expectStamp(server net.Conn, bytes int, want ticks.Tick) {
	p.t.Helper()
	_, err := io.ReadFull(server, make([]byte, bytes))
	if must(p.t, err); Of(server).Stamp() != want {
		p.t.Errorf("the stamp is %v, not %v", Of(server).Stamp(), want)
	}
}

func TestBytesHaveTheTickThatWasHeardBeforeTheyCame(t *testing.T) {
	p := newPort(t)
	client, server := p.dial(), p.accept()
	p.send(client, server, 1)
	p.SetFloor(7)
	news := p.tick(1000)
	p.expectStamp(server, 1, 7)
	p.send(client, server, 1)
	p.tick(1)
	p.expectStamp(server, 1, news)
}

func TestAConnectionThatAwaitedAcceptHasTheGateFromBeforeThat(t *testing.T) {
	p := newPort(t)
	before, client := p.tick(1), p.dial()
	p.tick(100)
	server := p.accept()
	after := p.tick(0)
	p.send(client, server, 1)
	p.expectStamp(server, 1, before)

	client, server = p.dial(), p.accept()
	p.send(client, server, 1)
	p.expectStamp(server, 1, after)
}

func TestAFrozenConnectionIsDrainedOnceItsBacklogOfWritesIsRefused(t *testing.T) {
	p := newPort(t)
	before := p.tick(1)
	client, server := p.dial(), p.accept()
	_, silent := p.dial(), p.accept()
	expect := func(pulses int, conn net.Conn, drained bool, when string) {
		t.Helper()
		for range pulses {
			p.pulse()
		}
		if Of(conn).Drained() != drained {
			t.Errorf("%s, drained is %v", when, !drained)
		}
	}
	p.tick(100)
	expect(2*drainedPulses, server, false, "before any write")
	if p.send(client, server, 2*fewBytes); Of(server).AdmitWrite() {
		t.Error("a write is admitted")
	}
	expect(2*drainedPulses, server, false, "with a backlog")
	p.expectStamp(server, 2*fewBytes, before)
	expect(drainedPulses, server, true, "a second after the backlog")
	expect(silentPulses, silent, true, "after two minutes without a write")
}
