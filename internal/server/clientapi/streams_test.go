package clientapi_test

import (
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/larchkv/larch/internal/base/budget"
	"github.com/larchkv/larch/internal/base/clustertime"
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/network/pace"
	"github.com/larchkv/larch/internal/routing/call"
	"github.com/larchkv/larch/internal/routing/stream"
	"github.com/larchkv/larch/internal/server/clientapi"
	larchpb "github.com/larchkv/larch/proto"
)

// streamer is the client's end of a stream.
type streamer struct {
	t       *testing.T
	conn    *net.TCPConn
	in      *stream.Reader
	welcome stream.Welcome
	calls   *call.Client
	open    int
}

type noTimers struct{ sched.Runtime }

func (noTimers) After(time.Duration, func()) {}

func openStream(t *testing.T, address, token string) *streamer {
	return openStreamAs(t, stream.Magic, address, stream.Hello{Token: token, Build: formats.ThisBuild})
}

func openStreamAs(t *testing.T, magic, address string, hello stream.Hello) *streamer {
	conn, err := net.Dial("tcp", address)
	check(t, err)
	t.Cleanup(func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(time.Minute))
	s := &streamer{t: t, conn: conn.(*net.TCPConn), in: stream.NewReader(conn)}
	rt := sched.NewSystem()
	t.Cleanup(rt.Stop)
	clock := clustertime.NewClock(rt)
	// Its timers never run, so that it waits for every answer.
	s.calls = call.NewClient(call.ClientConfig{Runtime: noTimers{rt}, Rounds: &pace.NewClient(rt, clock).Ticker, Wake: pace.NewAlarm()})
	_, err = conn.Write(hello.Append([]byte(magic)))
	check(t, err)
	s.welcome, err = s.in.Welcome()
	check(t, err)
	return s
}

func (s *streamer) ask(key string, commands ...command.Command) *command.Call {
	c := &command.Call{Request: command.Request{Key: key, Commands: commands}}
	s.calls.Submit([]*command.Call{c})
	s.open++
	return c
}

// send sends what has been asked, or else a ping, with some bytes after it.
func (s *streamer) send(extra ...byte) {
	s.calls.Ping()
	s.calls.Flush(func(message []byte) bool {
		_, err := s.conn.Write(stream.Append(nil, append(message, extra...)))
		check(s.t, err)
		return true
	})
}

// receive reads one message, and returns the calls that it answers.
func (s *streamer) receive() (call.Replies, []*command.Call, error) {
	message, err := s.in.Message()
	if err != nil {
		return call.Replies{}, nil, err
	}
	m, err := call.ReadReplies(message)
	check(s.t, err)
	calls, err := s.calls.Settle(m, nil)
	check(s.t, err)
	s.open -= len(calls)
	return m, calls, nil
}

// finish reads to the end of the stream, which must answer every call.
func (s *streamer) finish() (all []*command.Call) {
	s.t.Helper()
	for _, calls, err := s.receive(); err != io.EOF; _, calls, err = s.receive() {
		check(s.t, err)
		all = append(all, calls...)
	}
	if s.open > 0 {
		s.t.Fatalf("%d calls were left unanswered", s.open)
	}
	return all
}

// awaitEnd fails unless the node closes the stream, and has answered nothing.
func (s *streamer) awaitEnd() {
	s.t.Helper()
	for {
		m, _, err := s.receive()
		if len(m.Entries) > 0 || errors.Is(err, os.ErrDeadlineExceeded) {
			s.t.Fatalf("got %+v, %v", m, err)
		}
		if err != nil {
			return
		}
	}
}

func login(_ *tls.ConnectionState, token string) (clientapi.Standing, keyspace.Span, error) {
	if token != "token" {
		return nil, keyspace.Span{}, errors.New("no such token")
	}
	permit := func(q *command.Request) (command.Status, string) { return keepSecrets(nil, q) }
	return func() clientapi.Permit { return permit }, keyspace.Span{}, nil
}

