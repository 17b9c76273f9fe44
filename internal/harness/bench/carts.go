package bench

import (
	"context"
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/wire"
)

// This file is what the shop's customers do with carts: one command reserves, extends or ends a whole one.

// cartCounts is how many carts are open, of each kind: in the ordinary stores, and in the one that is on sale.
type cartCounts [groups][standing + 1]int

// wish is what one line asks for.
type wish struct{ slot, quantity int64 }

// beginCart sends the reserve of a new cart, which is named for a store.
func (s *larchmontShoppers) beginCart(due time.Duration, store int64, kind holdKind, ttl, think time.Duration) {
	index, c := s.carts.take()
	*c = cart{
		cartRef: cartRef{index, c.generation}, id: s.newID(), store: int32(store), kind: kind,
		ttl: wholeMillis(ttl), think: think, earliest: s.now + wholeMillis(ttl),
	}
	if kind == shopped {
		c.ending = command.CartCommit
		if s.pickEnding(1-cartsAbandoned) == command.Release {
			c.ending = command.CartRelease
		}
	}
	s.openCarts[s.groupOf(store)][kind]++
	s.totals.Carts++
	s.fillBasket(c)
	s.reserveCart(due, c)
}

// fillBasket gives a new cart its lines, which take turns among its stores. If a shelf is running low, it may be noted
// for restocking, and the customer then takes another product.
func (s *larchmontShoppers) fillBasket(c *cart) {
	stores := append(s.basketStores[:0], int64(c.store))
	for len(stores) < s.cfg.CartStores {
		if other := s.aisle.store(s.rng); !slices.Contains(stores, other) {
			stores = append(stores, other)
		}
	}
	lines := s.cfg.CartLines
	if lines == 0 {
		lines = max(1+s.rng.IntN(maxLines), len(stores))
	}
	if c.hasSaleProduct = s.groupOf(stores[0]) == onSale; c.hasSaleProduct {
		lines--
	}
	slots := s.basketSlots[:0]
	for i := range lines { // all are drawn before any is used, so that their cache misses overlap
		slots = append(slots, s.aisle.popular(s.rng, stores[i%len(stores)]))
		s.ledger.rows.prefetch(slots[i])
	}
	for i := 0; i < lines; {
		if !slices.Contains(slots[:i], slots[i]) && s.takeFromShelf(c, slots[i]) {
			i++
		} else {
			slots[i] = s.aisle.popular(s.rng, stores[i%len(stores)])
		}
	}
	s.basketStores, s.basketSlots = stores, slots
}

// maxLowShelves bounds the shelves that wait to be restocked. Any others are noted again by a later customer.
const maxLowShelves = 256

// takeFromShelf adds a line to a cart, unless its shelf is noted for restocking, and reports whether it did.
func (s *larchmontShoppers) takeFromShelf(c *cart, slot int64) bool {
	a, quantity := s.ledger.open(slot), 1+s.rng.Int64N(maxQuantity)
	if !a.runsLow(quantity) || s.rng.Float64() >= noticedShare {
		s.addLine(c, a, quantity)
		return true
	}
	if s.lowShelves.len() < maxLowShelves {
		s.lowShelves.push(slot)
	}
	s.ledger.leave(a)
	return false
}

// restockLowShelf sends a delivery to a shelf that customers have found low, and reports whether there was one.
func (s *larchmontShoppers) restockLowShelf(due time.Duration) bool {
	for s.lowShelves.len() > 0 {
		a := s.ledger.open(s.lowShelves.pop())
		if a.runsLow(maxQuantity) {
			s.replenish(due, a)
			return true
		}
		s.ledger.leave(a)
	}
	return false
}

// reserveCart asks for a cart's lines, under its next version.
func (s *larchmontShoppers) reserveCart(due time.Duration, c *cart) {
	c.version++
	o := s.sendForCart(due, c, command.Command{Op: command.CartReserve, N: int64(c.version), M: c.ttl.Milliseconds()})
	encoded := s.text.next()
	s.eachLine(c, func(a *account, quantity int64) {
		o.linesBefore = append(o.linesBefore, a.sure)
		a.possible.reserved += quantity
		s.keyText = s.appendKey(s.keyText[:0], a.slot)
		encoded = command.AppendLines(encoded, command.Line{Key: wire.View(s.keyText), Quantity: quantity})
	})
	o.command[0].Value = s.text.keep(encoded)
	s.watchExpiry(c)
}

