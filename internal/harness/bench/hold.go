package bench

import (
	"cmp"
	"time"

	"github.com/larchkv/larch/internal/base/command"
)

const (
	maxQuantity = 3
	// holdGrain is how much earlier than its ttl a hold may leave the counts without that being noticed.
	holdGrain = 8 * time.Millisecond
	// maxRepeatAge keeps repeats well inside any id window.
	maxRepeatAge = 2 * time.Second
)

// hold is one reserve. It is a user of its account until it is closed.
type hold struct {
	holdRef
	serial int64 // is its own, unlike its id, which the lines of a basket share

	account   uint32 // in ledger.accounts
	basket    uint32 // if awaited
	id        int64
	quantity  int64
	available int64 // the reserve's answer
	ttl       time.Duration
	earliest  time.Duration // it must not expire before this

	kind                   holdKind
	awaited                bool // its basket waits for an answer about it
	idle                   bool // granted, with no command in flight
	mayBeEnded, mayBeFreed bool // it is counted in these possible flows
}

// holdKind says what is to become of a hold or a cart.
type holdKind uint8

const (
	shopped   holdKind = iota // its shopper will end it
	abandoned                 // it is left to expire, and any commit comes too late
	standing                  // likewise, and it is there only to make up the number of live holds
)

// holdRef names a hold for as long as it is open.
type holdRef struct{ index, generation uint32 }

// find returns nil if the hold has been closed.
func (l *lane) find(ref holdRef) *hold {
	if h := l.holds.at(ref.index); h.holdRef == ref {
		return h
	}
	return nil
}

func (l *lane) accountOf(h *hold) *account { return l.ledger.accounts.at(h.account) }

// answer is a write and what it must be told if it is sent again.
type answer struct {
	slot       int64
	cart       string // its name, if the write was to a cart
	sent       time.Duration
	command    command.Command
	code       command.Code
	n          int64
	holdSerial int64 // if the write was a reserve that was granted
	ended      bool  // that hold's release was answered before the repeat was sent, so the repeat must not be granted
}

// releasedHolds has the serials of released holds. Those ascend, and each place keeps only its highest.
type releasedHolds [4096]int64

func (r *releasedHolds) place(serial int64) *int64 { return &r[serial%int64(len(r))] }

func (r *releasedHolds) add(serial int64) { *r.place(serial) = max(*r.place(serial), serial) }

// mayHave is true of every serial that was added, and of those whose place a later one has taken.
func (r *releasedHolds) mayHave(serial int64) bool { return serial != 0 && serial <= *r.place(serial) }

// has is true only of serials that were added.
func (r *releasedHolds) has(serial int64) bool { return serial != 0 && serial == *r.place(serial) }

func (l *lane) read(due time.Duration, slot int64) {
	l.send(due, slot, l.ledger.open(slot), command.Command{Op: command.StockGet})
}

// add takes over one user of a, as reserve does.
func (l *lane) add(due time.Duration, a *account, delta int64) {
	l.ledger.write(a)
	a.possible.change(delta, 1)
	l.send(due, a.slot, a, command.Command{Op: command.StockAdd, ID: l.idText(l.newID()), N: delta})
}

func (l *lane) reserve(due time.Duration, a *account, id, quantity int64, ttl time.Duration) *hold {
	h := l.openHold(a, id, quantity, ttl)
	l.send(due, a.slot, a, l.reserveOf(h)).hold = h
	return h
}

func wholeMillis(ttl time.Duration) time.Duration {
	return max(time.Millisecond, ttl.Truncate(time.Millisecond))
}

// openHold tells the ledger of a hold that is about to be asked for.
func (l *lane) openHold(a *account, id, quantity int64, ttl time.Duration) *hold {
	l.ledger.write(a)
	index, h := l.holds.take()
	ttl = wholeMillis(ttl)
	*h = hold{holdRef: holdRef{index, h.generation}, account: a.index, id: id, quantity: quantity, ttl: ttl, earliest: l.now + ttl}
	l.holdsOpened++
	h.serial = l.holdsOpened
	a.users++
	a.possible.reserved += quantity
	l.aging.add(h.earliest, h.holdRef)
	return h
}

func (l *lane) reserveOf(h *hold) command.Command {
	return command.Command{Op: command.Reserve, ID: l.idText(h.id), N: h.quantity, M: h.ttl.Milliseconds()}
}

