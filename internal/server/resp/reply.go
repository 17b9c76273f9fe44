package resp

import (
	"cmp"
	"slices"

	"github.com/tidwall/redcon"

	"github.com/larchkv/larch/internal/base/command"
)

// Some libraries send a whole pipeline again when they meet one of these codes, including the commands that were
// applied. They look for a space after it, so these have a tab. See journal/library-retries.md.
const (
	tryAgain = "TRYAGAIN\t" // go-redis
	revoked  = "NOAUTH\t"   // redis-py; nothing has been applied on a connection that never logged in
)

// These are made once, since an overloaded node has no time to word each refusal.
var (
	overloaded      = tryAgain + retryReason(command.Overloaded)
	overloadedReply = redcon.AppendError(nil, overloaded)
)

// refuse makes t's reply an error, in place of whatever it was to do.
func (t *task) refuse(message string) *task {
	return t.replaceBy(redcon.AppendError(nil, message))
}

// giveUp is refuse for a command that the node had no time or memory for. Its reply does not count as progress.
func (t *task) giveUp(message string) *task {
	t.replaceBy(nil).problem = message
	return t
}

// replaceBy has t do nothing, and be answered with that reply.
func (t *task) replaceBy(reply []byte) *task {
	t.parts, t.one, t.render, t.text = nil, [1]part{}, nil, reply
	return t
}

func (t *task) appendReply(b []byte) []byte {
	const framingBytes, largeBytes = 64, 8 << 10
	switch {
	case t.problem == overloaded:
		return append(b, overloadedReply...)
	case t.problem != "":
		return redcon.AppendError(b, t.problem)
	case t.render == nil:
		return append(b, t.text...)
	case len(t.parts) == 1 && t.parts[0].status == command.Overloaded && t.parts[0].reason == "":
		return append(b, overloadedReply...)
	}
	if failure := t.failure(); failure != "" {
		return redcon.AppendError(b, failure)
	}
	if t.valueBytes > largeBytes {
		b = slices.Grow(b, t.valueBytes+framingBytes*len(t.parts))
	}
	return t.render(b, t)
}

// failure returns the error that t must be answered with, if there is one.
// Every error but UNKNOWN and STALE promises that nothing changed, on any key.
func (t *task) failure() string {
	var worst *part
	found := false
	for i := range t.parts {
		found = found || t.parts[i].result.Found
	}
	deleted := found && t.parts[0].command.Op == command.Del
	for i := range t.parts {
		p := &t.parts[i]
		if deleted && p.result.Code == command.WrongType { // it became a stock record during the command
			continue
		}
		if p.severity() > worst.severity() {
			worst = p
		}
	}
	switch {
	case worst == nil:
		return ""
	case deleted && worst.severity() < maybeApplied:
		return "UNKNOWN some keys were deleted and some were not: " + worst.failure()
	}
	return worst.failure()
}

// wasServed reports whether t got a definite answer from its ranges or from the port, even if that is a refusal.
func (t *task) wasServed() bool {
	for i := range t.parts {
		if t.parts[i].status != command.Done {
			return false
		}
	}
	return t.problem == ""
}

type severity int

const (
	succeeded severity = iota
	retryable
	refused
	maybeApplied
)

func (p *part) severity() severity {
	switch {
	case p == nil, p.status == command.Done && p.result.Code == command.OK:
		return succeeded
	case p.status == command.Unknown, p.status == command.Stale:
		if p.command.Op.Writes() {
			return maybeApplied
		}
		return retryable // a read that travelled with a write
	case p.status.Retryable():
		return retryable
	}
	return refused
}

const unknownOutcome = "UNKNOWN no answer came in time, so this may have been applied; " +
	"retry with the same id, within the id window"

const stale = "STALE this was held up for longer than the id window; " +
	"an earlier copy may have been applied, so do not retry"

func (p *part) failure() string {
	switch {
	case p.status == command.Done:
		return p.result.Code.String() + " " + p.result.Explain(&p.command)
	case p.severity() == retryable:
		return tryAgain + cmp.Or(p.reason, retryReason(p.status))
	case p.status == command.Unauthenticated:
		return revoked + p.reason + "; send another with AUTH"
	case p.status == command.Forbidden:
		return "NOPERM " + p.reason
	case p.status == command.Unknown:
		return unknownOutcome
	case p.status == command.Stale:
		return stale
	}
	return "ERR " + cmp.Or(p.reason, p.status.String())
}

