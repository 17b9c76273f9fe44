package rpc_test

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/budget"
	"github.com/larchkv/larch/internal/command"
	"github.com/larchkv/larch/internal/dateline"
	"github.com/larchkv/larch/internal/frame"
	"github.com/larchkv/larch/internal/keyspace"
	"github.com/larchkv/larch/internal/rpc"
	"github.com/larchkv/larch/internal/stream"
)

// streamer is the client's end of a stream.
type streamer struct {
	t       *testing.T
	conn    *net.TCPConn
	in      *stream.Reader
	out     *stream.Writer
	welcome stream.Welcome
}

func openStream(t *testing.T, address, token string) *streamer {
	conn, err := net.Dial("tcp", address)
	check(t, err)
	t.Cleanup(func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(time.Minute))
	s := &streamer{t: t, conn: conn.(*net.TCPConn), in: stream.NewReader(conn), out: stream.NewWriter(conn)}
	io.WriteString(conn, stream.Magic)
	s.out.Hello(stream.Hello{Token: token})
	check(t, s.out.Flush())
	s.welcome, err = s.in.Welcome()
	check(t, err)
	return s
}

func (s *streamer) send(m stream.Requests) {
	s.out.Requests(m)
	check(s.t, s.out.Flush())
}

// awaitEnd fails unless the node closes the stream, and has answered nothing.
func (s *streamer) awaitEnd() {
	s.t.Helper()
	for {
		m, err := s.in.Replies()
		if len(m.Entries) > 0 || errors.Is(err, os.ErrDeadlineExceeded) {
			s.t.Fatalf("got %+v, %v", m, err)
		}
		if err != nil {
			return
		}
	}
}

func login(_ *tls.ConnectionState, token string) (rpc.Permit, error) {
	if token != "token" {
		return nil, errors.New("no such token")
	}
	return guard(context.Background())
}

func TestStream(t *testing.T) {
	node := newNode(t, func(c *command.Call) {
		if c.Key == "far" {
			c.Finish(command.Elsewhere)
		} else {
			go answer(c, command.Result{})
		}
	})
	node.Router.Learn(keyspace.Founding(keyspace.FirstRange, []keyspace.Member{{Node: 2}}))
	s := openStream(t, setup{node: node, login: login}.listen(t), "token")
	for range 2 { // the greeting, and the answer to a ping
		in, err := s.in.Replies()
		if check(t, err); len(in.Entries) > 0 || in.Clock < time.Hour {
			t.Fatalf("got %+v", in)
		}
		s.send(stream.Requests{})
	}

	var requests frame.Queue
	ledger, want := frame.NewLedger(0), map[*command.Call]command.Status{}
	ask := func(status command.Status, key string, commands ...command.Command) *command.Call {
		c := &command.Call{Request: command.Request{Key: key, Commands: commands}}
		ledger.Add(c, &requests)
		want[c] = status
		return c
	}
	get := command.Command{Op: command.Get}
	ask(command.Done, "k", get)
	ask(command.Forbidden, "secret", get)
	ask(command.Forbidden, "k", command.Command{Op: command.Lookup})
	ask(command.Forbidden, "k", command.Command{Op: command.Publish})
	ask(command.Invalid, "k", command.Command{Op: command.Del}, command.Command{Op: command.Publish})
	far := ask(command.Elsewhere, "far", get)
	s.send(stream.Requests{Entries: requests.Frames()[0], Line: dateline.Line{Heard: node.Desk.Clock.Now()}})
	check(t, s.conn.CloseWrite())
	for in, err := s.in.Replies(); err != io.EOF; in, err = s.in.Replies() {
		check(t, err)
		_, err = ledger.Settle(in.Entries, nil)
		check(t, err)
	}
	for c, status := range want {
		if c.Status != status {
			t.Errorf("%+v is %v, want %v", c.Request, c.Status, status)
		}
	}
	if ledger.Len() > 0 || far.Range == nil {
		t.Fatalf("%d calls were left unanswered; the redirect names %v", ledger.Len(), far.Range)
	}
}

