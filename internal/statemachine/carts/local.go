package carts

import (
	"fmt"
	"slices"
	"sort"
	"strings"

	"github.com/larchkv/larch/internal/base/command"
)

// This file has a record write to the lines that lie in its own range, within the entry that begins their step.
//
// A local line takes the same Write as a distant one, by the same rules. Only the delivery differs: it cannot be lost or
// repeated, and all the replies come at once. So a cart whose keys are all local goes from one settled state to the next
// in one entry, and no other command sees it in between.
//
// Such a cart need not store its lines either, since each holds just what the record says. It is then Embedded.
// Its rows count those units in Row.Embedded as well as in Row.Pinned.
//
// Invariant: an Embedded record is settled between entries.
//
// Before a split parts a record from one of its keys, it has each key adopt its line: store it, with units that the row has
// pinned already. The keys of a cart that has been sold are told to remember that, as they would a distant cart's sale.
// So no recovery can take the two halves from different times and find that one has no trace of the cart; see Part.
//
// A restore may still part a record from its keys, since it can divide a range at a boundary that a merge had removed.
// Such a record has its keys adopt their lines through the driver. Nothing cuts in on that step. To a distant key,
// an absent line could otherwise mean either "never stored" or "emptied and forgotten".

// Range is the range in which a record lies, as it stands before one request.
type Range interface {
	Contains(key string) bool
	// Embeds reports whether the record may embed a line on a key. That is a local key which no split is about to take.
	Embeds(key string) bool
	// Shelf returns that of a local key, with only as much as is asked for of what the key has for the cart.
	Shelf(key string, withLine, withSales bool) Shelf
}

// Visit is what one request has done to a local key.
type Visit struct {
	Key           string
	Before, After Shelf
	// Write is the last that the key took. Its Step is zero if there was none, and the shelves are then not set.
	Write Write

	embedded int64 // what the line held at first, if it is embedded
	isLoaded bool
	hasGrown bool  // for the request's change
	trial    Shelf // what After becomes if the step stands
}

// Local carries one request through the steps that its record's range can take by itself.
// The caller must then store the record and all the Visits together. The zero Local is ready for Begin.
type Local struct {
	// Now is the time of the request's next step. Each step that is concluded here advances it.
	Now Moment
	// Visits are in key order.
	Visits []Visit

	home    Range
	reached command.LogicalTime // the last step whose local lines have been seen to
	change  Version             // that was under way before the request
	note    Note
}

// Begin starts on a request, for a record that was stored at a step. q is nil unless the request is a caller's.
// It decides whether the record is Embedded, and takes whatever step must come before the request itself.
func (l *Local) Begin(r *Record, stored command.LogicalTime, q *Request, home Range, at Moment) {
	l.Now, l.Visits, l.home, l.reached, l.change = at, l.Visits[:0], home, stored, r.Change
	mayEmbed := !r.State.Ended() && (r.Embedded || len(r.Items) == 0)
	fitsHome := mayEmbed && !slices.ContainsFunc(r.Items, func(it Item) bool { return !home.Embeds(it.Key) }) &&
		!leavesHome(r, q, home)
	switch {
	case r.State.Ended():
	case len(r.Items) == 0:
		r.Embedded = fitsHome
	case r.Embedded && !fitsHome:
		r.StoreLines(l.Now)
	case r.Embedded:
		for i := range r.Items {
			l.Visits = append(l.Visits, Visit{Key: r.Items[i].Key, embedded: r.Items[i].Held})
		}
	}
	l.Advance(r)
}

// leavesHome reports whether a request may give a record a line that it cannot embed.
func leavesHome(r *Record, q *Request, home Range) bool {
	switch {
	case q == nil || !q.Op.Grows():
		return false
	case q.Op == command.CartSource:
		return !staysAtHome(r, q, home)
	}
	return slices.ContainsFunc(q.Lines, func(line command.Line) bool { return !home.Embeds(line.Key) })
}

// StoreLines makes a record that is Embedded an ordinary one. An open cart begins the step in which its keys adopt its
// lines. One that has ended forgets the time of its sale, so that no later write makes that sale again.
func (r *Record) StoreLines(at Moment) {
	switch {
	case !r.Embedded:
	case r.State.Ended():
		r.SoldAt = 0
	case len(r.Items) > 0:
		for i := range r.Items {
			r.Items[i].Owed = true
		}
		r.Adopting, r.Step = true, at.Time
	}
	r.Embedded = false
}

// Part follows Begin, and readies a record to be parted from any of its keys. It is StoreLines, except that a sale is
// not forgotten: the keys list it.
func (l *Local) Part(r *Record) {
	isDistant := func(it Item) bool { return !l.home.Contains(it.Key) }
	if !r.Embedded || r.State != command.CartCommitted || slices.ContainsFunc(r.Items, isDistant) {
		r.StoreLines(l.Now)
		l.Advance(r)
		return
	}
	r.Embedded = false
	for i := range r.Items {
		v := l.visit(r, &r.Items[i])
		if v.Write = r.WriteTo(i); !v.After.Sales.hasTime(r.SoldAt) {
			v.After.list(v.Write)
		}
	}
}

