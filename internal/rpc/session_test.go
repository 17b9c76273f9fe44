package rpc

import (
	"bytes"
	"net"
	"testing"
	"testing/iotest"
	"time"

	"github.com/larchkv/larch/internal/admission"
	"github.com/larchkv/larch/internal/budget"
	"github.com/larchkv/larch/internal/call"
	"github.com/larchkv/larch/internal/command"
	"github.com/larchkv/larch/internal/dateline"
	"github.com/larchkv/larch/internal/pace"
	"github.com/larchkv/larch/internal/poller"
	"github.com/larchkv/larch/internal/route"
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

// line is a client at some distance from a node, whose one worker serves nothing but its stream, in simulated time.
type line struct {
	*world.World
	node     *world.Process
	session  *session
	socket   socket
	client   *call.Client
	distance time.Duration
	lag      time.Duration // from when a call is admitted until it is answered
	outcome
}

type outcome struct {
	served, refused int
	longest         time.Duration // that a call was on its way before it was admitted
}

// A worker takes so long to serve a call, and to refuse one.
const servingTime, refusingTime = 20 * time.Microsecond, time.Microsecond

func newLine(t *testing.T, distance time.Duration) *line {
	l := &line{World: world.New(1, nil), distance: distance}
	t.Cleanup(l.Close)
	l.node = l.Spawn(0)
	clock, memory := sched.NewClusterClock(l.node), budget.New(128<<20)
	node := &Node{Runtime: l.node, Beat: pace.NewNode(l.node, clock, pace.DefaultBusyRate), Desk: dateline.Desk{Clock: clock, Window: time.Hour}}
	node.Workers = l.node.MainPool("main", 1)
	st := &session{Node: node, conn: poller.NewConn(&l.socket), hangUp: func() { t.Error("the stream was closed") }, account: memory.Spare.Open(0)}
	st.in, st.out, st.serial = stream.NewReader(st.conn), stream.NewWriter(st.conn), sched.NewSerial(node.Workers, st.turn)
	st.server = call.NewServer(call.ServerConfig{Runtime: l.node, Desk: node.Desk, Beat: node.Beat, Host: l, Wake: st.serial})
	rt := l.Spawn(0)
	clock = sched.NewClusterClock(rt)
	l.session, l.client = st, call.NewClient(call.ClientConfig{Runtime: rt, Clock: clock, Beat: &pace.NewClient(rt, clock).Beat, Wake: pace.NewAlarm()})
	t.Cleanup(func() { l.client.Close(route.Unsent) })
	return l
}

// Submit is a host that refuses a call for nothing but how long it has waited.
func (l *line) Submit(calls []*command.Call) {
	quota, took := (*admission.Controller)(nil).Open(admission.Serving, 0), time.Duration(0)
	for _, c := range calls {
		if quota.Take(c) {
			l.served, l.longest, took = l.served+1, max(l.longest, l.Now()-time.Duration(c.Commands[0].N)), took+servingTime
			l.node.After(l.lag, func() { c.Finish(command.Done) })
		} else {
			l.refused, took = l.refused+1, took+refusingTime
			c.Fail(command.Overloaded, command.NodeLoad)
		}
	}
	l.Sleep(took)
}

func (l *line) flush() *bytes.Buffer {
	sent := new(bytes.Buffer)
	out := stream.NewWriter(sent)
	l.client.Flush(func(message []byte) bool { out.Message(message); return true })
	out.Flush()
	return sent
}

// offer sends so many calls each millisecond.
func (l *line) offer(d time.Duration, calls int) outcome {
	l.outcome = outcome{}
	for end := l.Now() + d; l.Now() < end; l.Run(time.Millisecond) {
		for range calls {
			request := command.Request{Key: "k", Commands: []command.Command{{Op: command.Exists, N: int64(l.Now())}}}
			l.client.Submit([]*command.Call{{Request: request, Caller: command.CallerFunc(func(*command.Call) {})}})
		}
		sent := l.flush()
		l.After(l.distance, func() {
			sent.WriteTo(&l.socket.arrived)
			l.session.serial.Wake()
		})
	}
	return l.outcome
}

func TestOnlyTheExcessOfAFloodIsRefused(t *testing.T) {
	for _, distance := range []time.Duration{time.Millisecond, 300 * time.Millisecond} {
		l := newLine(t, distance)
		if o := l.offer(time.Second, 47); o.refused > 0 {
			t.Errorf("%v away, within capacity: %+v", distance, o)
		}
		l.offer(time.Second, 150)
		if o := l.offer(time.Second, 150); o.served < 44_000 || o.longest > distance+150*time.Millisecond {
			t.Errorf("%v away, overloaded: %+v", distance, o)
		}
		l.offer(time.Second, 25)
		if o := l.offer(time.Second, 25); o.refused > 0 || o.longest > distance+time.Millisecond {
			t.Errorf("%v away, afterwards: %+v", distance, o)
		}
	}
}

func TestAFloodThatHasFilledItsMemoryIsRefusedToo(t *testing.T) {
	l := newLine(t, time.Millisecond)
	l.lag = 500 * time.Millisecond
	l.offer(2*time.Second, 40)
	if o := l.offer(time.Second, 40); o.served < 10_000 || o.longest > l.lag {
		t.Errorf("%+v", o)
	}
}

func TestTheCrowdThatAPauseLeavesIsServed(t *testing.T) {
	l := newLine(t, time.Millisecond)
	refused := l.offer(time.Second, 12).refused
	l.node.Pause()
	refused += l.offer(700*time.Millisecond, 12).refused
	l.node.Resume()
	if o := l.offer(time.Second, 12); refused+o.refused > 0 || o.longest < 700*time.Millisecond {
		t.Errorf("%d calls were refused, and then: %+v", refused, o)
	}
}

func TestAMessageThatComesAByteAtATimeIsReadInTurns(t *testing.T) {
	l := newLine(t, 0)
	st := l.session
	st.in, st.requests = stream.NewReader(iotest.OneByteReader(st.conn)), &budget.New(128<<20).Requests // as TLS can be made to
	l.client.Submit([]*command.Call{{
		Request: command.Request{Key: "k", Commands: []command.Command{{Op: command.Exists, Value: string(make([]byte, 4*turnSocketBytes))}}},
		Caller:  command.CallerFunc(func(*command.Call) {}),
	}})
	l.flush().WriteTo(&l.socket.arrived)
	st.serial.Wake()
	st.Workers.Submit(sched.Func(func() {
		if l.socket.arrived.Len() < 3*turnSocketBytes {
			t.Errorf("one turn left only %d bytes", l.socket.arrived.Len())
		}
	}))
	if l.Run(time.Second); l.served != 1 {
		t.Error("the rest was not read")
	}
}
