package carts

import (
	"fmt"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/statemachine/rules"
	"github.com/larchkv/larch/internal/storage/calendar"
)

// Record is a cart or an adjustment. The zero Record is a name that has not been used.
type Record struct {
	State      command.CartState
	Adjustment bool
	// Step is the logical time of the writes that are owed, or were last owed.
	Step command.LogicalTime
	// SoldAt is the Step that decided the quantities in the items' Sell.
	SoldAt command.LogicalTime
	// Items are in key order.
	Items []Item

	// InForce is the version whose lines the cart holds. Its number is zero until one has been granted.
	InForce Version
	// Tried is the highest version that has been granted or refused. Invariant: InForce.Number <= Tried.Number.
	Tried Version
	// Refusal is the Code that Tried was answered with, and Shortages that answer's Value.
	Refusal   command.Code
	Shortages string
	// Deadline is the last moment, by the range's clock, at which the cart is open.
	Deadline time.Duration

	// Change is the version whose lines are being asked for. Its number is zero if there is none, and otherwise
	// exceeds that of Tried. ChangeDeadline is the deadline that it asks for.
	Change         Version
	ChangeDeadline time.Duration
	// Plan is what is left to try of a change that chooses its keys; see source.go.
	Plan string
	// Sourcing is all the lines of such a change, with which it may begin again. Yield is the shortages for which the
	// change has given up its units, while it may yet do so. Both are new in format 12; see yield.go.
	Sourcing, Yield string
	// Withdrawn says that the last change met a full disk. It was undone, and its version was not spent.
	Withdrawn bool
	// Erasing says that the step which is owed undoes that change, and tells the lines so. Format 9 does not.
	Erasing bool

	// HasReceipts says that some of the cart's answers are stored beside the record, and must last for the id window
	// after it has finished.
	// A name that has no cart can have receipts too, of the sales that came before any reserve.
	HasReceipts bool
	// UndatedFrom, unless it is empty, ends the name of the first receipt of an ended cart that is still kept for good.
	// The record may not be forgotten until all have been dated. It is new in format 12.
	UndatedFrom string
	// Asker is the request that began the open cart's last change, until another version is tried.
	Asker Asker

	// Embedded says that no key stores a line for the cart, and Adopting that the step which is owed has each key begin to.
	// See local.go.
	Embedded, Adopting bool

	// WasPacked says that the record was decoded from the form of format 11. Every node then takes that format's writes.
	WasPacked bool

	// Doubt is set once the record's range may have lost some of its writes; see doubt.go.
	Doubt Doubt
	// MayLackVersion says that the cart was open at such a loss, and has been granted no reserve since.
	// LacksVersion says that its caller has then skipped a version.
	MayLackVersion, LacksVersion bool
	// Checking says that the step which is owed asks every line whether it has taken such a write.
	// Nothing cuts in on that step, since a later write would destroy what the lines have to show.
	Checking bool
	// Lost says that a line has shown one. The cart has then ended, whatever its State says of how.
	Lost bool

	// Only format 10 sets the rest.

	// Claims are all the calls that may be told that they have the open cart, or none if those are not known.
	Claims Claims
	// Leftovers is what the cart's commit released.
	Leftovers command.Leftovers
	// Reserve is the last reserve that was granted, once a sale has replaced it as the version in force.
	Reserve Version
	// LostAfter, unless it is zero, says that the lines may have made sales after that time which the record has lost.
	LostAfter command.LogicalTime
	// HasLostSale says that a line has shown one. A sale that was refused as too early may have been its repeat,
	// so such refusals no longer stand.
	HasLostSale bool
}

// Asker identifies a request, of which Larch may still send copies. The zero Asker is none.
type Asker struct {
	Nonce   command.Nonce
	Stamp   ticks.Tick
	Sources bool // it is a CartSource, whose answer has the lines
}

// Version is a number that a caller gave a change, and a digest of that command's arguments.
// When a cart is committed, the digest of the version in force becomes that of the commit.
type Version struct {
	Number int64
	Digest Digest
}

// Item is what a record knows of one line. Quantities are negative for the credits of an adjustment.
type Item struct {
	Key  string
	Held int64 // under the version in force; zero once the cart has ended
	Want int64 // under the Change; or, while an ending is owed, what the change that it cut short asked the line for
	Sell int64 // by a part sale that has yet to be noted, or by the commit
	Owed bool  // the line is written to in the record's Step, whose note has yet to be taken
	// Heard says that such a line is local, and has said yes already.
	Heard bool
	// UpTo says that the line is asked for as much of Want as its key can give, and still have Keep available.
	UpTo bool
	Keep int64
}

