package carts

import (
	"fmt"
	"slices"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
)

// Note is the replies of all the lines that one step owed a write.
type Note struct {
	Step command.LogicalTime
	// Latest is the latest logical time of the replies. The record's range raises its own to it.
	Latest command.LogicalTime
	// TooOld says that some line would not take a write of that step's time.
	TooOld   bool
	Refusals []Refusal
	SoldUpTo int64 // the highest of the replies
	// Empty has keys of the record's Plan that had nothing to give at some moment since its change began.
	Empty KeySet
	// MayFit says, of a yielding step, that the keys which were short had enough once all the lines had replied.
	MayFit bool
	// isOfOneEntry says that the step's change has begun in this request, and that no write of it has left the range.
	isOfOneEntry bool
}

// Refusal is a line that could not grow.
type Refusal struct {
	Place     int // among the record's Items
	Code      command.Code
	Available int64
}

// Add takes in the reply of the line at a place among the record's Items.
func (n *Note) Add(place int, reply Reply) {
	n.Latest, n.TooOld = max(n.Latest, reply.Time), n.TooOld || reply.TooOld
	n.SoldUpTo = max(n.SoldUpTo, reply.SoldUpTo)
	if reply.Code != command.OK {
		n.Refusals = append(n.Refusals, Refusal{place, reply.Code, reply.Available})
	}
}

// Foregone reports whether any other note of the same step must have the same effect, so that a caller can be answered
// before this one is applied. A line that has said yes always will. One that has refused may forget that it did.
func (n *Note) Foregone() bool { return !n.TooOld && len(n.Refusals) == 0 }

// refusal returns that of the line at a place, or one whose Code is OK.
func (n *Note) refusal(place int) Refusal {
	if i := slices.IndexFunc(n.Refusals, func(r Refusal) bool { return r.Place == place }); i >= 0 {
		return n.Refusals[i]
	}
	return Refusal{}
}

// hasOnlyShortages reports whether some line has refused, and each that has lacked only stock.
func (n *Note) hasOnlyShortages() bool {
	isOther := func(r Refusal) bool { return r.Code != command.Insufficient }
	return len(n.Refusals) > 0 && !slices.ContainsFunc(n.Refusals, isOther)
}

// code returns the answer to a change that was refused. What the caller must mend comes before what may pass.
func (n *Note) code() command.Code {
	codes := [...]command.Code{command.Conflict, command.WrongType, command.Overflow, command.Insufficient}
	for _, code := range codes {
		if slices.ContainsFunc(n.Refusals, func(r Refusal) bool { return r.Code == code }) {
			return code
		}
	}
	return command.NoSpace
}

// Take ends the record's step with its note, and begins the step that follows from it, if any.
func (r *Record) Take(n *Note, at Moment) {
	if at.Time <= n.Latest {
		panic(fmt.Sprintf("the note %+v is applied at logical time %d, which is not after its replies", *n, at.Time))
	}
	if n.Step == r.Step && r.State == command.CartOpen && n.SoldUpTo > r.Tried.Number {
		r.HasLostSale = true
	}
	if n.Step != r.Step || r.Settled() {
		return
	}
	isLost := r.showsLoss(n)
	r.Lost, r.Checking = r.Lost || isLost, r.Checking && n.TooOld
	r.Adopting = r.Adopting && n.TooOld
	for i := range r.Items {
		r.Items[i].Heard = false
	}
	wasOpen := r.State == command.CartOpen
	if isLost && at.Format >= formats.V12 {
		r.endAsLost(at)
	} else if isLost && wasOpen {
		r.lose(at)
	}
	switch {
	case isLost && wasOpen:
	case r.IsYielding() && !n.TooOld:
		r.endYield(n, at)
	case r.Plan != "" && len(n.Refusals) > 0:
		r.takeShortfalls(n, at)
	case r.changing() && len(n.Refusals) > 0 && !r.IsYielding():
		r.refuse(n, at)
	case n.TooOld:
		r.decideCutShort(len(n.Refusals) == 0)
		r.Step = at.Time
	case r.changing():
		r.grant(at)
	default:
		r.decideCutShort(len(n.Refusals) == 0)
		r.conclude()
	}
	r.dropEmptyItems()
}

func (r *Record) dropEmptyItems() {
	r.Items = slices.DeleteFunc(r.Items, func(it Item) bool { return it == Item{Key: it.Key} })
}

// grant puts the Change in force, and has the lines shrink that hold more than it wants. It commits an adjustment.
func (r *Record) grant(at Moment) {
	for i := range r.Items {
		it := &r.Items[i]
		awaitsOutcome := r.tellsWant() && it.Want != 0
		it.Held, it.Want, it.Owed = it.Want, 0, it.target() != it.Want || awaitsOutcome
		it.UpTo, it.Keep = false, 0
	}
	if r.InForce.Number == 0 { // the ttl of a version that was refused does not count
		r.Deadline = 0
	}
	r.spend(r.Change, command.OK, "")
	r.MayLackVersion, r.LacksVersion = false, false
	r.Step, r.Deadline = at.Time, max(r.Deadline, r.ChangeDeadline)
	r.Change, r.Plan, r.ChangeDeadline, r.Reserve = Version{}, "", 0, Version{}
	r.Sourcing = ""
	if r.Adjustment {
		r.noteReserve(at)
		r.sellAll(at)
		r.end(command.CartCommitted, at)
	}
}

// refuse gives up the Change, and has the lines go back that were asked to grow. One that refused has nothing to give
// back, so a product that is sold out costs its range one write for each cart. It ends an adjustment.
func (r *Record) refuse(n *Note, at Moment) {
	var shortages []byte
	wanted, code, holdsUnits := 0, n.code(), false
	for i := range r.Items {
		it, refusal := &r.Items[i], n.refusal(i)
		if refusal.Code == code {
			shortages = command.AppendShortage(shortages, wanted, refusal.Available)
		}
		if it.Want != 0 {
			wanted++
		}
		it.Owed = it.Owed && refusal.Code == command.OK
		holdsUnits = holdsUnits || it.Owed && it.Want > it.Held
	}
	if r.mayYield(n, code, holdsUnits, at) {
		r.yield(shortages, at)
		return
	}
	for i := range r.Items {
		r.Items[i].Want = 0
	}
	r.giveUpChange(code, shortages, at)
}

// giveUpChange follows the choice of the lines that must go back.
func (r *Record) giveUpChange(code command.Code, shortages []byte, at Moment) {
	refused := r.Change
	r.Step, r.Change, r.Plan, r.ChangeDeadline, r.Withdrawn = at.Time, Version{}, "", 0, code == command.NoSpace
	if r.Sourcing = ""; r.Withdrawn {
		r.Erasing = at.Format >= formats.V10 && !r.Settled()
		return
	}
	r.spend(refused, code, string(shortages))
	if r.Adjustment {
		r.end(command.CartReleased, at)
	}
}

// conclude ends a step that could not be refused. A commit's sale stays in the items, for callers to see.
func (r *Record) conclude() {
	r.Erasing = false
	for i := range r.Items {
		it := &r.Items[i]
		it.Owed = false
		if r.State != command.CartCommitted {
			it.Sell = 0
		}
	}
}
