package resp

import (
	"bytes"
	"errors"
	"strconv"

	"github.com/tidwall/redcon"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/routing/router"
)

// This file keeps an old write from counting twice. The connection's gate knows for how long the node has held a
// write. Only the client knows what came before that, and can say so with CLIENT SENTAT.

// sentTooLongAgo is a reason for TRYAGAIN. The Python and TypeScript packages recognise its first words.
const sentTooLongAgo = "sent too long ago, by CLIENT SENTAT, for an earlier copy to be remembered"

// datedAhead is an ordinary reason, since another node may have heard a later tick.
const datedAhead = "dated ahead of this node's tick, by CLIENT SENTAT"

// setSentAt answers CLIENT SENTAT with the present tick, which can be the client's next date.
func (c *conn) setSentAt(word string) ([]byte, error) {
	tick, err := strconv.ParseUint(word, 10, 63)
	if err != nil || tick == 0 {
		return nil, errors.New("ERR the tick must be the larch_tick of INFO, or the reply to an earlier CLIENT SENTAT")
	}
	c.sentAt = ticks.Tick(tick)
	return redcon.AppendInt(nil, int64(c.server.node.Load().Ticks().Now)), nil
}

// faultOfDate returns why a write must be refused for its date, or "". Another copy may have been applied and forgotten
// if a proxy or a kernel has held this one up, or if its sender has slept, or the id window used to be shorter.
func (c *conn) faultOfDate(t *task) string {
	if c.sentAt == 0 || !t.writes() {
		return ""
	}
	switch heard := c.server.node.Load().Ticks(); {
	case heard.IsFarAhead(c.sentAt):
		return datedAhead
	case !heard.Covers(c.sentAt, t.stamp):
		return sentTooLongAgo
	}
	return ""
}

// appendReply appends the reply to a task. Every reply passes through here, so no refusal escapes the gate's verdict:
// none invites the retry of a write that has been here for so long that an earlier copy may have been forgotten.
//
// STALE says that the write never applies afterwards. That cannot be said while the connection is still submitting a
// write to its key, be that this one or one of which it may be a repeat. The reply is then UNKNOWN.
func (p *pipeline) appendReply(out []byte, t *task) []byte {
	before := len(out)
	out = t.appendReply(out)
	unsettled := invitesRetry(out[before:]) || bytes.HasPrefix(out[before:], []byte("-UNKNOWN"))
	switch {
	case !unsettled || !p.isOldWrite(t):
		return out
	case p.mayYetApply(t):
		return redcon.AppendError(out[:before], unknownOutcome)
	}
	return redcon.AppendError(out[:before], stale)
}

// awaitsSettling reports whether t's reply should wait. An old write that may yet apply has half a timeout more in
// which to be settled, since its caller can no longer safely repeat it.
func (p *pipeline) awaitsSettling(t *task) bool {
	if p.unknownBytes == 0 || !p.isOldWrite(t) || !p.mayYetApply(t) {
		return false
	}
	until := later(t.arrived, t.answered).Add(p.timeout / 2)
	if !p.now.Before(until) {
		return false
	}
	p.wakeBy(until)
	return true
}

// mayResubmit reports whether a write in doubt may be submitted again now, and if so sets the call's timeout.
func (p *pipeline) mayResubmit(q *keyQueue) bool {
	left := max(p.gate.ResubmitFor(q.Stamp, q.cameBy), q.settlesBy.Sub(p.now))
	q.Timeout = min(left, router.DefaultTimeout)
	return left > 0
}

func (p *pipeline) isOldWrite(t *task) bool {
	return t.isWrite && p.gate.Verdict(command.Unavailable, t.cameBy) == command.Stale
}

func (p *pipeline) mayYetApply(t *task) bool {
	for i := range t.parts {
		if p.hasUnknownWrite(t.parts[i].key) {
			return true
		}
	}
	return p.hasUnknownWrite(t.refusedKey)
}

func invitesRetry(reply []byte) bool { return bytes.HasPrefix(reply, []byte("-TRYAGAIN")) }

func (p *pipeline) hasUnknownWrite(key string) bool {
	q := p.queues.find(key, hashKey(key))
	return q != nil && q.unknownBytes > 0
}
