package carts

import (
	"cmp"
	"slices"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/keyspace"
)

// This file keeps a cart from selling twice after `larch recover` has set its record back.
//
// A record that may have lost writes is in doubt. It cannot know what it has lost, and does not try to work that out.
// It asks its keys whether they have taken a write of which it knows nothing. If one has, the cart is lost: it frees
// its lines, sells nothing more, and answers every command with command.Lost. An operator then looks at the order.
//
// The evidence is small. A key remembers, for the id window, when it last sold for the cart, and under which doubt.
//
// Invariant: a record in doubt makes no sale on a key which has made a sale that the record has lost.

// Doubt says which of a record's writes may have been lost. The zero Doubt says that none has.
type Doubt struct {
	// After is the logical time up to which the record's range has all its writes.
	After command.LogicalTime
	// Recovery names the recovery since which the record has had this doubt. The record's own sales carry it, and no
	// sale that was lost can, so a key tells the two apart without comparing clocks.
	Recovery keyspace.Generation
	// FirstAfter and FirstRecovery are those of the record's first doubt, if this is a later one. What the first recovery
	// has lost stays lost, and keys that the record has yet to meet may still show it.
	// Only format 11 sets them. From format 12, After stays that of the first doubt, and Own has what the later ones
	// spare.
	FirstAfter    command.LogicalTime
	FirstRecovery keyspace.Generation
	Own           OwnSales
}

// earliest returns the time up to which the record has all its writes, through every recovery.
func (d Doubt) earliest() command.LogicalTime { return min(d.After, cmp.Or(d.FirstAfter, d.After)) }

// Distrust tells a record that its range may have lost its later writes. A cart whose ending is committed has lost
// nothing that matters, since it can decide nothing more. Any other begins a step that checks all its lines, and
// reports true.
//
// The range must not have forgotten any record since d.After. So every later sale under this name is this cart's.
func (r *Record) Distrust(d Doubt, at Moment) (checks bool) {
	if r.State.Ended() {
		return false
	}
	r.MayLackVersion = r.MayLackVersion || r.State == command.CartOpen && d.After != 0
	r.addDoubt(d, at.Format)
	return r.beginCheck(at)
}

// addDoubt joins a new doubt to any that the record has.
func (r *Record) addDoubt(d Doubt, format formats.Version) {
	switch old := r.Doubt; {
	case r.LostAfter != 0: // format 10 has labelled no sale, so the record's own are known by their times
		known := r.LostAfter
		if !r.HasLostSale {
			known = max(known, r.SoldAt)
		}
		d.After = min(known, cmp.Or(d.After, known))
	case format >= formats.V12 && old.Recovery == d.Recovery && old != Doubt{}: // it has been told already
		d = old
	case format >= formats.V12 && old != Doubt{}:
		if d.Own = old.Own; old.FirstAfter != 0 {
			d.Own = d.Own.with(old.FirstRecovery, old.After)
		}
		d.After, d.Own = min(old.earliest(), d.After), d.Own.with(old.Recovery, d.After)
	case old.FirstAfter != 0: // the sales that it has made under its second doubt will be taken for lost ones
		d.FirstAfter, d.FirstRecovery = old.FirstAfter, old.FirstRecovery
	default:
		d.FirstAfter, d.FirstRecovery = old.After, old.Recovery
	}
	r.Doubt, r.LostAfter, r.HasLostSale = d, 0, false
}

// beginCheck begins the step that asks all the record's lines, and reports whether it has any.
func (r *Record) beginCheck(at Moment) (checks bool) {
	if len(r.Items) == 0 {
		return false
	}
	for i := range r.Items {
		r.Items[i].Owed = true
	}
	r.Checking, r.Step = true, at.Time
	return true
}

// LastSale is what a key remembers of the latest sale that it has made for a cart. The zero LastSale is none.
type LastSale struct {
	At       command.LogicalTime
	Recovery keyspace.Generation // of the Doubt that the record then had
}

// lacks reports whether a record with this doubt has lost a key's last sale.
func (d Doubt) lacks(sale LastSale) bool {
	lostByFirst := d.FirstAfter != 0 && sale.At > d.FirstAfter && sale.Recovery != d.FirstRecovery
	isUnknown := sale.Recovery != d.Recovery && (sale.At > d.After || lostByFirst)
	return d != Doubt{} && isUnknown && !d.Own.has(sale)
}

// showsLostShrink reports whether the line lacks units which a record that is checking counts on, and may have given
// them up for a write that the record has lost. This evidence lasts when the key has forgotten the cart's sales.
// If the line has taken no write since, then it only awaits one, or has been set back itself, and may grow.
func (s *Shelf) showsLostShrink(w Write) bool {
	return w.Checks && grows(s.Line.Held, w.Hold) && s.lastWrite() > w.Doubt.earliest()
}

// lastWrite returns the latest time at which the line may have taken a write.
func (s *Shelf) lastWrite() command.LogicalTime {
	if isAbsent := s.Line.Time == 0; isAbsent {
		return s.Floor
	}
	return s.Line.Time
}

// showsLoss reports whether a note of the record's step means that the cart is lost. An open cart's check that any line
// refuses does: the cart would otherwise go on to sell units that it does not hold.
func (r *Record) showsLoss(n *Note) bool {
	saysLost := func(refusal Refusal) bool { return refusal.Code == command.Lost }
	isRefusedCheck := r.Checking && r.State == command.CartOpen && len(n.Refusals) > 0
	return slices.ContainsFunc(n.Refusals, saysLost) || isRefusedCheck
}

// Lose ends a cart as Lost, without asking its keys. The cart is open, or else has been forgotten.
func (r *Record) Lose(d Doubt, at Moment) {
	r.Doubt, r.Lost = d, true
	r.MayLackVersion = r.MayLackVersion || at.Format >= formats.V12
	r.lose(at)
}

// ShowsLostWrites reports whether the cart is Lost, and is known to have existed. The release of an unknown name is
// Lost too, but a person need look at that only if some key has sold for it.
func (r *Record) ShowsLostWrites() bool { return r.Lost && (r.MayLackVersion || r.Tried != Version{}) }

// endAsLost has a record that is Lost drop the sale that it disowns, and end if it is open.
func (r *Record) endAsLost(at Moment) {
	for i := 0; i < len(r.Items) && r.Disowns(r.SoldAt); i++ {
		r.Items[i].Sell = 0
	}
	if r.State == command.CartOpen {
		r.lose(at)
	}
}

// lose ends an open cart that is Lost. A change that was under way has no answer but that.
func (r *Record) lose(at Moment) {
	r.Checking, r.Adopting, r.Change = false, false, Version{}
	r.end(command.CartReleased, at)
}

// refuseSale returns the code with which to refuse a sale that does not fit the record. If the sale needs a version
// that the record has never seen, the record may have lost both that version and the sale's first copy.
func (r *Record) refuseSale(code command.Code, needsVersion int64) command.Code {
	if r.Doubt != (Doubt{}) && needsVersion > r.Tried.Number || r.LacksVersion {
		return command.Lost
	}
	return code
}

// noteVersion precedes the trying of a new version. A caller that skips a number may have used it for a change that the
// record has lost, so no part sale may build on the lines until a reserve has replaced them.
func (r *Record) noteVersion(q *Request) {
	r.LacksVersion = r.LacksVersion || r.MayLackVersion && q.N-1 > r.Tried.Number
}
