package resp

import (
	"fmt"
	"net"
	"strings"

	"github.com/larchkv/larch/internal/auth"
	"github.com/larchkv/larch/internal/command"
	"github.com/larchkv/larch/internal/keyspace"
	"github.com/larchkv/larch/internal/route"
)

const (
	// A listing of one range has this much room at first. One that proves too large starts again with listingGrowth times as much.
	firstListingBytes = 4 << 10
	listingGrowth     = 8

	notJoined      = tryAgain + "this node is not part of a cluster yet: run larch init, or start it with --join"
	noTransactions = "ERR Larch has no transactions; send these commands in a plain pipeline"
)

func (c *conn) newTask() *task {
	t := spareTasks.Get().(*task)
	t.born, t.resp3 = c.born, c.resp3
	return t
}

// execute turns a command into a task. An error ends the reading of the connection.
func (c *conn) execute(args []string) error {
	name, args := args[0], args[1:]
	t, v := c.newTask(), findVerb(name)
	c.endCommand(t)
	switch {
	case v == nil && (strings.EqualFold(name, "POST") || strings.EqualFold(name, "Host:")):
		// A web page is trying to smuggle commands to us in the body of a request.
		return protocolError("this is the Redis port, not the HTTP port")
	case !c.joined: // so it knows no tokens either
		t.refuse(notJoined)
	case c.denied == auth.ErrUnsure && (v == nil || !v.open):
		t.refuse(unsure)
	case v == nil:
		t.refuse(c.unknown(name))
	case c.denied != nil && !v.open && c.login != (auth.Session{}):
		t.refuse(revoked + c.denied.Error() + "; send another with AUTH")
	case c.denied != nil && !v.open:
		t.refuse("NOAUTH " + c.denied.Error() + "; send it with AUTH")
	case len(args) < v.min || len(args) > v.max:
		t.refuse(fmt.Sprintf("ERR wrong number of arguments for '%s' command; %s", strings.ToLower(name), v.help(name)))
	case v.local != nil:
		var err error
		if t.text, err = v.local(c, args); err == errSyntax {
			t.refuse("ERR syntax error; " + v.help(name))
		} else if err != nil {
			t.refuse(err.Error())
		}
	case c.inMulti:
		t.refuse(noTransactions)
	default:
		if problem := c.prepare(t, v, name, args); problem != "" {
			t.refuse(problem)
		} else if op := t.parts[0].command.Op; (op == command.Scan || op == command.Holds) && !c.list(t) {
			return net.ErrClosed
		}
	}
	return c.queue(t)
}

// refuseSkipped answers a command that was too large to keep.
func (c *conn) refuseSkipped() error {
	t := c.newTask()
	c.endCommand(t)
	return c.queue(t.refuse(errTooLarge.Error()))
}

// queue gives a task its place among the replies.
func (c *conn) queue(t *task) error {
	c.parsed, c.parsedParts = append(c.parsed, t), c.parsedParts+max(len(t.parts), 1)
	if (c.parsedParts >= c.batchParts || t.bytes > 0 || t.claimed) && !c.submit() {
		return net.ErrClosed
	}
	if c.quitting {
		return errQuit
	}
	return nil
}

func (v *verb) help(name string) string { return "usage: " + strings.ToUpper(name) + " " + v.usage }

// unknown explains a verb that is not in the table. Clients send a transaction
// in one go, without waiting to hear that MULTI failed, so the commands that
// came with it are refused too rather than run one by one.
func (c *conn) unknown(name string) string {
	switch strings.ToUpper(name) {
	case "MULTI":
		c.inMulti = true
		return noTransactions
	case "EXEC", "DISCARD":
		c.inMulti = false
		return noTransactions
	}
	return fmt.Sprintf("ERR unknown command '%.32s'; COMMAND lists those that Larch has", name)
}

// prepare gives t its parts, or says what is wrong with any of them.
func (c *conn) prepare(t *task, v *verb, name string, args []string) (problem string) {
	t.render = v.render
	if err := v.parse(t, args); err == errSyntax {
		return "ERR syntax error; " + v.help(name)
	} else if err != nil {
		return "ERR " + err.Error()
	}
	for i := range t.parts {
		p := &t.parts[i]
		if err := p.command.Validate(p.key); err != nil {
			return "ERR " + err.Error()
		}
		if err := c.grant.Permit(p.key, &p.command); err != nil {
			return "NOPERM " + err.Error()
		}
	}
	return ""
}

// list runs a RANGE or a STOCK.HOLDS and leaves its reply in t. These take many
// pages, and a range covers keys that it does not name, so to keep their place
// in each key's order they run alone: after all earlier commands, before any
// later one. It returns false if the connection has closed.
func (c *conn) list(t *task) bool {
	p := &t.parts[0]
	span := keyspace.Span{Start: p.key, End: p.command.End}
	if p.command.Op == command.Holds {
		span.End = p.key + "\x00"
	}
	var doubt bool
	quiet := func() bool {
		doubt = c.pipeline.head == nil && c.pipeline.inDoubt(span.Contains)
		return c.pipeline.head == nil
	}
	if !c.submit() || !c.await(quiet) {
		return false
	}
	switch {
	case doubt:
		p.status, p.reason = command.Unavailable, behindDoubt
	case !span.Contains(span.Start): // an empty range has an empty answer
	case !c.gather(t):
		return false
	}
	if p.cutShort() {
		t.refuse(c.pipeline.tooLarge("ask for it in pages, with LIMIT"))
	} else {
		t.valueBytes = p.result.Size()
		t.text = t.appendReply(nil)
	}
	t.parts, t.one, t.render, t.valueBytes = nil, [1]part{}, nil, 0
	c.mu.Lock()
	defer c.mu.Unlock()
	if t.claimed {
		c.pipeline.reply.Keep(len(t.text))
	}
	return true
}

// gather gives a listing its outcome.
func (c *conn) gather(t *task) bool {
	p, most := &t.parts[0], c.pipeline.maxAnswer
	room := route.FirstRoom(c.server.node.Load().Router, p.key, &p.command, firstListingBytes, most)
	for c.claimListing(t, room) && c.gatherUpTo(p, room) {
		if !p.cutShort() || room == most {
			return true
		}
		room = min(listingGrowth*max(room, p.result.Needs()/2), most)
		p.result = command.Result{}
	}
	return false
}

// claimListing gives t that much room in place of what it had. It returns false if the connection has closed.
func (c *conn) claimListing(t *task, bytes int) bool {
	p, spared := &c.pipeline, false
	if !c.await(func() bool { spared = !t.claimed && p.account.Try(bytes-t.bytes); return spared || p.idle() }) {
		return false
	}
	if spared {
		t.bytes = bytes
		return true
	}
	c.mu.Lock()
	p.reply.Release()
	c.mu.Unlock()
	claim := p.budget.Replies.Await(bytes, c.closed)
	c.mu.Lock()
	defer c.mu.Unlock()
	p.reply, t.claimed = claim, true
	return claim != nil
}

func (c *conn) gatherUpTo(p *part, maxBytes int) bool {
	call := new(command.Call)
	call.Key, call.Commands = p.key, []command.Command{p.command}
	route.Gather(c.server.node.Load().Router, call, maxBytes, c.closed)
	select {
	case <-c.closed:
		return false
	default:
	}
	if p.status, p.reason = call.Status, call.Reason; p.status == command.Done {
		p.result = call.Results[0]
	}
	return true
}

// cutShort reports whether a listing stopped before both its end and its limit.
func (p *part) cutShort() bool { return p.result.More && int64(len(p.result.Items)) < p.command.N }
