package resp

import (
	"crypto/tls"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/network/poller"
	"github.com/larchkv/larch/internal/server/reactor"
	"github.com/larchkv/larch/internal/server/slowclient"
	"github.com/larchkv/larch/internal/sys/prefetch"
)

const (
	// turnParts are taken in before the node's other work has a turn.
	turnParts     = 256
	resubmitDelay = 50 * time.Millisecond
	// lingerTime lets a client finish sending, so that a reset does not destroy our last reply.
	lingerTime = time.Second
	// idleLingerTime takes its place for a client that was not sending, and which may leave a pooled connection open.
	idleLingerTime = 100 * time.Millisecond
)

// conn is the reactor.Protocol of one client.
type conn struct {
	*reactor.Conn
	server *Server
	session
	input

	next      *task // has been parsed, and waits for the pipeline to admit it
	hold      hold  // of next
	vetted    bool  // next has ended its hold, and counts in the attempt
	attempt   attempt
	commanded bool       // the client has sent something other than AUTH
	converses bool       // it did so before its present flow
	vouching  chan error // not nil while next has given a token, and waits for the verdict of a second node
	oldName   string     // from before next, to go back to if that is refused after all
	lingering bool       // it has quit, and has been sent all its replies
	pipeline  pipeline
	loader    loader
	resendAt  time.Time // when the pipeline's calls that are to go again will, if it has any
	alarm     *time.Timer
	alarmAt   time.Time

	movedByLastRead uint64      // Socket.Moved as the last turn ended, so that any more is replies that have been taken
	bulkAt          time.Time   // when the client last brought bulkBytes at once
	drainingSince   time.Time   // zero unless the connection is draining
	resendHarms     bool        // it is draining, and a plain write has been in its pipeline since that began
	forgetDrain     func() bool // ends the server's duty to wake the connection for a drain

	out                      []byte      // replies that the reactor has yet to take
	outMemory, writingMemory replyMemory // held by those, and by the ones that the reactor is writing

	settled []*command.Call // swapped with the Inbox's
	calls   []*command.Call
}

// Greet sets up TLS, and lets the client in if the gate is open or its certificate is enough.
func (c *conn) Greet() bool {
	cfg := &c.server.cfg
	var state tls.ConnectionState
	if cfg.TLS != nil {
		var err error
		state, err = c.Secure(cfg.TLS)
		if plain, ok := errors.AsType[tls.RecordHeaderError](err); ok && plain.Conn != nil {
			c.next, c.quitting = c.newTask().refuse("ERR this port needs TLS; with redis-cli, add --tls --cacert ca.crt"), true
			return true
		} else if err != nil {
			return false
		}
		c.pipeline.backlog.dryAt = c.Secured // a command that came with the handshake is not as old as its connection
	}
	if login, err := cfg.Gate.Login(&state, ""); err == nil {
		c.login = &login
	}
	return true
}

// Read goes on while the socket takes no replies, since many clients send a whole pipeline before they read any of it.
func (c *conn) Read() error {
	before := len(c.out)
	c.grant, c.denied = c.login.Grant()
	c.allowForSlowReader()
	c.collect()
	c.noteHeldUpClient()
	err := c.admit()
	c.parser.rest()
	c.submit()
	c.answer() // what was refused instead
	c.watchForPause()
	c.watchSender()
	c.followAttempt()
	if c.draining() && !c.quitting {
		c.quitIfIdle()
	}
	c.setAlarm()
	c.movedByLastRead = c.Socket.Moved()
	if len(c.out) > before {
		c.Wake() // to write those, or to use the memory that they have freed
	}
	return err
}

// setAlarm has the connection woken when its pipeline asked to be.
func (c *conn) setAlarm() {
	p := &c.pipeline
	switch {
	case p.wakeAt.IsZero(), c.alarmAt.After(p.now) && !c.alarmAt.After(p.wakeAt):
	case c.alarm == nil:
		c.alarmAt, c.alarm = p.wakeAt, time.AfterFunc(time.Until(p.wakeAt), c.Wake)
	default:
		c.alarmAt = p.wakeAt
		c.alarm.Reset(time.Until(p.wakeAt))
	}
	p.wakeAt = time.Time{}
}

// admit puts commands in the pipeline, for as long as it takes them.
func (c *conn) admit() (err error) {
	var commands int64
	defer func() {
		if commands > 0 { // all processors share the counter
			c.server.commands.Add(commands)
		}
	}()
	for parts := 0; parts < turnParts; {
		switch {
		case c.vouching != nil:
			if !c.vouched() {
				return nil
			}
		case c.next != nil:
			parts += max(len(c.next.parts), 1)
			if mayEnter, err := c.vet(); !mayEnter {
				return err
			}
			binding := c.next.binding
			if !c.pipeline.admit(c.next) {
				return c.readAheadOfOverwrites()
			}
			if countedAsRefused := c.pipeline.owed.any() && !binding; countedAsRefused {
				c.name = c.oldName
			}
			c.next, c.vetted, commands = nil, false, commands+1
		case c.quitting:
			return c.linger()
		default:
			before := c.session
			c.next, err = c.parse()
			c.oldName, before.name = before.name, c.name
			if c.next != nil {
				c.next.binding = len(c.next.parts) == 0 && c.session != before
			} else if !c.quitting {
				return err
			}
		}
	}
	return poller.ErrTurnOver
}

