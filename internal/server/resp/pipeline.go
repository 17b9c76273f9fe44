package resp

import (
	"slices"
	"strings"
	"sync"
	"time"
	"unsafe"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/network/auth"
	"github.com/larchkv/larch/internal/network/gate"
	"github.com/larchkv/larch/internal/server/reactor"
	"github.com/larchkv/larch/internal/sys/prefetch"
)

// maxUnknownBytes bounds the unsettled writes of a connection. Beyond it, new writes are refused.
const maxUnknownBytes = 4 << 20

// maxRetries is how often Gets go again when their leader has no memory for their replies. Each time their
// connection slows down, so that clients which only read are not refused for reading too fast.
const maxRetries = 8

// A value below sharedValueBytes is copied if its reply has to wait, since it would keep a far larger message alive.
const sharedValueBytes = command.MaxValueBytes / 2

// Reasons for TRYAGAIN that arise in a connection itself.
const (
	behindUnknown  = "an earlier write to this key on this connection is not settled yet"
	behindFailure  = "an earlier command on this key did not get through"
	tooManyUnknown = "too many earlier writes on this connection are not settled yet"
)

// task is one Redis command, from its parsing to its reply.
type task struct {
	parts   []part // one for each key
	one     [1]part
	waiting int           // parts without an outcome
	arrived time.Time     // its deadline runs from then
	stamp   ticks.Tick    // from the connection's gate
	cameBy  gate.Arrival  // likewise
	login   *auth.Session // under which it was sent
	resp3   bool
	render  func([]byte, *task) []byte // if nil, the reply is text
	text    []byte
	problem string // if not empty, the error to answer with
	next    *task
	feed    *feedRead // nil unless it reads the feed
	timeline

	isWrite        bool   // by its verb, even if it has been refused and has no parts
	refusedKey     string // the first key of such a write
	changedSession bool   // so no refusal can stand for its reply
	glances        bool   // its parts are in no keyQueue yet; see glance.go
	// trailingRefusals is how many commands came right after it, and were refused for the load.
	trailingRefusals int

	bytes      int  // that it has from the connection's account
	claimed    bool // it has the connQuota's claims as well
	short      int  // parts that need more memory for their replies
	valueBytes int  // that the others have brought
	looksLeft  int  // parts whose look is due; see deletes.go
}

// part is what a task does to one key.
type part struct {
	task    *task
	key     string
	command command.Command
	next    *part // in its keyQueue
	slot    int   // its place in the request that carries it
	needs   int   // the bytes of reply for which a read is waiting, or zero
	look    lookState
	// wasGlanced says that a glance has brought its result.
	wasGlanced bool

	status command.Status
	reason string
	result command.Result
}

// waits reports whether the part cannot go yet, even if it is the first in its keyQueue.
func (p *part) waits() bool { return p.needs > 0 || p.look == lookIsDone }

var (
	taskPool  = sync.Pool{New: func() any { return new(task) }}
	queuePool = sync.Pool{New: func() any { return new(keyQueue) }}
)

// add gives t a part. All must be added before t enters a pipeline.
func (t *task) add(key string, c command.Command) {
	if t.parts == nil {
		t.parts = t.one[:0]
	}
	t.parts = slices.Grow(t.parts, 1)[:len(t.parts)+1]
	added := &t.parts[len(t.parts)-1]
	added.task, added.key, added.command = t, key, c
}

// writes reports whether t's parts do: all or none.
func (t *task) writes() bool { return len(t.parts) > 0 && t.parts[0].command.Op.Writes() }

func (t *task) release() {
	*t = task{}
	taskPool.Put(t)
}

