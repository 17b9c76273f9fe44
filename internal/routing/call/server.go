package call

import (
	"sync"

	"github.com/larchkv/larch/internal/base/budget"
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/network/pace"
)

const (
	// A call takes callBytes in memory, commandBytes for each of its commands, its key, and its reply size limit if that
	// is within FreeReplyBytes.
	callBytes, commandBytes = 384, 160
	// Expansion is the most that a byte of a message's entries can take once it is decoded.
	Expansion = 224
)

// ServerConfig is what a Server needs.
type ServerConfig struct {
	Runtime sched.Runtime
	Time    Time
	Rounds  *pace.Node
	Host    command.Submitter
	// Locate completes redirects for ranges of which Host knows nothing. It is router.Router's.
	Locate func(*command.Request) *keyspace.Descriptor
	// Confine, if set, returns as much of the range in a key's redirect as the client may see, or nil.
	Confine func(key string, d *keyspace.Descriptor) *keyspace.Descriptor
	// Permit, if set, lets a request in with command.Done, and keeps it out with any other status.
	Permit func(*command.Request) (status command.Status, reason string)
	// Unsure is the Cause of a refusal as Unavailable by Permit.
	Unsure command.Cause
	// Answered, if set, sees finished calls before their replies are encoded. It neither blocks nor keeps them.
	Answered func([]*command.Call)

	// Pool has the memory for large replies, of which this Server takes no more once it holds PoolBytes.
	Pool      *budget.Pool
	PoolBytes int
	// MaxWaitingBytes bounds the calls that wait for that. Zero leaves it to the owner, which can stop reading.
	MaxWaitingBytes int

	// Prompt has replies wait for no round, where the owner has its own way to make them share packets. Its calls
	// are then not counted towards the rounds either.
	Prompt bool
	Wake   sched.Waker // must lead to a Flush
}

// Server submits one Client's calls to the ranges led here, and gathers their replies. Any goroutine
// may use it, but only one at a time may Flush.
type Server struct {
	cfg     ServerConfig
	sending batch // belongs to Flush

	mu          sync.Mutex
	open        int // calls without a reply
	bytes       int // of the calls whose replies have yet to leave
	pinnedBytes int // of the messages that have been served to their end, and in which calls still lie
	unsent      batch
	pinged      bool   // a message is owed even if there are no replies
	awaitsTick  bool   // its patience is to be woken
	spent       spares // calls that have been answered since the last Flush
	waiting     waiting
	closed      bool
	idle        func() // is called once it is closed, and no call is open
}

// pinned is a message, which stays in memory for as long as any of its calls does. It is guarded by its Server's lock.
type pinned struct {
	server *Server
	bytes  int
	calls  int
	served bool // to its end
}

// Answer takes one of the message's calls back from the host.
func (p *pinned) Answer(c *command.Call) { p.server.answer([]*command.Call{c}, nil, p) }

// AnswerRun implements command.BatchCaller.
func (p *pinned) AnswerRun(calls []*command.Call) (taken int) {
	for ; taken < len(calls); taken++ {
		if from, _ := calls[taken].Caller.(*pinned); from != p {
			break
		}
	}
	p.server.answer(calls[:taken], nil, p)
	return taken
}

// counted returns the message's part of pinnedBytes.
func (p *pinned) counted() int {
	if p.served && p.calls > 0 {
		return p.bytes
	}
	return 0
}

// add changes the number of calls, and says whether any more can come.
func (p *pinned) add(calls int, last bool) {
	p.server.pinnedBytes -= p.counted()
	p.calls, p.served = p.calls+calls, p.served || last
	p.server.pinnedBytes += p.counted()
}

// batch is replies that leave together.
type batch struct {
	messages [][]byte // beyond its length may lie a buffer to use again
	lastTag  uint64   // in the last message
	bytes    int
	sawTick  bool // the first of them has waited past one
	Reservation
}

// Reservation is the memory that some replies hold until they have left the process.
type Reservation struct {
	weight int
	large  []*large
}

// Large reports whether any of the memory is the pool's.
func (r Reservation) Large() bool { return len(r.large) > 0 }

// NewServer returns a Server that owes its Client a message, which will bring the node's clock.
func NewServer(cfg ServerConfig) *Server { return &Server{cfg: cfg, pinged: true} }

func weight(c *command.Call) int {
	bytes := callBytes + commandBytes*len(c.Commands) + len(c.Key)
	if limit := c.MaxReplyBytes(); limit <= FreeReplyBytes {
		bytes += limit
	}
	return bytes
}

