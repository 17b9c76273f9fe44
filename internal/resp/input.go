package resp

import (
	"errors"
	"net"
	"os"
	"time"

	"github.com/larchkv/larch/internal/auth"
)

const (
	// smallCommandBytes is the size, parts included, up to which a command is read without a claim of its own.
	smallCommandBytes = allowanceBytes
	// chunkLife is how long a quiet connection keeps a large input buffer.
	chunkLife = time.Second
)

// input is the memory that a connection's reader has claimed. It is changed under conn.mu.
type input struct {
	chunk   int  // from the account, for a buffer beyond the smallest
	command int  // from the account, for the command being read
	claimed bool // that has the purse's request instead
}

// fill waits for more input, and dates it.
func (c *conn) fill() error {
	if c.claimChunk(); !c.claimCommand() {
		return net.ErrClosed
	}
	quiet := c.awaitInput()
	c.inMulti = c.inMulti && c.parser.midCommand()

	n, err := c.stream.Read(c.parser.space())
	if n == 0 {
		if quiet && errors.Is(err, os.ErrDeadlineExceeded) {
			c.parser.shed()
			return nil
		}
		return err
	}
	c.parser.filled(n)
	c.watched.Moved(n)
	if node := c.server.node.Load(); node != nil {
		c.joined, c.born = true, node.Date()-c.intake.waited()
	}
	c.grant, c.denied = c.login.Grant()
	// An empty read costs no system call, and lets package pause object if the
	// process stood still between the real one and the look at the clock.
	_, err = c.raw.Read(nil)
	return err
}

// awaitInput sets the deadline for the next read, and reports whether the connection may outlive it.
func (c *conn) awaitInput() (quiet bool) {
	switch patience := c.server.cfg.Patience; {
	case c.login == (auth.Session{}):
		c.setDeadline(c.opened.Add(patience))
	case c.parser.midCommand():
		c.setDeadline(time.Now().Add(patience))
	case c.input.chunk > 0:
		c.setDeadline(time.Now().Add(chunkLife))
		return true
	case c.deadline:
		c.setDeadline(time.Time{})
	}
	return false
}

func (c *conn) setDeadline(t time.Time) {
	c.raw.SetReadDeadline(t)
	c.deadline = !t.IsZero()
}

// claimChunk lets the parser have a larger buffer if there is memory to spare.
func (c *conn) claimChunk() {
	wanted := max(c.parser.chunk, c.parser.current, minChunkBytes) - minChunkBytes
	if wanted == c.input.chunk {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.pipeline.account.Try(wanted - c.input.chunk) {
		c.input.chunk = wanted
	} else {
		c.parser.chunk = minChunkBytes
	}
}

// claimCommand claims memory for as much of the command as has been announced. Earlier
// commands must have been submitted. It returns false if the connection has closed.
func (c *conn) claimCommand() bool {
	bytes, most := c.parser.announced()
	if bytes <= max(c.input.command, smallCommandBytes) || c.input.claimed || c.login == (auth.Session{}) {
		return true
	}
	p, spared := &c.pipeline, false
	if !c.await(func() bool { spared = p.account.Try(bytes - c.input.command); return spared || p.idle() }) {
		return false
	}
	if c.parser.trusted = true; spared {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.input.command = bytes
		return true
	}
	// It could not wait again while it held this, so it asks for all that the command may come to.
	claim := p.budget.Requests.Await(most, c.closed)
	c.mu.Lock()
	defer c.mu.Unlock()
	p.request, c.input.claimed = claim, claim != nil
	return claim != nil
}

// endCommand passes the memory of a large command to its task.
func (c *conn) endCommand(t *task) {
	if !c.parser.trusted {
		return
	}
	bytes, _ := c.parser.announced()
	if c.parser.trusted = false; c.parser.current == 0 { // the buffer was made for an argument
		c.parser.shed()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if t.bytes, t.claimed = c.input.command, c.input.claimed; t.claimed {
		c.pipeline.request.Keep(bytes)
	}
	c.input.command, c.input.claimed = 0, false
}
