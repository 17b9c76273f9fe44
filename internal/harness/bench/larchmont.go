package bench

import (
	"math"
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/sys/prefetch"
)

// The habits of Larchmont's shoppers. Config.TimeScale shortens the times.
const (
	maxLines = 6
	cartTTL  = 15 * time.Minute
	// Thinking is spread evenly on a logarithmic scale, so the median is two minutes.
	minThink, maxThink = 30 * time.Second, 8 * time.Minute

	cartsCommitted, cartsReleased, cartsAbandoned = 0.7, 0.1, 0.2

	// otherShare of the writes are not for carts. Deliveries, tills and robots have a third each.
	otherShare               = 0.25
	minDelivery, maxDelivery = 16, 48

	// lineShare of the writes begin a cart's line. With the endings of those that are granted, that leaves otherShare.
	lineShare  = (1 - otherShare - repeatShare) / (1 + grantShare*(2*cartsCommitted+cartsReleased))
	grantShare = 0.97

	// One in so many abandoned or standing holds is read just before its ttl ends, and committed after the grace.
	probeAbandoned, probeStanding = 16, 256
	probeLead                     = 100 * time.Millisecond
)

// larchmontShoppers fill carts, think for minutes, and check out.
//
// Each moment that falls due is one command, so the rate is exact. A cart or a
// delivery is several errands, which take the lane's next writes, one after another.
type larchmontShoppers struct {
	*lane
	aisle aisle
	grace time.Duration
	drawn [2 * lookAhead]int64 // a ring of the next popular keys
	draws uint

	carts     slab[cart]
	errands   fifo[errand]
	credit    float64          // lines that may be begun, so that carts arrive at a steady rate from the start
	checkouts calendar[uint32] // of carts, in trading time
	// trading is the time that trials have lasted. Shoppers think only then, so that none pile up between trials.
	trading, elapsed time.Duration

	lastLooks  calendar[holdRef] // at holds that are about to expire
	expiries   calendar[expiry]
	lookQueue  fifo[holdRef]
	probeQueue fifo[holdRef]

	live      [standing + 1]int // holds of each kind, including those that are being reserved
	filledIDs int
}

// cart is up to maxLines holds in one store, under one name.
type cart struct {
	id      int64
	holds   [maxLines]holdRef
	kept    int        // how many of those were granted, or at the checkout extended
	waiting int        // lines whose reserve or extension is not yet answered
	paying  bool       // it is at the checkout
	ending  command.Op // zero if it is abandoned
	ttl     time.Duration
	think   time.Duration
}

// errand is a write that waits for its turn.
type errand struct {
	op   command.Op
	slot int64   // of a Reserve or a StockAdd
	cart uint32  // of a Reserve, or of a command on a wholeCart
	hold holdRef // of the others
}

// expiry is when a hold or a wholeCart must be gone.
type expiry struct {
	hold   holdRef
	cart   uint32
	ofCart bool
	probe  bool
}

func newLarchmontShoppers(l *lane, aisle aisle) *larchmontShoppers {
	s := &larchmontShoppers{lane: l, aisle: aisle, grace: expiryGrace}
	s.leave()
	for range s.drawn {
		s.popularKey() // which is not yet a drawn one
	}
	return s
}

func (s *larchmontShoppers) leave() {
	*s = larchmontShoppers{
		lane: s.lane, aisle: s.aisle, grace: s.grace, live: s.live, drawn: s.drawn,
		checkouts: newCalendar[uint32](time.Millisecond, 0, s.records),
		lastLooks: newCalendar[holdRef](holdGrain, clock(), s.records),
		expiries:  newCalendar[expiry](holdGrain, clock(), s.records),
	}
	s.carts.reserve = s.records
}

// popularKey picks a store by its size, and a product by its popularity.
// It draws keys well before they are used, so that the ledger's memory for them has come by then.
func (s *larchmontShoppers) popularKey() (slot int64) {
	s.draws++
	oldest := &s.drawn[s.draws%uint(len(s.drawn))]
	slot, *oldest = *oldest, s.aisle.popular(s.rng, s.aisle.store(s.rng))
	s.ledger.rows.prefetch(*oldest)
	s.ledger.prefetchDetails(s.drawn[(s.draws+lookAhead)%uint(len(s.drawn))])
	return slot
}

func (s *larchmontShoppers) share() float64 { return s.aisle.share }

