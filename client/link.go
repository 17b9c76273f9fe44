package client

import (
	"context"
	"errors"
	"io"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/base/budget"
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/network/pace"
	"github.com/larchkv/larch/internal/routing/call"
	"github.com/larchkv/larch/internal/routing/router"
	"github.com/larchkv/larch/internal/routing/stream"
	"github.com/larchkv/larch/internal/sys/rawconn"
)

const (
	// A stream is looked at each watchPeriod, and pinged if it has been silent for one.
	watchPeriod = time.Second
	// It is closed once the node has said nothing for nodeSilence while the link was not crawling, or it has had no command for idleLimit.
	nodeSilence = 4 * time.Second
	idleLimit   = 5 * time.Minute

	// keptBytes is the largest buffer that is used again.
	keptBytes = 64 << 10
)

var errWrongNode = errors.New("another node has taken the address")

// errRefused is a node's refusal of a stream.
type errRefused stream.Welcome

func (e errRefused) Error() string { return e.Reason }

// link is one stream to one node, from dialling to its end.
type link struct {
	client  *Client
	node    keyspace.NodeID
	cancel  context.CancelFunc
	calls   *call.Client
	alarm   pace.Alarm // the writer has something to send
	greeted bool       // by the node; nothing is sent before that

	sending sync.Mutex                // is held from making a message until the outlet has it
	send    func(message []byte) bool // nil until the writer has had a turn

	used, heard atomic.Uint64 // batches of calls, and messages
	heardBefore uint64        // at the watchdog's last look

	outlet         atomic.Pointer[outlet] // nil until it has connected
	arrivingBytes  atomic.Int64           // the size of the message that has begun to arrive, or zero
	moved, crawled atomic.Uint64          // bytes, when it was last asked whether it crawls, and the times that it did

	valueGuess, cartGuess budget.Guess // of the sizes of the node's values and carts
}

func newLink(c *Client, node keyspace.NodeID) *link {
	s := &link{client: c, node: node, alarm: pace.NewAlarm()}
	s.calls = call.NewClient(call.ClientConfig{
		Runtime: c.runtime, Rounds: &c.rounds.Ticker, Wake: s.alarm, WakeInline: s, Crawled: &s.crawled,
	})
	return s
}

func (s *link) submit(calls []*command.Call) {
	for _, c := range calls {
		if get := &c.Commands[0]; get.Op.GetsValue() {
			get.M = int64(max(s.guessFor(get.Op).ReplyBytes(), call.FreeReplyBytes))
		}
	}
	s.used.Add(1)
	s.calls.Submit(calls)
}

func (s *link) guessFor(op command.Op) *budget.Guess {
	if op == command.CartGet {
		return &s.cartGuess
	}
	return &s.valueGuess
}

// run connects, and then reads replies until the stream breaks.
func (s *link) run(ctx context.Context, addr string) error {
	var writer sync.WaitGroup
	defer writer.Wait()
	defer s.alarm.Wake() // for the writer to see that ctx has ended
	defer s.cancel()
	defer s.client.watchdog.Watch(s.checkSilence, s.cancel)()
	defer s.client.watchdog.Watch(func() (uint64, time.Duration) { return s.used.Load(), idleLimit }, s.cancel)()
	in, conn, err := s.greet(ctx, addr)
	for calls := []*command.Call(nil); err == nil; {
		calls, err = s.receive(in, calls[:0])
		if err == nil && !s.greeted {
			s.greeted = true
			writer.Go(func() { s.write(ctx, conn) })
		}
	}
	return err
}

// checkSilence is called by the watchdog. It pings a node that has said nothing since the last call.
func (s *link) checkSilence() (progress uint64, timeout time.Duration) {
	heard := s.heard.Load()
	if heard == s.heardBefore {
		s.calls.Ping()
	}
	s.heardBefore = heard
	s.crawls()
	return heard + s.crawled.Load(), nodeSilence
}

// crawls is router.Narrow's. A frozen node's kernel takes bytes too, but only those that need not wait.
func (s *link) crawls() bool {
	outlet := s.outlet.Load()
	if outlet == nil {
		return false
	}
	moved := rawconn.Moved(outlet.socket)
	crawls := s.moved.Swap(moved) != moved && (s.arrivingBytes.Load() > 0 || rawconn.Unsent(outlet.socket) > 0)
	if crawls {
		s.crawled.Add(1)
	}
	return crawls
}

