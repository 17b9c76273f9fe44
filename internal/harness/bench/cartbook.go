package bench

import (
	"time"

	"github.com/larchkv/larch/internal/base/command"
)

// This file is the ledger's side of a cart: what its lines may have done to their keys' accounts, and what they did.
// Every read of a key thus checks the carts' answers too, and a cart that was sold in part shows in the audit.

// cartRef names a cart for as long as it is open.
type cartRef struct{ index, generation uint32 }

// cart is one that the store keeps. It has at most one command in flight.
// A long run has millions of them, outside Go's heap, so a cart holds no pointer.
type cart struct {
	cartRef
	id         int64
	ttl, think time.Duration
	earliest   time.Duration // it must not expire before this

	store, version int32
	firstLine      uint32 // in lane.cartLines
	lines          uint16 // how many follow from firstLine
	hasSaleProduct bool   // it also has one unit of the saleProduct, as its last line

	ending                 command.Op // CartCommit or CartRelease, or zero if it is left to expire
	kind                   holdKind
	idle                   bool // it has no command in flight
	mayBeSold              bool // a commit is in flight, and counted in the possible flows
	granted                bool // its lines are counted among the sure flows
	mayBeEnded, mayBeFreed bool // its lines are counted in these possible flows
}

// cartLine is a user of its key's account until it is closed.
type cartLine struct{ account, next, quantity uint32 }

// findCart returns nil if the cart has been closed.
func (l *lane) findCart(ref cartRef) *cart {
	if c := l.carts.at(ref.index); c.cartRef == ref {
		return c
	}
	return nil
}

// addLine takes over one user of a. The new line becomes the cart's first.
func (l *lane) addLine(c *cart, a *account, quantity int64) {
	l.ledger.write(a)
	index, line := l.cartLines.take()
	*line = cartLine{account: a.index, next: c.firstLine, quantity: uint32(quantity)}
	c.firstLine = index
	c.lines++
}

// eachLine visits a cart's lines in the order in which they are sent. The account of the sale's product is
// locked for one visit at a time, and other lanes read it in between, so each visit must leave its bounds true.
func (l *lane) eachLine(c *cart, visit func(a *account, quantity int64)) {
	for i, index := uint16(0), c.firstLine; i < c.lines; i++ {
		line := l.cartLines.at(index)
		visit(l.ledger.accounts.at(line.account), int64(line.quantity))
		index = line.next
	}
	if c.hasSaleProduct {
		l.saleProduct.use(func(a *account) { visit(a, 1) })
	}
}

// watchExpiry arranges for the bounds to allow for a cart's expiry, from the earliest time at which that is right.
func (l *lane) watchExpiry(c *cart) {
	l.cartAging.add(c.earliest, c.cartRef)
	if c.hasSaleProduct {
		l.saleProduct.expectExpiries(c.earliest, 1)
	}
}

// postponeExpiry notes that a cart must last until then.
func (l *lane) postponeExpiry(c *cart, until time.Duration) {
	if until <= c.earliest {
		return
	}
	if c.hasSaleProduct && !c.mayBeFreed {
		l.saleProduct.expectExpiries(until, 1)
		l.saleProduct.expectExpiries(c.earliest, -1)
	}
	c.earliest = until
}

// ageCart allows for the expiry of a cart whose ttl has passed.
func (l *lane) ageCart(ref cartRef) {
	switch c := l.findCart(ref); {
	case c == nil:
	case c.earliest > l.now+holdGrain: // it was extended
		l.cartAging.add(c.earliest, ref)
	default:
		l.allowCartFreed(c)
	}
}

func (l *lane) allowCartEnded(c *cart) {
	if !c.mayBeEnded {
		c.mayBeEnded = true
		l.eachLine(c, func(a *account, quantity int64) { a.possible.ended += quantity })
	}
}

func (l *lane) allowCartSold(c *cart) {
	l.allowCartEnded(c)
	c.mayBeSold = true
	l.eachLine(c, func(a *account, quantity int64) { a.possible.sold += quantity })
}

func (l *lane) allowCartFreed(c *cart) {
	l.allowCartEnded(c)
	if c.mayBeFreed {
		return
	}
	c.mayBeFreed = true
	l.eachLine(c, func(a *account, quantity int64) { a.possible.freed += quantity })
	if c.hasSaleProduct {
		l.saleProduct.expectExpiries(c.earliest, -1)
	}
}

// fate is what has become of a cart's lines.
type fate uint8

const (
	// linesFreed is also the fate of lines that were refused, since the others may have been held for a moment.
	linesFreed fate = iota
	linesSold
	// linesLapsed should have expired by now, and nobody has asked whether they did.
	linesLapsed
)

// closeLines takes back what a cart's lines were allowed to do, records what they did, and leaves the cart empty.
func (l *lane) closeLines(c *cart, did fate) {
	l.eachLine(c, func(a *account, quantity int64) {
		if !c.granted {
			a.sure.reserved += quantity
		}
		if c.mayBeSold {
			a.possible.sold -= quantity
		}
		flows := flows{freed: quantity}
		switch did {
		case linesSold:
			flows.freed, flows.sold = 0, quantity
			l.totals.Sold += quantity
		case linesLapsed:
			a.sure.stray += quantity
		}
		a.endHold(quantity, c.mayBeEnded, c.mayBeFreed, flows)
	})
	if c.hasSaleProduct && !c.mayBeFreed {
		l.saleProduct.expectExpiries(c.earliest, -1)
	}
	for ; c.lines > 0; c.lines-- {
		line := *l.cartLines.at(c.firstLine)
		l.ledger.leave(l.ledger.accounts.at(line.account))
		l.cartLines.free(c.firstLine)
		c.firstLine = line.next
	}
	c.hasSaleProduct, c.granted = false, false
	c.mayBeSold, c.mayBeEnded, c.mayBeFreed = false, false, false
}
