package resp

import (
	"time"

	"github.com/larchkv/larch/internal/base/budget"
)

// owedRunBytes is what an owedRun costs in memory besides its reply.
const owedRunBytes = 96

// lateReply is shared by all the replies that it stands for, and never changed.
var lateReply = []byte("-" + tryAgain + tooLate + "\r\n")

// owedReplies are the replies to late commands that found no room in the pipeline. They follow its last task. Nearly
// all are the same refusal, and are only counted.
type owedReplies struct {
	runs  []owedRun
	bytes int       // that the runs have from the connection's account
	since time.Time // when the first of them found no room
}

// owedRun is some refusals, and perhaps then one other reply.
type owedRun struct {
	refusals int
	last     []byte
	// bytes is not zero if last is binding. Otherwise last answers a short ECHO, and turns into a refusal if anything
	// follows it. redis-cli --pipe ends with an ECHO, and waits for ever unless that is answered.
	bytes int
}

func (o *owedReplies) any() bool { return len(o.runs) > 0 }

// add notes t's reply, unless that is binding and there is no memory to keep it. The account is often used up by the
// very replies that the client has yet to take, so a client with a token may keep a few whatever that says.
func (o *owedReplies) add(t *task, account *budget.Account) bool {
	bytes := owedRunBytes + len(t.text)
	switch {
	case !t.binding:
	case !t.login.Welcome():
		return false
	case o.bytes+bytes <= allowanceBytes:
		account.Force(bytes)
	case o.bytes >= maxPendingBytes || !account.Try(bytes):
		return false
	}
	if !o.any() || o.runs[len(o.runs)-1].bytes > 0 {
		o.runs = append(o.runs, owedRun{})
	}
	run := &o.runs[len(o.runs)-1]
	if run.last != nil {
		run.refusals, run.last = run.refusals+1, nil
	}
	switch {
	case t.binding:
		run.last, run.bytes, o.bytes = t.text, bytes, o.bytes+bytes
	case t.echo && len(t.text) <= len(lateReply):
		run.last = t.text
	default:
		run.refusals++
	}
	return true
}

// payOwed appends some of the owed replies, once all earlier replies have been written.
func (p *pipeline) payOwed(out []byte, held *replyMemory) []byte {
	if !p.owed.any() || p.head != nil || p.unwritten > 0 {
		return out
	}
	o, before := &p.owed, len(out)
	for paid := 0; paid < turnParts && o.any(); paid++ {
		run := &o.runs[0]
		if run.refusals > 0 {
			out, run.refusals = append(out, lateReply...), run.refusals-1
		}
		if run.refusals == 0 {
			out = append(out, run.last...)
			held.account, o.bytes = held.account+run.bytes, o.bytes-run.bytes
			o.runs = o.runs[1:]
		}
	}
	if !o.any() {
		o.runs = nil
	}
	p.unwritten = len(out) - before
	held.bytes += p.unwritten
	return out
}
