package check

import (
	"time"

	"github.com/larchkv/larch/internal/base/command"
)

// Limits on one cart of a history, which keep the model's states small and comparable.
const (
	maxCartOps      = 64
	maxCartKeys     = 8
	maxCartVersions = 8
)

// basket is a quantity of each of a cart's keys.
type basket [maxCartKeys]int64

func (b basket) plus(other basket, times int64) basket {
	for i := range b {
		b[i] += other[i] * times
	}
	return b
}

func (b basket) covers(other basket) bool {
	for i := range b {
		if b[i] < other[i] {
			return false
		}
	}
	return true
}

// cartOp is an attempt at a command on one cart.
type cartOp struct {
	Op
	lines basket
	// arguments is the same, and not zero, for the attempts at one command.
	arguments uint8
	// shown is the lines in the answer to a CartGet or a CartSource.
	shown basket
	// A CartSource has its lines in sources, and in allocations all that it may have been granted.
	sources     []sourceLine
	allocations []basket
	// outlastsWait says that the cart is known to have been made within the id window of this attempt.
	outlastsWait bool
	// mayBeOfFormat11 is Doubt.MayBeOfFormat11. That format forgets a refused commit once another has sold the cart.
	mayBeOfFormat11 bool
}

// adjustmentTTL is how long an adjustment must wait for a silent line.
const adjustmentTTL = time.Minute

// deadline is the earliest time at which the ttl of the op can have passed.
func (o *cartOp) deadline() time.Duration {
	if o.Command.Op == command.StockAdjust {
		return o.Call + adjustmentTTL
	}
	return o.Call + time.Duration(o.Command.M)*time.Millisecond
}

// cart is the model of a cart or an adjustment, as the documents describe it.
type cart struct {
	state          command.CartState
	version, tried int64
	held, sold     basket
	committed      basket // the part of sold that the commit made
	deadline       time.Duration
	// isLost says that a recovery has ended the cart, which is then released unless it was committed.
	isLost bool

	// These are the arguments of the commands that made the version in force, that was tried last, and that committed.
	inForceBy, triedBy, committedBy uint8
	triedCode                       command.Code
	sales                           [maxCartVersions + 1]uint8 // likewise of the part sales, by version
	// These sales stay refused: those that found no cart, and the commits that came before their version.
	beforeCart, beforeVersion argumentSet
	// mismatched has the other commits that were refused. Each of these may keep its answer once another has sold the
	// cart.
	mismatched argumentSet
}

// argumentSet is a set of the values of cartOp.arguments.
type argumentSet [4]uint64

func (s *argumentSet) add(arguments uint8)      { s[arguments/64] |= 1 << (arguments % 64) }
func (s *argumentSet) has(arguments uint8) bool { return s[arguments/64]&(1<<(arguments%64)) != 0 }

var cartEndings = map[command.CartState]command.Code{
	command.NoCart: command.NoHold, command.CartCommitted: command.Committed,
	command.CartReleased: command.Released, command.CartExpired: command.Expired,
}

// cartOutcome is one way in which a command can go.
type cartOutcome struct {
	cart
	code command.Code
}

// run returns the ways in which a write can go. The model does not know the stock, so a change may be refused.
func (c cart) run(o *cartOp) []cartOutcome {
	repeatsPartSale := o.Command.Op == command.CartSell && c.sales[o.Command.N] == o.arguments
	if c.isLost && !repeatsPartSale {
		return c.answers(command.Lost)
	}
	switch o.Command.Op {
	case command.CartReserve, command.CartSource:
		return c.reserve(o)
	case command.StockAdjust:
		return c.adjust(o)
	case command.CartExtend:
		return c.extend(o)
	case command.CartCommit:
		return c.sale(o, cart.commit)
	case command.CartSell:
		return c.sale(o, cart.sell)
	}
	if c.state == command.CartCommitted {
		return c.answers(command.Committed)
	}
	return c.ended(command.CartReleased).answers(command.OK)
}

