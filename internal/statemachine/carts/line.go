package carts

import (
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/statemachine/rules"
)

// Line is what a stock key's range has of one cart. The zero Line is none.
//
// A row's Pinned is the sum of its lines' positive quantities, and its Incoming that of the negative ones.
type Line struct {
	// Time is that of the last Write that the line took or refused.
	Time command.LogicalTime
	Held int64
	// Code and Available are its reply to that write.
	Code      command.Code
	Available int64
	// Only format 10 sets these. Change, unless it is zero, says that a record in doubt asked for Held under a version
	// that may yet be refused. Before is what the line held until then.
	Change, Before int64
}

// grant has the line hold what w says.
func (l *Line) grant(w Write) {
	granted := Line{Time: w.Step, Held: w.Hold, Code: w.verdictOn(l.Held)}
	if w.Want != 0 {
		granted.Change, granted.Before = w.Reserve.Number, l.heldUnder(w)
	}
	*l = granted
}

// Write is a record's word on one line. It says what the line must hold, and not by how much to change, so a later
// write makes an earlier one needless.
type Write struct {
	Step command.LogicalTime
	Hold int64
	// Sell units are to be sold first, unless the line has taken a write of the time SoldAt or later.
	Sell   int64
	SoldAt command.LogicalTime
	// Cause is EventAdjust for an adjustment, EventExpire for a cart that has expired, and otherwise zero.
	Cause command.EventKind

	// Asked, unless it is zero, is what a change wanted of the line before this ending cut it short.
	// A line that does not hold that much takes the write all the same, and replies Insufficient.
	Asked int64
	// Withdraws says that the write undoes a change that is to leave no trace.
	Withdraws bool
	// Doubt is the record's, and Checks says that the record is Checking.
	Doubt  Doubt
	Checks bool
	// Adopts says that the row has pinned Hold already, for a line that was embedded in the record.
	Adopts bool
	// UpTo says that the line is to hold as much of Hold as leaves Keep available. If that is less, it replies Insufficient.
	UpTo bool
	Keep int64
	// IsFirstSale says that the cart has made no sale before this one, and is in no doubt.
	IsFirstSale bool

	// Only a record of format 10 sets the rest.

	Order
	// LostAfter is the record's.
	LostAfter command.LogicalTime
	// Want is, for a record in doubt, what an undecided change asks for. The rest of Hold may have been sold.
	Want int64
}

// Event returns the kind of event that w is, given how it has changed the counts of its row.
func (w Write) Event(before, after rules.Row) command.EventKind {
	switch {
	case w.Cause == command.EventAdjust:
		return command.EventAdjust
	case after.Count != before.Count:
		return command.EventCommit
	case after.Held > before.Held:
		return command.EventReserve
	case w.Cause == command.EventExpire:
		return command.EventExpire
	}
	return command.EventRelease
}

// Reply is a line's answer to a Write.
type Reply struct {
	Time command.LogicalTime // of the line's range, when it answered
	// TooOld says that the write did nothing, since the line or its range's floor is past the write's time.
	TooOld bool
	// Code says why the line could not grow, and Available how much it could have held.
	Code      command.Code
	Available int64
	// SoldUpTo is, for a record of format 10 that is in doubt, the highest version under which the key has sold.
	// A commit counts as the highest of all.
	SoldUpTo int64
}

// WriteTo returns what the record's step says to the line at a place among its Items.
func (r *Record) WriteTo(place int) Write {
	it := &r.Items[place]
	w := Write{Step: r.Step, Hold: it.target(), Sell: it.Sell}
	if r.State.Ended() {
		w.Hold, w.Asked = 0, it.Want
	} else if r.IsYielding() {
		w.Hold = it.Held
	}
	w.Withdraws, w.Order, w.LostAfter = r.Erasing, r.order(it), r.LostAfter
	w.Doubt, w.Checks, w.Adopts = r.Doubt, r.Checking, r.Adopting
	w.UpTo, w.Keep = it.UpTo, it.Keep
	if w.Sell != 0 {
		w.SoldAt, w.IsFirstSale = r.SoldAt, r.WasPacked && !r.HasReceipts && r.Doubt == Doubt{} && r.LostAfter == 0
	}
	if r.tellsWant() {
		w.Want = it.Want
	}
	if r.Adjustment {
		w.Cause = command.EventAdjust
	} else if r.State == command.CartExpired {
		w.Cause = command.EventExpire
	}
	return w
}