// Advance must follow whatever may have begun a step. It writes to that step's local lines. If those are all, it takes
// their note and goes on with the next step. Otherwise the rest is the driver's.
func (l *Local) Advance(r *Record) {
	for r.Step != l.reached && !r.Settled() {
		l.reached = r.Step
		l.Now.Time++
		isUnsent := r.changing() && r.Change != l.change // no write of this change has left the range
		hasDistant := l.try(r)
		switch {
		case r.Plan != "" && !r.Checking && l.note.hasOnlyShortages(): // those lines turn to their next keys at once
			l.keep(r)
			l.note.TooOld = l.note.TooOld || hasDistant // which have yet to be asked
			l.takeOwnNote(r, isUnsent)
			continue
		case isUnsent && len(l.note.Refusals) > 0:
			l.takeOwnNote(r, isUnsent)
			continue
		case !l.note.Foregone() && !r.Embedded: // the driver will ask them all, and have the refusals remembered
			return
		}
		l.keep(r)
		if hasDistant || r.IsYielding() { // only the driver can look again at the keys that were short
			return
		}
		r.Take(&l.note, l.Now)
	}
	if r.Step == l.Now.Time {
		l.Now.Time++
	}
}

// try gathers the replies of the step's local lines, and changes no shelf. It reports whether other lines are owed too.
func (l *Local) try(r *Record) (hasDistant bool) {
	l.note = Note{Step: r.Step, Refusals: l.note.Refusals[:0]}
	for i := range r.Items {
		it := &r.Items[i]
		switch it.Heard = false; {
		case !it.Owed:
		case !l.home.Contains(it.Key):
			hasDistant = true
		default:
			v := l.visit(r, it)
			v.trial = v.After
			// A split can tell the keys of a commit afterwards, but a record does not keep its part sales.
			v.trial.ForgetsSale = r.Embedded && r.State == command.CartCommitted
			l.note.Add(i, v.trial.Take(r.WriteTo(i)))
		}
	}
	return hasDistant
}

// keep makes what try has found stand.
func (l *Local) keep(r *Record) {
	for i := range r.Items {
		if it := &r.Items[i]; it.Owed && l.home.Contains(it.Key) {
			v := l.visit(r, it)
			v.hasGrown = v.hasGrown || r.changing() && v.trial.Line.Held != v.After.Line.Held
			v.After, v.Write, it.Heard = v.trial, r.WriteTo(i), true
		}
	}
}

// takeOwnNote is for a step in which a local line has refused. If that ends a change of which no write has left the range,
// then only the lines that have grown here have to go back. Unless the change has a Plan, that is none.
func (l *Local) takeOwnNote(r *Record, isUnsent bool) {
	change := r.Change
	l.note.isOfOneEntry = isUnsent
	r.Take(&l.note, l.Now)
	if isRefused := !r.changing() && r.InForce != change; !isUnsent || !isRefused || r.Lost {
		return
	}
	for i := range r.Items {
		place, isVisited := l.find(r.Items[i].Key)
		r.Items[i].Owed = isVisited && l.Visits[place].hasGrown
	}
	r.Erasing = r.Erasing && !r.Settled()
	r.dropEmptyItems()
}

func (l *Local) find(key string) (place int, found bool) {
	return sort.Find(len(l.Visits), func(i int) int { return strings.Compare(key, l.Visits[i].Key) })
}

// visit returns that of a local item's key, with its shelves. The pointer is valid until the next call.
func (l *Local) visit(r *Record, it *Item) *Visit {
	i, found := l.find(it.Key)
	if !found {
		l.Visits = slices.Insert(l.Visits, i, Visit{Key: it.Key})
	}
	v := &l.Visits[i]
	if v.isLoaded && v.After.IsEmbedded != r.Embedded {
		panic(fmt.Sprintf("the line on %q is both embedded and stored in one request: %+v", it.Key, *r))
	} else if v.isLoaded {
		return v
	}
	mayHaveSold := r.HasReceipts || r.Doubt != Doubt{} || !r.Embedded && it.Sell != 0
	if v.Before, v.isLoaded = l.home.Shelf(it.Key, !r.Embedded, mayHaveSold), true; r.Embedded {
		v.Before.embed(v.embedded)
	}
	v.After = v.Before
	return v
}

// embed gives a shelf the line that only its record has. That is earlier than any write of the request, and can
// need neither room on the disk nor a floor. It holds less than the record says only after a recovery.
func (s *Shelf) embed(held int64) {
	s.Line = Line{Time: -1, Held: min(held, s.Row.Embedded)}
	s.IsEmbedded, s.ListsSince = true, 0
}
