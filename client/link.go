package client

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/command"
	"github.com/larchkv/larch/internal/dateline"
	"github.com/larchkv/larch/internal/frame"
	"github.com/larchkv/larch/internal/keyspace"
	"github.com/larchkv/larch/internal/pace"
	"github.com/larchkv/larch/internal/route"
	"github.com/larchkv/larch/internal/stream"
)

const (
	// A stream is looked at each watchPeriod. It is pinged if it has been silent
	// for one, and closed after silentPeriods, or idlePeriods without a command.
	watchPeriod   = time.Second
	silentPeriods = 4
	idlePeriods   = 300
	sweepPeriods  = int(route.AttemptLimit / watchPeriod)

	// maxUnsentBytes bounds the requests that wait for one node. Any more are refused.
	maxUnsentBytes = 64 << 20
)

var errStranger = errors.New("another node has taken the address")

// errRefused is a node's refusal of a stream.
type errRefused stream.Welcome

func (e errRefused) Error() string { return e.Reason }

// link is one stream to one node, from dialling to its end. The requests
// to a busy node share a frame on each beat; see package pace.
type link struct {
	client  *Client
	node    keyspace.NodeID
	cancel  context.CancelFunc
	alarm   pace.Alarm  // there is something to send
	heard   atomic.Bool // since the last look
	greeted bool        // by the node; nothing is sent before that

	mu      sync.Mutex
	ledger  *frame.Ledger
	window  window
	bearing dateline.Bearing
	unsent  frame.Queue
	awaited dateline.Deadlines // of those
	used    bool               // since the last look
	ended   bool
}

func newLink(c *Client, node keyspace.NodeID) *link {
	return &link{client: c, node: node, alarm: pace.NewAlarm(), ledger: frame.NewLedger(0)}
}

// add queues calls. If it cannot, it returns the way to refuse them.
func (s *link) add(calls []*command.Call) (refuse func(*command.Call)) {
	now := s.client.runtime.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ended || s.unsent.Bytes() > maxUnsentBytes {
		return route.Unsent
	}
	if !s.window.admits(now, s.ledger.Next(), s.ledger.Len()) {
		return shed
	}
	first := s.unsent.Bytes() == 0
	for _, c := range calls {
		s.awaited.Add(c)
		s.ledger.Add(c, &s.unsent)
	}
	s.used = true
	if s.unsent.Full() {
		s.alarm.Wake()
	} else if first {
		s.client.beat.Next(s.alarm)
	}
	return nil
}

func shed(c *command.Call) {
	c.Reason = "the node is offered more than it can do"
	c.Finish(command.Overloaded)
}

// run connects, and then reads replies until the stream breaks.
func (s *link) run(ctx context.Context, addr string) error {
	var running sync.WaitGroup
	defer running.Wait()
	defer s.alarm.Wake() // for the writer to see that ctx has ended
	defer s.cancel()
	running.Go(func() {
		s.watch(ctx)
		s.cancel()
	})
	in, out, err := s.greet(ctx, addr)
	if err != nil {
		return err
	}
	var calls []*command.Call
	for {
		m, err := in.Replies()
		if err != nil {
			return err
		}
		if calls, err = s.receive(m, calls[:0]); err != nil {
			return err
		}
		if !s.greeted {
			s.greeted = true
			running.Go(func() { s.write(ctx, out) })
		}
	}
}

// greet opens a stream, which lasts until ctx ends.
func (s *link) greet(ctx context.Context, addr string) (*stream.Reader, *stream.Writer, error) {
	conn, err := s.client.connectStream(ctx, addr)
	if err != nil {
		return nil, nil, err
	}
	in, out := stream.NewReader(conn), stream.NewWriter(conn)
	out.Hello(stream.Hello{Token: s.client.token})
	if err := out.Flush(); err != nil {
		return nil, nil, err
	}
	welcome, err := in.Welcome()
	switch {
	case err != nil:
	case welcome.Cluster != s.client.cluster || welcome.Node != s.node:
		err = errStranger // whose opinion of our token is no answer to our commands
	case welcome.Status != command.Done:
		err = errRefused(welcome)
	}
	return in, out, err
}

func (s *link) receive(m stream.Replies, calls []*command.Call) ([]*command.Call, error) {
	reading, now := m.Clock, s.client.runtime.Now()
	s.client.follower.Observe(reading)
	s.heard.Store(true)
	s.client.beat.Hear(m.Period, now)
	s.mu.Lock()
	calls, err := s.ledger.Settle(m.Entries, calls)
	s.window.reach(now, s.ledger.Reached())
	s.bearing.Hear(reading, now)
	s.mu.Unlock()
	route.FinishAll(calls)
	return calls, err
}

// write sends what is queued whenever it is woken. If nothing is, that is a ping.
func (s *link) write(ctx context.Context, out *stream.Writer) {
	var sending frame.Queue
	for range s.alarm {
		if ctx.Err() != nil {
			return
		}
		s.mu.Lock()
		sending, s.unsent = s.unsent, sending
		line := s.bearing.Line(s.client.follower.Clock, s.client.runtime)
		line.Deadline = s.awaited.Take()
		s.mu.Unlock()
		frames := sending.Frames()
		if len(frames) == 0 {
			frames = [][]byte{nil}
		}
		for _, entries := range frames {
			out.Requests(stream.Requests{Line: line, Entries: entries})
		}
		if out.Flush() != nil {
			return // the reader learns why
		}
		sending.Reset()
	}
}

// watch returns when the stream should end. It counts periods and reads no
// clock, so a pause of this process does not look like the node's silence.
func (s *link) watch(ctx context.Context) {
	for period, silent, idle := 1, 0, 0; silent < silentPeriods && idle < idlePeriods; period++ {
		if sleep(ctx, watchPeriod); ctx.Err() != nil {
			return
		}
		if silent++; s.heard.Swap(false) {
			silent = 0
		} else {
			s.alarm.Wake()
		}
		var overdue []*command.Call
		s.mu.Lock()
		if idle++; s.used {
			idle, s.used = 0, false
		}
		if period%sweepPeriods == 0 {
			overdue = s.ledger.Sweep()
		}
		s.mu.Unlock()
		for _, c := range overdue {
			route.Lost(c)
		}
	}
}

// end finishes the calls that are left, after run has returned err.
func (s *link) end(err error) {
	s.mu.Lock()
	s.ended = true
	calls := s.ledger.Drain()
	s.mu.Unlock()
	if len(calls) > 0 || !s.greeted {
		s.client.refreshSoon()
	}
	refusal, _ := errors.AsType[errRefused](err)
	for _, c := range calls {
		switch {
		case s.greeted:
			route.Lost(c)
		case refusal.Status == command.Unauthenticated:
			c.Reason = refusal.Reason
			c.Finish(command.Unauthenticated)
		default:
			route.Unsent(c)
		}
	}
}
