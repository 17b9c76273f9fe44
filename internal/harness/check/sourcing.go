package check

import (
	"fmt"
	"slices"
	"strings"

	"github.com/larchkv/larch/internal/base/command"
)

// This file has what the check of carts knows about sourcing. The search judges an allocation against its command and
// its cart: each line has from its minimum to its quantity, what the cart held counts as available, and a repeat gets
// the same. The shelves then judge it against the stock that there can have been.

// sourceLine is a line of a CartSource, with the places of its keys in a basket.
type sourceLine struct {
	quantity, min int64
	places        []int
}

// isAllocation reports whether o is a CartSource that was granted.
func (o *Op) isAllocation() bool {
	return o.Command.Op == command.CartSource && o.Status == command.Done && o.Result.Code == command.OK
}

func (s *cartSearch) sourcesOf(c *command.Command) (lines []sourceLine) {
	if c.Op != command.CartSource {
		return nil
	}
	for _, l := range command.SourceLines(c.Value) {
		line := sourceLine{quantity: l.Quantity, min: l.Min}
		for _, key := range l.Keys {
			line.places = append(line.places, slices.Index(s.keys, key))
		}
		lines = append(lines, line)
	}
	return lines
}

// allocationsOf returns all that a CartSource may have been granted. An answer to any attempt at it leaves at most one.
func (s *cartSearch) allocationsOf(o *cartOp) []basket {
	all := []basket{{}}
	for _, l := range o.sources {
		var withLine []basket
		for _, b := range all {
			withLine = l.appendAllocations(withLine, b, l.places, l.quantity)
		}
		all = withLine
	}
	for _, other := range s.ops {
		if other.arguments == o.arguments && other.isAllocation() {
			return slices.DeleteFunc(all, func(b basket) bool { return b != other.shown })
		}
	}
	return all
}

// appendAllocations appends each way of adding to b, at some of the line's places, up to what the line still needs.
func (l *sourceLine) appendAllocations(all []basket, b basket, places []int, need int64) []basket {
	if len(places) == 0 {
		if l.quantity-need >= l.min {
			all = append(all, b)
		}
		return all
	}
	for units := range need + 1 {
		b[places[0]] = units
		all = l.appendAllocations(all, b, places[1:], need-units)
	}
	return all
}

// source returns the ways in which a new version by a CartSource can go. granted is the cart if it is granted, but for
// what that holds.
func (c cart) source(o *cartOp, granted cart) (outcomes []cartOutcome) {
	for _, allocation := range o.allocations {
		passesOverOwn := func(l sourceLine) bool { return l.passesOver(c.held, allocation) }
		if granted.held = allocation; !slices.ContainsFunc(o.sources, passesOverOwn) {
			outcomes = append(outcomes, cartOutcome{granted, command.OK})
		}
	}
	if slices.ContainsFunc(o.sources, func(l sourceLine) bool { return l.sum(c.held) < l.min }) {
		outcomes = append(outcomes, cartOutcome{c.spent(o, command.Insufficient), command.Insufficient})
	}
	return outcomes
}

func (l *sourceLine) sum(b basket) (units int64) {
	for _, place := range l.places {
		units += b[place]
	}
	return units
}

// passesOver reports whether the line, in an allocation, has left a key that could have given it more.
func (l *sourceLine) passesOver(available, allocation basket) bool {
	need := l.quantity
	for _, place := range l.places {
		if allocation[place] < min(need, available[place]) {
			return true
		}
		need -= allocation[place]
	}
	return false
}

