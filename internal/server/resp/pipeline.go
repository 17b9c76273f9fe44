package resp

import (
	"sync"
	"time"

	"github.com/larchkv/larch/internal/base/command"
)

// maxDoubtBytes bounds the unsettled writes of a connection. Beyond it, new writes are refused.
const maxDoubtBytes = 4 << 20

// maxRetries is how often Gets go again when their leader has no room for them. Each time their
// connection slows down, so that clients which only read are not refused for reading too fast.
const maxRetries = 8

// Reasons for TRYAGAIN that arise in a connection itself.
const (
	behindDoubt   = "an earlier write to this key on this connection is not settled yet"
	behindFailure = "an earlier command on this key did not get through"
	tooManyDoubts = "too many earlier writes on this connection are not settled yet"
)

// task is one Redis command, from its parsing to its reply.
type task struct {
	parts   []part // one for each key
	one     [1]part
	waiting int           // parts without an outcome
	born    time.Duration // the cluster time at which it was read
	resp3   bool
	lenient bool                       // a key of the wrong type counts as missing, as it does for MGET in Redis
	render  func([]byte, *task) []byte // if nil, the reply is text
	text    []byte
	problem string // if not empty, the error to answer with
	next    *task

	bytes      int  // that it has from the connection's account
	claimed    bool // it has the purse's claims as well
	short      int  // parts that need more room
	valueBytes int  // that the others have brought
}

// part is what a task does to one key.
type part struct {
	task    *task
	key     string
	command command.Command
	next    *part // in its lane
	slot    int   // its place in the request that carries it
	needs   int   // the room for which a Get is waiting, or zero

	status command.Status
	reason string
	result command.Result
}

var (
	spareTasks = sync.Pool{New: func() any { return new(task) }}
	spareLanes = sync.Pool{New: func() any { return new(lane) }}
)

// add gives t a part. All must be added before t enters a pipeline.
func (t *task) add(key string, c command.Command) {
	if t.parts == nil {
		t.parts = t.one[:0]
	}
	t.parts = append(t.parts, part{task: t, key: key, command: c})
}

func (t *task) release() {
	*t = task{}
	spareTasks.Put(t)
}

// lane is a key with work outstanding on a connection.
type lane struct {
	command.Call
	inbox      *inbox
	head, tail *part // in the order sent
	flying     int   // how many of them, from the head, the call carries
	retries    int   // of the call
	parked     bool  // the head is waiting for room
	doubtBytes int   // not zero while the call is a write whose outcome is unknown
}

// Answer implements command.Caller.
func (l *lane) Answer(*command.Call) { l.inbox.put(l) }

// pipeline orders the commands of one connection. It does no I/O and never waits.
//
// A key has one lane, and a lane has one call. What queues behind that call goes
// next as one request, so a hot key is not held to one command a round trip.
// A write that ends Unknown could still apply after a later one, so its lane
// stays, refusing all commands, until submitting it again has settled it.
// A Get whose value did not fit its room stays in its lane, with all that follows it, and goes again.
type pipeline struct {
	purse
	inbox      *inbox
	head, tail *task // awaiting their replies, in the order sent
	lanes      map[string]*lane
	ready      []*lane // with parts queued and no call out
	again      []*lane // whose calls are to be submitted again, after a pause

	parts, bytes int
	short        int // parts that need more room
	doubtBytes   int
	// A leader may have to read a megabyte to find that it does not fit. So getWindow bounds the
	// Gets without an outcome: it grows by one with each that succeeds, and halves with each that does not.
	gets, getWindow int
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
	for i := range t.parts {
		p.enqueue(&t.parts[i])
	}
}

func (p *pipeline) enqueue(part *part) {
	l := p.lanes[part.key]
	switch {
	case isListing(part.command.Op) && p.settlesListing(part):
	case l != nil && l.doubtBytes > 0:
		p.finish(part, command.Unavailable, behindDoubt)
	case part.command.Op.Writes() && (p.doubtBytes > maxDoubtBytes || part.size() > allowanceBytes && p.account.Overdrawn()):
		p.finish(part, command.Overloaded, tooManyDoubts)
	case l != nil:
		l.tail.next, l.tail = part, part
	default:
		l = spareLanes.Get().(*lane)
		l.Key, l.Caller, l.inbox, l.head, l.tail = part.key, l, p.inbox, part, part
		p.lanes[part.key] = l
		p.proceed(l)
	}
}

// proceed takes a lane that has parts and no call out.
func (p *pipeline) proceed(l *lane) {
	l.parked = l.head.needs > 0
	if !l.parked {
		p.ready = append(p.ready, l)
	}
}

// dispatch appends a call for each ready lane.
func (p *pipeline) dispatch(calls []*command.Call, patient bool) []*command.Call {
	p.readsLarge = p.readsLarge && p.head != nil
	for _, l := range p.ready {
		l.pack()
		l.WaitOnOverload = patient || !l.Writes() && (p.readsLarge || !p.sized && l.MaxReplyBytes() > 0)
		calls = append(calls, &l.Call)
	}
	clear(p.ready)
	p.ready = p.ready[:0]
	return calls
}

// redispatch appends the calls that are to go again, just as they were.
func (p *pipeline) redispatch(calls []*command.Call) []*command.Call {
	for _, l := range p.again {
		calls = append(calls, &l.Call)
	}
	p.again = nil
	return calls
}

