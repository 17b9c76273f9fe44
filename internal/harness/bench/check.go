package bench

import (
	"fmt"
	"time"

	"github.com/larchkv/larch/internal/base/command"
)

var opNames = map[command.Op]string{
	command.StockGet: "get", command.StockAdd: "add", command.StockSet: "set",
	command.Reserve: "reserve", command.Commit: "commit", command.Release: "release", command.Extend: "extend",
	command.CartReserve: "cart reserve", command.CartExtend: "cart extend",
	command.CartCommit: "cart commit", command.CartRelease: "cart release",
}

// check holds a definite answer against the ledger, and records it.
func (l *lane) check(o *op, res *command.Result) {
	l.totals.Checked++
	if o.cart != nil {
		l.shop().checkCart(o, res)
		return
	}
	if o.account == nil {
		differs := res.Code != o.want.code || o.want.carriesCount() && res.N != o.want.n
		if differs && !l.mayEndAs(&o.want, res.Code, o.answered) {
			l.complain(o, "answered %v %d where it must answer %v %d", res.Code, res.N, o.want.code, o.want.n)
		} else if o.want.ended && res.Code == command.OK {
			l.complain(o, "was granted again after its release")
		}
		if h := o.hold; h != nil { // it stood in for an extension
			l.totals.Extends++
			h.idle = true
			l.shoppers.extended(h)
		}
		return
	}
	switch o.command[0].Op {
	case command.StockGet:
		l.checkRead(o, res)
	case command.StockAdd:
		l.checkAdd(o, res)
	case command.Reserve:
		l.checkReserve(o, res)
	case command.Extend:
		l.checkExtend(o, res)
	case command.Commit:
		l.checkCommit(o, res)
	case command.Release:
		l.totals.Releases++
		l.freed.add(o.hold.serial)
		l.expectOK(o, res)
		l.close(o.hold, flows{freed: o.hold.quantity})
	}
	if op := o.command[0].Op; op.Writes() && op != command.Extend {
		l.remember(o, res)
	}
	l.ledger.leave(o.account)
}

// mayEndAs reports whether a is the grant of a hold that can have had that ending by a time.
// A repeat of the reserve is then told the ending.
func (l *lane) mayEndAs(a *answer, code command.Code, by time.Duration) bool {
	granted := a.command.Op == command.Reserve && a.code == command.OK
	due := by >= a.sent+time.Duration(a.command.M)*time.Millisecond
	return granted && (code == command.Released && l.released.mayHave(a.holdSerial) || code == command.Expired && due)
}

func (a *answer) carriesCount() bool {
	return a.code == command.OK && (a.command.Op == command.StockAdd || a.command.Op == command.Reserve)
}

func (l *lane) checkRead(o *op, res *command.Result) {
	if !l.expectOK(o, res) {
		return
	}
	a := o.account
	held := a.held(&o.before)
	if res.Held < max(held.lo, 0) || res.Held > held.hi {
		l.complain(o, "has %d held where the ledger allows %v", res.Held, held)
		return
	}
	if res.Held > held.hi-o.before.stray && !a.foreign {
		l.noteLateExpiry(o)
	}
	if a.slot == saleSlot {
		l.saleProduct.available = res.N - res.Held
	}
	a.sure.stray = min(a.sure.stray, res.Held-held.lo)
	if l.expect(o, "on hand", res.N, a.onHand(&o.before)) {
		l.expect(o, "available", res.N-res.Held, a.available(&o.before))
	}
}

func (l *lane) checkAdd(o *op, res *command.Result) {
	a, delta := o.account, o.command[0].N
	l.totals.Adds++
	if res.Code != command.OK {
		l.undo(o)
		l.checkRefusal(o, res, -delta)
		return
	}
	o.before.change(delta, 1) // its answer includes its own effect
	l.expect(o, "on hand", res.N, a.onHand(&o.before))
	if available := a.available(&o.before); delta < 0 && a.base.hi+available.hi < 0 {
		l.complain(o, "took %d that were not available", -delta)
	}
	a.sure.change(delta, 1)
	l.totals.Added += delta
}

func (l *lane) checkReserve(o *op, res *command.Result) {
	a, h := o.account, o.hold
	l.totals.Reserves++
	if res.Code == command.Expired { // a copy that we or the router sent earlier was granted, and its answer was lost
		a.sure.reserved += h.quantity
		l.checkExpiry(o, res)
		return
	}
	if res.Code != command.OK {
		l.totals.Refused++
		l.undo(o)
		l.checkRefusal(o, res, h.quantity)
		return
	}
	o.before.reserved += h.quantity
	l.expect(o, "available", res.N, a.available(&o.before))
	a.sure.reserved += h.quantity
	h.available, h.idle = res.N, true
	l.shoppers.granted(h)
}

