package reactor

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/harness/sim/world"
	"github.com/larchkv/larch/internal/network/certs"
	"github.com/larchkv/larch/internal/network/pace"
	"github.com/larchkv/larch/internal/network/poller"
)

// socket has what has arrived for a connection, and takes all that is written to it.
type socket struct {
	net.Conn
	arrived, written bytes.Buffer
}

func (s *socket) Read(b []byte) (int, error) {
	if s.arrived.Len() == 0 {
		return 0, poller.ErrNotReady
	}
	return s.arrived.Read(b)
}

func (s *socket) Write(b []byte) (int, error) { return s.written.Write(b) }

// greedy reads for as long as it can, a byte at a time, as TLS can be made to.
type greedy struct {
	Protocol
	conn    *Conn
	replies []byte
	unsent  int

	stranger bool
}

func (g *greedy) Read() error {
	_, err := io.Copy(io.Discard, iotest.OneByteReader(g.conn.Stream))
	return err
}

func (g *greedy) Replies([]byte) (replies []byte) {
	replies, g.replies = g.replies, nil
	g.unsent += len(replies)
	return replies
}

func (g *greedy) Welcome() bool { return !g.stranger }

func (g *greedy) Sent() { g.unsent = 0 }

func newReactor(t *testing.T, workers sched.Pool) *Reactor {
	r := New(nil)
	t.Cleanup(r.Close)
	r.Open(workers, new(pace.Ticker))
	return r
}

// Each comes alone, or it could make do with the turns that the other asks for.
func TestALargeRequestAndALargeReplyTakeSeveralTurns(t *testing.T) {
	t.Run("request", func(t *testing.T) { exchange(t, 4*readBytes, nil) })
	t.Run("reply", func(t *testing.T) { exchange(t, 0, bytes.Repeat([]byte("0123456789"), writeBytes)) })
}

func exchange(t *testing.T, requestBytes int, reply []byte) {
	w, sock := world.New(1, nil), new(socket)
	defer w.Close()
	workers := w.Spawn(0).MainPool("step", 1)
	sock.arrived.Write(make([]byte, requestBytes))
	c := newConn(t.Context(), sock, newReactor(t, workers))
	protocol := &greedy{conn: c, replies: bytes.Clone(reply)}
	c.protocol, c.open = protocol, true
	c.Wake()
	workers.Submit(sched.Func(func() {
		if sock.arrived.Len() < requestBytes-readBytes || sock.written.Len() > 2*writeBytes || sock.written.Len() > 0 && protocol.unsent == 0 {
			t.Errorf("one turn left only %d bytes, wrote %d, and called %d unsent", sock.arrived.Len(), sock.written.Len(), protocol.unsent)
		}
	}))
	w.Run(time.Second)
	if sock.arrived.Len() > 0 || !bytes.Equal(sock.written.Bytes(), reply) || protocol.unsent > 0 || c.Context.Err() != nil {
		t.Error("the rest was not read and written")
	}
}

// queue is a pool that runs nothing by itself.
type queue []sched.Task

func (q *queue) Submit(t sched.Task) { *q = append(*q, t) }

func (q *queue) runOne() {
	t := (*q)[0]
	*q = (*q)[1:]
	t.Run()
}

// crowd returns the sockets of many connections that have each been sent several turns' worth.
// They count their turns, and take no time over them, so that only the bounds on turns end a batch.
func crowd(t *testing.T, r *Reactor, strangers bool, turns *int) (sockets []*socket) {
	for range 3 * maxLongTurns {
		sock := new(socket)
		sock.arrived.WriteString("abc")
		c := newConn(t.Context(), sock, r)
		c.protocol, c.open = &counted{greedy{conn: c, stranger: strangers}, turns}, true
		c.chooseLane(false)
		c.Wake()
		sockets = append(sockets, sock)
	}
	return sockets
}

// counted uses up a turn for each byte.
type counted struct {
	greedy
	turns *int
}

func (c *counted) Read() error {
	*c.turns++
	_, err := c.conn.Stream.Read(make([]byte, 1))
	return cmp.Or(err, poller.ErrTurnOver)
}

// runAll runs a pool's tasks, and fails if ever more than so many turns were ahead of a task submitted last.
func runAll(t *testing.T, pool *queue, turns *int, most func() int, sockets []*socket) {
	t.Helper()
	for len(*pool) > 0 {
		before, limit := *turns, most()
		for range len(*pool) {
			pool.runOne()
		}
		if *turns-before > limit {
			t.Fatalf("%d turns were in the pool at once, and the limit is %d", *turns-before, limit)
		}
	}
	for _, sock := range sockets {
		if sock.arrived.Len() > 0 {
			t.Fatal("a connection was left unread")
		}
	}
}

func TestFewLongTurnsAreAheadOfRaft(t *testing.T) {
	var workers, aside queue
	r, turns := newReactor(t, &workers), 0
	r.strangers.pool = func() sched.Pool { return &aside }
	runAll(t, &aside, &turns, func() int { return 1 }, crowd(t, r, true, &turns))
	if len(workers) > 0 {
		t.Fatal("strangers have turns in the main pool")
	}
	turns = 0
	clients := crowd(t, r, false, &turns)
	runAll(t, &workers, &turns, func() int { return maxLongTurns + r.ordinary.waiting }, clients)
}

