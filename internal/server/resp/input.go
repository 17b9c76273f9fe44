package resp

import (
	"io"
	"time"

	"github.com/larchkv/larch/internal/network/pauseguard"
	"github.com/larchkv/larch/internal/server/auth"
)

// smallCommandBytes is the size, parts included, up to which a command is read without a claim of its own.
const smallCommandBytes = allowanceBytes

// input is the command that is being read.
type input struct {
	parser  parser
	args    []string // if it is whole, and waits for memory
	bytes   int      // that it has from the account
	claimed bool     // it has the connQuota's request claim instead

	arrived  time.Time     // the earliest that its last bytes can have come
	issuedAt time.Duration // that in cluster time; it is worked out once, since Node.Timestamp soon forgets a pause
	joined   bool          // the server was open by then
}

// parse returns the next command's task. If that is nil and so is the error, it waits for memory, or the client has finished.
func (c *conn) parse() (*task, error) {
	for {
		var err error
		if len(c.args) == 0 && c.login == (auth.Session{}) {
			c.args, err = c.parser.next(maxGreetingBytes)
		} else if len(c.args) == 0 {
			c.args, err = c.parser.next(maxCommandBytes)
		}
		switch {
		case err != nil:
			c.quitting = err != errTooLarge
			return c.endCommand().refuse(err.Error()), nil
		case !c.claimCommand():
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

// fill reads more input, and timestamps it.
func (c *conn) fill() error {
	n, err := c.Stream.Read(c.parser.space())
	if n == 0 {
		return err
	}
	c.parser.filled(n)
	if node, arrived := c.server.node.Load(), c.Socket.Arrived(); node != nil && !arrived.Equal(c.arrived) {
		c.joined, c.arrived, c.issuedAt = true, arrived, node.Timestamp(time.Since(arrived))
	}
	c.grant, c.denied = c.login.Grant()
	if pauseguard.Paused(c.Socket.Conn) { // last, since the process may have stood still just before it looked at the clock
		return pauseguard.ErrPaused
	}
	return nil
}

// claimCommand reports whether there is memory for as much of the command as has been announced.
func (c *conn) claimCommand() bool {
	p := &c.pipeline
	switch bytes, most := c.parser.announced(); {
	case c.claimed:
	case bytes <= max(c.bytes, smallCommandBytes) || c.login == (auth.Session{}):
		return true
	case p.account.Try(bytes - c.bytes):
		c.bytes = bytes
	case !p.idle():
		return false
	default: // it could not wait again while it held this, so it asks for all that the command may come to
		p.request, c.claimed = p.budget.Requests.Ask(most, p.granted), true
	}
	c.parser.trusted = true
	return !c.claimed || p.request.Granted()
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