func TestStream(t *testing.T) {
	node := newNode(t, func(c *command.Call) {
		if c.Key == "far" {
			c.Finish(command.Redirect)
		} else {
			go answer(c, command.Result{})
		}
	})
	node.Router.Learn(keyspace.Initial(keyspace.FirstRange, []keyspace.Member{{Node: 2}}))
	s := openStream(t, setup{node: node, login: login}.listen(t), "token")
	for range 2 { // the greeting, and the answer to a ping
		in, _, err := s.receive()
		check(t, err)
		if len(in.Entries) > 0 || in.Ticks.Now != ticks.First {
			t.Fatalf("got %+v", in)
		}
		s.send()
	}

	want := map[*command.Call]command.Status{}
	ask := func(status command.Status, key string, commands ...command.Command) *command.Call {
		c := s.ask(key, commands...)
		want[c] = status
		return c
	}
	get := command.Command{Op: command.Get}
	ask(command.Done, "k", get)
	ask(command.Forbidden, "secret", get)
	ask(command.Forbidden, "k", command.Command{Op: command.Lookup})
	ask(command.Forbidden, "k", command.Command{Op: command.Publish})
	ask(command.Invalid, "k", command.Command{Op: command.Del}, command.Command{Op: command.Publish})
	ask(command.Invalid, "k", get, get) // the reply might not fit in a message
	far := ask(command.Redirect, "far", get)
	s.send()
	check(t, s.conn.CloseWrite())
	s.finish()
	for c, status := range want {
		if c.Status != status {
			t.Errorf("%+v is %v, want %v", c.Request, c.Status, status)
		}
	}
	if far.Range == nil {
		t.Fatal("the redirect names no range")
	}
}

func TestAMalformedFrameEndsItsStream(t *testing.T) {
	node := newNode(t, func(c *command.Call) { t.Errorf("%+v was served", c.Request) })
	s := openStream(t, setup{node: node, stallTimeout: time.Hour}.listen(t), "") // so that it is not closed for its silence
	_, _, err := s.receive()                                                     // the greeting
	check(t, err)
	s.send()
	_, _, err = s.receive()
	check(t, err)
	s.ask("k", command.Command{Op: command.Get})
	s.send(1, 2, 3)
	if m, _, err := s.receive(); err != io.EOF {
		t.Fatalf("got %+v, %v", m, err)
	}
}

func TestARefusedStreamIsToldWhyAndClosed(t *testing.T) {
	for want, api := range map[command.Status]setup{
		command.Unauthenticated: {node: newNode(t, nil), login: login},
		command.Unavailable:     {login: login},
	} {
		s := openStream(t, api.listen(t), "wrong")
		if _, err := s.in.Message(); s.welcome.Status != want || s.welcome.Reason == "" || err != io.EOF {
			t.Errorf("got %+v and then %v; want %v", s.welcome, err, want)
		}
	}
}

