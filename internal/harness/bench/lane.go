package bench

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/harness/bench/pile"
	"github.com/larchkv/larch/internal/sys/netpoll"
	"github.com/larchkv/larch/internal/sys/prefetch"
)

const (
	// maxBurst bounds the commands that are sent between two looks at the answers.
	maxBurst = 1024
	// maxSpare bounds the ops that a lane keeps for reuse, or every collection would mark all that an overload once needed.
	maxSpare = 1 << 13
	// maxInFlight bounds a generator's unanswered commands. Further ones stay due, and are sent late.
	maxInFlight    = 1 << 20
	retryDelay     = 20 * time.Millisecond
	maxRetryWindow = 2 * time.Minute

	// Deadline is how long one of Larchmont's callers waits for an attempt.
	Deadline = 250 * time.Millisecond
	// Such a caller pauses about firstPause before it tries again, and then twice as long each time, up to maxPause.
	firstPause, maxPause = 50 * time.Millisecond, 1600 * time.Millisecond
	// It gives up after maxAttempts, unless its write may have been applied or is part of a checkout.
	maxAttempts = 3
	// maxCallers takes the place of maxInFlight, since each caller is a goroutine. Further commands are never sent.
	maxCallers = 1 << 17
)

var epoch = time.Now()

// clock reads the monotonic time that the whole package uses.
func clock() time.Duration { return time.Since(epoch) }

// alarm lets one goroutine sleep for less than a millisecond, to which an idle Go process rounds its timers up.
// A sleep in a system call would be as exact, but would keep a processor from the callers.
type alarm struct {
	netpoll.Timer
	rung chan struct{}
}

func newAlarm() alarm {
	rung := make(chan struct{}, 1)
	return alarm{netpoll.NewTimer(func() { rung <- struct{}{} }), rung}
}

// nap sleeps at least until Go next polls the network, however short d is. So a generator that is short of processors
// reads answers before it starts more callers, each of whom would make the others slower.
func (a alarm) nap(d time.Duration) {
	a.Set(d)
	<-a.rung
}

// op is one command, from when it is due until it has a definite answer.
type op struct {
	// The target touches these fields, of which call must be the first.
	call     command.Call
	command  [1]command.Command
	result   [1]command.Result
	inbox    *pile.Pile[op]
	link     pile.Link[op]
	answered time.Duration // when the last attempt was

	due, sent time.Duration
	attempted time.Duration // when the last attempt was made
	attempts  int
	doubtful  bool // some attempt may have been applied

	account *account // nil for a cart, a repeat or a load
	before  flows    // the account's sure flows when first sent
	hold    *hold
	cart    *cart
	// linesBefore is like before, for each line of a cart's reserve.
	linesBefore []flows
	store       int64  // of the key or the cart, in Larchmont's shop
	want        answer // for a repeat
	// readKey holds the key of one read after another, since those keys would be most of the generator's garbage.
	// A write's key must never change: a client may yet send a copy that it has given up.
	readKey []byte
}

// Prefetch asks for the memory that is touched to send or to finish a call that a Bench has submitted.
func Prefetch(call *command.Call) { prefetch.WriteFrom(call, unsafe.Offsetof(op{}.due)) }

// StoreOf returns the number of the store to which a call of Larchmont's shop belongs. A Bench must have submitted it.
func StoreOf(call *command.Call) int { return int(call.Caller.(*op).store) }

// Answer implements command.Caller.
func (o *op) Answer(*command.Call) {
	o.answered = clock()
	o.inbox.Push(o, &o.link)
}

// lane sends the commands for one partition of the keys and checks their answers.
type lane struct {
	cfg   *Config
	bulk  Target // between trials
	own   partition
	rng   *rand.Rand
	wrong *wrongAnswers

	shoppers    shoppers
	records     *reserve
	ledger      ledger
	holds       slab[hold]
	carts       slab[cart]
	cartLines   slab[cartLine]
	cartAging   calendar[cartRef] // by earliest expiry
	saleProduct *saleProduct      // nil unless a store is on sale
	aging       calendar[holdRef] // by earliest expiry
	recent      [64]answer        // a sample of answered writes, to be repeated
	released    releasedHolds     // once the release has been sent
	freed       releasedHolds     // once it has been answered

	holdsOpened int64

	now      time.Duration // as of the last collect
	inbox    pile.Pile[op] // the only part of a lane that other goroutines touch
	answers  []*op
	outbox   []*command.Call
	retries  calendar[*op]
	spare    []*op
	inFlight int
	window   window // between trials
	text     arena
	keyText  []byte // for a key that is about to be copied
	idSeed   uint64
	lastID   int64

	tally   *tally // nil between trials
	totals  Ledger
	failure error // of a command that was given up

	walked, toWalk atomic.Int64 // the progress of a step
}

