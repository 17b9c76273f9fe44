package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/larchkv/larch/internal/command"
)

const (
	// maxBurst bounds the commands that are sent between two looks at the answers.
	maxBurst = 1024
	// maxInFlight bounds a generator's unanswered commands. Further ones stay due, and are sent late.
	maxInFlight = 1 << 20
	// walkInFlight is the same bound for loading and auditing, which go as fast as they are answered.
	walkInFlight = 1 << 14
	retryDelay   = 20 * time.Millisecond
	maxPatience  = 2 * time.Minute
)

var epoch = time.Now()

// clock reads the monotonic time that the whole package uses.
func clock() time.Duration { return time.Since(epoch) }

// nap sleeps in the kernel, because an idle Go process rounds its timers up to
// a millisecond, and that would be charged to the store as latency. But such a
// sleeper keeps its processor from other goroutines, so there must be one to spare.
func (l *lane) nap(d time.Duration) {
	if l.crowded || d <= 0 {
		time.Sleep(d)
		return
	}
	timeout := unix.NsecToTimeval(int64(d))
	_, _ = unix.Select(0, nil, nil, nil, &timeout) // waking early does no harm
}

// op is one command, from when it is due until it has a definite answer.
type op struct {
	call    command.Call
	command [1]command.Command
	result  [1]command.Result
	inbox   *inbox

	due, sent, answered time.Duration

	account *account // nil for a repeat or a load
	before  flows    // the account's sure flows when first sent
	hold    *hold
	want    answer // for a repeat
}

// Answer implements command.Caller.
func (o *op) Answer(*command.Call) {
	o.answered = clock()
	in := o.inbox
	in.mu.Lock()
	in.ops = append(in.ops, o)
	in.mu.Unlock()
}

// inbox is the only part of a lane that other goroutines touch.
type inbox struct {
	mu  sync.Mutex
	ops []*op
}

// lane sends the commands for one partition of the keys and checks their answers.
type lane struct {
	cfg     *Config
	target  Target
	own     partition
	rng     *rand.Rand
	wrong   *wrongAnswers
	crowded bool // the lanes could occupy every processor
	shop

	now      time.Duration // as of the last collect
	inbox    inbox
	answers  []*op
	outbox   []*command.Call
	retries  fifo[*op] // in order of answer
	spare    []*op
	inFlight int
	text     arena
	idPrefix string
	lastID   int64

	tally   *tally // nil between trials
	totals  Ledger
	failure error // the last command that was given up
	walked  atomic.Int64
}

func newLane(target Target, cfg *Config, own partition, wrong *wrongAnswers, seed uint64) *lane {
	l := &lane{cfg: cfg, target: target, own: own, wrong: wrong, rng: rand.New(rand.NewPCG(seed, 0))}
	l.crowded = cfg.Lanes >= runtime.GOMAXPROCS(0)
	l.idPrefix = strconv.FormatUint(l.rng.Uint64()>>24, 32) + "-"
	l.shop = shop{
		habits: cfg.Profile.habits(),
		picker: newPicker(cfg, own, l.rng),
		ledger: newLedger(l.rng.Uint64(), own.slots),
	}
	return l
}

func (l *lane) newID() string {
	l.lastID++
	return l.text.keep(strconv.AppendInt(append(l.text.room(), l.idPrefix...), l.lastID, 32))
}

func (l *lane) key(slot int64) string {
	return l.text.keep(l.cfg.Catalogue.appendKey(l.text.room(), l.own.key(slot)))
}

// send queues a command for the next flush. It takes over one user of a, if there is one.
func (l *lane) send(due time.Duration, slot int64, a *account, c command.Command) *op {
	var o *op
	if n := len(l.spare); n > 0 {
		o, l.spare = l.spare[n-1], l.spare[:n-1]
	} else {
		o = &op{inbox: &l.inbox}
	}
	o.command[0], o.due, o.sent, o.account, o.hold = c, due, l.now, a, nil
	o.want = answer{slot: slot}
	if a != nil {
		o.before = a.sure
	}
	o.call.Request = command.Request{Key: l.key(slot), Commands: o.command[:]}
	l.inFlight++
	l.attempt(o)
	return o
}

func (l *lane) attempt(o *op) {
	o.call.Reply, o.call.Caller = command.Reply{Results: o.result[:0]}, o
	l.outbox = append(l.outbox, &o.call)
}

func (l *lane) flush() {
	if len(l.outbox) > 0 {
		l.target.Submit(l.outbox)
		l.outbox = l.outbox[:0]
	}
}