// continueCart extends, commits or releases an idle cart.
func (s *larchmontShoppers) continueCart(due time.Duration, c *cart, op command.Op) {
	cmd := command.Command{Op: op}
	switch op {
	case command.CartExtend:
		c.ttl = wholeMillis(s.scaled(cartTTL)) // a fill gave it less
		cmd.M = c.ttl.Milliseconds()
	case command.CartCommit:
		cmd.N = int64(c.version)
		s.allowCartSold(c)
	case command.CartRelease:
		s.allowCartFreed(c)
	}
	s.sendForCart(due, c, cmd)
}

func (s *larchmontShoppers) sendForCart(due time.Duration, c *cart, cmd command.Command) *op {
	o := s.sendTo(due, s.cartName(int64(c.store), c.id), int64(c.store), cmd)
	o.cart, c.idle = c, false
	return o
}

// cartName is a store's prefix, "cart/" and a random id.
func (l *lane) cartName(store, id int64) string {
	prefix := append(l.cfg.Catalogue.appendStorePrefix(l.text.next(), store), "cart/"...)
	return l.text.keep(l.appendRandomID(prefix, id))
}

// checkCart holds the answer to a cart's command against the ledger, and plans the cart's next step.
func (s *larchmontShoppers) checkCart(o *op, res *command.Result) {
	c, op := o.cart, o.command[0].Op
	c.idle = true
	switch {
	case op == command.CartReserve:
		s.checkCartReserve(o, res)
	case op == command.CartRelease:
		s.totals.Releases++
		s.expectOK(o, res)
		s.closeCart(c, linesFreed)
	case res.Code != command.OK:
		s.checkExpiredAfter(o, res, c.earliest)
		s.closeCart(c, linesFreed)
	case op == command.CartCommit:
		s.sellCart(o)
	default:
		s.totals.Extends++
		s.postponeExpiry(c, o.sent+c.ttl)
		s.errands.push(errand{op: command.CartCommit, cart: c.cartRef})
	}
}

func (s *larchmontShoppers) checkCartReserve(o *op, res *command.Result) {
	c := o.cart
	s.totals.Reserves++
	s.tally.reserved(o, res)
	if res.Code == command.Insufficient {
		s.checkShortages(o, res)
		return
	}
	if res.Code != command.OK {
		s.checkExpiredAfter(o, res, c.earliest)
		s.closeCart(c, linesFreed)
		return
	}
	line := 0
	s.eachLine(c, func(a *account, quantity int64) {
		if most := a.base.hi + a.available(&o.linesBefore[line]).hi; most < quantity {
			s.complain(o, "was granted %d of %s, which had at most %d", quantity, s.key(a.slot), most)
		}
		a.sure.reserved += quantity
		line++
	})
	c.granted = true
	s.postponeExpiry(c, o.sent+c.ttl)
	s.planEnding(c)
}

// planEnding sets the time of a checkout, or has the expiry watched. Most keys are seldom asked about, so a sample of
// the carts that are left to expire is probed.
func (s *larchmontShoppers) planEnding(c *cart) {
	switch {
	case c.kind == shopped && c.think == 0: // it is made only for its name
		s.errands.push(errand{op: c.ending, cart: c.cartRef})
	case c.kind == shopped:
		s.cartCheckouts.add(s.trading+c.think, c.cartRef)
	default:
		probe := s.rng.IntN(probeAbandoned) == 0
		if probe {
			s.cartLooks.add(max(s.now, c.earliest-probeLead), c.cartRef)
		}
		s.cartExpiries.add(s.now+c.ttl+s.grace+holdGrain, cartExpiry{c.cartRef, probe})
	}
}

// cartExpiry is when a cart must be gone.
type cartExpiry struct {
	cart  cartRef
	probe bool
}