// newLane makes a generator's i-th lane, which sends to target between trials.
func newLane(target Target, cfg *Config, i int, wrong *wrongAnswers) *lane {
	l := &lane{cfg: cfg, wrong: wrong, rng: rand.New(rand.NewPCG(rand.Uint64(), 0)), idSeed: rand.Uint64()}
	if costly, ok := target.(Costly); ok {
		target = costly.Bulk()
	}
	l.bulk = partOf(target, i, cfg.Lanes)
	l.records = newReserve()
	l.holds.reserve, l.carts.reserve, l.cartLines.reserve = l.records, l.records, l.records
	l.cartAging = newCalendar[cartRef](holdGrain, clock(), l.records)
	l.aging = newCalendar[holdRef](holdGrain, clock(), l.records)
	l.retries = newCalendar[*op](time.Millisecond, clock(), nil)

	stores, shard, sharers := cfg.division()
	number, lanes, whole := shard+i*sharers, cfg.Lanes*sharers, newPartition(cfg.Catalogue.Keys, 0, 1)
	if cfg.Profile == Larchmont {
		if cfg.LoadOnly { // there may be more loaders than shelves
			number, lanes = 0, 1
		}
		l.own, l.ledger = whole, newLedger(larchmontSeed, l.records)
		l.shoppers = newLarchmontShoppers(l, newAisle(cfg.Catalogue, stores, number, lanes))
		return l
	}
	l.own = newPartition(cfg.Catalogue.Keys, number, lanes)
	if cfg.LoadOnly {
		l.own = whole.stretch(cfg.Shard, cfg.Shards).stretch(i, cfg.Lanes)
	}
	l.ledger = newLedger(l.rng.Uint64(), l.records)
	l.ledger.briefHolds = true
	l.shoppers = &quickShoppers{lane: l, habits: cfg.Profile.habits(), picker: newPicker(cfg, l.own, l.rng)}
	return l
}

// shop returns the shoppers of a lane of the Larchmont profile.
func (l *lane) shop() *larchmontShoppers { return l.shoppers.(*larchmontShoppers) }

func (l *lane) newID() int64 {
	l.lastID++
	return l.lastID
}

// idText gives Larchmont ids like the Go client's own, which neither sort nor compress.
func (l *lane) idText(id int64) string {
	if l.cfg.Profile != Larchmont {
		prefix := append(strconv.AppendUint(l.text.next(), l.idSeed>>24, 32), '-')
		return l.text.keep(strconv.AppendInt(prefix, id, 32))
	}
	return l.text.keep(l.appendRandomID(l.text.next(), id))
}

func (l *lane) appendRandomID(b []byte, id int64) []byte {
	var bits [16]byte
	binary.LittleEndian.PutUint64(bits[:], mix(l.idSeed+uint64(id)))
	binary.LittleEndian.PutUint64(bits[8:], mix(mix(l.idSeed)^uint64(id)))
	return base64.RawURLEncoding.AppendEncode(b, bits[:])
}

func (l *lane) key(slot int64) string { return l.text.keep(l.appendKey(l.text.next(), slot)) }

func (l *lane) appendKey(b []byte, slot int64) []byte {
	if slot == saleSlot {
		return append(b, l.saleProduct.key...)
	}
	return l.cfg.Catalogue.appendKey(b, l.own.key(slot))
}

// storeOf returns zero outside Larchmont's shop.
func (l *lane) storeOf(slot int64) int64 {
	switch {
	case l.cfg.Profile != Larchmont:
		return 0
	case slot == saleSlot:
		return l.shop().aisle.sale.store
	}
	return slot / l.shop().aisle.products
}

