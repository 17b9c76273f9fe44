package resp

import (
	"fmt"
	"time"

	"github.com/larchkv/larch/internal/base/budget"
	"github.com/larchkv/larch/internal/base/command"
)

const (
	// allowanceBytes is what a connection may hold whatever the others do, so
	// that greedy clients cannot shut out modest ones.
	allowanceBytes = 8 << 10
	// A connection is read no further while it has this many parts without a reply, or this many bytes claimed for them.
	maxPendingParts = 4096
	maxPendingBytes = 16 << 20
	// maxUnwrittenBytes of replies are kept for a client that reads none until it has sent its whole pipeline.
	maxUnwrittenBytes = 32 << 20
	// leastGets may always be out; see pipeline.getWindow.
	leastGets = 4
	// partBytes is what a part costs in memory besides its strings: its keyQueue, and budget.MinReplyBytes.
	partBytes = 1 << 10

	valuesGrew = tryAgain + "the values grew while they were being read, and the node has no memory to spare"
)

// connQuota is the memory that a connection has claimed; see package budget.
//
// Tasks take theirs from the account. One for which that has too little waits until
// it is the oldest, and all earlier replies have been written, and then waits its turn
// in a pool. So a connection has at most one claim in each, and needs no other to end it.
type connQuota struct {
	budget    *budget.Budget
	account   budget.Account
	guess     budget.Guess
	maxAnswer int
	granted   func()

	request, reply *budget.Claim // the oldest task's, or those of its reply
	queued         bool          // reply has yet to be put to use
	turns          uint64        // of its pool, when last looked at
	unwritten      int           // bytes of replies
	owed           owedReplies
}

// replyMemory is the memory that some replies hold until they have been written.
type replyMemory struct {
	bytes   int  // their length
	account int  // what the account has for them
	claims  bool // the connQuota's claims are theirs too
}

func (q *connQuota) releaseReplies(m replyMemory) {
	q.unwritten -= m.bytes
	q.account.Release(m.account)
	if m.claims {
		q.releaseClaims()
	}
}

func (q *connQuota) releaseClaims() {
	q.request.Release()
	q.reply.Release()
	q.request, q.reply = nil, nil
}

// idle reports whether every task has been answered, and every answer written.
func (p *pipeline) idle() bool { return p.head == nil && p.unwritten == 0 && !p.owed.any() }

// enter adds t if there is memory for it. A connection that is idle always has: t's input was claimed as it was read.
func (p *pipeline) enter(t *task) bool {
	full := p.parts >= maxPendingParts || p.bytes >= maxPendingBytes
	if p.head != nil && (full || t.lists() || p.head.lists()) || p.isGlancing() || p.unwritten >= maxUnwrittenBytes {
		return false
	}
	bytes, gets := t.measure()
	if gets > 0 && p.gets >= leastGets+p.getWindow && !p.widensForGets() {
		return false
	}
	if len(t.parts) == 0 && p.bytes+p.unwritten+bytes > allowanceBytes && !p.idle() && !t.login.Welcome() {
		return false // a stranger has its allowance, and nothing of what others could use
	}
	replyBytes := p.guess.ReplyBytes()
	switch ample := bytes + gets*(replyBytes-budget.MinReplyBytes); {
	case t.claimed:
		replyBytes = budget.MinReplyBytes
	case p.account.Try(ample - t.bytes):
		t.bytes = ample
	case !p.idle():
		return false
	default:
		p.account.Force(bytes - t.bytes)
		if gets == 1 && replyBytes > allowanceBytes {
			p.markShort(&t.parts[0], replyBytes) // to ask with a small limit would most likely be to read the value twice
		}
		t.bytes, replyBytes = bytes, budget.MinReplyBytes
	}
	for i := range gets {
		t.parts[i].command.M = int64(replyBytes)
	}
	if t.lists() {
		p.markShort(&t.parts[0], int(t.parts[0].command.M))
	}
	if t.feed != nil {
		t.feed.restBytes = t.bytes
	}
	p.gets += gets
	p.add(t)
	return true
}

// widensForGets widens the getWindow if the Gets that fill it have long been without an outcome, though memory is
// not short. They are waiting for their range, and would otherwise use up the time of the commands behind them.
func (p *pipeline) widensForGets() bool {
	const growth = 16
	if p.widenAt.IsZero() {
		p.widenAt = p.now.Add(p.timeout / 4)
	}
	if p.now.Before(p.widenAt) {
		p.wakeBy(p.widenAt)
		return false
	}
	if p.short > 0 || p.budget.Contended() {
		p.widenAt = p.now.Add(p.timeout / 4)
		p.wakeBy(p.widenAt)
		return false
	}
	p.getWindow, p.widenAt = min(growth*p.gets, maxPendingParts), time.Time{}
	return true
}

