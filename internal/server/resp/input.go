package resp

import (
	"io"
	"time"

	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/network/gate"
)

// smallCommandBytes is the size, parts included, up to which a command is read without a claim of its own.
const smallCommandBytes = allowanceBytes

// input is the command that is being read.
type input struct {
	parser  parser
	spool   spool
	slab    slab
	args    []string // if it is whole, and waits for memory
	bytes   int      // that it has from the account
	claimed bool     // it has the connQuota's request claim instead

	arrival arrival // of its last bytes
	// sentPlainWrite says that a write without an id has come since the last silence of a pipelinePause.
	sentPlainWrite bool
}

// arrival says when some input reached this machine, by each of the clocks that a command is judged by.
type arrival struct {
	at     time.Time    // for its deadline
	stamp  ticks.Tick   // for the id window, by which a range judges a write
	cameBy gate.Arrival // for the id window, by which this node judges a refusal; see gate.Gate.Verdict
	joined bool         // the server was open by then
}

func (c *conn) arrivalOfLastRead() arrival {
	return arrival{
		at:    later(c.Socket.Arrived(), c.Secured), // what came with a handshake is not as old as its connection
		stamp: c.Socket.Gate.Stamp(), cameBy: c.Socket.Gate.Arrival(), joined: c.server.node.Load() != nil,
	}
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
		ready, problem := c.claimCommand()
		if !ready && problem == "" {
			if jammed, err := c.readOn(); !jammed {
				return nil, err
			}
			problem = tryAgain + repliesUnread
		}
		switch {
		case problem != "" && len(c.args) > 0:
			return c.refuseCommand(problem), nil
		case problem != "":
			c.parser.skip(errSkipped(problem))
			continue
		case len(c.args) > 0:
			name, args := c.args[0], c.args[1:]
			v := findVerb(name)
			if c.admits(v, args) {
				return c.execute(c.endCommand(), v, name, args), nil
			}
			if t := c.refuseForLoad(); t != nil {
				return t, nil
			}
			continue
		}
		if err := c.fill(); err != nil {
			c.quitting = err == io.EOF
			return nil, err
		}
	}
}

// fill gives the parser more input, and dates it.
func (c *conn) fill() error {
	c.isInputVouched = false
	if c.spool.any() {
		var n int
		n, c.arrival = c.spool.read(c.parser.space())
		c.parser.filled(n)
		return nil
	}
	n, err := c.Stream.Read(c.parser.space())
	if n == 0 {
		return err
	}
	c.parser.filled(n)
	before := c.arrival.at
	c.arrival = c.arrivalOfLastRead()
	c.sentPlainWrite = c.sentPlainWrite && c.arrival.at.Sub(before) < pipelinePause
	return nil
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
		return false, c.awaitMemory()
	default: // it could not wait again while it held this, so it asks for all that the command may come to
		p.request, c.claimed = p.budget.Requests.Ask(most, p.granted), true
	}
	c.parser.trusted = true
	if !c.claimed || p.request.Granted() {
		return true, ""
	}
	return false, c.awaitMemory()
}

// awaitMemory has the command that is being read wait until its deadline, and then returns its refusal.
func (c *conn) awaitMemory() (problem string) {
	p := &c.pipeline
	due := p.dueFrom(c.arrival.at)
	if !p.now.Before(due) {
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
	words := c.args
	t := c.endCommand().giveUp(problem)
	if len(words) > 0 {
		c.noteUnparsed(t, findVerb(words[0]), words[1:])
	} else {
		t.isWrite = true // it was too large to be read, as mostly writes are
	}
	return t
}

// endCommand returns a task that has the memory of the command.
func (c *conn) endCommand() *task {
	t := c.newTask()
	t.bytes, t.claimed = c.bytes, c.claimed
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
