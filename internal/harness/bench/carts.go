package bench

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/command"
)

// This file is the shop under Config.Carts: one command reserves, extends or ends a whole cart.
//
// The ledger follows each line as a hold that has no commands of its own. So every read of a key checks the carts'
// answers too, and a cart that was sold in part shows in the audit at the latest.

// wholeCart is a cart that the store keeps. It has at most one command in flight.
type wholeCart struct {
	index   uint32 // in lane.wholeCarts
	id      int64
	home    int64 // the slot of the key that it is named after
	version int64

	count  int // of lines in the latest version
	wishes [maxLines]wish
	lines  [maxLines]holdRef
	before [maxLines]flows // their accounts' sure flows when they were asked for

	ending     command.Op // as in a cart
	ttl, think time.Duration
	earliest   time.Duration // it must not expire before this
	idle       bool          // granted, with no command in flight
}

// wish is what one line asks for.
type wish struct{ slot, quantity int64 }

func (c *wholeCart) kind() holdKind {
	if c.ending == 0 {
		return abandoned
	}
	return shopped
}

// beginWholeCart queues a new cart's reserve.
func (s *larchmontShoppers) beginWholeCart(ending command.Op, ttl, think time.Duration) {
	index, c := s.wholeCarts.take()
	*c = wholeCart{index: index, id: s.newID(), ending: ending, ttl: wholeMillis(ttl), think: think}
	s.live[c.kind()]++
	s.errands.push(errand{op: command.CartReserve, cart: index})
}

// fillBasket chooses a new cart's lines. It may send a restock instead, and then reports false.
func (s *larchmontShoppers) fillBasket(due time.Duration, c *wholeCart) bool {
	store, count := s.aisle.store(s.rng), 1+s.rng.IntN(maxLines)
	c.home = s.aisle.shelf(s.rng, store)
	if s.cfg.HotProduct {
		count--
	}
	for c.count = 0; c.count < count; {
		w := wish{s.aisle.popular(s.rng, store), 1 + s.rng.Int64N(maxQuantity)}
		if slices.ContainsFunc(c.wishes[:c.count], func(other wish) bool { return other.slot == w.slot }) {
			continue
		}
		a := s.ledger.open(w.slot)
		if s.restock(due, a, w.quantity, 0) {
			return false
		}
		s.ledger.leave(a)
		c.wishes[c.count], c.home = w, w.slot
		c.count++
	}
	return true
}

func (s *larchmontShoppers) runCartErrand(due time.Duration, e errand) {
	c := s.wholeCarts.at(e.cart)
	if e.op == command.CartReserve && c.version == 0 && !s.fillBasket(due, c) {
		s.errands.push(e)
		return
	}
	s.sendForCart(due, c, e.op)
}

// sendForCart sends a cart's next command, and tells the ledger what that may do.
func (l *lane) sendForCart(due time.Duration, c *wholeCart, op command.Op) {
	cmd := command.Command{Op: op}
	switch op {
	case command.CartReserve:
		if c.version++; c.version == 1 {
			c.earliest = l.now + c.ttl
		}
		cmd.N, cmd.M, cmd.Value = c.version, c.ttl.Milliseconds(), l.openLines(c)
	case command.CartExtend:
		cmd.M = c.ttl.Milliseconds()
	case command.CartCommit:
		cmd.N = c.version
		l.eachLine(c, l.allowSold)
	case command.CartRelease:
		l.eachLine(c, l.allowFreed)
	}
	o := l.send(due, c.home, nil, cmd)
	o.call.Key += "#" + l.idText(c.id)
	o.cart, c.idle = c, false
}

// openLines gives each of a cart's wishes a hold in the ledger, and returns the lines to ask for.
func (l *lane) openLines(c *wholeCart) string {
	encoded := make([]byte, 0, 512)
	for i, w := range c.wishes[:c.count] {
		a := l.ledger.open(w.slot)
		h := l.openHold(a, c.id, w.quantity, c.ttl)
		h.kind, c.lines[i], c.before[i] = inCart, h.holdRef, a.sure
		l.ledger.leave(a)
		encoded = command.AppendLines(encoded, command.Line{Key: l.key(w.slot), Quantity: w.quantity})
	}
	if l.cfg.HotProduct {
		encoded = command.AppendLines(encoded, command.Line{Key: l.cfg.hotKey, Quantity: 1})
	}
	return string(encoded)
}