func TestAMalformedFrameEndsItsStream(t *testing.T) {
	node := newNode(t, func(c *command.Call) { t.Errorf("%+v was served", c.Request) })
	s := openStream(t, setup{node: node, patience: time.Hour}.listen(t), "") // so that it is not closed for its silence
	var requests frame.Queue
	requests.AddRequest(0, &command.Request{Key: "k", Commands: []command.Command{{Op: command.Get}}})
	for _, entries := range [][]byte{nil, append(requests.Frames()[0], 1, 2, 3)} {
		_, err := s.in.Replies() // the greeting, and the answer to a ping
		check(t, err)
		s.send(stream.Requests{Entries: entries})
	}
	if m, err := s.in.Replies(); err != io.EOF {
		t.Fatalf("got %+v, %v", m, err)
	}
}

func TestARefusedStreamIsToldWhyAndClosed(t *testing.T) {
	for want, door := range map[command.Status]setup{
		command.Unauthenticated: {node: newNode(t, nil), login: login},
		command.Unavailable:     {login: login},
	} {
		s := openStream(t, door.listen(t), "wrong")
		if _, err := s.in.Replies(); s.welcome.Status != want || s.welcome.Reason == "" || err != io.EOF {
			t.Errorf("got %+v and then %v; want %v", s.welcome, err, want)
		}
	}
}

func TestFramesThatAreNeverFinishedHoldOnlyWhatIsClaimed(t *testing.T) {
	memory := budget.New(smallNodeBytes)
	stored := newNode(t, func(c *command.Call) { answer(c, command.Result{Found: true}) })
	address := setup{node: stored, memory: memory, patience: 3 * time.Second}.listen(t)
	var rude []*streamer
	for range 8 {
		s := openStream(t, address, "")
		_, err := s.conn.Write(binary.LittleEndian.AppendUint32(nil, command.MaxValueBytes))
		check(t, err)
		rude = append(rude, s)
	}
	eventually(t, "the pool is full", memory.Contended)
	if used := memory.Requests.Used(); used > memory.Requests.Limit() {
		t.Errorf("%d bytes of requests were let in", used)
	}

	var requests frame.Queue
	set := &command.Call{Request: command.Request{Key: "k", Commands: []command.Command{{Op: command.Set, Value: strings.Repeat("v", command.MaxValueBytes)}}}}
	s, ledger := openStream(t, address, ""), frame.NewLedger(0)
	ledger.Add(set, &requests)
	s.send(stream.Requests{Entries: requests.Frames()[0], Line: dateline.Line{Heard: stored.Desk.Clock.Now()}})
	for ledger.Len() > 0 {
		in, err := s.in.Replies()
		check(t, err)
		_, err = ledger.Settle(in.Entries, nil)
		check(t, err)
	}
	if set.Status != command.Done {
		t.Errorf("a whole request ended %v", set.Status)
	}
	for _, s := range rude {
		s.awaitEnd()
	}
}

func TestASilentStreamIsClosed(t *testing.T) {
	openStream(t, setup{node: newNode(t, nil), patience: 300 * time.Millisecond}.listen(t), "").awaitEnd()
}

func TestAListingIsGivenNoMoreRoomThanItsClientHas(t *testing.T) {
	const room = 1000
	given := make(chan int64, 1)
	node := newNode(t, func(c *command.Call) {
		given <- c.Commands[0].M
		answer(c, command.Result{})
	})
	s := openStream(t, setup{node: node}.listen(t), "")
	var requests frame.Queue
	scan := command.Command{Op: command.Scan, N: command.MaxPageItems, M: room}
	frame.NewLedger(0).Add(&command.Call{Request: command.Request{Commands: []command.Command{scan}}}, &requests)
	s.send(stream.Requests{Entries: requests.Frames()[0], Line: dateline.Line{Heard: node.Desk.Clock.Now()}})
	if got := <-given; got != room {
		t.Errorf("it was given %d bytes", got)
	}
}