// collect deals with the answers that have arrived and the retries that are due.
func (l *lane) collect() {
	l.inbox.mu.Lock()
	l.answers, l.inbox.ops = l.inbox.ops, l.answers[:0]
	l.inbox.mu.Unlock()
	l.now = clock() // later than every answer, so no expiry that they could show is missed
	l.ageHolds()
	for _, o := range l.answers {
		l.settle(o)
	}
	for l.retries.len() > 0 && l.retries.front().answered+retryDelay <= l.now {
		l.attempt(l.retries.pop())
	}
}

func (l *lane) settle(o *op) {
	status := o.call.Status
	passing := status == command.Unknown || status.Retryable()
	patience := l.patience()
	if op := o.command[0].Op; op == command.StockGet || op == command.StockSet {
		patience = maxPatience // reading and loading can be repeated without an id
	}
	switch {
	case status == command.Done:
		l.check(o, &o.call.Results[0])
	case passing && l.now-o.sent < patience:
		l.tally.retried(o)
		l.retries.push(o)
		return
	default:
		l.giveUp(o)
	}
	l.tally.finished(o)
	l.inFlight--
	l.spare = append(l.spare, o)
}

// patience is how long a command may be sent again under its id.
func (l *lane) patience() time.Duration { return min(l.cfg.IDWindow/2, maxPatience) }

// giveUp leaves a write possible for good. Its account stays open, with bounds that allow either fate.
func (l *lane) giveUp(o *op) {
	l.failure = fmt.Errorf("no answer for %s: %v %s", o.call.Key, o.call.Status, o.call.Reason)
	switch {
	case o.account == nil:
	case o.command[0].Op.Writes():
		l.totals.Unsettled++
	default:
		l.ledger.leave(o.account)
	}
}

// pump sends what next sends, as fast as it is answered, until next returns false.
func (l *lane) pump(ctx context.Context, next func() bool) error {
	l.failure = nil
	window := walkInFlight / l.cfg.Lanes
	for more := true; more || l.inFlight > 0; l.nap(minTick) {
		l.collect()
		for burst := 0; more && l.inFlight < window && burst < maxBurst; burst++ {
			more = next()
		}
		l.flush()
		if l.failure != nil {
			return l.failure
		}
		if err := ctx.Err(); err != nil {
			return err
		}
	}
	return nil
}

// walk visits every slot once. It takes short runs from many places in turn, so
// that all nodes have work and each range gets its share in batches.
func (l *lane) walk(ctx context.Context, visit func(slot int64) (sent bool)) error {
	const places, run = 128, 64
	perPlace := (l.own.slots + places*run - 1) / (places * run) * run
	var i, visited int64
	return l.pump(ctx, func() bool {
		for sent := false; !sent && visited < l.own.slots; i++ {
			if slot := i/run%places*perPlace + i/(run*places)*run + i%run; slot < l.own.slots {
				sent = visit(slot)
				visited++
			}
		}
		l.walked.Store(visited)
		return visited < l.own.slots
	})
}

func (l *lane) load(ctx context.Context) error {
	id := l.newID() // ids are scoped to the key, so one serves for all
	l.ledger.loaded = true
	return l.walk(ctx, func(slot int64) bool {
		count := firstCount(l.ledger.seed, slot)
		l.send(l.now, slot, nil, command.Command{Op: command.StockSet, ID: id, N: count})
		return true
	})
}

func (l *lane) audit(ctx context.Context, scope Scope) error {
	if err := l.pump(ctx, func() bool { return false }); err != nil { // what an interrupted trial left
		return err
	}
	if err := l.pump(ctx, l.releaseOne); err != nil {
		return err
	}
	return l.walk(ctx, func(slot int64) bool {
		if l.ledger.rows[slot] == (row{}) && (scope == WrittenKeys || !l.ledger.loaded) {
			return false
		}
		l.totals.KeysAudited++
		l.read(l.now, slot)
		return true
	})
}

// fifo is a queue whose memory follows its length.
type fifo[T any] struct{ items []T }

func (q *fifo[T]) len() int    { return len(q.items) }
func (q *fifo[T]) front() T    { return q.items[0] }
func (q *fifo[T]) push(item T) { q.items = append(q.items, item) }

func (q *fifo[T]) pop() T {
	var zero T
	item := q.items[0]
	q.items[0], q.items = zero, q.items[1:]
	return item
}
