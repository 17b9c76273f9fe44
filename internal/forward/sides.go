package forward

import (
	"strings"
	"sync"

	"github.com/larchkv/larch/internal/budget"
	"github.com/larchkv/larch/internal/command"
	"github.com/larchkv/larch/internal/dateline"
	"github.com/larchkv/larch/internal/frame"
	"github.com/larchkv/larch/internal/peer"
	"github.com/larchkv/larch/internal/route"
	"github.com/larchkv/larch/internal/sched"
)

// scratch is the memory that handling one message needs.
type scratch struct {
	calls []*command.Call
	queue frame.Queue
}

var spareScratch = sync.Pool{New: func() any { return new(scratch) }}

func (s *scratch) release() {
	clear(s.calls)
	s.calls = s.calls[:0]
	s.queue.Reset()
	spareScratch.Put(s)
}

// asker sends calls to one node. Its lock is never held while a call is
// finished or a message sent, since either may lead back here.
type asker struct {
	post post

	mu      sync.Mutex
	ledger  *frame.Ledger
	bearing dateline.Bearing
}

func (a *asker) ask(calls []*command.Call) {
	for len(calls) > 0 {
		calls = calls[a.askSome(calls):]
	}
}

// askSome sends as many calls as fit in one message, and returns how many.
func (a *asker) askSome(calls []*command.Call) (n int) {
	s := spareScratch.Get().(*scratch)
	defer s.release()
	var last uint64
	var deadlines dateline.Deadlines
	a.mu.Lock()
	for ; n < len(calls) && !s.queue.Full(); n++ {
		deadlines.Add(calls[n])
		last = a.ledger.Add(calls[n], &s.queue)
	}
	line := a.bearing.Line(a.post.cfg.Desk.Clock, a.post.cfg.Runtime)
	a.mu.Unlock()
	if line.Deadline = deadlines.Take(); a.post.send(line, s.queue.Frames()[0]) {
		return n
	}
	a.mu.Lock()
	for tag := last + 1 - uint64(n); tag <= last; tag++ {
		if c := a.ledger.Take(tag); c != nil {
			s.calls = append(s.calls, c)
		}
	}
	a.mu.Unlock()
	for _, c := range s.calls {
		route.Unsent(c)
	}
	return n
}

func (a *asker) settle(line dateline.Line, entries []byte) (err error) {
	s := spareScratch.Get().(*scratch)
	defer s.release()
	a.mu.Lock()
	a.bearing.Meet(line.Boot)
	a.bearing.Hear(line.Sent, a.post.cfg.Runtime.Now())
	s.calls, err = a.ledger.Settle(entries, s.calls)
	a.mu.Unlock()
	for _, c := range s.calls {
		unpin(c.Results, len(entries))
	}
	route.FinishAll(s.calls)
	return err
}

// unpin copies results out of a frame of that size, unless they are most of it.
// A client may leave them unread for a while, and only they have been claimed.
func unpin(results []command.Result, frameBytes int) {
	var original, copied string
	for i := range results {
		res := &results[i]
		if size := res.Size(); size == 0 || frameBytes <= size+size/4+budget.LeastRoomBytes {
			continue
		}
		if res.Value != original {
			original, copied = res.Value, strings.Clone(res.Value)
		}
		res.Value = copied
		for i := range res.Items {
			it := &res.Items[i]
			it.Key, it.Value = strings.Clone(it.Key), strings.Clone(it.Value)
		}
	}
}

func (a *asker) lose(take func(*frame.Ledger) []*command.Call) {
	a.mu.Lock()
	calls := take(a.ledger)
	a.mu.Unlock()
	for _, c := range calls {
		route.Lost(c)
	}
}

// server answers one node. Replies that come while it is sending share the next message.
type server struct {
	post    post
	sender  *sched.Serial
	sending frame.Queue // belongs to sender
	bulky   *bulky

	mu      sync.Mutex
	replies frame.Queue
	turns   []*turn // whose replies those include
}

func (v *server) serve(line dateline.Line, entries []byte) (err error) {
	s := spareScratch.Get().(*scratch)
	defer s.release()
	s.calls, err = frame.ReadCalls(entries, v, s.calls)
	calls := v.bulky.sift(v.post.cfg.Desk.Receive(line, s.calls))
	if len(calls) > 0 {
		v.post.cfg.Host.Submit(calls)
	}
	return err
}

// Answer takes a call back from the Host.
func (v *server) Answer(c *command.Call) { v.answer(c, nil) }

func (v *server) answer(c *command.Call, t *turn) {
	if locate := v.post.cfg.Locate; c.Status == command.Elsewhere && c.Range == nil && locate != nil {
		c.Range = locate(&c.Request)
	}
	v.mu.Lock()
	first := v.replies.Bytes() == 0
	v.replies.Answer(c)
	if t != nil {
		v.turns = append(v.turns, t)
	}
	v.mu.Unlock()
	if first {
		v.sender.Wake()
	}
}

// flush sends the replies. If the network drops them, the asker's router tries again.
func (v *server) flush() {
	v.mu.Lock()
	v.sending, v.replies = v.replies, v.sending
	turns := v.turns
	v.turns = nil
	v.mu.Unlock()
	desk := v.post.cfg.Desk
	for _, entries := range v.sending.Frames() {
		v.post.send(dateline.Line{Boot: desk.Boot, Sent: desk.Clock.Now()}, entries)
	}
	v.sending.Reset()
	if len(turns) == 0 {
		return
	}
	if network, ok := v.post.cfg.Network.(peer.Buffered); ok {
		network.AfterSending(v.post.to, v.post.topic, func() { v.bulky.end(turns) })
	} else {
		v.bulky.end(turns)
	}
}