// pack makes a request of as many queued parts as command.Request lets share one.
// Reads with no write between them see one state, so equal ones share a command.
func (l *lane) pack() {
	clear(l.Commands)
	l.Request = command.Request{Key: l.Key, Commands: l.Commands[:0], IssuedAt: l.head.task.born}
	writable, reads, bytes := true, 0, 0 // reads is where those since the last write start
	for part := l.head; part != nil && part.needs == 0 && len(l.Commands) < command.MaxCommands; part = part.next {
		op := part.command.Op
		if op.Writes() {
			bytes += part.size()
			if !writable || part != l.head && bytes > command.MaxRequestBytes/2 {
				return
			}
			reads = len(l.Commands) + 1
		} else {
			writable = writable && op.Brief()
		}
		part.slot = min(reads, len(l.Commands))
		for part.slot < len(l.Commands) && l.Commands[part.slot].Op != op {
			part.slot++
		}
		if part.slot == len(l.Commands) {
			l.Commands = append(l.Commands, part.command)
		}
		l.flying++
	}
}

// settle takes a lane whose call has been answered.
func (p *pipeline) settle(l *lane) {
	if l.doubtBytes > 0 {
		p.settleDoubt(l)
		return
	}
	if l.Status == command.Overloaded && l.Cause != command.NodeLoad && l.retries < maxRetries && l.MaxReplyBytes() > 0 && !l.Writes() {
		l.retries, p.getWindow = l.retries+1, p.getWindow/2
		p.again = append(p.again, l)
		return
	}
	l.retries = 0
	for ; l.flying > 0; l.flying-- {
		if l.Status == command.Done && !p.take(l.head, &l.Results[l.head.slot]) {
			l.flying = 0
			break
		}
		p.finish(l.head, l.Status, l.Reason)
		l.head = l.head.next
	}
	// What queued behind a failure has waited long enough, and would most likely share it.
	for ; l.Status != command.Done && l.head != nil; l.head = l.head.next {
		p.finish(l.head, command.Unavailable, behindFailure)
	}
	switch {
	case l.Status == command.Unknown && l.Writes():
		l.tail, l.doubtBytes = nil, partBytes+l.Size()
		p.doubtBytes += l.doubtBytes
		p.account.Force(l.doubtBytes) // it outlives its tasks
		p.again = append(p.again, l)
	case l.head != nil:
		clear(l.Results)
		p.proceed(l)
	default:
		p.retire(l)
	}
}

// take gives a part its result, unless that is a value for which it has no room.
// The Gets behind it, up to the next write, would then find the same.
func (p *pipeline) take(first *part, res *command.Result) bool {
	if isListing(first.command.Op) {
		return p.takeListing(first, res)
	}
	if first.command.Op == command.Get {
		size := max(len(res.Value), res.Needs())
		p.guess.Saw(size)
		p.sized = true
		if res.More || !first.command.Fits(size) {
			p.getWindow /= 2
			for part := first; part != nil && !part.command.Op.Writes(); part = part.next {
				if part.command.Op == command.Get && !part.command.Fits(size) {
					p.lack(part, size)
				}
			}
			return false
		}
		first.task.valueBytes += size
	}
	first.result = *res
	return true
}

// settleDoubt needs an answer that binds every copy. A refusal speaks only for its own.
func (p *pipeline) settleDoubt(l *lane) {
	if l.Status != command.Done && l.Status != command.Stale {
		p.again = append(p.again, l)
		return
	}
	p.doubtBytes -= l.doubtBytes
	p.account.Release(l.doubtBytes)
	p.retire(l)
}

func (p *pipeline) retire(l *lane) {
	delete(p.lanes, l.Key)
	clear(l.Commands)
	clear(l.Results)
	commands, results := l.Commands[:0], l.Results[:0]
	*l = lane{}
	l.Commands, l.Results = commands, results
	spareLanes.Put(l)
}

func (p *pipeline) finish(part *part, status command.Status, reason string) {
	part.status, part.reason = status, reason
	part.task.waiting--
	if part.needs > 0 {
		p.supply(part)
	}
	if part.command.Op != command.Get {
		return
	}
	p.gets--
	if status == command.Done {
		p.getWindow = min(p.getWindow+1, maxPendingParts)
	} else {
		p.getWindow /= 2
	}
}

// answerable reports whether the oldest task has its outcome.
func (p *pipeline) answerable() bool { return p.head != nil && p.head.waiting == 0 }

// answer appends the reply to the oldest task, whose memory becomes part of what is owed.
func (p *pipeline) answer(out []byte, owed *debt) []byte {
	t, before := p.head, len(out)
	p.head = t.next
	if p.head == nil {
		p.tail = nil
	}
	if t.valueBytes > p.maxAnswer {
		t.problem = p.tooLarge("ask for fewer keys at once")
	}
	out = t.appendReply(out)
	size := len(out) - before
	kept := min(size, t.bytes)
	if t.claimed {
		p.reply.Keep(size)
	}
	p.account.Release(t.bytes - kept)
	*owed = debt{owed.bytes + size, owed.account + kept, owed.claims || t.claimed}
	p.parts, p.bytes, p.unwritten = p.parts-max(len(t.parts), 1), p.bytes-t.bytes, p.unwritten+size
	t.release()
	return out
}