// undo takes back an add or a reserve that did nothing.
func (l *lane) undo(o *op) {
	if c := &o.command[0]; c.Op == command.StockAdd {
		o.account.possible.change(c.N, -1)
	} else {
		o.account.possible.reserved -= c.N
		l.close(o.hold, flows{})
	}
}

func (l *lane) checkRefusal(o *op, res *command.Result, wanted int64) {
	a := o.account
	if res.Code != command.Insufficient || wanted <= 0 {
		l.complain(o, "answered %v", res.Code)
	} else if allowed, ok := a.admit(span{0, wanted - 1}, a.available(&o.before)); !ok {
		l.complain(o, "was refused %d although %v were available", wanted, allowed)
	}
}

func (l *lane) checkExtend(o *op, res *command.Result) {
	h := o.hold
	l.totals.Extends++
	if res.Code != command.OK {
		l.checkExpiry(o, res)
		return
	}
	h.earliest, h.idle = max(h.earliest, o.sent+h.ttl), true
	l.shoppers.extended(h)
}

func (l *lane) checkCommit(o *op, res *command.Result) {
	h := o.hold
	o.account.possible.sold -= h.quantity
	if h.kind == shopped {
		l.totals.Commits++
	} else {
		l.totals.ProbedAfter++
	}
	if res.Code != command.OK {
		l.checkExpiry(o, res)
		return
	}
	l.totals.Sold += h.quantity
	if h.kind != shopped {
		l.noteLateExpiry(o)
	}
	l.close(h, flows{sold: h.quantity})
}

// noteLateExpiry counts an answer that showed a hold or a cart alive after its grace.
func (l *lane) noteLateExpiry(o *op) {
	l.totals.ExpiredLate++
	l.tally.expiredLate(o)
}

// checkExpiry is for a refusal that only the hold's expiry can explain.
func (l *lane) checkExpiry(o *op, res *command.Result) {
	l.checkExpiredAfter(o, res, o.hold.earliest)
	l.close(o.hold, flows{freed: o.hold.quantity})
}

// checkExpiredAfter checks that a refusal tells of an expiry, and comes no sooner than that may.
func (l *lane) checkExpiredAfter(o *op, res *command.Result, earliest time.Duration) {
	forgotten := res.Code == command.NoHold && o.answered > earliest+l.retryWindow()
	switch {
	case res.Code != command.Expired && !forgotten:
		l.complain(o, "answered %v for a hold that was granted and never released", res.Code)
	case o.answered < earliest:
		l.complain(o, "found its hold expired %v early", earliest-o.answered)
	}
	l.totals.Expired++
}

// remember keeps a write to be repeated. Half of the time, the repeat of an
// ending is the opposite ending, which must be told of the first.
func (l *lane) remember(o *op, res *command.Result) {
	first := answer{slot: o.want.slot, sent: o.sent, command: o.command[0], code: res.Code, n: res.N}
	if first.command.Op == command.Reserve && res.Code == command.OK {
		first.holdSerial = o.hold.serial
	}
	ending := first.command.Op == command.Commit || first.command.Op == command.Release
	if ending && o.answered > o.hold.earliest {
		first.sent = min(first.sent, o.hold.earliest) // its id may have settled then
	}
	draw := l.rng.Uint64()
	if ending && draw&1 == 0 && res.Code == command.OK {
		if first.command.Op == command.Commit {
			first.command.Op, first.code = command.Release, command.Committed
		} else if o.answered < o.hold.earliest {
			first.command.Op, first.code = command.Commit, command.Released
		}
	}
	l.recent[draw>>1%uint64(len(l.recent))] = first
}

func (l *lane) expectOK(o *op, res *command.Result) bool {
	if res.Code != command.OK {
		l.complain(o, "answered %v", res.Code)
	}
	return res.Code == command.OK
}

func (l *lane) expect(o *op, what string, count int64, change span) bool {
	allowed, ok := o.account.admit(span{count, count}, change)
	if !ok {
		l.complain(o, "has %d %s where the ledger allows %v", count, what, allowed)
	}
	return ok
}

func (l *lane) complain(o *op, format string, args ...any) {
	l.wrong.add(func() string {
		c := &o.command[0]
		name := opNames[c.Op] + " " + o.call.Key
		if c.ID != "" {
			name += " " + c.ID
		}
		if o.want.command.Op != 0 {
			name = "repeated " + name
		}
		return name + " " + fmt.Sprintf(format, args...)
	})
}