// send queues a command for the next flush. It takes over one user of a, if there is one.
func (l *lane) send(due time.Duration, slot int64, a *account, c command.Command) *op {
	o := l.sendTo(due, "", l.storeOf(slot), c)
	o.account, o.want.slot = a, slot
	if a != nil {
		o.before = a.sure
	}
	if c.Op == command.StockGet {
		const usualKeyBytes = 48
		o.readKey = l.appendKey(slices.Grow(o.readKey[:0], usualKeyBytes), slot)
		o.call.Key = wire.View(o.readKey)
	} else {
		o.call.Key = l.key(slot)
	}
	return o
}

// sendTo queues a command for the next flush. The caller may complete it until then.
func (l *lane) sendTo(due time.Duration, key string, store int64, c command.Command) *op {
	var o *op
	if n := len(l.spare); n > 0 {
		o, l.spare = l.spare[n-1], l.spare[:n-1]
		prefetch.Write(l.spare[:n][max(0, n-lookAhead)])
	} else {
		o = &op{inbox: &l.inbox}
	}
	o.command[0], o.due, o.sent, o.store = c, due, l.now, store
	o.account, o.hold, o.cart, o.linesBefore = nil, nil, nil, o.linesBefore[:0]
	o.want, o.attempts, o.doubtful = answer{}, 0, false
	o.call.Request = command.Request{Key: key, Commands: o.command[:]}
	l.inFlight++
	l.attempt(o)
	return o
}

func (l *lane) attempt(o *op) {
	o.attempted = l.now
	o.attempts++
	o.call.Reply, o.call.Caller = command.Reply{Results: o.result[:0]}, o
	l.outbox = append(l.outbox, &o.call)
}

func (l *lane) flush(to Target) {
	l.ledger.announce()
	if len(l.outbox) > 0 {
		to.Submit(l.outbox)
		l.outbox = l.outbox[:0]
	}
}

// collect deals with the answers that have arrived and the retries that are due.
func (l *lane) collect() {
	l.answers = l.answers[:0]
	for o := range l.inbox.TakeAll() {
		prefetch.Write(o)
		l.answers = append(l.answers, o)
	}
	slices.Reverse(l.answers)
	l.now = clock() // later than every answer, so no expiry that they could show is missed
	l.aging.drain(l.now, l.age)
	l.cartAging.drain(l.now, l.ageCart)
	for some := range slices.Chunk(l.answers, 4*lookAhead) {
		for _, o := range some {
			prefetch.Write(o.account)
			prefetch.Write(o.hold)
			prefetch.Write(o.cart)
			prefetch.WriteFrom(unsafe.SliceData(o.readKey), uintptr(len(o.readKey)))
			l.ledger.rows.prefetch(o.want.slot)
		}
		for _, o := range some {
			if o.account != nil && o.want.slot == saleSlot {
				l.saleProduct.use(func(*account) { l.settle(o) })
			} else {
				l.settle(o)
			}
		}
	}
	l.retries.drain(l.now, l.attempt)
}

func (l *lane) settle(o *op) {
	l.window.note(o.call.Status == command.Done && o.answered-o.attempted < promptWalk)
	switch status := o.call.Status; {
	case status == command.Done:
		l.check(o, &o.call.Results[0])
	case l.failed(o):
		l.tally.retried(o)
		l.retries.add(o.answered+l.pause(o), o)
		return
	default:
		l.giveUp(o)
	}
	l.tally.finished(o)
	l.inFlight--
	if len(l.spare) < maxSpare {
		l.spare = append(l.spare, o)
	}
}

// failed records an attempt that got no answer, and reports whether to make another.
func (l *lane) failed(o *op) (again bool) {
	status, op := o.call.Status, o.command[0].Op
	o.doubtful = o.doubtful || !status.Retryable()
	o.readKey = nil // the target may still have it
	l.tally.failed(o)
	if l.tally == nil && kindOf(op) == reserves && status.Retryable() {
		l.totals.FillRefusals++
	}
	retryWindow := l.retryWindow()
	if op == command.StockGet || op == command.StockSet {
		retryWindow = maxRetryWindow // reading and loading can be repeated without an id
	}
	if status != command.Unknown && !status.Retryable() || l.now-o.sent >= retryWindow {
		return false
	}
	return l.cfg.Profile != Larchmont || l.tally == nil || !o.dispensable() || l.callerPersists(o)
}

