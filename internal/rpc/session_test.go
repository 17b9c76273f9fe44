package rpc

import (
	"bytes"
	"net"
	"testing"
	"testing/iotest"
	"time"

	"github.com/larchkv/larch/internal/budget"
	"github.com/larchkv/larch/internal/call"
	"github.com/larchkv/larch/internal/command"
	"github.com/larchkv/larch/internal/dateline"
	"github.com/larchkv/larch/internal/pace"
	"github.com/larchkv/larch/internal/poller"
	"github.com/larchkv/larch/internal/sched"
	"github.com/larchkv/larch/internal/sim/world"
	"github.com/larchkv/larch/internal/stream"
)

// socket has what has arrived for a session, and takes all that is written to it.
type socket struct {
	net.Conn
	arrived bytes.Buffer
}

func (s *socket) Read(b []byte) (int, error) {
	if s.arrived.Len() == 0 {
		return 0, poller.ErrNotReady
	}
	return s.arrived.Read(b)
}

func (s *socket) Write(b []byte) (int, error) { return len(b), nil }

// counter is a host that answers nothing.
type counter struct{ calls int }

func (c *counter) Submit(calls []*command.Call) { c.calls += len(calls) }

func TestAMessageThatComesAByteAtATimeIsReadInTurns(t *testing.T) {
	w, sock, host := world.New(1, nil), new(socket), new(counter)
	defer w.Close()
	rt, memory := w.Spawn(0), budget.New(128<<20)
	clock, workers := sched.NewClusterClock(rt), rt.MainPool("step", 1)
	beat := pace.NewNode(rt, clock, pace.DefaultBusyRate)

	client, out := call.NewClient(call.ClientConfig{Runtime: rt, Clock: clock, Beat: &beat.Beat, Wake: pace.NewAlarm()}), stream.NewWriter(&sock.arrived)
	large := command.Command{Op: command.Exists, Value: string(make([]byte, 4*turnSocketBytes))}
	client.Submit([]*command.Call{{Request: command.Request{Key: "k", Commands: []command.Command{large}}}})
	client.Flush(func(message []byte) bool { out.Message(message); return true })
	out.Flush()

	st := &session{conn: poller.NewConn(sock), hangUp: func() { t.Error("the stream was closed") }, requests: &memory.Requests, account: memory.Spare.Open(0)}
	st.in = stream.NewReader(iotest.OneByteReader(st.conn)) // as TLS can be made to read
	st.out, st.serial = stream.NewWriter(st.conn), sched.NewSerial(workers, st.turn)
	st.server = call.NewServer(call.ServerConfig{Runtime: rt, Desk: dateline.Desk{Clock: clock, Window: time.Hour}, Beat: beat, Host: host, Wake: st.serial})
	st.serial.Wake()
	workers.Submit(sched.Func(func() {
		if sock.arrived.Len() < 3*turnSocketBytes {
			t.Errorf("one turn left only %d bytes", sock.arrived.Len())
		}
	}))
	w.Run(time.Second)
	if host.calls != 1 {
		t.Error("the rest was not read")
	}
}