// keyQueue is a connection's unanswered parts on one key, and the call that carries the first of them.
type keyQueue struct {
	command.Call // comes first; see prefetchQueues

	// These are the keyTable's, which uses them while the call is out.
	key        string
	hash       uint64
	sameBucket *keyQueue

	inbox        *reactor.Inbox
	head, tail   *part // in the order sent
	lookServes   *part // the tail, as of when the call went with a look
	inFlight     int   // how many of them, from the head, the call carries
	retries      int   // of the call
	parked       bool  // the head waits
	isGlance     bool  // it has no key, and only carries firstTask's glance
	unknownBytes int   // not zero while the call is a write whose outcome is unknown

	// Those of the call's first part.
	due       time.Time
	login     *auth.Session
	firstTask *task // to be prefetched
	cameBy    gate.Arrival
	// settlesBy is when the reply to a write whose outcome is unknown is given at the latest; see awaitsSettling.
	settlesBy time.Time

	// The call's Commands and Results lie here, unless it has several.
	oneCommand [1]command.Command
	oneResult  [1]command.Result
}

// Inbox implements reactor.Addressee.
func (q *keyQueue) Inbox() *reactor.Inbox { return q.inbox }

// Answer implements command.Caller.
func (q *keyQueue) Answer(c *command.Call) { q.inbox.PutRun(c) }

// AnswerRun implements command.BatchCaller.
func (q *keyQueue) AnswerRun(calls []*command.Call) int { return q.inbox.PutRun(calls...) }

// pipeline orders the commands of one connection. It does no I/O and never waits.
//
// A key has one keyQueue, and that has at most one call out. What queues behind the call goes
// next as one request, so a hot key is not held to one command a round trip.
//
// A write that ends Unknown could still apply after a later one. So its keyQueue
// stays, refusing all commands, until submitting the write again has settled it.
//
// A Get whose value exceeded its reply size limit stays in its keyQueue, with all
// that follows it, and goes again once the connection has claimed enough memory.
type pipeline struct {
	connQuota
	deadlines
	gate       *gate.Gate
	inbox      *reactor.Inbox
	head, tail *task // awaiting their replies, in the order sent
	queues     keyTable
	ready      []*keyQueue // with parts queued and no call out
	again      []*keyQueue // whose calls are to be submitted again, after a pause
	looked     []*task     // DELs that have just looked at all their keys

	refusedCarts refusedCarts

	parts, bytes     int
	trailingRefusals int // of all its tasks
	short            int // parts that need more memory for their replies
	unknownBytes     int
	stranded         bool // such a write's token has been revoked, so nothing can settle it
	// A leader may have to read a megabyte to find that it does not fit. So getWindow bounds the
	// Gets without an outcome: it grows by one with each that succeeds, and halves with each that does not.
	gets, getWindow int
	widenAt         time.Time // see widensForGets
	// readsLarge means that a value has not fitted since the pipeline was last empty. The memory budget
	// is then slowing the reader, so its reads wait out an overload too. So do its Gets until one has shown a size.
	readsLarge, sized bool
}

func (p *pipeline) add(t *task) {
	if p.head == nil {
		p.head = t
	} else {
		p.tail.next = t
	}
	p.tail, t.waiting = t, len(t.parts)
	p.parts += max(len(t.parts), 1)
	p.bytes += t.bytes
	if t.glances {
		return
	}
	for i := range t.parts {
		p.enqueue(&t.parts[i])
	}
}

func (p *pipeline) enqueue(part *part) {
	hash := hashKey(part.key)
	q := p.queues.find(part.key, hash)
	switch {
	case part.command.Op.Lists() && p.settlesListing(part):
	case q != nil && q.unknownBytes > 0:
		p.finish(part, command.Unavailable, behindUnknown)
	case part.command.Op.Writes() && (p.unknownBytes > maxUnknownBytes || part.size() > allowanceBytes && p.account.Overdrawn()):
		p.finish(part, command.Overloaded, tooManyUnknown)
	case q != nil:
		q.tail.next, q.tail = part, part
	default:
		q = queuePool.Get().(*keyQueue)
		q.key, q.hash, q.inbox, q.head, q.tail = part.key, hash, p.inbox, part, part
		q.Caller, q.Commands, q.Results = q, q.oneCommand[:0], q.oneResult[:0]
		p.queues.add(q)
		p.proceed(q)
	}
}