// runInDoubt returns the further ways in which a write can go in a range that may have lost writes. Such a range does
// not vouch for a cart that it does not know, or for a version that it has not seen.
func (c cart) runInDoubt(o *cartOp) (outcomes []cartOutcome) {
	switch op := o.Command.Op; {
	case op == command.CartRelease && c.state == command.NoCart:
		return c.lost().answers(command.Lost)
	case op == command.CartCommit || op == command.CartSell:
		for _, outcome := range c.run(o) {
			if outcome.code == command.NoHold || outcome.code == command.Mismatch {
				outcomes = append(outcomes, cartOutcome{outcome.cart, command.Lost})
			}
		}
	}
	return outcomes
}

// refuseSkippedVersion returns the further way in which a part sale can go if its cart was open at a recovery.
// The version that its caller has skipped may have been lost.
func (c cart) refuseSkippedVersion(o *cartOp) []cartOutcome {
	skipsVersion := o.Command.N > c.tried && o.Command.N-1 > c.version
	if o.Command.Op == command.CartSell && c.state == command.CartOpen && skipsVersion {
		return c.spent(o, command.Lost).answers(command.Lost)
	}
	return nil
}

// lost returns a cart as a recovery leaves it, if it cannot prove the cart sound.
func (c cart) lost() cart {
	c.isLost = true
	return c.ended(command.CartReleased)
}

func (c cart) answers(code command.Code) []cartOutcome { return []cartOutcome{{c, code}} }

// ended returns the cart with an ending, unless it has one.
func (c cart) ended(state command.CartState) cart {
	if !c.state.Ended() {
		c.state, c.held, c.deadline = state, basket{}, 0
	}
	return c
}

// opened returns the cart as it is while its first change is under way. It can end in that state.
func (c cart) opened(o *cartOp) cart {
	if c.state == command.NoCart && o.Command.Op.Grows() {
		c.state, c.deadline = command.CartOpen, o.deadline()
	}
	return c
}

func (c cart) spent(o *cartOp, code command.Code) cart {
	c.tried, c.triedBy, c.triedCode = max(o.Command.N, 1), o.arguments, code
	if code == command.OK {
		c.version, c.inForceBy = c.tried, o.arguments
	}
	return c
}

// repeat is the answer to a version that is not new.
func (c cart) repeat(o *cartOp) []cartOutcome {
	switch {
	case o.arguments == c.triedBy:
		return c.answers(c.triedCode)
	case o.arguments == c.inForceBy:
		return c.answers(command.OK)
	case o.Command.N == c.tried, o.Command.N == c.version:
		return c.answers(command.Conflict)
	}
	return c.answers(command.Mismatch)
}

func (c cart) reserve(o *cartOp) []cartOutcome {
	switch {
	case c.state.Ended():
		return c.answers(cartEndings[c.state])
	case o.Command.N <= c.tried:
		return c.repeat(o)
	}
	c = c.opened(o)
	granted := c.spent(o, command.OK)
	if granted.held, granted.deadline = o.lines, o.deadline(); c.version != 0 {
		granted.deadline = max(granted.deadline, c.deadline)
	}
	if o.Command.Op == command.CartSource {
		return c.source(o, granted)
	}
	if c.held.covers(o.lines) {
		return granted.answers(command.OK)
	}
	return []cartOutcome{{granted, command.OK}, {c.spent(o, command.Insufficient), command.Insufficient}}
}

// adjust takes all the commands on an adjustment's name to be the same.
func (c cart) adjust(o *cartOp) []cartOutcome {
	switch {
	case c.state == command.CartExpired:
		return c.answers(command.Expired)
	case c.state.Ended():
		return c.answers(c.triedCode)
	}
	made := c.spent(o, command.OK).ended(command.CartCommitted)
	made.sold, made.committed = o.lines, basket{}.plus(o.lines, -1)
	refused := c.spent(o, command.Insufficient).ended(command.CartReleased)
	return []cartOutcome{{made, command.OK}, {refused, command.Insufficient}}
}