func (s *larchmontShoppers) scaled(d time.Duration) time.Duration {
	return time.Duration(float64(d) / s.cfg.TimeScale)
}

func (s *larchmontShoppers) next(due, elapsed time.Duration) {
	s.trading, s.elapsed = s.trading+max(0, elapsed-s.elapsed), elapsed
	s.watchExpiries()
	if s.rng.Float64() < readShare {
		if !s.takeLastLook(due) {
			s.read(due, s.popularKey())
		}
		return
	}
	const maxCredit = 1000
	s.credit = min(s.credit+lineShare, maxCredit)
	if s.rng.Float64() < repeatShare && s.repeat(due) || s.probe(due) {
		return
	}
	s.checkouts.drain(s.trading, s.checkOut)
	for !s.runErrand(due) {
		if s.credit <= 0 {
			s.otherWrite(due)
			return
		}
		think := float64(minThink) * math.Pow(float64(maxThink/minThink), s.rng.Float64())
		s.credit -= float64(s.beginCart(s.pickEnding(1), s.scaled(cartTTL), s.scaled(time.Duration(think))))
	}
}

// pickEnding draws among the first outOf of committed, released and abandoned carts. Zero stands for the last.
func (s *larchmontShoppers) pickEnding(outOf float64) command.Op {
	switch chance := s.rng.Float64() * outOf; {
	case chance < cartsCommitted:
		return command.Commit
	case chance < cartsCommitted+cartsReleased:
		return command.Release
	}
	return 0
}

// beginCart queues a new cart's reserves, and returns their number.
func (s *larchmontShoppers) beginCart(ending command.Op, ttl, think time.Duration) int {
	if s.cfg.Carts {
		s.beginWholeCart(ending, ttl, think)
		return 1
	}
	index, c := s.carts.take()
	*c = cart{id: s.newID(), waiting: 1 + s.rng.IntN(maxLines), ending: ending, ttl: ttl, think: think}
	store := s.aisle.store(s.rng)
	for lines := make([]int64, 0, maxLines); len(lines) < c.waiting; {
		if slot := s.aisle.popular(s.rng, store); !slices.Contains(lines, slot) {
			lines = append(lines, slot)
			s.ledger.rows.prefetch(slot)
			s.errands.push(errand{op: command.Reserve, slot: slot, cart: index})
		}
	}
	return c.waiting
}

// runErrand sends one, if there is any.
func (s *larchmontShoppers) runErrand(due time.Duration) bool {
	if s.errands.len() == 0 {
		return false
	}
	e := s.errands.pop()
	if s.errands.len() > 0 && s.errands.front().op.OnHold() {
		prefetch.Write(s.accountOf(s.holds.at(s.errands.front().hold.index)))
	}
	switch e.op {
	case command.Reserve:
		s.reserveLine(due, e)
	case command.StockAdd:
		s.add(due, s.ledger.open(e.slot), 6+s.rng.Int64N(43))
	case command.Extend:
		s.extend(due, s.find(e.hold))
	case command.Commit, command.Release:
		s.end(due, s.find(e.hold), e.op)
	default:
		s.runCartErrand(due, e)
	}
	return true
}

func (s *larchmontShoppers) reserveLine(due time.Duration, e errand) {
	c, a, quantity := s.carts.at(e.cart), s.ledger.open(e.slot), 1+s.rng.Int64N(maxQuantity)
	if s.restock(due, a, quantity, 0) {
		s.lineAnswered(e.cart)
		return
	}
	h := s.reserve(due, a, c.id, quantity, c.ttl)
	if c.ending == 0 {
		h.kind = abandoned
		s.lineAnswered(e.cart) // nobody waits for it
	} else {
		h.cart, h.awaited = e.cart, true
	}
	s.live[h.kind]++
}

// otherWrite is a sale at a till, a robot's correction, or the first row of a delivery.
func (s *larchmontShoppers) otherWrite(due time.Duration) {
	const meanDelivery = (minDelivery + maxDelivery) / 2
	store, quantity := s.aisle.store(s.rng), 1+s.rng.Int64N(maxQuantity)
	switch chance := s.rng.IntN(2*meanDelivery + 1); {
	case chance < meanDelivery:
		s.add(due, s.ledger.open(s.popularKey()), -quantity)
	case chance < 2*meanDelivery:
		slot := s.aisle.shelf(s.rng, store) + s.rng.Int64N(shelfProducts)
		s.add(due, s.ledger.open(slot), quantity*int64(1-chance%2*2))
	default:
		rows := minDelivery + s.rng.Int64N(maxDelivery-minDelivery+1)
		first := s.aisle.shelf(s.rng, store) + s.rng.Int64N(shelfProducts-rows+1)
		for i := range rows {
			s.ledger.rows.prefetch(first + i)
			s.errands.push(errand{op: command.StockAdd, slot: first + i})
		}
		s.runErrand(due)
	}
}