// target is what the line must hold at this step. While a change is undecided, that is enough for either outcome.
func (it *Item) target() int64 {
	if grows(it.Held, it.Want) {
		return it.Want
	}
	return it.Held
}

// grows reports whether a line would have to take more units or more room, which can be refused.
func grows(from, to int64) bool { return to > max(from, 0) || to < min(from, 0) }

// Moment is when a write is applied to a record.
type Moment struct {
	Clock  time.Duration       // the range's
	Time   command.LogicalTime // later than that of any earlier write to the range
	Format formats.Version     // the range's
	Skip   calendar.Skip       // for which the record's deadlines must allow
}

// deadline returns the one that a command's ttl asks for.
func (at Moment) deadline(c *command.Command) time.Duration {
	return at.Skip.Over(rules.Deadline(c, at.Clock, at.Format))
}

// Awaited reports whether the driver must send the line its write.
func (it *Item) Awaited() bool { return it.Owed && !it.Heard }

// Awaited counts the lines to which the driver must send their writes.
func (r *Record) Awaited() (lines int) {
	for i := range r.Items {
		if r.Items[i].Awaited() {
			lines++
		}
	}
	return lines
}

// Settled reports whether the record owes nothing. Its lines then hold exactly what it says.
func (r *Record) Settled() bool {
	for i := range r.Items {
		if r.Items[i].Owed {
			return false
		}
	}
	return true
}

// Finished reports whether the record is kept only to answer repeats. It may then be forgotten like an id, once it has
// no UndatedFrom.
func (r *Record) Finished() bool { return r.State.Ended() && r.Settled() }

// Void reports whether there is nothing to keep: the name is unused, or its only change has been withdrawn.
func (r *Record) Void() bool { return !r.State.Ended() && r.Tried.Number == 0 && r.Settled() }

func (r *Record) changing() bool { return r.Change.Number != 0 }

// isUninterruptible reports whether not even a release or an expiry may cut in on the record's step.
func (r *Record) isUninterruptible() bool { return r.Checking || r.Adopting }

// vanishing reports whether the record only has lines to free, and will then be Void.
func (r *Record) vanishing() bool {
	return r.State == command.CartOpen && r.Tried.Number == 0 && !r.changing()
}

// Expiry returns the last moment at which the cart is open, or zero if it is not open. The caller of a change
// can be answered before the note is applied, so the deadline that a change asks for counts from its beginning.
// A cart whose only change has been withdrawn does not expire, since that would leave a trace of the attempt.
// Nor does one whose step nothing may cut in on.
func (r *Record) Expiry() time.Duration {
	if r.State != command.CartOpen || r.vanishing() || r.isUninterruptible() {
		return 0
	}
	return max(r.Deadline, r.ChangeDeadline)
}

// TendAfter returns the time by the range's clock after which the record needs a CartTend, or zero if it will need none.
// A record that has receipts to date needs one at once.
func (r *Record) TendAfter() time.Duration {
	if r.UndatedFrom != "" && r.Settled() {
		return time.Millisecond
	}
	return r.Expiry()
}

// Expire ends the cart if the range's clock has passed its Expiry. It must precede each Run.
// From format 10 it leaves an adjustment to Tend.
func (r *Record) Expire(at Moment) {
	if byTimeAlone := !r.Adjustment || at.Format < formats.V10; byTimeAlone && r.overdue(at) {
		r.end(command.CartExpired, at)
	}
}

func (r *Record) overdue(at Moment) bool { return r.Expiry() != 0 && r.Expiry() < at.Clock }

// Tend is Expire, for the driver. An adjustment expires only because a line is silent, and its time may instead have
// passed while its own range could do nothing. It then gets a little longer, until the driver can tell.
func (r *Record) Tend(linesAreSilent bool, at Moment) {
	const reprieve = 5 * time.Second
	switch r.Expire(at); {
	case !r.overdue(at):
	case linesAreSilent:
		r.end(command.CartExpired, at)
	default:
		r.ChangeDeadline = at.Skip.Over((at.Clock + reprieve).Truncate(time.Millisecond))
	}
}

// end is the commit point of a cart. A sale that has yet to be noted stays in the items, and rides on the new step.
func (r *Record) end(state command.CartState, at Moment) {
	// The caller of a change that is cut short has perhaps been told OK, if every line has granted it. So the ending
	// asks the lines whether they had, and its note decides. Format 9 takes it that they had.
	asksLines := false
	if r.changing() && !r.Adjustment {
		inForce := r.InForce
		if r.spend(r.Change, command.OK, ""); at.Format >= formats.V10 {
			r.InForce, asksLines = inForce, !r.IsYielding() // nobody has been told OK of a change that has yielded
		}
	}
	for i := range r.Items {
		it := &r.Items[i]
		asked, wanted := asksLines && it.Owed, it.Want
		it.Owed = it.Owed || it.Held != 0 || it.Want != 0 // a line that is being added may have been granted, or may yet be
		it.Held, it.Want, it.UpTo, it.Keep = 0, 0, false, 0
		if asked {
			it.Want = wanted
		}
	}
	r.State, r.Step, r.Erasing, r.Claims = state, at.Time, false, Claims{}
	r.Change, r.Plan, r.Deadline, r.ChangeDeadline = Version{}, "", 0, 0
	r.Sourcing, r.Yield = "", ""
}