func (c cart) extend(o *cartOp) []cartOutcome {
	switch {
	case c.state != command.CartOpen:
		return c.answers(cartEndings[c.state])
	case c.version == 0:
		return c.answers(command.NoHold)
	}
	c.deadline = max(c.deadline, o.deadline())
	return c.answers(command.OK)
}

// sale runs a commit or a part sale. One that is refused because it overtook its reserve stays refused while the cart
// is open, unless its range was still of format 9. One that found no cart may be forgotten after the id window.
func (c cart) sale(o *cartOp, run func(cart, *cartOp) []cartOutcome) []cartOutcome {
	bound := c
	switch {
	case c.state.Ended():
	case c.beforeCart.has(o.arguments):
		return c.answers(command.NoHold)
	case c.beforeVersion.has(o.arguments):
		return c.answers(command.Mismatch)
	case c.state == command.NoCart:
		if bound.beforeCart.add(o.arguments); o.Format10 && o.outlastsWait {
			return bound.answers(command.NoHold)
		}
		return append(bound.answers(command.NoHold), run(c, o)...)
	case o.Command.Op == command.CartCommit && o.Command.N > c.tried:
		if bound.beforeVersion.add(o.arguments); o.Format10 {
			return bound.answers(command.Mismatch)
		}
		return append(bound.answers(command.Mismatch), run(c, o)...)
	}
	return run(c, o)
}

func (c cart) commit(o *cartOp) []cartOutcome {
	switch {
	case o.arguments == c.committedBy:
		return c.answers(command.OK)
	case c.state == command.CartCommitted && c.beforeCart.has(o.arguments):
		return append(c.answers(command.NoHold), c.answers(command.Conflict)...)
	case c.state == command.CartCommitted && (c.beforeVersion.has(o.arguments) || c.mismatched.has(o.arguments)):
		if o.mayBeOfFormat11 {
			return append(c.answers(command.Mismatch), c.answers(command.Conflict)...)
		}
		return c.answers(command.Mismatch)
	case c.state == command.CartCommitted:
		return c.answers(command.Conflict)
	case c.state != command.CartOpen:
		return c.answers(cartEndings[c.state])
	case o.Command.N != c.version || !c.held.covers(o.lines):
		c.mismatched.add(o.arguments)
		return c.answers(command.Mismatch)
	}
	if c.committed = o.lines; o.Command.Value == "" {
		c.committed = c.held
	}
	c.sold, c.committedBy = c.sold.plus(c.committed, 1), o.arguments
	return c.ended(command.CartCommitted).answers(command.OK)
}

func (c cart) sell(o *cartOp) []cartOutcome {
	switch first := c.sales[o.Command.N]; {
	case first == o.arguments:
		return c.answers(command.OK)
	case first != 0:
		return c.answers(command.Conflict)
	case c.state != command.CartOpen:
		return c.answers(cartEndings[c.state])
	case o.Command.N <= c.tried:
		return c.repeat(o)
	case !c.held.covers(o.lines):
		return c.spent(o, command.Mismatch).answers(command.Mismatch)
	}
	c.held, c.sold, c.sales[o.Command.N] = c.held.plus(o.lines, -1), c.sold.plus(o.lines, 1), o.arguments
	return c.spent(o, command.OK).answers(command.OK)
}

// shows reports whether a CartGet's answer describes the cart. One that was released or has expired
// may also count a change that was cut short.
func (c cart) shows(o *cartOp) bool {
	if o.Command.Op == command.CartScan {
		return c.isListedBy(o)
	}
	if c.isLost || o.Result.Code == command.Lost {
		return c.isLost && o.Result.Code == command.Lost
	}
	got := o.Result.Cart()
	cutShort := c.state == command.CartReleased || c.state == command.CartExpired
	versions := got.Version == c.version && got.LastTried == c.tried
	if cutShort {
		versions = got.Version >= c.version && got.LastTried >= c.tried
	}
	return got.State == c.state && versions && o.shown == c.held.plus(c.committed, 1)
}