func (s *larchmontShoppers) granted(h *hold) {
	if h.kind == shopped {
		s.keep(h)
	} else {
		s.abandon(h)
	}
}

func (s *larchmontShoppers) extended(h *hold) { s.keep(h) }

func (s *larchmontShoppers) keep(h *hold) {
	c := s.carts.at(h.cart)
	c.holds[c.kept], h.awaited = h.holdRef, false
	c.kept++
	s.lineAnswered(h.cart)
}

// gone leaves a line that was refused out of its cart. One that is lost at the checkout spoils the sale.
func (s *larchmontShoppers) gone(h *hold) {
	s.live[h.kind]--
	if !h.awaited {
		return
	}
	if c := s.carts.at(h.cart); c.paying {
		c.ending = command.Release
	}
	s.lineAnswered(h.cart)
}

func (s *larchmontShoppers) lineAnswered(index uint32) {
	c := s.carts.at(index)
	c.waiting--
	switch {
	case c.waiting > 0:
	case c.paying || c.kept == 0:
		s.endCart(index)
	default:
		s.checkouts.add(s.trading+c.think, index)
	}
}

// checkOut extends every line of a cart that is to be sold. The commits follow the last answer.
func (s *larchmontShoppers) checkOut(index uint32) {
	if s.cfg.Carts {
		s.checkOutWholeCart(index)
		return
	}
	c := s.carts.at(index)
	if c.ending != command.Commit {
		s.endCart(index)
		return
	}
	for _, ref := range c.holds[:c.kept] {
		s.find(ref).awaited = true
		s.errands.push(errand{op: command.Extend, hold: ref})
	}
	c.paying, c.waiting, c.kept = true, c.kept, 0
}

func (s *larchmontShoppers) endCart(index uint32) {
	c := s.carts.at(index)
	for _, ref := range c.holds[:c.kept] {
		prefetch.Write(s.holds.at(ref.index))
		s.errands.push(errand{op: c.ending, hold: ref})
	}
	s.carts.free(index)
}

// abandon leaves a hold to expire. Every answer about its key shows whether it did so
// on time, but most keys are seldom asked about, so a sample of holds is probed.
func (s *larchmontShoppers) abandon(h *hold) {
	oneIn := probeAbandoned
	if h.kind == standing {
		oneIn = probeStanding
	}
	probe := s.rng.IntN(oneIn) == 0 || h.kind == standing && h.ttl < s.cfg.StandingTTL.Truncate(time.Millisecond)
	if probe {
		s.lastLooks.add(max(s.now, h.earliest-probeLead), h.holdRef)
	}
	s.expiries.add(s.now+h.ttl+s.grace+holdGrain, expiry{hold: h.holdRef, probe: probe})
}

func (s *larchmontShoppers) watchExpiries() {
	s.lastLooks.drain(s.now, s.lookQueue.push)
	s.expiries.drain(s.now, func(e expiry) {
		if e.ofCart {
			s.expireCart(e)
		} else if h := s.find(e.hold); e.probe {
			s.probeQueue.push(e.hold)
		} else if h != nil && h.idle {
			s.lapse(h)
		}
	})
}

// takeLastLook reads a key whose hold is about to expire, and must still be counted.
func (s *larchmontShoppers) takeLastLook(due time.Duration) bool {
	for s.lookQueue.len() > 0 {
		if h := s.find(s.lookQueue.pop()); h != nil && !h.mayBeEnded {
			s.totals.ProbedBefore++
			s.read(due, s.accountOf(h).slot)
			return true
		}
	}
	return false
}

// probe commits a hold that must have expired.
func (s *larchmontShoppers) probe(due time.Duration) bool {
	for s.probeQueue.len() > 0 {
		if h := s.find(s.probeQueue.pop()); h != nil && h.idle {
			s.end(due, h, command.Commit)
			return true
		}
	}
	return false
}