// Serve submits the calls that begin within the first maxBytes of m's entries, and takes those off m.
// If any of them is malformed, it submits none.
func (s *Server) Serve(m *Requests, maxBytes int) error {
	list := spareLists.Get().(*[]*command.Call)
	defer spareLists.Put(list)
	if m.pinned == nil {
		m.pinned = &pinned{server: s, bytes: len(m.Entries)}
	}
	var empty spares
	defer empty.close()
	lyingBytes := 0 // of the entries in which calls lie
	r, calls, bytes := wire.Read(m.Entries), (*list)[:0], 0
	for r.More() && len(m.Entries)-len(r.Rest()) < maxBytes {
		c := empty.take()
		c.Caller, c.Tag = m.pinned, m.First
		m.First++
		if m.Boot == s.cfg.Time.Boot { // a message can outlive the run for whose clock it was made
			c.Deadline = m.Deadline
		}
		before := len(r.Rest())
		readRequest(&r, c)
		if moveToKeyRoom(c); !c.KeyInRoom {
			lyingBytes += before - len(r.Rest())
		}
		capReplyLimit(c)
		calls, bytes = append(calls, c), bytes+weight(c)
	}
	*list, m.Entries = calls, r.Rest()
	defer clear(calls)
	if r.Err() != nil {
		return r.Err()
	}
	if m.Transient {
		moveOut(calls, lyingBytes)
	}

	s.mu.Lock()
	s.open, s.bytes, s.pinged = s.open+len(calls), s.bytes+bytes, s.pinged || len(calls) == 0
	m.pinned.add(len(calls), len(m.Entries) == 0)
	s.mu.Unlock()
	if len(calls) == 0 {
		s.cfg.Wake.Wake()
		return nil
	}
	if !s.cfg.Prompt {
		s.cfg.Rounds.Count(len(calls))
	}
	s.submit(calls, m.pinned)
	return nil
}

// permit reports whether c may go to the host now. If not, it has been answered.
func (s *Server) permit(c *command.Call) bool {
	if s.cfg.Permit != nil {
		c.Status, c.Reason = s.cfg.Permit(&c.Request)
	}
	if c.Status == command.Unavailable {
		c.Cause = s.cfg.Unsure
	}
	permitted := c.Status == command.Done
	if !permitted {
		c.Finish(c.Status)
	}
	return permitted
}

func (s *Server) submit(calls []*command.Call, from *pinned) {
	ready, held := calls[:0], false
	for _, c := range calls {
		switch {
		case !s.permit(c):
		case c.MaxReplyBytes() > FreeReplyBytes:
			s.holdBack(c, from)
			held = true
		default:
			ready = append(ready, c)
		}
	}
	if len(ready) > 0 {
		s.cfg.Host.Submit(ready)
	}
	if held {
		s.resume()
	}
}

// Answer takes back a call that has memory of its own, and no claim.
func (s *Server) Answer(c *command.Call) { s.answer([]*command.Call{c}, nil, nil) }

// answer takes back calls that lie in one message, or a single call that may have a claim.
func (s *Server) answer(calls []*command.Call, l *large, from *pinned) {
	for _, c := range calls {
		if c.Status == command.Redirect && c.Range == nil {
			c.Range = s.cfg.Locate(&c.Request)
		}
		if c.Range != nil && s.cfg.Confine != nil {
			c.Range = s.cfg.Confine(c.Key, c.Range)
		}
	}
	if s.cfg.Answered != nil {
		s.cfg.Answered(calls)
	}
	s.mu.Lock()
	s.open -= len(calls)
	if from != nil {
		from.add(-len(calls), false)
	}
	if s.closed {
		idle := s.open == 0
		s.mu.Unlock()
		l.release()
		if idle {
			s.idle()
		}
		return
	}
	before := s.unsent.bytes
	for _, c := range calls {
		s.unsent.add(c)
		s.spent.give(c)
	}
	if l != nil {
		l.claim.Keep(s.unsent.bytes - before)
		s.unsent.large = append(s.unsent.large, l)
	}
	messageAnswered := from != nil && from.served && from.calls == 0
	due := s.cfg.Prompt || s.open == 0 || messageAnswered || s.unsent.bytes > keptBytes || s.cfg.Rounds.Period() == 0
	beginsWait := !due && !s.awaitsTick
	s.awaitsTick = s.awaitsTick || beginsWait
	s.mu.Unlock()
	if due {
		s.cfg.Wake.Wake()
	} else if beginsWait {
		s.cfg.Rounds.Next((*patience)(s))
	}
}

