package resp

import (
	"errors"
	"strconv"

	"github.com/tidwall/redcon"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/ticks"
)

// This file keeps an old write from counting twice. The connection's gate knows for how long the node has held a
// write. Only the client knows what came before that, and can say so with CLIENT SENTAT.

// sentTooLongAgo is a reason for TRYAGAIN. The Python and TypeScript packages recognise its first words.
const sentTooLongAgo = "sent too long ago, by CLIENT SENTAT, for an earlier copy to be remembered"

// setSentAt answers CLIENT SENTAT with the present tick, from which the client can estimate its next.
func (c *conn) setSentAt(word string) ([]byte, error) {
	tick, err := strconv.ParseUint(word, 10, 63)
	if err != nil || tick == 0 {
		return nil, errors.New("ERR the tick must be the larch_tick of INFO, plus the milliseconds since then")
	}
	c.sentAt = ticks.Tick(tick)
	return redcon.AppendInt(nil, int64(c.server.node.Load().Ticks().Now)), nil
}

// wasSentTooLongAgo reports whether another copy of a write may have been applied and forgotten before this one came.
// That is so if a proxy or a kernel has held it up, or if its sender has slept, or the id window used to be shorter.
func (c *conn) wasSentTooLongAgo(t *task) bool {
	return c.sentAt != 0 && !c.server.node.Load().Ticks().Covers(c.sentAt, t.stamp)
}

// verdict returns the status with which to answer a write that has failed; see gate.Gate.Verdict.
//
// Stale says that the write never applies afterwards. That cannot be said while the connection is still submitting an
// earlier write to the key, of which this one may be a repeat.
func (c *conn) verdict(p *part, status command.Status) command.Status {
	verdict := c.Socket.Gate.Verdict(status, p.task.cameBy)
	if verdict == status {
		return status
	}
	if q := c.pipeline.queues.find(p.key, hashKey(p.key)); q != nil && q.unknownBytes > 0 {
		return command.Unknown
	}
	return verdict
}

// untried words the refusal of a command that was not tried. It invites a retry, unless the command is a write that
// has been here for so long that an earlier copy of it may have been forgotten.
func (c *conn) untried(t *task, reason string) string {
	if !t.writes() {
		return tryAgain + reason
	}
	refused := t.parts[0]
	c.pipeline.refusedCarts.noteRefusal(refused.key, &refused.command)
	refused.status, refused.reason = c.verdict(&refused, command.Unavailable), reason
	return refused.failure()
}

// forbidLateRetry lets the gate judge the age of each write that has failed.
func (c *conn) forbidLateRetry(t *task) {
	for i := range t.parts {
		if p := &t.parts[i]; p.status != command.Done && p.command.Op.Writes() {
			if p.status = c.verdict(p, p.status); p.status == command.Stale && t.problem != "" {
				t.problem = stale
			}
		}
	}
}
