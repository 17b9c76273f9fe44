package apply

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/statemachine/carts"
	"github.com/larchkv/larch/internal/statemachine/rules"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// maxCartPagePairs bounds the work of one page. The tree of carts also has lines, and the deletions of ended carts.
const maxCartPagePairs = 64 << 10

// A CartsPage is a CartScan that has been accepted. It has the range's records as they stood at that moment, so it can be
// read while the range goes on applying writes.
//
// An unsettled record need not say what its caller has been told, or what its keys hold, so a CartGet waits for it.
// A page cannot wait for all its carts, since a busy range always has some that are unsettled. So it ends before the
// first that must be awaited, and the page that begins at that name waits for that cart alone.
//
// A step that began after the listing came to the range had no outcome by then. So its cart is listed as it was, if
// the record still shows that, and nearly all the waits of a listing in one range overlap. To list the step's outcome
// would be wrong, since the cart's keys may not show it yet.
type CartsPage struct {
	call    *command.Call
	records statedb.Excerpt
	span    keyspace.Span
	beyond  bool // the listing goes on in the next range
	// meta is a shallow copy of the range's. The page uses only the fields that are replaced, and never changed in place.
	meta statedb.Meta
	// A cart that expires before overdue should have ended. The running clock says how long the others have left.
	overdue, runningClock time.Duration
	record                carts.Scanner
	arrival               command.Arrival
}

// OpenCartsPage begins a CartScan that came at a local time. It returns a CartsPage, which must be Read.
// If the call must go to another range, or wait for more entries, it returns nil and gives the call its Status.
// A call that waits must keep its arrival, which begins as the zero value.
func (m *Machine) OpenCartsPage(call *command.Call, began time.Duration, arrival *command.Arrival) (*CartsPage, error) {
	call.Status, call.Results = command.Done, call.Results[:0]
	if !m.owns(call) {
		call.Status = command.Redirect
		return nil, nil
	}
	here := xxh3.HashSeed(wire.Uint(nil, m.meta.Range.Epoch), uint64(m.meta.Range.ID))
	if *arrival = cmp.Or(*arrival, call.Commands[0].Arrival()); arrival.Range != here {
		*arrival = command.Arrival{Range: here, Time: m.meta.Logical}
	}
	l := &CartsPage{call: call, meta: m.meta, arrival: *arrival}
	l.overdue, l.runningClock = m.shared.overdue(began), m.runningClock()
	l.span, l.beyond = m.clip(keyspace.Span{Start: call.Key, End: call.Commands[0].End})
	if !l.span.Contains(call.Key) {
		call.Results = append(call.Results, command.Result{})
		return nil, nil
	}
	err := m.trees.Get(statedb.Carts, statedb.CartName(nil, call.Key), func(value []byte) error {
		isCart, err := l.load(call.Key, value)
		if isCart && l.mustAwait(call.Key) {
			call.Status = command.Unavailable
		}
		return err
	})
	if err != nil || call.Status != command.Done {
		return nil, err
	}
	l.records = m.trees.Excerpt(statedb.Carts, statedb.Carts.Bounds(l.span))
	return l, nil
}

// load decodes a cart's pair, and reports whether it has a cart, and not an adjustment or a deletion.
func (l *CartsPage) load(cart string, value []byte) (isCart bool, _ error) {
	if len(value) == 0 {
		return false, nil
	}
	_, encoded := statedb.SplitTimestamp(value)
	err := l.record.Next(cart, wire.View(encoded))
	return err == nil && !l.record.Adjustment, err
}

// mustAwait reports whether the cart that was loaded last is known only after the driver's next step.
func (l *CartsPage) mustAwait(cart string) bool {
	r := &l.record.Record
	hidesItsPast := !r.Settled() && (r.Step <= l.arrival.Time || !l.showsVersionBeforeStep(r))
	isOverdue := !r.State.Ended() && r.Expiry() < l.overdue
	return hidesItsPast || isOverdue || r.Checking || needsCheck(&l.meta, cart, r)
}

// showsVersionBeforeStep reports whether an unsettled record has the version that was in force before its step. A part
// sale has replaced that, and an ending that may have cut a change short has yet to learn it.
func (l *CartsPage) showsVersionBeforeStep(r *carts.Record) bool {
	switch {
	case r.State == command.CartCommitted:
		return true
	case slices.ContainsFunc(r.Items, func(it carts.Item) bool { return it.Sell != 0 }):
		return false
	case r.State.Ended(): // format 9 takes a change that was cut short for granted
		return r.InForce.Number != 0 && r.InForce == r.Tried && l.meta.Format >= formats.V10
	}
	return true
}

// Read gives the call its Results, on any goroutine. It calls yield every so often.
func (l *CartsPage) Read(yield func()) error {
	const pairsPerYield = 1024
	defer l.records.Close()
	p, pairs := newPage(&l.call.Commands[0]), 0
	var malformed error
	err := l.records.ScanWithDeleted(statedb.Carts.Bounds(l.span), func(name, value []byte) bool {
		if pairs++; pairs%pairsPerYield == 0 {
			yield()
		}
		if p.More = pairs > maxCartPagePairs; !p.More && statedb.IsCartName(name) {
			malformed = l.take(&p, name, value)
		}
		if p.More {
			p.Value = nextCart(name)
		}
		return !p.More && malformed == nil
	})
	if !p.More && l.beyond {
		p.More, p.Value = true, l.span.End
	}
	p.SetArrival(l.arrival)
	l.call.Results = append(l.call.Results, p.Result)
	return errors.Join(err, malformed)
}

// take lists the cart of a pair if it is open, or else ends the page before it.
func (l *CartsPage) take(p *page, name, value []byte) error {
	cart, _ := statedb.SplitName(name)
	isCart, err := l.load(cart, value)
	switch r := &l.record.Record; {
	case !isCart:
	case l.mustAwait(cart):
		p.More = true
	case r.Finished(), r.Tried.Number == 0 && !r.Settled(): // the latter has only begun since the listing came
	case r.State.Ended(): // since the listing came, and its keys may still hold its units
		p.add(command.Item{Key: strings.Clone(cart), N: r.InForce.Number})
	default:
		// A change that is under way may yet be refused, so the deadline that it asks for does not count.
		expiry := l.meta.Skipping.For(statedb.Carts, name).Back(r.Deadline)
		left := rules.MillisLeft(expiry, l.runningClock, l.meta.Format)
		p.add(command.Item{Key: strings.Clone(cart), N: r.InForce.Number, M: left})
	}
	return err
}

// nextCart returns the least name that a cart can have if its pair does not come before the one given. A key may have
// any number of lines, which follow the cart that is named like it.
func nextCart(name []byte) string {
	key, _ := statedb.SplitName(name)
	if string(name) > string(statedb.CartName(nil, key)) {
		return key + "\x00"
	}
	return strings.Clone(key)
}