func TestFramesThatAreNeverFinishedHoldOnlyWhatIsClaimed(t *testing.T) {
	memory := budget.New(smallNodeBytes)
	stored := newNode(t, func(c *command.Call) { answer(c, command.Result{Found: true}) })
	address := setup{node: stored, memory: memory, stallTimeout: 3 * time.Second}.listen(t)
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

	s := openStream(t, address, "")
	_, _, err := s.receive() // the clock, by which to timestamp a write
	check(t, err)
	set := s.ask("k", command.Command{Op: command.Set, Value: strings.Repeat("v", command.MaxValueBytes)})
	s.send()
	for s.open > 0 {
		_, _, err := s.receive()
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
	openStream(t, setup{node: newNode(t, nil), stallTimeout: 300 * time.Millisecond}.listen(t), "").awaitEnd()
}

func TestAListingKeepsItsClientsReplySizeLimit(t *testing.T) {
	const replyBytes = 1000
	given := make(chan int64, 1)
	node := newNode(t, func(c *command.Call) {
		given <- c.Commands[0].M
		answer(c, command.Result{})
	})
	s := openStream(t, setup{node: node}.listen(t), "")
	s.ask("", command.Command{Op: command.Scan, N: command.MaxPageItems, M: replyBytes})
	s.send()
	if got := <-given; got != replyBytes {
		t.Errorf("it was given %d bytes", got)
	}
}

// Each message has a small call, which the host keeps, and a large one that is refused.
func TestAMessageIsClaimedForAsLongAsACallLiesInIt(t *testing.T) {
	for _, size := range []int{60 << 10, command.MaxValueBytes} {
		memory, kept := budget.New(smallNodeBytes), make(chan *command.Call, 1000)
		node := newNode(t, func(c *command.Call) { kept <- c })
		s := openStream(t, setup{node: node, memory: memory, login: login}.listen(t), "token")
		s.ask("k", command.Command{Op: command.Exists})
		s.ask("secret", command.Command{Op: command.Set, Value: strings.Repeat("v", size)})
		var message []byte
		s.calls.Flush(func(body []byte) bool { message = stream.Append(nil, body); return true })
		go func() {
			for range smallNodeBytes / 4 / size {
				s.conn.Write(message)
			}
		}()
		eventually(t, "two messages have been served", func() bool { return len(kept) >= 2 })
		for _, when := range []string{"open", "closed"} {
			time.Sleep(200 * time.Millisecond) // for the node to take all that it will
			calls := len(kept)
			eventually(t, "the messages of a stream that is "+when+" are claimed", func() bool { return memory.Used() >= (calls-1)*size })
			if memory.Used() > memory.Limit() {
				t.Errorf("%d bytes are claimed", memory.Used())
			}
			s.conn.SetLinger(0)
			s.conn.Close()
		}
		eventually(t, "the answers free it all", func() bool {
			for len(kept) > 0 {
				answer(<-kept, command.Result{})
			}
			return memory.Used() == 0
		})
	}
}

func TestAStreamWhoseTokenIsRevokedIsClosed(t *testing.T) {
	var revoked atomic.Bool
	s := openStream(t, setup{node: newNode(t, nil), stallTimeout: 300 * time.Millisecond, login: func(*tls.ConnectionState, string) (clientapi.Standing, keyspace.Span, error) {
		permit := func(*command.Request) (command.Status, string) {
			if revoked.Load() {
				return command.Unauthenticated, "revoked"
			}
			return command.Done, ""
		}
		return func() clientapi.Permit { return permit }, keyspace.Span{}, nil
	}}.listen(t), "")
	revoked.Store(true)
	var ping []byte
	s.calls.Ping()
	s.calls.Flush(func(body []byte) bool { ping = stream.Append(nil, body); return true })
	eventually(t, "it is closed, though it pings", func() bool {
		_, err := s.conn.Write(ping)
		return err != nil
	})
}

func TestAnOldClientIsToldToBeRebuiltWhetherItDialsOrWasRunning(t *testing.T) {
	node := newNode(t, nil)
	running := openStreamAs(t, "stream4\n", setup{node: node, login: login}.listen(t), stream.Hello{Token: "token"})
	if w := running.welcome; w.Status != 9 || !strings.Contains(w.Reason, "rebuild the program") {
		t.Errorf("its stream got %+v", w)
	}
	_, err := serve(t, node, nil).Topology(t.Context(), &larchpb.TopologyRequest{Since: math.MaxInt64})
	if status.Code(err) != codes.Unauthenticated || !strings.Contains(err.Error(), "rebuild the program") {
		t.Errorf("its dial got %v", err)
	}
}

func TestAStreamAgreesOnAFormatOnlyWithAnAdjacentBuild(t *testing.T) {
	address := setup{node: newNode(t, nil)}.listen(t)
	next := openStreamAs(t, stream.Magic, address, stream.Hello{Build: formats.ThisBuild + 1}).welcome
	if next.Status != command.Done || next.Format != formats.ThisBuild.Newest() {
		t.Errorf("the next build's client got %+v", next)
	}
	later := openStreamAs(t, stream.Magic, address, stream.Hello{Build: formats.ThisBuild + 2}).welcome
	if later.Status != command.Forbidden || !strings.Contains(later.Reason, "rebuild the program") {
		t.Errorf("a later build's client got %+v", later)
	}
}

func TestAClientOfTheLastReleaseIsServedAndAnOlderOneIsToldToRebuild(t *testing.T) {
	address := setup{node: newNode(t, nil)}.listen(t)
	last := openStreamAs(t, stream.Magic, address, stream.Hello{Build: formats.Build(formats.Latest - 1)}).welcome
	if last.Status != command.Done || last.Format != formats.Latest-1 {
		t.Errorf("a client of the last release is answered %+v", last)
	}
	older := openStreamAs(t, stream.Magic, address, stream.Hello{Build: formats.Build(formats.Latest - 2)}).welcome
	if older.Status != command.Forbidden || !strings.Contains(older.Reason, "rebuild the program") {
		t.Errorf("an older client is answered %+v", older)
	}
}
