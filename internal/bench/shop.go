package bench

import (
	"time"

	"github.com/larchkv/larch/internal/command"
)

const (
	repeatShare  = 0.01 // of writes: sent again on purpose, after their answer
	restockShare = 0.05 // of new writes to a key that is not well stocked already
	releaseShare = 0.2  // of the holds that are ended rather than abandoned
	maxQuantity  = 3
	wellStocked  = 1000

	// maxRepeatAge keeps repeats well inside any id window.
	maxRepeatAge = 2 * time.Second
)

// shop is the part of a lane that decides what to send.
type shop struct {
	habits habits
	picker picker
	ledger ledger

	aging     fifo[*hold] // in order of earliest expiry, from sending until they end or may expire
	checkouts fifo[*hold] // granted, and to be committed or released
	abandoned fifo[*hold] // granted, and left to expire
	recent    [64]answer  // a sample of answered writes, to be repeated
}

// hold is one reserve. It is a user of its account until its ending is known.
type hold struct {
	account  *account
	id       string
	quantity int64
	earliest time.Duration // it must not expire before this
	next     time.Duration // when the shopper returns to it

	mayBeEnded, mayBeFreed bool // it is counted in these possible flows
	abandoned, over        bool
}

// answer is a write and what it must be told if it is sent again.
type answer struct {
	slot    int64
	sent    time.Duration
	command command.Command
	code    command.Code
	n       int64
}

// next sends the command that is due, elapsed after the start of a trial.
func (l *lane) next(due, elapsed time.Duration) {
	switch {
	case l.rng.Float64() < l.habits.reads:
		l.read(due, l.picker.pick(l.rng, elapsed))
	case l.rng.Float64() < repeatShare && l.repeat(due):
	case l.abandoned.len() > 0 && l.abandoned.front().next <= l.now:
		l.end(due, l.abandoned.pop(), command.Commit) // too late, which shows that it expired
	case l.checkouts.len() > l.habits.liveHolds && l.checkouts.front().next <= l.now:
		ending := command.Commit
		if l.rng.Float64() < releaseShare {
			ending = command.Release
		}
		l.end(due, l.checkouts.pop(), ending)
	default:
		l.reserveOrRestock(due, l.picker.pick(l.rng, elapsed))
	}
}

func (l *lane) read(due time.Duration, slot int64) {
	l.send(due, slot, l.ledger.open(slot), command.Command{Op: command.StockGet})
}

// reserveOrRestock keeps popular keys in stock, while letting some shoppers find a shelf empty.
func (l *lane) reserveOrRestock(due time.Duration, slot int64) {
	a := l.ledger.open(slot)
	a.dirty = true
	quantity := 1 + l.rng.Int64N(maxQuantity)
	held := a.possible.reserved - a.sure.ended
	shelf := a.base.hi + a.possible.added - a.possible.reserved + a.sure.freed
	chance := l.rng.Float64()
	if shelf < quantity+held/2 && chance < 0.5 || shelf < wellStocked && chance < restockShare {
		delta := 20 + l.rng.Int64N(80) + held/2
		a.possible.added += delta
		l.send(due, slot, a, command.Command{Op: command.StockAdd, ID: l.newID(), N: delta})
		return
	}
	h := &hold{account: a, id: l.newID(), quantity: quantity, earliest: l.now + l.habits.ttl}
	a.users++
	a.possible.reserved += quantity
	l.aging.push(h)
	c := command.Command{Op: command.Reserve, ID: h.id, N: quantity, M: l.habits.ttl.Milliseconds()}
	l.send(due, slot, a, c).hold = h
}

// granted decides what will become of a hold.
func (l *lane) granted(h *hold) {
	if h.abandoned = l.rng.Float64() < l.habits.abandon; h.abandoned {
		h.next = l.now + l.habits.ttl + l.habits.grace
		l.abandoned.push(h)
	} else {
		h.next = l.now + l.habits.think
		l.checkouts.push(h)
	}
}

func (l *lane) end(due time.Duration, h *hold, ending command.Op) {
	a := h.account
	if ending == command.Commit {
		a.possible.sold += h.quantity
		h.allowEnded()
	} else {
		h.allowFreed()
	}
	a.users++
	l.send(due, a.slot, a, command.Command{Op: ending, ID: h.id}).hold = h
}

// releaseOne releases a hold, if any is left.
func (l *lane) releaseOne() bool {
	for _, holds := range []*fifo[*hold]{&l.checkouts, &l.abandoned} {
		if holds.len() > 0 {
			l.end(l.now, holds.pop(), command.Release)
			return true
		}
	}
	return false
}

// fillHolds reserves until the profile's number of live holds is reached.
func (l *lane) fillHolds() bool {
	if l.picker.share == 0 || l.habits.liveHolds == 0 || l.checkouts.len()+l.inFlight >= l.habits.liveHolds {
		return false
	}
	l.reserveOrRestock(l.now, l.picker.pick(l.rng, 0))
	return true
}

// repeat sends a recent write again, if it finds one.
func (l *lane) repeat(due time.Duration) bool {
	first := l.recent[l.rng.IntN(len(l.recent))]
	if first.command.Op == 0 || l.now-first.sent > min(maxRepeatAge, l.patience()/2) {
		return false
	}
	o := l.send(due, first.slot, nil, first.command)
	o.want, o.sent = first, first.sent // the id's age decides how long it may be retried
	l.totals.Repeats++
	return true
}

// ageHolds allows for the expiry of every hold whose ttl has passed.
func (l *lane) ageHolds() {
	for l.aging.len() > 0 && (l.aging.front().over || l.aging.front().earliest <= l.now) {
		if h := l.aging.pop(); !h.over {
			h.allowFreed()
		}
	}
}

func (h *hold) allowEnded() {
	if !h.mayBeEnded {
		h.mayBeEnded = true
		h.account.possible.ended += h.quantity
	}
}

func (h *hold) allowFreed() {
	h.allowEnded()
	if !h.mayBeFreed {
		h.mayBeFreed = true
		h.account.possible.freed += h.quantity
	}
}

// close takes back what the hold was allowed to do, and books what it did.
func (l *lane) close(h *hold, did flows) {
	a := h.account
	if h.mayBeEnded {
		a.possible.ended -= h.quantity
	}
	if h.mayBeFreed {
		a.possible.freed -= h.quantity
	}
	for _, f := range []*flows{&a.sure, &a.possible} {
		f.sold, f.freed, f.ended = f.sold+did.sold, f.freed+did.freed, f.ended+did.sold+did.freed
	}
	h.over = true
	l.ledger.leave(a)
}