// proceed takes a key queue that has parts and no call out.
func (p *pipeline) proceed(q *keyQueue) {
	q.parked = q.head.waits()
	if !q.parked {
		p.ready = append(p.ready, q)
	}
}

// dispatch appends a call for each key queue that is ready.
func (p *pipeline) dispatch(calls []*command.Call, waitOnOverload bool) []*command.Call {
	p.readsLarge = p.readsLarge && p.head != nil
	var tokens verdict
	for _, q := range p.ready {
		if !p.refuseUnfit(q, &tokens) {
			continue
		}
		q.pack(p.now)
		q.due = p.due(q.head.task)
		q.Timeout = q.due.Sub(p.now)
		q.WaitOnOverload = waitOnOverload || !q.Writes() && (p.readsLarge || !p.sized && q.MaxReplyBytes() > 0)
		calls = append(calls, &q.Call)
	}
	p.ready = reactor.Emptied(p.ready)
	return calls
}

// verdict is the latest word on a login, which serves for all the calls that go together.
type verdict struct {
	login  *auth.Session
	denied error
}

func (v *verdict) on(login *auth.Session) error {
	if v.login != login {
		v.login = login
		_, v.denied = login.Grant()
	}
	return v.denied
}

// refuseUnfit refuses q's first parts while they are late, or have lost their token, and reports whether q still has one to send.
// It refuses them all if the first is a sale that would overtake its reserve.
func (p *pipeline) refuseUnfit(q *keyQueue, tokens *verdict) bool {
	overtakes := false
	for ; q.head != nil; q.head = q.head.next {
		t := q.head.task
		if denied := tokens.on(t.login); denied != nil {
			p.finish(q.head, auth.StatusOf(denied), denied.Error())
		} else if p.late(t) {
			p.finish(q.head, command.Unavailable, tooLate)
		} else if overtakes = overtakes || p.refusedCarts.holdsBack(q.key, &q.head.command); overtakes {
			p.finish(q.head, command.Unavailable, behindRefusedReserve)
		} else {
			q.parked = q.head.waits()
			return !q.parked
		}
	}
	p.retire(q)
	return false
}

// redispatch appends the writes that are to go again, just as they were, and makes the reads ready.
func (p *pipeline) redispatch(calls []*command.Call) []*command.Call {
	var tokens verdict
	again := p.again
	p.again = nil
	for _, q := range again {
		switch denied := tokens.on(q.login); {
		case q.unknownBytes == 0:
			q.inFlight, p.ready = 0, append(p.ready, q)
		case denied == nil && p.mayResubmit(q):
			calls = append(calls, &q.Call)
		case denied == nil, denied == auth.ErrUnsure:
			p.again = append(p.again, q)
		default:
			p.stranded = true
		}
	}
	return calls
}

// pack makes a request of as many queued parts as command.Request lets share one.
// Reads with no write between them see one state, so equal ones share a command.
func (q *keyQueue) pack(now time.Time) {
	clear(q.Commands)
	q.login, q.firstTask, q.cameBy = q.head.task.login, q.head.task, q.head.task.cameBy
	q.Key, q.Commands, q.Credential = q.key, q.Commands[:0], q.login.Credential()
	q.Nonce, q.Stamp, q.Resent = command.Nonce{}, q.head.task.stamp, false
	q.Spent = command.Spent{}
	writable, reads, bytes := true, 0, 0 // reads is where those since the last write start
	for part := q.head; part != nil && !part.waits() && part.task.login == q.login && len(q.Commands) < command.MaxCommands; part = part.next {
		cmd := &part.command
		if part.look == lookIsDue {
			cmd = &kindLook
		}
		op := cmd.Op
		if part != q.head && (op.Alone() || q.head.command.Op.Alone()) {
			return
		}
		if op.Writes() {
			bytes += part.size()
			if !writable || part != q.head && bytes > command.MaxRequestBytes/2 {
				return
			}
			reads = len(q.Commands) + 1
		} else {
			writable = writable && op.Brief()
		}
		part.slot = min(reads, len(q.Commands))
		for part.slot < len(q.Commands) && q.Commands[part.slot].Op != op {
			part.slot++
		}
		if part.slot == len(q.Commands) {
			q.Commands = append(q.Commands, *cmd)
		}
		part.task.sent = now
		if q.inFlight++; part.look == lookIsDue {
			q.lookServes = q.tail
			return // nothing may overtake its delete
		}
	}
}