func TestATurnReadsFewRecordsOfTLS(t *testing.T) {
	authority, folder := t.TempDir(), t.TempDir()
	err := errors.Join(certs.NewAuthority(authority, time.Hour), certs.IssueNode(authority, folder, []string{"127.0.0.1"}, time.Hour))
	ring, openErr := certs.Open(folder, "127.0.0.1")
	ours, theirs := net.Pipe()
	defer ours.Close()
	go func() {
		client := tls.Client(theirs, &tls.Config{InsecureSkipVerify: true})
		for err := error(nil); err == nil; {
			_, err = client.Write([]byte{0})
		}
	}()
	if err := errors.Join(err, openErr); err != nil {
		t.Fatal(err)
	}
	c := newConn(t.Context(), ours, newReactor(t, new(queue)))
	if _, err := c.Secure(ring.API()); err != nil {
		t.Fatal(err)
	}
	c.Socket.Allow(readBytes)
	if n, err := io.Copy(io.Discard, c.Stream); n != maxReads || err != poller.ErrTurnOver {
		t.Errorf("a turn read %d records, and ended with %v", n, err)
	}
}

func TestFewTurnsOfAnyLengthAreAheadOfRaft(t *testing.T) {
	var workers queue
	r, turns := newReactor(t, &workers), 0
	var sockets []*socket
	for len(sockets) < 2*maxTurns {
		sockets = append(sockets, crowd(t, r, false, &turns)...)
	}
	runAll(t, &workers, &turns, func() int { return maxTurns + maxLongTurns }, sockets)
}

// caller submits one call in each of its first two turns.
type caller struct {
	greedy
	to    *destination
	turns int
}

func (c *caller) Read() error {
	if c.turns++; c.turns <= 2 {
		c.conn.Submit(c.to, []*command.Call{{Tag: uint64(c.turns), Caller: c}})
	}
	return poller.ErrNotReady
}

func (c *caller) Answer(*command.Call) { c.conn.Wake() }

// destination wakes the connections of a batch, lets other workers do all that they can, and then notes its tags.
type destination struct {
	workers *queue
	batches [][]uint64
}

func (d *destination) Submit(calls []*command.Call) {
	command.FinishAll(calls)
	for len(*d.workers) > 0 {
		d.workers.runOne()
	}
	var tags []uint64
	for _, c := range calls {
		tags = append(tags, c.Tag)
	}
	d.batches = append(d.batches, tags)
}

func TestConnectionsShareASubmitAndKeepTheirOrder(t *testing.T) {
	var workers queue
	r, to := newReactor(t, &workers), &destination{workers: &workers}
	synctest.Test(t, func(t *testing.T) { // in which no batch runs out of time
		for range 3 {
			c := newConn(t.Context(), new(socket), r)
			c.protocol, c.open = &caller{greedy: greedy{conn: c}, to: to}, true
			c.Wake()
		}
		for len(workers) > 0 {
			workers.runOne()
		}
	})
	if got := fmt.Sprint(to.batches); got != "[[1 1 1] [2 2 2]]" {
		t.Error("the calls were submitted as", got)
	}
}

// slow takes as long over a turn as a whole batch may last.
type slow struct{ counted }

func (s *slow) Read() error {
	time.Sleep(time.Millisecond)
	return s.counted.Read()
}

func TestSlowTurnsAreAheadOfRaftOnlyOneToATask(t *testing.T) {
	const tasks = 3 // a short and a long one of the ordinary lane, and one of the busy lane
	var workers queue
	r, turns := newReactor(t, &workers), 0
	synctest.Test(t, func(t *testing.T) {
		var sockets []*socket
		for range maxLongTurns {
			sock := new(socket)
			sock.arrived.WriteString("abc")
			c := newConn(t.Context(), sock, r)
			c.protocol, c.open = &slow{counted{greedy{conn: c}, &turns}}, true
			c.Wake()
			sockets = append(sockets, sock)
		}
		runAll(t, &workers, &turns, func() int { return tasks }, sockets)
	})
}

// sipper makes a call of one byte in each turn.
type sipper struct{ greedy }

func (s *sipper) Read() error {
	_, err := s.conn.Stream.Read(make([]byte, 1))
	s.conn.Submit(nil, []*command.Call{{}})
	return err
}

func TestACallSaysHowLongTheInputBehindItIsKnownToHaveWaited(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	_, writeErr := client.Write([]byte("abc"))
	accepted, err := listener.Accept()
	if err := errors.Join(writeErr, err); err != nil {
		t.Fatal(err)
	}
	r := newReactor(t, new(queue))
	c := newConn(t.Context(), accepted, r)
	c.protocol, c.open = &sipper{greedy{conn: c}}, true
	if err := r.poller.Watch(c.Socket, pace.NewAlarm()); err != nil {
		t.Fatal(err)
	}
	defer c.Socket.Close()

	// The first wait could have been a pause of the whole process, and the last call has nothing behind it.
	const waitMillis = 30
	for turn, hasBacklog := range []bool{false, true, false} {
		time.Sleep(waitMillis * time.Millisecond)
		var b batch
		c.turn(&b, time.Now())
		if millis := b.outboxes[0].calls[0].BacklogMillis; (millis >= waitMillis) != hasBacklog {
			t.Errorf("the call of turn %d has a backlog of %d ms", turn, millis)
		}
	}
}