func (l *lane) eachLine(c *wholeCart, visit func(*hold)) {
	for _, ref := range c.lines[:c.count] {
		visit(l.find(ref))
	}
}

// checkCart holds the answer to a cart's command against the ledger, and plans the cart's next step.
func (s *larchmontShoppers) checkCart(o *op, res *command.Result) {
	c, op := o.cart, o.command[0].Op
	if op == command.CartCommit {
		s.eachLine(c, func(h *hold) { s.accountOf(h).possible.sold -= h.quantity })
	}
	switch {
	case op == command.CartReserve:
		s.checkCartReserve(o, res)
	case op == command.CartRelease:
		s.totals.Releases++
		s.expectOK(o, res)
		s.freeCart(c)
	case res.Code != command.OK:
		s.checkExpiredAfter(o, res, c.earliest)
		s.freeCart(c)
	case op == command.CartExtend:
		s.totals.Extends++
		c.earliest, c.idle = max(c.earliest, o.sent+c.ttl), true
		s.eachLine(c, func(h *hold) { h.earliest = c.earliest })
		s.errands.push(errand{op: command.CartCommit, cart: c.index})
	default:
		s.sellCart(o)
	}
}

func (s *larchmontShoppers) checkCartReserve(o *op, res *command.Result) {
	c := o.cart
	s.totals.Reserves++
	if res.Code == command.Insufficient {
		s.checkShortages(o, res)
		return
	}
	s.eachLine(c, s.countReserved)
	if res.Code != command.OK {
		s.checkExpiredAfter(o, res, c.earliest)
		s.freeCart(c)
		return
	}
	c.earliest, c.idle = o.sent+c.ttl, true
	if c.kind() == shopped {
		s.checkouts.add(s.trading+c.think, c.index)
		return
	}
	probe := s.rng.IntN(probeAbandoned) == 0
	if probe && c.count > 0 {
		s.lastLooks.add(max(s.now, c.earliest-probeLead), c.lines[0])
	}
	s.expiries.add(s.now+c.ttl+s.grace+holdGrain, expiry{cart: c.index, ofCart: true, probe: probe})
}

// countReserved is also for the lines of a cart that is refused, since they may have been held for a moment.
func (l *lane) countReserved(h *hold) { l.accountOf(h).sure.reserved += h.quantity }

// checkShortages checks that each line which is named as short had as few as is said.
// The cart then tries again without those lines.
func (s *larchmontShoppers) checkShortages(o *op, res *command.Result) {
	c, shortages := o.cart, res.Shortages(&o.command[0])
	s.totals.Refused++
	kept := c.wishes
	for _, short := range shortages {
		i := short.Line - 1
		if i >= c.count || short.Available >= c.wishes[i].quantity {
			s.complain(o, "was refused although %s has %d", short.Key, short.Available)
			continue
		}
		a := s.accountOf(s.find(c.lines[i]))
		if allowed, ok := a.admit(span{short.Available, short.Available}, a.available(&c.before[i])); !ok {
			s.complain(o, "has %d of %s where the ledger allows %v", short.Available, short.Key, allowed)
		}
		kept[i].quantity = 0
	}
	if len(shortages) == 0 {
		s.complain(o, "was refused, and no line was named as short")
	}
	s.eachLine(c, s.countReserved)
	rest := slices.DeleteFunc(kept[:c.count], func(w wish) bool { return w.quantity == 0 })
	if len(rest) == 0 || len(rest) == c.count {
		s.freeCart(c)
		return
	}
	s.eachLine(c, s.freeLine)
	c.wishes, c.count = kept, len(rest)
	s.errands.push(errand{op: command.CartReserve, cart: c.index})
}