// prefetchCalls is how many answers have their cache misses overlapped.
const prefetchCalls = 16

// prefetchQueues asks for the key queues of some calls, and for their tasks. All have left the cache while they waited.
func prefetchQueues(calls []*command.Call) {
	for _, call := range calls {
		prefetch.WriteFrom(call, unsafe.Sizeof(keyQueue{}))
	}
	for _, call := range calls {
		prefetch.Write(call.Caller.(*keyQueue).firstTask)
	}
}

// settle takes a key queue whose call has been answered.
func (p *pipeline) settle(q *keyQueue) {
	if q.isGlance {
		p.settleGlance(q)
		return
	}
	if q.unknownBytes > 0 {
		p.settleUnknown(q)
		return
	}
	ranOut := p.ranOut(q)
	if p.goesAgain(q, ranOut) {
		q.retries, p.getWindow = q.retries+1, p.getWindow/2
		p.again = append(p.again, q)
		return
	}
	if ranOut && p.mayReadLarge() && p.budget.Contended() {
		p.movedAt = p.now // a flood is the likely cause, so the reads behind this one need not share its fate
	}
	if q.Status == command.Overloaded && q.Cause == command.NodeLoad {
		q.Reason = "" // for overloadedReply
	}
	q.retries, q.Reason = 0, strings.Clone(q.Reason)
	for ; q.inFlight > 0; q.inFlight-- {
		if q.Status == command.Done && !p.take(q.head, &q.Results[q.head.slot]) {
			q.inFlight = 0
			break
		}
		q.head.task.spent = q.Spent
		p.finish(q.head, q.StatusOf(q.head.slot), q.ReasonOf(q.head.slot))
		q.head = q.head.next
	}
	// What queued behind a failure has waited long enough, and would most likely share it. But full disks take some writes.
	for ; q.Status != command.Done && q.Status != command.DiskFull && q.head != nil; q.head = q.head.next {
		p.finish(q.head, command.Unavailable, behindFailure)
	}
	switch {
	case q.Status == command.Unknown && q.Writes():
		q.tail, q.unknownBytes, q.settlesBy = nil, partBytes+q.Size(), p.now.Add(p.timeout/2)
		q.leaveSlabs()
		p.unknownBytes += q.unknownBytes
		p.account.Force(q.unknownBytes) // it outlives its tasks
		p.again = append(p.again, q)
	case q.head != nil:
		clear(q.Results)
		p.proceed(q)
	default:
		p.retire(q)
	}
}

// leaveSlabs copies the strings of a write that outlives its neighbours in the pipeline.
func (q *keyQueue) leaveSlabs() {
	q.key = own(q.key)
	q.Key = q.key
	for i := range q.Commands {
		q.Commands[i].ID = own(q.Commands[i].ID)
	}
}

// goesAgain reports whether q's call is a read that failed for a reason which should only slow it.
func (p *pipeline) goesAgain(q *keyQueue, ranOut bool) bool {
	switch {
	case q.Status == command.Done || q.MaxReplyBytes() == 0 || q.Writes():
		return false
	case ranOut: // the replies before it have moved meanwhile
		return p.readsLarge && q.head.task != p.head && p.due(q.head.task).After(q.due)
	}
	return q.Status == command.Overloaded && q.Cause != command.NodeLoad && q.retries < maxRetries
}