// greet opens a stream, which lasts until ctx ends.
func (s *link) greet(ctx context.Context, addr string) (*stream.Reader, net.Conn, error) {
	conn, outlet, err := s.client.connectStream(ctx, addr)
	if err != nil {
		return nil, nil, err
	}
	s.outlet.Store(outlet)
	if _, err := conn.Write(stream.Hello{Token: s.client.token, Build: formats.ThisBuild}.Append(nil)); err != nil {
		return nil, nil, err
	}
	in := stream.NewReader(conn)
	welcome, err := in.Welcome()
	switch {
	case err != nil:
	case welcome.Cluster != s.client.cluster || welcome.Node != s.node:
		err = errWrongNode // whose opinion of our token is no answer to our commands
	case welcome.Status != command.Done:
		err = errRefused(welcome)
	}
	return in, conn, err
}

func (s *link) receive(in *stream.Reader, calls []*command.Call) ([]*command.Call, error) {
	size, err := in.Size()
	if err != nil {
		return nil, err
	}
	s.arrivingBytes.Store(int64(size))
	message, err := in.Message()
	s.arrivingBytes.Store(0)
	if err != nil {
		return nil, err
	}
	m, err := call.ReadReplies(message)
	if err != nil {
		return nil, err
	}
	s.client.time.Hear(m)
	s.client.rounds.Hear(m.Period, s.client.runtime.Now())
	s.heard.Add(1)
	calls, err = s.calls.Settle(m, calls)
	if !slices.ContainsFunc(calls, liesInMessage) {
		in.Recycle(message)
	}
	command.FinishAll(slices.DeleteFunc(calls, s.askAgain))
	return calls, err
}

// liesInMessage reports whether c's reply may have strings, which share the memory of the message that brought it.
func liesInMessage(c *command.Call) bool { return c.Status != command.Done || c.Results[0].Size() > 0 }

// askAgain repeats a Get or a CartGet whose answer exceeded its reply size limit, and reports whether it has.
func (s *link) askAgain(c *command.Call) bool {
	if c.Status != command.Done || !c.Commands[0].Op.GetsValue() {
		return false
	}
	needs := c.Results[0].Needs()
	s.guessFor(c.Commands[0].Op).Saw(max(c.Results[0].Size(), needs))
	if needs > 0 {
		c.Commands[0].M, c.Results = int64(needs), c.Results[:0]
		s.calls.Submit([]*command.Call{c})
	}
	return needs > 0
}

// Wake sends a message on the caller's goroutine, unless that would have to wait. The writer sees to the rest.
func (s *link) Wake() {
	sentAll := false
	if s.sending.TryLock() {
		sentAll = s.send != nil && !s.outlet.Load().blocked() && !s.calls.FlushOne(s.send) && !s.outlet.Load().blocked()
		s.sending.Unlock()
	}
	if !sentAll {
		s.alarm.Wake()
	}
}

// write is the writer: it sends what Wake cannot, and waits for the socket if it must.
func (s *link) write(ctx context.Context, conn net.Conn) {
	var buffer []byte
	send := func(message []byte) bool {
		buffer = stream.Append(buffer[:0], message)
		_, _ = conn.Write(buffer) // the reader learns of a failure too, and says why
		return true
	}
	for <-s.alarm; ctx.Err() == nil; <-s.alarm {
		runtime.Gosched() // or it would run right after the caller that woke it, and each caller would have a packet
		s.sending.Lock()
		s.outlet.Load().patiently(func() { s.calls.Flush(send) })
		if s.send = send; cap(buffer) > keptBytes {
			buffer = nil
		}
		s.sending.Unlock()
	}
}

// end finishes the calls that are left, after run has returned err.
func (s *link) end(err error) {
	refuse := router.Unsent
	refusal, _ := errors.AsType[errRefused](err)
	if refusal.Status == command.Unauthenticated || refusal.Status == command.Forbidden { // for our token, or our build
		refuse = func(c *command.Call) {
			c.Reason = refusal.Reason
			c.Finish(refusal.Status)
		}
	}
	interrupted := s.calls.Close(refuse)
	if interrupted || !s.greeted || errors.Is(err, io.EOF) {
		s.client.refreshSoon()
	}
}
