package bench

import (
	"math"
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
	meanDelivery             = (minDelivery + maxDelivery) / 2
	rowsPerOtherWrite        = 3.0 * meanDelivery / (2*meanDelivery + 1)

	// cartShare of the writes begin a cart. With the carts' endings, that leaves otherShare.
	cartShare = (1 - otherShare) / (1 + 2*cartsCommitted + cartsReleased)
	// CommandsPerCart is 13.3: a cart's 2.5 writes, the other writes, and three reads for each write.
	CommandsPerCart = 1 / (cartShare * (1 - readShare))

	// Under Config.SingleHolds, lineShare of the writes reserve a line.
	// With the endings of those that are granted, that leaves otherShare.
	lineShare  = (1 - otherShare - repeatShare) / (1 + grantShare*(2*cartsCommitted+cartsReleased))
	grantShare = 0.97

	// One in so many abandoned or standing holds is read just before its ttl ends, and committed after the grace.
	probeAbandoned, probeStanding = 16, 256
	probeLead                     = 100 * time.Millisecond
)

// larchmontShoppers fill carts, think for minutes, and check out.
//
// Each moment that falls due is one command, so the rate is exact. A checkout or a delivery is several errands, which
// take the lane's next writes, one after another. Only the second try of a cart that was refused comes on top.
type larchmontShoppers struct {
	*lane
	aisle aisle
	grace time.Duration
	drawn [2 * lookAhead]int64 // a ring of the next popular keys
	draws uint

	errands fifo[errand]
	credit  float64 // reserves that may be begun, so that carts arrive at a steady rate from the start
	// trading is the time that trials have lasted. Shoppers think only then, so that none pile up between trials.
	trading, elapsed time.Duration

	lookQueue fifo[int64] // the keys of holds and carts that are about to expire

	openCarts                 cartCounts        // including those that are being reserved
	cartCheckouts             calendar[cartRef] // in trading time
	cartLooks                 calendar[cartRef] // at carts that are about to expire
	cartExpiries              calendar[cartExpiry]
	lowShelves                fifo[int64]
	basketStores, basketSlots []int64 // fillBasket's

	// These are for single holds.
	live       [standing + 1]int // of each kind, including those that are being reserved
	baskets    slab[basket]
	checkouts  calendar[uint32]  // of baskets, in trading time
	lastLooks  calendar[holdRef] // at holds that are about to expire
	expiries   calendar[expiry]
	probeQueue fifo[holdRef]
}

// errand is a write that waits for its turn.
type errand struct {
	op     command.Op
	slot   int64   // of a Reserve or a StockAdd
	basket uint32  // of a Reserve
	cart   cartRef // of a command on a cart
	hold   holdRef // of the others
}

// expiry is when a hold must be gone.
type expiry struct {
	hold  holdRef
	probe bool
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
		lane: s.lane, aisle: s.aisle, grace: s.grace, live: s.live, openCarts: s.openCarts, drawn: s.drawn,
		cartCheckouts: newCalendar[cartRef](time.Millisecond, 0, s.records),
		cartLooks:     newCalendar[cartRef](holdGrain, clock(), s.records),
		cartExpiries:  newCalendar[cartExpiry](holdGrain, clock(), s.records),
		checkouts:     newCalendar[uint32](time.Millisecond, 0, s.records),
		lastLooks:     newCalendar[holdRef](holdGrain, clock(), s.records),
		expiries:      newCalendar[expiry](holdGrain, clock(), s.records),
	}
	s.baskets.reserve = s.records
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
		s.browse(due)
		return
	}
	const maxCredit = 1000
	share := cartShare
	if s.cfg.SingleHolds {
		share = lineShare
	}
	s.credit = min(s.credit+share, maxCredit)
	if s.rng.Float64() < repeatShare && s.repeat(due) || s.probe(due) {
		return
	}
	s.checkouts.drain(s.trading, s.checkOut)
	s.cartCheckouts.drain(s.trading, s.checkOutCart)
	switch {
	case s.runErrand(due):
	case s.credit > 0:
		s.welcomeCustomer(due)
	case s.rng.Float64() < mostRestocks && s.restockLowShelf(due):
	default:
		s.otherWrite(due)
	}
}

// mostRestocks is the share of the other writes that low shelves can take. Only long baskets ask for so many.
const mostRestocks = 0.5

// browse sends a read. Each customer of a sale also looks at its product once.
func (s *larchmontShoppers) browse(due time.Duration) {
	const readsPerCart = CommandsPerCart * readShare
	if s.takeLastLook(due) {
		return
	}
	if s.saleProduct != nil && s.rng.Float64()*readsPerCart < s.aisle.sale.share {
		s.readSaleProduct(due)
	} else {
		s.read(due, s.popularKey())
	}
}

// welcomeCustomer sends a new cart's reserve, or that of a basket's first line.
func (s *larchmontShoppers) welcomeCustomer(due time.Duration) {
	ttl := s.scaled(cartTTL)
	think := s.scaled(time.Duration(float64(minThink) * math.Pow(float64(maxThink/minThink), s.rng.Float64())))
	if s.cfg.SingleHolds {
		s.credit -= float64(s.beginBasket(s.pickEnding(1), ttl, think))
		s.runErrand(due)
		return
	}
	kind := shopped
	if s.rng.Float64() < cartsAbandoned {
		kind = abandoned
	}
	s.credit--
	s.beginCart(due, s.aisle.store(s.rng), kind, ttl, think)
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
		c := s.findCart(e.cart)
		if c == nil || !c.idle { // it has been released to suit a lower rate
			return s.runErrand(due)
		}
		s.continueCart(due, c, e.op)
	}
	return true
}

// otherWrite is a sale at a till, a robot's correction, or the first row of a delivery.
func (s *larchmontShoppers) otherWrite(due time.Duration) {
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

func (s *larchmontShoppers) watchExpiries() {
	s.cartLooks.drain(s.now, s.lookAtCart)
	s.cartExpiries.drain(s.now, s.expireCart)
	s.lastLooks.drain(s.now, func(ref holdRef) {
		if h := s.find(ref); h != nil && !h.mayBeEnded {
			s.lookQueue.push(s.accountOf(h).slot)
		}
	})
	s.expiries.drain(s.now, func(e expiry) {
		if h := s.find(e.hold); e.probe {
			s.probeQueue.push(e.hold)
		} else if h != nil && h.idle {
			s.lapse(h)
		}
	})
}

// takeLastLook reads a key whose hold is about to expire, and must still be counted.
func (s *larchmontShoppers) takeLastLook(due time.Duration) bool {
	if s.lookQueue.len() == 0 {
		return false
	}
	s.totals.ProbedBefore++
	s.read(due, s.lookQueue.pop())
	return true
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