// judgeSourcing checks the answer to a CartSource, which is among a cart's ops, against the stock.
func (all shelves) judgeSourcing(o Op, ops []Op, v *Verdict) {
	if o.Result.Code != command.OK && o.Result.Code != command.Insufficient {
		return
	}
	v.Cases++
	// A repeat gets the first answer, so the stock may be that of any moment since the first attempt.
	began := ops[slices.IndexFunc(ops, func(first Op) bool { return first.Command == o.Command })].Call
	own := mostHeldBefore(o.Command.N, ops)
	var fault string
	gives := func(key string, keep int64) bounds {
		e := all.of(key).during(began, o.Return, o.Key)
		return bounds{max(e.count.least-e.held.most-keep, 0), max(e.count.most-e.held.least-keep, own[key])}
	}
	if o.Result.Code == command.OK {
		fault = faultOfAllocation(&o, gives)
	} else {
		fault = faultOfShortages(&o, gives)
	}
	if fault != "" {
		v.Failf("%v, though %s", o, fault)
	}
}

// mostHeldBefore returns the most that a cart's versions before one can have held of each key.
func mostHeldBefore(version int64, ops []Op) map[string]int64 {
	most := map[string]int64{}
	for _, o := range ops {
		if o.Command.Op.Reserves() && o.Command.N < version {
			for key, quantity := range wanted(&o.Command) {
				most[key] = max(most[key], quantity)
			}
		}
	}
	return most
}

// faultOfAllocation says how an allocation contradicts what its keys can have had to give, if it does.
func faultOfAllocation(o *Op, gives func(key string, keep int64) bounds) string {
	lines, got := o.Result.Allocation(), map[string]int64{}
	for i, l := range lines {
		if got[l.Key] = l.Quantity; l.Quantity < 1 || i > 0 && lines[i-1].Key >= l.Key {
			return "an allocation has only keys that gave something, in order"
		}
	}
	for _, l := range command.SourceLines(o.Command.Value) {
		need := l.Quantity
		for _, key := range l.Keys {
			if can := gives(key, l.Keep); got[key] > can.most || got[key] < min(need, can.least) {
				return fmt.Sprintf("%q had %v to give", key, can)
			}
			need -= got[key]
		}
	}
	return ""
}

// faultOfShortages does the same for the lines that a refusal names.
func faultOfShortages(o *Op, gives func(key string, keep int64) bounds) string {
	shortages := o.Result.Shortages(&o.Command)
	if len(shortages) == 0 {
		return "a refusal names a short line"
	}
	for index, l := range command.SourceLines(o.Command.Value) {
		var can bounds
		for _, key := range l.Keys {
			can = can.plus(gives(key, l.Keep))
		}
		for _, s := range shortages {
			if s.Line == index+1 && (s.Available >= l.Min || !can.contain(s.Available)) {
				return fmt.Sprintf("line %d, which is said to have %d, could have had %v", s.Line, s.Available, can)
			}
		}
	}
	return ""
}

func describeSourcing(c *command.Command) string {
	text := fmt.Sprintf("CART.SOURCE %d %dms", c.N, c.M)
	for _, l := range command.SourceLines(c.Value) {
		text += fmt.Sprintf(" LINE %d MIN %d KEEP %d FROM %q", l.Quantity, l.Min, l.Keep, l.Keys)
	}
	return text
}

// lastOfListing checks the order and the bounds of a listing of carts. It returns the listing as a read of the last cart
// that it could have had, unless it failed or stopped before that one.
func lastOfListing(o Op, v *Verdict) (_ Op, isReached bool) {
	if o.Status != command.Done {
		return o, false
	}
	items := o.Result.Items
	for i, it := range items {
		if it.Key < o.Key || it.Key >= o.Command.End || i > 0 && items[i-1].Key >= it.Key {
			v.Failf("%v lists %q out of its place", o, it.Key)
		}
	}
	o.Key = strings.TrimSuffix(o.Command.End, "\x00")
	isReached = !o.Result.More && int64(len(items)) < o.Command.N
	o.Result.Items = slices.DeleteFunc(slices.Clone(items), func(it command.Item) bool { return it.Key != o.Key })
	return o, isReached || len(o.Result.Items) > 0
}

// isListedBy reports whether what lastOfListing has left of a listing describes the cart.
func (c cart) isListedBy(o *cartOp) bool {
	if len(o.Result.Items) == 0 {
		return c.state != command.CartOpen
	}
	return c.state == command.CartOpen && c.version == o.Result.Items[0].N
}
