package resp

import (
	"bytes"

	"github.com/larchkv/larch/internal/base/budget"
)

// owedRunBytes is what an owedRun costs in memory besides its reply.
const owedRunBytes = 64

// owedReplies are the replies to the commands that a jammed connection had no room for. They follow the pipeline's last
// task, and no task enters until they have been written. Nearly all are the same refusal, so they are kept as runs.
type owedReplies struct {
	runs  []owedRun
	bytes int // that the runs have from the connection's account
}

// owedRun is one reply, owed so many times in a row.
type owedRun struct {
	reply []byte
	times int
}

func (o *owedReplies) any() bool { return len(o.runs) > 0 }

// add notes a reply, and reports whether there is memory for further ones. The account has been used up by the very
// replies that the client has yet to take, so a few runs are kept whatever it says.
func (o *owedReplies) add(reply []byte, account *budget.Account) (hasRoom bool) {
	if last := len(o.runs) - 1; last >= 0 && bytes.Equal(o.runs[last].reply, reply) {
		o.runs[last].times++
		return true
	}
	size := owedRunBytes + len(reply)
	o.runs, o.bytes = append(o.runs, owedRun{reply, 1}), o.bytes+size
	if account.Try(size) {
		return true
	}
	account.Force(size)
	return o.bytes <= allowanceBytes
}

// payOwed appends some of the owed replies, once all earlier replies have been written.
func (p *pipeline) payOwed(out []byte, held *replyMemory) []byte {
	if !p.owed.any() || p.head != nil || p.unwritten > 0 {
		return out
	}
	o, before := &p.owed, len(out)
	for len(out)-before < allowanceBytes && o.any() {
		run := &o.runs[0]
		out = append(out, run.reply...)
		if run.times--; run.times == 0 {
			size := owedRunBytes + len(run.reply)
			held.account, o.bytes, o.runs = held.account+size, o.bytes-size, o.runs[1:]
		}
	}
	if !o.any() {
		o.runs = nil
	}
	p.unwritten, p.movedAt = len(out)-before, p.now
	held.bytes += p.unwritten
	return out
}