func retryReason(s command.Status) string {
	switch s {
	case command.Overloaded:
		return command.NodeLoad.String()
	case command.DiskFull:
		return "the range's disks are full; deletes and the ends of holds still work, and other writes resume when there is space"
	}
	return "the key's range has no leader with a majority just now"
}

func appendNull(b []byte, resp3 bool) []byte {
	if resp3 {
		return append(b, "_\r\n"...)
	}
	return redcon.AppendNull(b)
}

// appendVerbatim appends text for people to read, which RESP2 shows as a bulk string.
func appendVerbatim(b []byte, text string, resp3 bool) []byte {
	if !resp3 {
		return redcon.AppendBulkString(b, text)
	}
	start := len(b)
	b = redcon.AppendBulkString(b, "txt:"+text)
	b[start] = '='
	return b
}

// appendMap starts a map of n pairs, which RESP2 shows as an array.
func appendMap(b []byte, n int, resp3 bool) []byte {
	if !resp3 {
		return redcon.AppendArray(b, 2*n)
	}
	start := len(b)
	b = redcon.AppendArray(b, n)
	b[start] = '%'
	return b
}

func appendPair(b []byte, first, second int64) []byte {
	return redcon.AppendInt(redcon.AppendInt(redcon.AppendArray(b, 2), first), second)
}

func renderOK(b []byte, _ *task) []byte { return redcon.AppendOK(b) }

func renderNumber(b []byte, t *task) []byte { return redcon.AppendInt(b, t.parts[0].result.N) }

func renderCounts(b []byte, t *task) []byte {
	return appendPair(b, t.parts[0].result.N, t.parts[0].result.Held)
}

func renderShortfall(b []byte, t *task) []byte {
	res := &t.parts[0].result
	b = redcon.AppendInt(redcon.AppendArray(b, 3), res.N)
	return redcon.AppendInt(redcon.AppendInt(b, res.Held), res.Shortfall)
}

func renderStocks(b []byte, t *task) []byte {
	b = redcon.AppendArray(b, len(t.parts))
	for i := range t.parts {
		b = appendPair(b, t.parts[i].result.N, t.parts[i].result.Held)
	}
	return b
}

func renderStatus(b []byte, t *task) []byte {
	if status := command.IDStatus(t.parts[0].result.N); status != command.IDUnknown {
		return redcon.AppendString(b, status.String())
	}
	return appendNull(b, t.resp3)
}

func renderStored(b []byte, t *task) []byte {
	if !t.parts[0].result.Found {
		return appendNull(b, t.resp3)
	}
	return redcon.AppendOK(b)
}

// renderFound counts the keys that were found.
func renderFound(b []byte, t *task) []byte {
	var n int64
	for i := range t.parts {
		if t.parts[i].result.Found {
			n++
		}
	}
	return redcon.AppendInt(b, n)
}

func renderValue(b []byte, t *task) []byte {
	for i := range t.parts {
		if res := &t.parts[i].result; res.Found && res.Code == command.OK {
			b = redcon.AppendBulkString(b, res.Value)
		} else {
			b = appendNull(b, t.resp3)
		}
	}
	return b
}

func renderValues(b []byte, t *task) []byte {
	return renderValue(redcon.AppendArray(b, len(t.parts)), t)
}

func renderRows(b []byte, t *task) []byte {
	items := t.parts[0].result.Items
	b = redcon.AppendArray(b, len(items))
	for _, it := range items {
		b = redcon.AppendBulkString(redcon.AppendArray(b, 2), it.Key)
		if it.Stock {
			b = appendPair(b, it.N, it.M)
		} else {
			b = redcon.AppendBulkString(b, it.Value)
		}
	}
	return b
}

func renderHolds(b []byte, t *task) []byte {
	items := t.parts[0].result.Items
	b = redcon.AppendArray(b, len(items))
	for _, it := range items {
		b = redcon.AppendBulkString(redcon.AppendArray(b, 3), it.Key)
		b = redcon.AppendInt(redcon.AppendInt(b, it.N), it.M)
	}
	return b
}