func (s *larchmontShoppers) sellCart(o *op) {
	c := o.cart
	s.totals.Commits++
	if c.kind() == abandoned {
		s.totals.ExpiredLate++
	}
	again := answer{cart: o.call.Key, sent: o.sent, command: o.command[0]}
	if s.rng.IntN(2) == 0 {
		again.command, again.code = command.Command{Op: command.CartRelease}, command.Committed
	}
	s.recent[s.rng.IntN(len(s.recent))] = again
	s.closeCart(c, func(h *hold) {
		s.totals.Sold += h.quantity
		s.close(h, flows{sold: h.quantity})
	})
}

func (l *lane) freeLine(h *hold) { l.close(h, flows{freed: h.quantity}) }

func (s *larchmontShoppers) freeCart(c *wholeCart) { s.closeCart(c, s.freeLine) }

func (s *larchmontShoppers) closeCart(c *wholeCart, closeLine func(*hold)) {
	s.eachLine(c, closeLine)
	c.idle = false
	s.live[c.kind()]--
	s.wholeCarts.free(c.index)
}

// dropCart forgets a cart whose reserve was turned away each time.
func (s *larchmontShoppers) dropCart(c *wholeCart) {
	s.eachLine(c, s.countReserved)
	s.freeCart(c)
}

func (s *larchmontShoppers) checkOutWholeCart(index uint32) {
	next := command.CartExtend
	if s.wholeCarts.at(index).ending == command.Release {
		next = command.CartRelease
	}
	s.errands.push(errand{op: next, cart: index})
}

// expireCart takes an abandoned cart that must be gone by now. To probe it is to commit it.
func (s *larchmontShoppers) expireCart(e expiry) {
	if e.probe {
		s.totals.ProbedAfter++
		s.errands.push(errand{op: command.CartCommit, cart: e.cart})
	} else {
		s.closeCart(s.wholeCarts.at(e.cart), s.lapse)
	}
}

// releaseCarts releases the carts that are still open.
func (l *lane) releaseCarts(ctx context.Context) error {
	var next uint32
	return l.pump(ctx, func() bool {
		for ; next < l.wholeCarts.made; next++ {
			if c := l.wholeCarts.at(next); c.idle {
				l.walked.Add(int64(c.count))
				l.sendForCart(l.now, c, command.CartRelease)
				return true
			}
		}
		return false
	})
}

// All lanes sell the hot product, so no lane's ledger can follow it. It has so many that it must never be short,
// and the audit compares its count with the carts that were sold.
const hotCount = 1 << 40

// runAlone sends one command on the hot product, when nothing else is in flight, and returns its answer.
func (l *lane) runAlone(ctx context.Context, c command.Command) (command.Result, error) {
	l.collect()
	o := l.send(l.now, 0, nil, c)
	o.call.Key = l.cfg.hotKey
	if err := l.pump(ctx, func() bool { return false }); err != nil {
		return command.Result{}, err
	}
	return o.call.Results[0], nil
}

func (b *Bench) stockHotProduct(ctx context.Context) error {
	if !b.cfg.HotProduct || b.cfg.hotKey != "" {
		return nil
	}
	l := b.lanes[0]
	id := l.idText(l.newID())
	b.cfg.hotKey = b.cfg.Catalogue.Key(b.cfg.Catalogue.Keys/2) + "/hot/" + id
	_, err := l.runAlone(ctx, command.Command{Op: command.StockSet, ID: id, N: hotCount})
	return err
}

func (b *Bench) auditHotProduct(ctx context.Context) error {
	if b.cfg.hotKey == "" {
		return nil
	}
	read := func() (command.Result, error) { return b.lanes[0].runAlone(ctx, command.Command{Op: command.StockGet}) }
	g := b.Report().Ledger
	res, err := read()
	for round := 1; round < auditRounds && res.Held > g.Unsettled; round++ {
		time.Sleep(b.cfg.expiryRecheck)
		res, err = read()
	}
	sold := hotCount - res.N
	if err == nil && (sold < g.Commits || sold+res.Held > g.Commits+g.Unsettled) {
		b.wrong.add(func() string {
			return fmt.Sprintf("%d of the hot product are sold and %d held, after %d carts", sold, res.Held, g.Commits)
		})
	}
	return err
}
