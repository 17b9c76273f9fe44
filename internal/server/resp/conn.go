package resp

import (
	"crypto/tls"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/network/poller"
	"github.com/larchkv/larch/internal/server/callers"
	"github.com/larchkv/larch/internal/server/reactor"
	"github.com/larchkv/larch/internal/server/slowclient"
	"github.com/larchkv/larch/internal/sys/prefetch"
)

const (
	// turnParts are taken in before the node's other work has a turn.
	turnParts     = 256
	resubmitDelay = 50 * time.Millisecond
	// lingerTime is for how long after its last reply a connection that is ending stays open. A client may send again
	// before it reads, and a reset would then destroy that reply.
	lingerTime = time.Second
	// leastLingerTime is for a connection whose last reply was long ago. A pool may never close such a one by itself.
	leastLingerTime = 100 * time.Millisecond
)

// conn is the reactor.Protocol of one client.
type conn struct {
	*reactor.Conn
	server *Server
	session
	input
	listed   *callers.Client
	lastVerb string // of the latest command that the port knows

	next          *task      // has been parsed, and waits for the pipeline to admit it
	vouching      chan error // not nil while next waits for a second node's verdict on the connection's token
	vouchingLogin bool       // and next is a login
	// isInputVouched says that a verdict for the token was asked for after all that the parser has had come.
	isInputVouched bool
	lingering      bool // it has quit, and has been sent all its replies
	pipeline       pipeline
	reader         reader
	loader         loader
	resendAt       time.Time // when the pipeline's calls that are to go again will, if it has any
	alarm          *time.Timer
	alarmAt        time.Time

	acceptedAt    time.Time
	drainingSince time.Time   // zero unless the connection is draining
	forgetDrain   func() bool // ends the server's duty to wake the connection for a drain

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
	}
	if login, err := cfg.Gate.Login(&state, ""); err == nil {
		c.login = &login
	}
	return true
}

// Read implements reactor.Protocol. It goes on while the socket takes no replies; see unread.go.
func (c *conn) Read() error {
	before := len(c.out)
	c.grant, c.denied = c.login.Grant()
	c.pipeline.now = time.Now()
	c.followReader()
	c.collect()
	err := c.admit()
	c.parser.rest()
	c.submit()
	c.answer() // what was refused instead
	if c.draining() && !c.quitting {
		c.quitIfIdle(err == poller.ErrNotReady)
	}
	c.setAlarm()
	c.reader.movedBytes = c.Socket.Moved()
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
			c.listed.NoteCommands(c.pipeline.now, int(commands), c.lastVerb, c.login.Credential())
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
			if taken, err := c.admitNext(); !taken {
				return err
			}
			c.next, commands = nil, commands+1
		case c.quitting:
			return c.linger()
		default:
			before := c.session
			c.next, err = c.parse()
			if c.next != nil {
				c.next.changedSession = len(c.next.parts) == 0 && c.session != before
			} else if !c.quitting {
				return err
			}
		}
	}
	return poller.ErrTurnOver
}

// admitNext reports whether c.next has been taken, either by the pipeline or to be refused.
func (c *conn) admitNext() (taken bool, _ error) {
	p, t := &c.pipeline, c.next
	if len(t.parts) > 0 && p.late(t) {
		c.giveUpUntried(t, tooLate)
	}
	if t.glances = c.mayGlance(t); !p.owed.any() && p.enter(t) {
		if t.glances {
			c.submitGlance(t)
		}
		return true, nil
	}
	jammed, err := c.readOn()
	if jammed {
		c.refuseToMakeRoom(t)
	} else if len(t.parts) > 0 {
		p.wakeBy(p.due(t))
	}
	return jammed, err
}

// linger ends a connection once it has had its replies. The client may still be sending, and may read nothing until it
// has finished, so its input is thrown away meanwhile.
func (c *conn) linger() error {
	p := &c.pipeline
	if p.idle() && !c.lingering {
		c.lingering = true
		c.Stream.(interface{ CloseWrite() error }).CloseWrite()
		time.AfterFunc(max(leastLingerTime, c.reader.takenAt.Add(lingerTime).Sub(p.now)), c.HangUp)
	}
	if _, err := io.Copy(io.Discard, c.Socket); err != nil || !c.lingering {
		return err
	}
	return io.EOF
}

// collect takes in answers, and encodes the replies that are due.
func (c *conn) collect() {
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
		c.noteIfSlow(c.pipeline.head)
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
	calls = p.dispatch(calls, c.loader.waitsOnOverload(&c.server.loaders, p.parts+p.trailingRefusals, p.bytes))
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
	c.pipeline.now = time.Now()
	c.collect()
	replies, c.out, c.writingMemory, c.outMemory = c.out, buffer, c.outMemory, replyMemory{}
	return replies
}

// Sent implements reactor.Protocol.
func (c *conn) Sent() { c.pipeline.releaseReplies(c.writingMemory) }

// Welcome implements reactor.Protocol.
func (c *conn) Welcome() bool { return c.login.Welcome() }

// Stall implements reactor.Protocol. It also wakes an idle connection that its gate wants closed.
func (c *conn) Stall(reading, writing bool) slowclient.Stall {
	if c.Socket.Gate.Drained() {
		c.Wake()
	}
	switch p, unfinished := &c.pipeline, reading && c.parser.midCommand() && !c.quitting; {
	case writing && (p.request != nil || p.reply != nil) && c.takesNoReplies():
		return slowclient.Hoarding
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
	c.listed.Close()
	c.loader.count(&c.server.loaders, false)
	c.forgetDrain()
	c.spool.account.Close()
	if c.alarm != nil {
		c.alarm.Stop()
	}
	c.Inbox.Close(func() {
		c.pipeline.releaseClaims()
		c.pipeline.account.Close()
	})
}