// callerPersists reports whether one of Larchmont's callers would make another attempt, during a trial.
func (l *lane) callerPersists(o *op) bool {
	if patience := l.tally.rec.schedule.Patience; patience != 0 {
		return o.answered+meanPause(o) < o.due+patience
	}
	return o.attempts < maxAttempts
}

// dispensable reports whether the ledger loses nothing if the command is given up.
func (o *op) dispensable() bool {
	switch op := o.command[0].Op; {
	case o.cart != nil:
		return op == command.CartReserve && !o.doubtful
	case o.account == nil:
		return o.hold == nil
	case op == command.StockAdd || op == command.Reserve:
		return !o.doubtful
	default:
		return !op.Writes()
	}
}

func (l *lane) pause(o *op) time.Duration {
	if l.cfg.Profile != Larchmont {
		return retryDelay
	}
	mean := meanPause(o)
	return mean/2 + time.Duration(l.rng.Int64N(int64(mean)))
}

func meanPause(o *op) time.Duration {
	const enough = 10 // doublings
	return min(firstPause<<min(o.attempts-1, enough), maxPause)
}

// retryWindow is how long a command may be sent again under its id.
func (l *lane) retryWindow() time.Duration { return min(l.cfg.IDWindow/2, maxRetryWindow) }

// giveUp leaves a write that may have been applied possible for good. Its account stays open, with bounds that allow either fate.
func (l *lane) giveUp(o *op) {
	if l.tally == nil || l.totals.FirstGivenUp == "" { // an overloaded trial gives up too many to describe each
		l.failure = fmt.Errorf("no answer to %s %s: %v %s", opNames[o.command[0].Op], o.call.Key, o.call.Status, o.call.Reason)
		l.totals.FirstGivenUp = cmp.Or(l.totals.FirstGivenUp, l.failure.Error())
	}
	switch {
	case !o.dispensable():
		l.totals.Unsettled++
		if o.hold != nil {
			l.shoppers.gone(o.hold)
		}
	case o.cart != nil:
		l.shop().closeCart(o.cart, linesFreed)
	case o.account != nil:
		if o.command[0].Op.Writes() {
			l.undo(o)
		}
		l.ledger.leave(o.account)
	}
}

// pump sends what next sends, as fast as it is answered, until next returns false.
func (l *lane) pump(ctx context.Context, next func() bool) error {
	l.failure = nil
	l.window = newWindow(l.cfg)
	alarm := newAlarm()
	defer alarm.Close()
	for more := true; more || l.inFlight > 0; alarm.nap(minTick) {
		l.collect()
		for burst := 0; more && l.inFlight < l.window.size() && burst < maxBurst; burst++ {
			more = next()
		}
		l.flush(l.bulk)
		if l.failure != nil {
			return l.failure
		}
		if err := ctx.Err(); err != nil {
			return err
		}
	}
	return nil
}

// drain waits until every command has been answered or given up.
func (l *lane) drain(ctx context.Context) error {
	for l.inFlight > 0 && ctx.Err() == nil {
		_ = l.pump(ctx, func() bool { return false }) // it returns at each one that is given up
	}
	return ctx.Err()
}

// walk visits every slot below a limit once. It takes short runs from many places in turn, so
// that all nodes have work and each range gets its share in batches.
func (l *lane) walk(ctx context.Context, slots int64, visit func(slot int64) (sent bool)) error {
	const places, run = 128, 64
	perPlace := (slots + places*run - 1) / (places * run) * run
	var i, visited int64
	l.toWalk.Store(slots)
	return l.pump(ctx, func() bool {
		for sent := false; !sent && visited < slots; i++ {
			if slot := i/run%places*perPlace + i/(run*places)*run + i%run; slot < slots {
				sent = visit(slot)
				visited++
			}
		}
		l.walked.Store(visited)
		return visited < slots
	})
}

func (l *lane) load(ctx context.Context) error {
	id := l.idText(l.newID()) // ids are scoped to the key, so one serves for all
	return l.walk(ctx, l.own.slots, func(slot int64) bool {
		count := firstCount(l.ledger.seed, slot)
		l.send(l.now, slot, nil, command.Command{Op: command.StockSet, ID: id, N: count})
		return true
	})
}