// decideCutShort settles the change that the ending cut short, if that is still open.
func (r *Record) decideCutShort(mayBeGranted bool) {
	for i := range r.Items {
		if it := &r.Items[i]; it.Want != 0 && r.State.Ended() {
			if it.Want = 0; mayBeGranted {
				r.InForce = r.Tried
			}
		}
	}
}

// Mend has the record write to one key's line again, whether or not it knows of that line. That changes nothing unless
// `larch recover` has lost writes. A change that is under way is left alone, since its caller may have been told OK on
// the replies that it has had.
//
// An unknown cart vanishes again once its lines are free, unless one of them shows that it is lost.
// Format 9 records it as released. The record must not be Embedded.
func (r *Record) Mend(key string, at Moment) {
	if r.changing() || r.isUninterruptible() {
		return
	}
	if r.State == command.NoCart && at.Format >= formats.V10 {
		r.State = command.CartOpen
	} else if r.State == command.NoCart {
		r.State = command.CartReleased
	}
	r.decideCutShort(true) // a line that has taken the ending could not answer a second time
	r.item(key).Owed, r.Step = true, at.Time
}

// Held returns what the version in force holds of a key.
func (r *Record) Held(key string) int64 {
	if i, found := r.find(key); found {
		return r.Items[i].Held
	}
	return 0
}

func (r *Record) find(key string) (place int, found bool) {
	return sort.Find(len(r.Items), func(i int) int { return strings.Compare(key, r.Items[i].Key) })
}

// item returns the item of a key, which it adds if need be. The pointer is valid until the next is added.
func (r *Record) item(key string) *Item {
	i, found := r.find(key)
	if !found {
		r.Items = slices.Insert(r.Items, i, Item{Key: key})
	}
	return &r.Items[i]
}

// Show returns what a CartGet finds in a settled record, but for the time that it has left.
func (r *Record) Show() command.Cart {
	cart := command.Cart{State: r.State, Version: r.InForce.Number, LastTried: r.Tried.Number}
	for _, it := range r.Items {
		line := command.Line{Key: it.Key, Quantity: it.Held + it.Sell} // one of the two is zero
		if r.Adjustment {
			line.Quantity = -line.Quantity
		}
		cart.Lines = append(cart.Lines, line)
	}
	return cart
}

// Check says which of a record's invariants does not hold. It runs before a record is stored, and after one is read.
func (r *Record) Check() error {
	ordered := 0 <= r.InForce.Number && r.InForce.Number <= r.Tried.Number
	if r.changing() {
		awaited := r.State == command.CartOpen && !r.Settled()
		ordered = ordered && awaited && r.Tried.Number < r.Change.Number
	}
	if isLeftOver := !r.changing() && (r.Sourcing != "" || r.IsYielding()); isLeftOver || r.IsYielding() && r.Plan != "" {
		return fmt.Errorf("a cart's change does not fit its plan: %+v", *r)
	}
	if !ordered || r.SoldAt > r.Step {
		return fmt.Errorf("a cart's versions or times are out of order: %+v", *r)
	}
	isAtWork := r.State == command.CartOpen && !r.Settled()
	misfitsStep := r.Adopting && !isAtWork || r.Checking && r.Settled() || r.Embedded && !r.Settled()
	misfitsReceipts := r.UndatedFrom != "" && !(r.HasReceipts && r.State.Ended())
	if misfitsLoss := r.Lost && (!r.State.Ended() || r.Doubt == Doubt{}); misfitsStep || misfitsLoss || misfitsReceipts {
		return fmt.Errorf("a cart's flags do not fit its state: %+v", *r)
	}
	for i, it := range r.Items {
		ascends := i == 0 || r.Items[i-1].Key < it.Key
		mayWant := r.changing() || r.State.Ended() && it.Owed
		heldAfterEnd, wantedByNobody := it.Held != 0 && r.State != command.CartOpen, it.Want != 0 && !mayWant
		askedByNoPlan := it.UpTo && (r.Plan == "" || !it.Owed)
		if !ascends || heldAfterEnd || wantedByNobody || askedByNoPlan {
			return fmt.Errorf("item %d does not fit its cart: %+v", i, *r)
		}
	}
	return nil
}