// patience bounds the time for which replies wait for company.
//
// A Client sends one message in a round, and its replies leave together when the last is ready, so that they too
// cost one packet. A write seldom takes less than a period, so the others wait for it until the second tick.
type patience Server

// Wake is called at a tick.
func (p *patience) Wake() {
	p.mu.Lock()
	waiting := p.unsent.bytes > 0
	due := waiting && p.unsent.sawTick
	waitsOn := waiting && !due
	p.unsent.sawTick, p.awaitsTick = waiting, waitsOn
	p.mu.Unlock()
	if due {
		p.cfg.Wake.Wake()
	} else if waitsOn {
		p.cfg.Rounds.Next(p)
	}
}

func (b *batch) add(c *command.Call) {
	message := b.last()
	before := len(*message)
	*message, b.lastTag = c.Reply.Append(wire.Int(*message, int64(c.Tag-b.lastTag))), c.Tag
	b.bytes, b.weight = b.bytes+len(*message)-before, b.weight+weight(c)
}

// last returns the message that is being filled, after starting one if need be.
func (b *batch) last() *[]byte {
	n := len(b.messages)
	if n > 0 && len(b.messages[n-1]) < fullBytes {
		return &b.messages[n-1]
	}
	if n < cap(b.messages) {
		b.messages = b.messages[:n+1]
	} else {
		b.messages = append(b.messages, nil)
	}
	b.messages[n], b.lastTag = append(b.messages[n][:0], make([]byte, repliesHeaderBytes)...), 0
	return &b.messages[n]
}

// Flush submits the calls whose memory has come, and passes the replies so far to send, which keeps nothing.
// The Reservation must go to Sent.
func (s *Server) Flush(send func(message []byte)) Reservation {
	s.resume()
	s.mu.Lock()
	if s.pinged && s.unsent.bytes == 0 {
		s.unsent.last()
	}
	s.sending, s.unsent, s.pinged = s.unsent, s.sending, false
	s.spent.close()
	s.mu.Unlock()

	sent := s.sending
	for _, message := range sent.messages {
		s.header().putHeader(message)
		send(message)
	}
	s.sending = batch{}
	if sent.bytes <= keptBytes {
		s.sending.messages = sent.messages[:0]
	}
	return sent.Reservation
}

func (s *Server) header() Replies {
	t := s.cfg.Time
	return Replies{
		Boot: t.Boot, Local: s.cfg.Runtime.Now(), Clock: t.Clock.Now(), Ticks: t.Ticks.Reading(),
		Period: s.cfg.Rounds.Period(),
	}
}

// Sent gives back the memory of replies that have left the process, or never will.
func (s *Server) Sent(r Reservation) {
	if r.weight == 0 {
		return
	}
	s.mu.Lock()
	s.bytes -= r.weight
	for _, l := range r.large {
		s.waiting.granted -= l.limit
		l.release()
	}
	more := r.Large() && len(s.waiting.calls) > 0
	s.mu.Unlock()
	if more {
		s.cfg.Wake.Wake()
	}
}

// Usage is what a Server holds.
type Usage struct {
	Bytes   int  // of the calls whose replies have yet to leave, without what they have of the pool
	Pinned  int  // bytes of the messages that have been served to their end, and in which calls still lie
	Waiting bool // some wait for the pool
	Large   bool // some have a part of it, or a place in its queue
}

// Usage returns what s holds now.
func (s *Server) Usage() Usage {
	s.mu.Lock()
	defer s.mu.Unlock()
	w := &s.waiting
	return Usage{Bytes: s.bytes + w.bytes, Pinned: s.pinnedBytes, Waiting: len(w.calls) > 0, Large: w.granted > 0 || len(w.calls) > 0}
}

// Close drops the replies that have not been flushed, and all that are to come. It calls idle once the host has given back every call.
func (s *Server) Close(idle func()) {
	s.mu.Lock()
	for _, l := range append(s.unsent.large, s.waiting.calls...) {
		l.release()
	}
	s.open -= len(s.waiting.calls)
	s.closed, s.idle, s.unsent, s.waiting = true, idle, batch{}, waiting{}
	open := s.open
	s.mu.Unlock()
	if open == 0 {
		idle()
	}
}