// vet reports whether c.next may enter the pipeline. It turns a plain write into a refusal if that might apply twice.
func (c *conn) vet() (mayEnter bool, _ error) {
	if c.vetted || !c.next.harmsIfResent() {
		return true, nil
	}
	c.noteFirstWrite()
	if mayEnter, err := c.awaitRestOfPipeline(); !mayEnter {
		return false, err
	}
	c.vetted = true
	c.vetPlainWrite()
	return true, nil
}

// linger ends a connection once it has had its replies. The client may still be sending.
func (c *conn) linger() error {
	if !c.pipeline.idle() {
		return nil
	}
	if !c.lingering {
		c.lingering = true
		c.Stream.(interface{ CloseWrite() error }).CloseWrite()
		time.AfterFunc(c.lingersFor(), c.HangUp)
	}
	if _, err := io.Copy(io.Discard, c.Socket); err != nil {
		return err
	}
	return io.EOF
}

// lingersFor returns for how long the connection stays open after its last reply. A busy client may send again before
// it reads, and a reset would then cost it the replies to plain writes, which it would resend.
func (c *conn) lingersFor() time.Duration {
	p, least := &c.pipeline, lingerTime
	if c.draining() && p.backlog.isDry() {
		least = idleLingerTime
	}
	if c.resendHarms {
		return max(least, later(p.silence.since, p.servedAt).Add(DefaultTimeout).Sub(p.now))
	}
	return least
}

// collect takes in answers, and encodes the replies that are due.
func (c *conn) collect() {
	c.pipeline.now = time.Now()
	c.pipeline.followPool()
	settled := c.Inbox.Take(c.settled)
	for calls := range slices.Chunk(settled, prefetchCalls) {
		prefetchQueues(calls)
		for _, call := range calls {
			c.pipeline.settle(call.Caller.(*keyQueue))
		}
	}
	c.settled = reactor.Emptied(settled)
	c.answer()
}

func (c *conn) answer() {
	c.pipeline.resumeDeletes()
	for c.pipeline.answerable() {
		c.pipeline.head.forbidLateRetry(c.Socket.Gate)
		c.out = c.pipeline.answer(c.out, &c.outMemory)
	}
	c.out = c.pipeline.payOwed(c.out, &c.outMemory)
}

// submit sends the calls that may now go.
func (c *conn) submit() {
	p, calls := &c.pipeline, c.calls[:0]
	switch {
	case len(p.again) == 0:
	case c.resendAt.IsZero():
		c.resendAt = p.now.Add(resubmitDelay)
	case !p.now.Before(c.resendAt):
		c.resendAt, calls = time.Time{}, p.redispatch(calls)
		c.quitting = c.quitting || p.stranded
		if p.stranded || len(p.again) > 0 {
			c.Wake()
		}
	}
	if !c.resendAt.IsZero() {
		p.wakeBy(c.resendAt)
	}
	c.cutWaitShort()
	p.claimForWaiting()
	p.resumeDeletes()
	calls = p.dispatch(calls, c.loader.waitsOnOverload(&c.server.loaders, p.parts))
	if len(p.looked) > 0 { // a last look has just been refused
		c.Wake()
	}
	if len(calls) == 0 {
		return
	}
	c.Inbox.Expect(len(calls))
	c.Submit(c.server.node.Load().Router, slices.DeleteFunc(calls, c.gathers))
	c.calls = reactor.Emptied(calls)
}

// Replies implements reactor.Protocol.
func (c *conn) Replies(buffer []byte) (replies []byte) {
	prefetch.Write(c) // this begins a turn, and one connection among thousands has left the cache since its last
	c.collect()
	if c.keepsLastReplies() {
		c.writingMemory = replyMemory{}
		return buffer
	}
	c.checkClientAwaitsReplies(c.pipeline.now)
	replies, c.out, c.writingMemory, c.outMemory = c.out, buffer, c.outMemory, replyMemory{}
	return replies
}

// Sent implements reactor.Protocol.
func (c *conn) Sent() {
	c.pipeline.releaseReplies(c.writingMemory)
	c.pipeline.taken(c.writingMemory.served)
	if p := &c.pipeline; c.attempt.writes.Load() > 0 && time.Since(p.now) > p.timeout.pause() {
		c.checkClientAwaitsReplies(time.Now()) // the node may have stood still since it last did
	}
}

// Welcome implements reactor.Protocol.
func (c *conn) Welcome() bool { return c.login.Welcome() }

// Stall implements reactor.Protocol. It also wakes an idle connection that its gate wants closed.
func (c *conn) Stall(reading, writing bool) slowclient.Stall {
	if c.Socket.Gate.Drained() {
		c.Wake()
	}
	switch p, unfinished := &c.pipeline, reading && c.stoppedMidCommand(); {
	case unfinished && c.claimed, writing && (p.request != nil || p.reply != nil):
		return slowclient.Shared
	case unfinished, writing:
		return slowclient.Private
	}
	return slowclient.None
}

// Close gives back the connection's memory, once no call is out.
func (c *conn) Close() {
	c.server.connections.Add(-1)
	c.loader.count(&c.server.loaders, false)
	c.forgetDrain()
	c.lookahead.account.Close()
	c.server.attempts.end(&c.attempt)
	if c.alarm != nil {
		c.alarm.Stop()
	}
	c.Inbox.Close(func() {
		c.pipeline.releaseClaims()
		c.pipeline.account.Close()
	})
}
