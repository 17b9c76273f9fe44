package call

import (
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/budget"
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/routing/router"
)

// A few bytes can ask for a megabyte. So each read carries a reply size limit, and waits here until the node has
// reserved that much memory. Other calls go past it.

const (
	// FreeReplyBytes is the limit up to which a reply is not much larger than its call, and is counted with that.
	FreeReplyBytes = 1 << 10
	// maxWait is how long a call waits for memory. Soon after that its router would send another copy.
	maxWait = router.AttemptLimit * 2 / 3
)

// capReplyLimit gives a read that has no reply size limit, or too high a one, the most that any needs.
func capReplyLimit(c *command.Call) {
	for i := range c.Commands {
		if cmd := &c.Commands[i]; cmd.Op.Bulky() && (cmd.M <= 0 || cmd.M > command.MaxItemBytes) {
			cmd.M = command.MaxItemBytes
		}
	}
}

// waiting is a Server's calls that wait for the pool. Only the first is in the pool's queue, so connections take turns.
type waiting struct {
	calls   []*large
	bytes   int // of those calls
	granted int // the reply size limits of those that have been submitted, until their replies have left
}

// large is a call that may have a large reply, from its arrival until that has left the process.
type large struct {
	server  *Server
	call    *command.Call
	limit   int
	arrived time.Duration
	claim   *budget.Claim
}

// Answer takes the call back from the host.
func (l *large) Answer(c *command.Call) { l.server.answer([]*command.Call{c}, l, nil) }

// release gives up the claim. l may be nil.
func (l *large) release() {
	if l != nil {
		l.claim.Release()
	}
}

func waitingWeight(c *command.Call) int { return callBytes + c.Size() }

// detach gives a call memory of its own size. It would otherwise keep its whole message, and the slices of a longer call before it.
func detach(c *command.Call) {
	r := wire.Read(c.Request.Append(make([]byte, 0, c.Size())))
	clear(c.Commands) // the array may be part of the call, and would keep the message
	c.Commands, c.Results = nil, nil
	c.Request.Read(&r)
}

func (s *Server) holdBack(c *command.Call, from *pinned) {
	detach(c)
	c.Caller = s
	s.mu.Lock()
	from.add(-1, false)
	w := &s.waiting
	refused := s.closed || s.cfg.MaxWaitingBytes > 0 && w.bytes > s.cfg.MaxWaitingBytes
	if !refused {
		w.calls = append(w.calls, &large{server: s, call: c, limit: c.MaxReplyBytes(), arrived: s.cfg.Runtime.Now()})
		w.bytes += waitingWeight(c)
	}
	s.mu.Unlock()
	if refused {
		refuse(c)
	}
}

// refuse has the router try again, for as long as the call's time lasts.
func refuse(c *command.Call) { c.Fail(command.Unavailable, command.Memory) }

// resume submits the calls whose memory has come.
func (s *Server) resume() {
	var ready, late []*command.Call
	s.mu.Lock()
	for w := &s.waiting; len(w.calls) > 0 && w.granted < s.cfg.PoolBytes; {
		l := w.calls[0]
		if l.claim == nil && s.cfg.Runtime.Now() < l.arrived+maxWait {
			l.claim = s.cfg.Pool.Ask(l.limit, s.cfg.Wake.Wake)
		}
		if l.claim == nil {
			late = append(late, l.call)
		} else if l.claim.Granted() {
			w.granted, l.call.Caller = w.granted+l.limit, l
			ready = append(ready, l.call)
		} else {
			break
		}
		w.bytes -= waitingWeight(l.call)
		w.calls[0], w.calls = nil, w.calls[1:]
	}
	s.mu.Unlock()
	finishAll(late, refuse)
	ready = slices.DeleteFunc(ready, func(c *command.Call) bool { return !s.permit(c) }) // its token may have been revoked meanwhile
	if len(ready) > 0 {
		s.cfg.Host.Submit(ready)
	}
}