// take gives a part its result, unless that is a value that exceeds its reply size limit.
// The Gets behind it, up to the next write, would then find the same.
func (p *pipeline) take(first *part, res *command.Result) bool {
	if first.look == lookIsDue {
		p.takeLook(first, res)
		return false
	}
	if first.command.Op.Lists() {
		return p.takeListing(first, res)
	}
	if first.command.Op.GetsValue() {
		size := max(len(res.Value), res.Needs())
		p.guess.Saw(size)
		p.sized = true
		if res.More || !first.command.Fits(size) {
			p.getWindow /= 2
			for part := first; part != nil && !part.command.Op.Writes(); part = part.next {
				if part.command.Op.GetsValue() && !part.command.Fits(size) {
					p.markShort(part, size)
				}
			}
			return false
		}
		first.task.valueBytes += size
	}
	first.result = *res
	if waits := first.task != p.head || first.task.waiting > 1; waits && len(res.Value) < sharedValueBytes {
		first.result.Value = strings.Clone(res.Value)
	}
	return true
}

// settleUnknown takes the answer to a write that was submitted again after it ended Unknown.
// Only an answer that binds every copy settles it: a refusal speaks for its own copy alone.
func (p *pipeline) settleUnknown(q *keyQueue) {
	if q.Status != command.Done && q.Status != command.Stale {
		p.again = append(p.again, q)
		return
	}
	p.unknownBytes -= q.unknownBytes
	p.account.Release(q.unknownBytes)
	p.retire(q)
}

func (p *pipeline) retire(q *keyQueue) {
	p.queues.remove(q)
	*q = keyQueue{}
	queuePool.Put(q)
}

func (p *pipeline) finish(part *part, status command.Status, reason string) {
	part.status, part.reason = status, reason
	if status.Retryable() {
		p.refusedCarts.noteRefusal(part.key, &part.command)
	}
	part.task.waiting--
	part.task.answered = p.now
	if part.look == lookIsDue {
		p.failLook(part)
	}
	part.look = noLook
	if part.needs > 0 {
		p.clearShort(part)
	}
	if !part.command.Op.GetsValue() {
		return
	}
	p.gets, p.widenAt = p.gets-1, time.Time{}
	if status == command.Done {
		p.getWindow = min(p.getWindow+1, maxPendingParts)
	} else {
		p.getWindow /= 2
	}
}

// answerable reports whether the oldest task has its outcome.
func (p *pipeline) answerable() bool {
	return p.head != nil && p.head.waiting == 0 && !p.awaitsSettling(p.head)
}

// answer appends the reply to the oldest task, and moves the memory that the reply needs from the task to held.
func (p *pipeline) answer(out []byte, held *replyMemory) []byte {
	t, before := p.head, len(out)
	p.head = t.next
	if p.head == nil {
		p.tail = nil
	}
	if t.valueBytes > p.maxAnswer {
		t.problem = p.tooLarge("ask for fewer keys at once")
	}
	out = p.appendReply(out, t)
	if t.claimed {
		p.reply.Keep(len(out) - before)
	}
	for range t.trailingRefusals {
		out = append(out, overloadedReply...)
	}
	p.trailingRefusals -= t.trailingRefusals
	size := len(out) - before
	kept := min(size, t.bytes)
	p.account.Release(t.bytes - kept)
	*held = replyMemory{held.bytes + size, held.account + kept, held.claims || t.claimed}
	if t.wasServed() {
		p.movedAt = p.now
	}
	p.parts, p.bytes, p.unwritten = p.parts-max(len(t.parts), 1), p.bytes-t.bytes, p.unwritten+size
	t.release()
	return out
}
