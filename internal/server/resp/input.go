package resp

import (
	"io"
	"time"

	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/network/gate"
	"github.com/larchkv/larch/internal/network/poller"
)

// smallCommandBytes is the size, parts included, up to which a command is read without a claim of its own.
const smallCommandBytes = allowanceBytes

// input is the command that is being read.
type input struct {
	parser    parser
	lookahead lookahead
	slab      slab
	args      []string // if it is whole, and waits for memory
	bytes     int      // that it has from the account
	claimed   bool     // it has the connQuota's request claim instead

	stamp  ticks.Tick   // of its last bytes
	cameBy gate.Arrival // likewise
	joined bool         // the server was open by then
}

// parse returns the next command's task. If that is nil and so is the error, it waits for memory, or the client has finished.
func (c *conn) parse() (*task, error) {
	for {
		var err error
		if len(c.args) == 0 && c.login == nobody {
			c.args, err = c.parser.next(maxGreetingBytes)
		} else if len(c.args) == 0 {
			c.args, err = c.parser.next(maxCommandBytes)
		}
		if c.parser.skipping != nil {
			c.unclaimCommand()
		}
		if err != nil {
			_, skipped := err.(errSkipped)
			c.quitting = !skipped
			return c.refuseCommand(err.Error()), nil
		}
		switch ready, problem := c.claimCommand(); {
		case problem != "" && len(c.args) > 0:
			return c.refuseCommand(problem), nil
		case problem != "":
			c.parser.skip(errSkipped(problem))
			continue
		case !ready:
			return nil, nil
		case len(c.args) > 0:
			name, args := c.args[0], c.args[1:]
			return c.execute(c.endCommand(), name, args), nil
		}
		if err := c.fill(); err != nil {
			c.quitting = err == io.EOF
			return nil, err
		}
	}
}

// fill gives the parser more input, and stamps it.
func (c *conn) fill() error {
	if len(c.lookahead.early) > 0 {
		c.fillFromLookahead()
		return nil
	}
	c.lookahead.scout, c.lookahead.increments = nil, false
	text, err := c.receive(&c.parser, c.parser.space())
	if len(text) > 0 {
		c.joined, c.stamp = c.server.node.Load() != nil, c.Socket.Gate.Stamp()
		c.cameBy = c.Socket.Gate.Arrival()
	}
	return err
}

// receive reads from the socket into the space of a parser that has had all the earlier input, and returns what came.
func (c *conn) receive(into *parser, space []byte) ([]byte, error) {
	p := &c.pipeline
	n, err := c.Stream.Read(space)
	if n == 0 {
		if err == poller.ErrNotReady || err == io.EOF {
			p.backlog.noteDry(p.now)
			p.flow.noteDry(into.midCommand())
		}
		return nil, err
	}
	arrived, allAnswered := c.Socket.Arrived(), p.idle() && c.next == nil
	if allAnswered && p.flow.stoppedBetweenCommands() { // what had waited was a request of its own
		p.flow.unread = 0
	}
	wasLong := p.flow.long
	begins := p.followFlow(n, arrived, allAnswered)
	if p.flow.long && (begins || !wasLong) { // more reads would let the rest in, and the kernel then dates only that
		_, silent := c.server.peer(c.Socket)
		p.flow.unread = max(silent-time.Since(p.flow.firstAt), 0)
	}
	if begins {
		p.overwrites.endFlow(allAnswered)
		c.converses = c.commanded
		if allAnswered {
			c.attempt.endPipeline(!wasLong || arrived.Sub(p.silence.since) >= p.timeout.pause())
		}
	}
	if p.owed.any() {
		// The client has yet to take its replies, so this is the same pipeline, even after a pause. A new deadline
		// would fall after admit has ceased to count late commands, and the node would then read no more.
		p.backlog.extend(n, arrived, p.now)
	} else {
		p.received(n, arrived, into.midCommand(), allAnswered)
	}
	p.silence.interrupt(time.Now())
	if n >= bulkBytes {
		c.bulkAt = p.silence.since
	}
	into.filled(n)
	return space[:n], nil
}

// claimCommand reports whether there is memory for as much of the command as has been announced, or why the command is to have none.
func (c *conn) claimCommand() (ready bool, problem string) {
	p := &c.pipeline
	switch bytes, most := c.parser.announced(); {
	case !c.claimed && bytes <= max(c.bytes, smallCommandBytes) || c.login == nobody:
		return true, ""
	case c.denied != nil:
		return false, denial(c.denied)
	case c.claimed:
	case p.account.Try(bytes - c.bytes):
		c.bytes = bytes
	case !p.idle():
		return false, p.awaitMemory()
	default: // it could not wait again while it held this, so it asks for all that the command may come to
		p.request, c.claimed = p.budget.Requests.Ask(most, p.granted), true
	}
	c.parser.trusted = true
	if !c.claimed || p.request.Granted() {
		return true, ""
	}
	return false, p.awaitMemory()
}

// awaitMemory has the command that is being read wait until its deadline, and then returns its refusal.
func (p *pipeline) awaitMemory() (problem string) {
	due := p.dueFrom(p.backlog.since)
	if p.expired(due) {
		return tryAgain + tooLate
	}
	p.wakeBy(due)
	return ""
}

// unclaimCommand gives back the memory of a command that is no longer kept.
func (c *conn) unclaimCommand() {
	p := &c.pipeline
	if c.claimed {
		p.request.Release()
		p.request = nil
	}
	p.account.Release(c.bytes)
	c.bytes, c.claimed = 0, false
}

func (c *conn) refuseCommand(problem string) *task {
	c.unclaimCommand()
	return c.endCommand().refuse(problem)
}

// endCommand returns a task that has the memory of the command.
func (c *conn) endCommand() *task {
	t := c.newTask()
	t.bytes, t.claimed = c.bytes, c.claimed
	c.pipeline.backlog.commands++
	c.pipeline.flow.commands++
	if c.claimed {
		bytes, _ := c.parser.announced()
		c.pipeline.request.Keep(bytes)
	}
	if c.parser.trusted {
		c.parser.dropBuffer()
	}
	c.args, c.bytes, c.claimed = nil, 0, false
	return t
}