// measure returns t's size with the least reply size limit, and how many parts are Gets: all or none.
func (t *task) measure() (bytes, gets int) {
	for i := range t.parts {
		bytes += t.parts[i].size() + refusalBytes(&t.parts[i].command)
		if t.parts[i].command.Op.GetsValue() {
			gets++
		}
	}
	return max(bytes, partBytes) + len(t.text), gets
}

func (p *part) size() int {
	return partBytes + len(p.key) + len(p.command.ID) + len(p.command.Value) + len(p.command.Expect) + len(p.command.End)
}

// markShort notes that a read cannot go until that many bytes have been claimed for its reply.
func (p *pipeline) markShort(part *part, bytes int) {
	if part.needs == 0 {
		part.task.short++
		p.short++
	}
	part.needs, p.readsLarge = bytes, p.readsLarge || part.command.Op.GetsValue()
}

func (p *pipeline) clearShort(part *part) {
	part.needs = 0
	part.task.short--
	p.short--
}

// claimForWaiting finds memory for the tasks that wait for nothing else, oldest first.
func (p *pipeline) claimForWaiting() {
	for t := p.head; t != nil && p.short > 0; t = t.next {
		if t.short > 0 && t.short == t.waiting {
			if p.rests(t) || !p.claimFor(t) {
				return
			}
			p.resume(t)
		}
	}
}

// claimFor reports whether t's wait is over: it has the memory that it needs, or a problem.
func (p *pipeline) claimFor(t *task) bool {
	oldest, needs := t == p.head, 0
	for i := range t.parts {
		needs += t.parts[i].needs
	}
	switch {
	case oldest && p.queued:
	case p.late(t):
		t.problem = tryAgain + tooLate
		return true
	case t.valueBytes+needs > p.maxAnswer:
		t.problem = p.tooLarge("ask for fewer keys at once")
		return true
	case (oldest || p.bytes < maxPendingBytes) && p.account.Try(needs):
		t.bytes, p.bytes = t.bytes+needs, p.bytes+needs
		return true
	case !oldest || p.unwritten > 0:
		return false
	case p.reply != nil && len(t.parts) > 1:
		t.problem = valuesGrew // it holds the other values, so it may not wait again
		return true
	default:
		p.reply.Release()
		t.claimed, p.reply = true, p.budget.Replies.Ask(needs, p.granted)
	}
	return p.endsWait(t)
}

func (p *pipeline) mayReadLarge() bool { return p.readsLarge || !p.sized && p.gets > 0 }

// followPool has a pipeline whose values are large, or may be, move with the node's queue for large replies. That is what slows it.
func (p *pipeline) followPool() {
	turns := p.budget.Replies.Turns()
	if turns != p.turns && (p.queued || p.mayReadLarge()) {
		p.movedAt = p.now
	}
	p.turns = turns
}

// endsWait reports whether the oldest task's turn in the pool has come, or its deadline. Either way, the reads behind it have a turn of their own.
func (p *pipeline) endsWait(t *task) bool {
	granted := p.reply.Granted()
	if !granted && !p.late(t) {
		p.queued = true
		p.wakeBy(p.due(t))
		p.wakeBy(p.now.Add(p.timeout / 8)) // to followPool
		return false
	}
	if p.queued {
		p.movedAt, p.queued = p.now, false
	}
	if !granted {
		p.reply.Release()
		p.reply, t.problem = nil, tryAgain+tooLate
	}
	return true
}

func (q *connQuota) tooLarge(advice string) string {
	return fmt.Sprintf("ERR the answer is larger than %d MiB; %s", q.maxAnswer>>20, advice)
}

// resume lets the parts of t go that were short of memory.
func (p *pipeline) resume(t *task) {
	for i := range t.parts {
		part := &t.parts[i]
		if part.needs == 0 {
			continue
		}
		part.command.M = int64(part.needs)
		if t.problem != "" && part.command.Op.GetsValue() {
			p.gets--
		}
		p.clearShort(part)
		p.unpark(part)
	}
}

// unpark lets a part go that has ceased to wait. If its task has a problem, it will change nothing.
func (p *pipeline) unpark(part *part) {
	if part.task.problem != "" {
		part.command = command.Command{Op: command.Exists} // the cheapest way out of its keyQueue
	}
	if q := p.queues.find(part.key, hashKey(part.key)); q.parked && q.head == part {
		q.parked, p.ready = false, append(p.ready, q)
	}
}
