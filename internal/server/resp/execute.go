package resp

import (
	"fmt"
	"strings"

	"github.com/larchkv/larch/internal/network/auth"
	"github.com/larchkv/larch/internal/network/gate"
	"github.com/larchkv/larch/internal/routing/router"
)

const (
	notJoined       = tryAgain + "this node is not part of a cluster yet: run larch init, or start it with --join"
	noPlainCounters = "ERR libraries resend this unasked, so it could count twice; use STOCK.ADD key delta id, " +
		"or start the node with --plain-counters"
	noTransactions = "Larch has no transactions, and runs nothing from MULTI until EXEC or DISCARD; send these commands in a plain pipeline"
)

func (c *conn) newTask() *task {
	t := taskPool.Get().(*task)
	t.arrived, t.stamp, t.login, t.resp3 = c.arrival.at, c.arrival.stamp, c.login, c.resp3
	t.cameBy = c.arrival.cameBy
	if endsTheRead := len(c.parser.buf) == 0 && !c.spool.any() && c.Secured.IsZero(); endsTheRead {
		t.cameBy = t.cameBy.OfLastByte() // TLS may hold back more of the read
	}
	return t
}

// execute fills in a command's task. v is nil if the port does not know the name.
func (c *conn) execute(t *task, v *verb, name string, args []string) *task {
	if c.server.cfg.Gate != nil && triesToAuthenticate(name, args) { // whatever then goes wrong with it
		c.login, c.grant, c.denied = nobody, auth.Grant{}, auth.ErrNoToken
	}
	if v != nil {
		t.verb, c.lastVerb, t.isWrite = v.name, v.name, v.writes
	}
	switch {
	case c.inMulti && !strings.EqualFold(name, "QUIT") || v == nil && strings.EqualFold(name, "MULTI"):
		c.abortTransaction(t, name) // first, so that no other refusal lets the commands behind it through
	case v == nil && (strings.EqualFold(name, "POST") || strings.EqualFold(name, "Host:")):
		// A web page is trying to smuggle commands to us in the body of a request.
		c.quitting = true
		t.refuse(protocolError("this is the Redis port, not the HTTP port").Error())
	case !c.arrival.joined && (strings.EqualFold(name, "HELLO") || strings.EqualFold(name, "AUTH")):
		c.quitting = c.server.cfg.Gate != nil // it knows no tokens, and a library would not send its own again
		t.refuse(c.refuseHandshake(notJoined))
	case !c.arrival.joined:
		t.refuse(notJoined)
	case c.denied == auth.ErrUnsure && (v == nil || !v.open):
		t.refuse(denial(c.denied))
	case v == nil:
		t.refuse(unknownCommand(name))
	case c.denied != nil && !v.open:
		t.refuse(denial(c.denied))
	case v.counts && !c.server.cfg.PlainCounters:
		t.refuse(noPlainCounters)
	case len(args) < v.min || len(args) > v.max:
		t.refuse(fmt.Sprintf("ERR wrong number of arguments for '%s' command; %s", strings.ToLower(name), v.help(name)))
	case v.local != nil:
		var err error
		t.text, err = v.local(c, args)
		if err == errSyntax {
			t.refuse("ERR syntax error; " + v.help(name))
		} else if err != nil {
			t.refuse(err.Error())
		} else if v.vouched && c.login.Credential().Given() && !c.isInputVouched {
			c.awaitVouch()
		}
	default:
		if problem := c.prepare(t, v, name, args); problem != "" {
			t.refuse(problem)
		} else if t.writes() && !c.Socket.Gate.AdmitWrite() {
			t.refuse(tryAgain + gate.FrozenReason)
		} else if fault := c.faultOfDate(t); fault != "" {
			t.refuse(tryAgain + fault)
		} else if p := &t.parts[0]; p.command.Op.Lists() {
			p.command.M = int64(router.FirstReplyBytes(c.server.node.Load().Router, p.key, &p.command, firstListingBytes, c.pipeline.maxAnswer))
		} else if p.command.Op.Plain() && t.writes() {
			c.sentPlainWrite = true
		}
	}
	if invitesRetry(t.text) {
		c.noteUnparsed(t, v, args)
	}
	return t
}

// noteUnparsed follows the refusal of a command that has no parts. v is nil if the port does not know its name.
func (c *conn) noteUnparsed(t *task, v *verb, args []string) {
	if t.isWrite = v != nil && v.writes; t.isWrite && len(args) > 0 {
		t.refusedKey = own(args[0])
		c.pipeline.refusedCarts.noteWords(v, args)
	}
}

// giveUpUntried refuses a command that has been parsed, and has yet to enter the pipeline.
func (c *conn) giveUpUntried(t *task, reason string) {
	if t.writes() {
		t.refusedKey = t.parts[0].key
		c.pipeline.refusedCarts.noteRefusal(t.refusedKey, &t.parts[0].command)
	}
	t.giveUp(tryAgain + reason)
}

func (v *verb) help(name string) string { return "usage: " + strings.ToUpper(name) + " " + v.usage }

// abortTransaction answers a command of a transaction as Redis does one that is doomed. A pause proves nothing, so all
// of it is refused, however late it comes. MULTI itself is not, or go-redis would leave the later replies for its next caller.
func (c *conn) abortTransaction(t *task, name string) {
	switch {
	case !c.inMulti:
		c.inMulti, t.text = true, ok
	case strings.EqualFold(name, "DISCARD"):
		c.inMulti, t.text = false, ok
	case strings.EqualFold(name, "EXEC"):
		c.inMulti = false
		t.refuse("EXECABORT " + noTransactions)
	default:
		t.refuse("ERR " + noTransactions)
	}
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
		if err := c.grant.Permit(t.lowestKey(p), &p.command); err != nil {
			return "NOPERM " + err.Error()
		}
		cmd := &p.command
		p.key, cmd.ID = c.slab.own(p.key), c.slab.own(cmd.ID)
		cmd.Value, cmd.Expect, cmd.End = own(cmd.Value), own(cmd.Expect), own(cmd.End)
	}
	return ""
}