// checkShortages checks that each line which is named as short had as few as is said.
// The customer then tries again at once, without those lines.
func (s *larchmontShoppers) checkShortages(o *op, res *command.Result) {
	c, shortages := o.cart, res.Shortages(&o.command[0])
	s.totals.Refused++
	if len(shortages) == 0 {
		s.complain(o, "was refused, and no line was named as short")
		s.closeCart(c, linesFreed)
		return
	}
	var rest []wish
	line, keepsSaleProduct := 0, false
	s.eachLine(c, func(a *account, quantity int64) {
		line++
		switch isShort := len(shortages) > 0 && shortages[0].Line == line; {
		case isShort:
			s.checkShortage(o, a, quantity, shortages[0])
			shortages = shortages[1:]
		case line > int(c.lines):
			keepsSaleProduct = true
		default:
			rest = append(rest, wish{a.slot, quantity})
		}
	})
	if c.hasSaleProduct && !keepsSaleProduct {
		s.saleProduct.noteSoldOut(o.answered)
	}
	if len(rest) == 0 && !keepsSaleProduct {
		s.closeCart(c, linesFreed)
		return
	}
	s.closeLines(c, linesFreed)
	for _, w := range rest {
		s.addLine(c, s.ledger.open(w.slot), w.quantity)
	}
	c.hasSaleProduct = keepsSaleProduct
	s.reserveCart(o.answered, c)
}

func (s *larchmontShoppers) checkShortage(o *op, a *account, quantity int64, short command.Shortage) {
	seen := span{short.Available, short.Available}
	if short.Available >= quantity {
		s.complain(o, "was refused although %s has %d", short.Key, short.Available)
	} else if allowed, ok := a.admit(seen, a.available(&o.linesBefore[short.Line-1])); !ok {
		s.complain(o, "has %d of %s where the ledger allows %v", short.Available, short.Key, allowed)
	}
}

// sellCart records a commit that succeeded, and keeps it or the opposite ending to be repeated.
func (s *larchmontShoppers) sellCart(o *op) {
	c := o.cart
	s.totals.Commits++
	if c.kind != shopped {
		s.noteLateExpiry(o)
	}
	again := answer{cart: o.call.Key, slot: o.store * s.aisle.products, sent: o.sent, command: o.command[0]}
	if s.rng.IntN(2) == 0 {
		again.command, again.code = command.Command{Op: command.CartRelease}, command.Committed
	}
	s.recent[s.rng.IntN(len(s.recent))] = again
	s.closeCart(c, linesSold)
}

func (s *larchmontShoppers) closeCart(c *cart, did fate) {
	s.closeLines(c, did)
	s.openCarts[s.groupOf(int64(c.store))][c.kind]--
	c.idle = false
	c.generation++
	s.carts.free(c.index)
}

func (s *larchmontShoppers) checkOutCart(ref cartRef) {
	switch c := s.findCart(ref); {
	case c == nil:
	case c.ending == command.CartRelease:
		s.errands.push(errand{op: command.CartRelease, cart: ref})
	default:
		s.errands.push(errand{op: command.CartExtend, cart: ref})
	}
}

// lookAtCart has the first key of a cart read, just before the cart may expire.
func (s *larchmontShoppers) lookAtCart(ref cartRef) {
	if c := s.findCart(ref); c != nil && c.lines > 0 && !c.mayBeEnded {
		s.lookQueue.push(s.ledger.accounts.at(s.cartLines.at(c.firstLine).account).slot)
	}
}

// expireCart takes an abandoned cart that must be gone by now. To probe it is to commit it.
func (s *larchmontShoppers) expireCart(e cartExpiry) {
	switch c := s.findCart(e.cart); {
	case c == nil || !c.idle:
	case e.probe:
		s.totals.ProbedAfter++
		s.errands.push(errand{op: command.CartCommit, cart: e.cart})
	default:
		s.totals.Expired++
		s.closeCart(c, linesLapsed)
	}
}

// releaseCarts releases each idle cart that is chosen.
func (s *larchmontShoppers) releaseCarts(ctx context.Context, chosen func(*cart) bool) error {
	var next uint32
	return s.pump(ctx, func() bool {
		for next < s.carts.made {
			c := s.carts.at(next)
			if next++; c.idle && chosen(c) {
				s.walked.Add(1)
				s.continueCart(s.now, c, command.CartRelease)
				return true
			}
		}
		return false
	})
}
