package reactor

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"testing"
	"testing/iotest"
	"time"

	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/harness/sim/world"
	"github.com/larchkv/larch/internal/network/certs"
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
	r.Open(workers, nil)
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
func crowd(t *testing.T, r *Reactor, strangers bool) (sockets []*socket) {
	for range 3 * maxLongTurns {
		sock := new(socket)
		sock.arrived.Write(make([]byte, 2*readBytes+1))
		c := newConn(t.Context(), sock, r)
		c.protocol, c.open, sockets = &greedy{conn: c, stranger: strangers}, true, append(sockets, sock)
		c.chooseLane(false)
		c.Wake()
	}
	return sockets
}

func TestFewLongTurnsAreAheadOfRaft(t *testing.T) {
	var workers, aside queue
	r := newReactor(t, &workers)
	r.strangers.pool = &aside
	strangers := crowd(t, r, true)
	for ; len(aside) > 0; aside.runOne() {
		if len(aside) > 1 || len(workers) > 0 {
			t.Fatalf("strangers have %d turns at once, and %d in the main pool", len(aside), len(workers))
		}
	}
	clients := crowd(t, r, false)
	for range clients { // their first turns
		workers.runOne()
	}
	for ; len(workers) > 0; workers.runOne() {
		if len(workers) > maxLongTurns {
			t.Fatalf("%d long turns are in the main pool", len(workers))
		}
	}
	for _, sock := range append(strangers, clients...) {
		if sock.arrived.Len() > 0 {
			t.Fatal("a connection was left unread")
		}
	}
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
	r := newReactor(t, &workers)
	var sockets []*socket
	for len(sockets) < 2*maxTurns {
		sockets = append(sockets, crowd(t, r, false)...)
	}
	for ; len(workers) > 0; workers.runOne() {
		if len(workers) > maxTurns+maxLongTurns {
			t.Fatalf("%d turns are in the main pool", len(workers))
		}
	}
	for _, sock := range sockets {
		if sock.arrived.Len() > 0 {
			t.Fatal("a connection was left unread")
		}
	}
}