// Shelf is what a Write sees of a key's range, and may change.
type Shelf struct {
	Row  rules.Row
	Line Line
	// IsEmbedded says that the line is stored only in its record, and ForgetsSale that the key is not to list its sale.
	IsEmbedded, ForgetsSale bool
	// Floor is the range's. A line that is absent may have had any time before it.
	Floor command.LogicalTime
	// DiskFull says that no new line may be stored.
	DiskFull bool
	// FloorIsHeld says that the floor must stay, since it shows which sales a recovery has lost. A full disk then stores
	// empty lines all the same.
	FloorIsHeld bool
	// Sales are those that the key remembers of the cart. Only a write that NeedsSales reads them.
	Sales Sales
	// SoldUnder is the Recovery of the LastSale.
	SoldUnder keyspace.Generation
	// ListsSince, unless it is zero, says that the range may have lost sales, and that the key still remembers all that
	// it has made of those which were decided from this time on.
	ListsSince command.LogicalTime
	// KeepsConfirmations says that the range keeps each empty line that has said yes to a write's Asked, as from format
	// 12.
	KeepsConfirmations bool
	// BarsHolds says that format 10 has kept single holds from the cart's name. The protocol only carries it.
	BarsHolds bool
	// HoldTaken says that the cart's name, or the hold in it, is another's on this key, so the line may not grow.
	HoldTaken bool
}

// Take applies a write to the line and its row. The caller fills in the reply's Time.
func (s *Shelf) Take(w Write) Reply {
	isLost := w.Doubt.lacks(s.LastSale()) || s.followsOtherHistory(w)
	if isLost { // the cart is bound to end, so the line may as well be freed at once
		w.Hold, w.Checks = 0, false
		if w.SoldAt > w.Doubt.earliest() {
			w.Sell, w.SoldAt = 0, 0
		}
	}
	held := s.Line.Held
	reply := s.take(w)
	if s.IsEmbedded {
		s.Row.Embedded += max(s.Line.Held, 0) - max(held, 0)
	}
	if isLost {
		reply.Code = command.Lost
	}
	if w.LostAfter != 0 {
		reply.SoldUpTo = s.Sales.after(w.LostAfter).highestVersion()
	}
	return reply
}

func (s *Shelf) take(w Write) Reply {
	w = s.withoutLostSales(w)
	s.sell(w)
	l := &s.Line
	lacksRoom := s.DiskFull && !w.Adopts // a cart could not end without its lines
	switch absent := l.Time == 0; {
	case absent && (lacksRoom && !s.FloorIsHeld || w.Step < s.Floor):
		return s.takeWithoutLine(w)
	case w.Step < l.Time:
		return Reply{TooOld: true}
	case absent && lacksRoom && w.Hold != 0:
		l.Time, l.Code = w.Step, command.NoSpace
	case w.Step > l.Time && s.showsLostShrink(w):
		l.Time, l.Code = w.Step, command.Lost
	case w.Step > l.Time:
		if w.Adopts && l.Held == 0 { // the row has less only after a recovery, and the line must then grow
			l.Held = min(w.Hold, s.Row.Embedded)
			s.Row.Embedded -= l.Held
		}
		s.hold(w)
	}
	return Reply{Code: l.Code, Available: l.Available}
}

// hold has the line take a write that is later than its own time, or refuse it.
func (s *Shelf) hold(w Write) {
	l, given := &s.Line, s.gives(w)
	l.Time, l.Available = w.Step, 0
	switch l.Code = s.pin(given); {
	case l.Code != command.OK:
		l.Available = s.Row.Available() + max(l.Held, 0)
	case given != w.Hold:
		l.Held, l.Code, l.Available = given, command.Insufficient, given
	default:
		l.grant(w)
	}
}

// NeedsSales reports whether what w does can depend on a Shelf's Sales.
func (w Write) NeedsSales() bool { return w.Sell != 0 || w.Doubt != Doubt{} || w.LostAfter != 0 }

// FindsNoSales reports whether a key whose range has lost nothing, and that has this line, can have made no sale for
// the cart. That spares most sales a look-up among a day's names.
func (w Write) FindsNoSales(l Line) bool { return w.IsFirstSale && l.Held != 0 && l.Time < w.SoldAt }

// verdictOn returns the code with which a line that held so much replies to a write that it has taken.
func (w Write) verdictOn(held int64) command.Code {
	if w.Asked != 0 && held != w.Asked {
		return command.Insufficient
	}
	return command.OK
}

// Confirms reports whether a line has told an ending that it had granted the change which that cut short.
func (l Line) Confirms(w Write) bool { return w.Asked != 0 && l.Time == w.Step && l.Code == command.OK }

// pin has the row hold that much for the line, or says why it cannot.
func (s *Shelf) pin(hold int64) command.Code {
	if s.HoldTaken && grows(s.Line.Held, hold) {
		return command.Conflict
	}
	return s.Row.Pin(s.Line.Held, hold)
}

// takeWithoutLine is for a write that may make no line. The floor then does the work of an empty line: it bars
// the copies of this write, and all earlier ones.
func (s *Shelf) takeWithoutLine(w Write) Reply {
	s.Floor = max(s.Floor, w.Step+1)
	switch {
	case w.Hold == 0 && s.KeepsConfirmations:
		return Reply{Code: w.verdictOn(0)}
	case w.Hold == 0:
		return Reply{}
	case s.DiskFull && !w.Adopts:
		return Reply{Code: command.NoSpace}
	}
	return Reply{TooOld: true}
}