// noticedShare of the shoppers who come to a shelf that runs low have it restocked. The others may find it empty.
const noticedShare = 0.5

// restock keeps popular keys in stock, while letting some shoppers find a shelf empty. It
// sends an add, in place of the reserve that was meant, to half of the keys that are low.
func (l *lane) restock(due time.Duration, a *account, quantity int64, anyway float64) bool {
	const wellStocked = 1000
	chance := l.rng.Float64()
	wanted := a.runsLow(quantity) && chance < noticedShare || a.onShelf() < wellStocked && chance < anyway
	if wanted {
		l.replenish(due, a)
	}
	return wanted
}

// replenish sends a delivery that is in proportion to the demand. It takes over one user of a.
func (l *lane) replenish(due time.Duration, a *account) {
	l.add(due, a, 20+l.rng.Int64N(80)+a.inDemand()/2)
}

// end commits or releases an idle hold.
func (l *lane) end(due time.Duration, h *hold, ending command.Op) {
	if ending == command.Commit {
		l.allowSold(h)
	} else {
		l.allowFreed(h)
		l.released.add(h.serial)
	}
	l.sendFor(due, h, command.Command{Op: ending, ID: l.idText(h.id)})
}

// extend gives an idle hold its ttl anew, or repeats its reserve for a store that cannot.
func (l *lane) extend(due time.Duration, h *hold) {
	if l.cfg.NoExtend && h.mayBeFreed { // a reserve whose id may be forgotten must not be repeated
		l.end(due, h, command.Release)
		return
	}
	if !l.cfg.NoExtend {
		l.sendFor(due, h, command.Command{Op: command.Extend, ID: l.idText(h.id), M: h.ttl.Milliseconds()})
		return
	}
	c := l.reserveOf(h)
	o := l.send(due, l.accountOf(h).slot, nil, c)
	o.want.command, o.want.n, o.hold, h.idle = c, h.available, h, false
}

func (l *lane) sendFor(due time.Duration, h *hold, c command.Command) {
	a := l.accountOf(h)
	a.users++
	l.send(due, a.slot, a, c).hold, h.idle = h, false
}

// repeat sends a recent write again, if it finds one.
func (l *lane) repeat(due time.Duration) bool {
	first := l.recent[l.rng.IntN(len(l.recent))]
	if first.command.Op == 0 || l.now-first.sent > min(maxRepeatAge, l.retryWindow()/2) {
		return false
	}
	o := l.send(due, first.slot, nil, first.command)
	o.call.Key = cmp.Or(first.cart, o.call.Key)
	first.ended = l.freed.has(first.holdSerial)
	o.want, o.sent = first, first.sent // the id's age decides how long it may be retried
	l.totals.Repeats++
	return true
}

// age allows for the expiry of a hold whose ttl has passed.
func (l *lane) age(ref holdRef) {
	switch h := l.find(ref); {
	case h == nil:
	case h.earliest > l.now+holdGrain: // it was extended
		l.aging.add(h.earliest, ref)
	default:
		l.allowFreed(h)
	}
}

func (l *lane) allowEnded(h *hold) {
	if !h.mayBeEnded {
		h.mayBeEnded = true
		l.accountOf(h).possible.ended += h.quantity
	}
}

func (l *lane) allowSold(h *hold) {
	l.allowEnded(h)
	l.accountOf(h).possible.sold += h.quantity
}

func (l *lane) allowFreed(h *hold) {
	l.allowEnded(h)
	if !h.mayBeFreed {
		h.mayBeFreed = true
		l.accountOf(h).possible.freed += h.quantity
	}
}

// lapse closes an idle hold that should have expired, without asking whether it has.
func (l *lane) lapse(h *hold) {
	l.totals.Expired++
	l.accountOf(h).sure.stray += h.quantity
	l.close(h, flows{freed: h.quantity})
}

// close takes back what the hold was allowed to do, and records what it did.
// Its fields can be read until the next reserve.
func (l *lane) close(h *hold, did flows) {
	a := l.accountOf(h)
	a.endHold(h.quantity, h.mayBeEnded, h.mayBeFreed, did)
	l.shoppers.gone(h)
	h.idle = false
	h.generation++
	l.holds.free(h.index)
	l.ledger.leave(a)
}
