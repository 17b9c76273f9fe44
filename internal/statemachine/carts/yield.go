package carts

import (
	"slices"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/wire"
)

// This file keeps carts that could each be filled from all being refused because of each other. It is new in format 12.
//
// A change across ranges holds some units while it asks for others, so two can each hold what the other lacks. A change
// that finds a shortage while it holds units therefore yields before it is refused: it gives those units back, and only
// then does its driver read the keys that were short. If they have enough after all, the change begins again.
//
// Invariant: of changes that have refused each other, the last to give its units back finds the others' units free,
// unless one of those has begun again. So they are not all refused.
//
// A change that holds nothing has been in nobody's way, and is refused at once. So is one that is decided within one
// entry.

// IsYielding reports whether the record's step gives back the units of a change that has found a shortage.
func (r *Record) IsYielding() bool { return r.Yield != "" }

// mayYield reports whether a change that a note refuses with some code may have been in a rival's way.
// holdsUnits says that some line has taken units for it.
func (r *Record) mayYield(n *Note, code command.Code, holdsUnits bool, at Moment) bool {
	return at.Format >= formats.V12 && code == command.Insufficient && holdsUnits && !n.isOfOneEntry
}

// yield follows the choice of the lines that must go back. The Change stands, and so does each Want that is not a
// plan's.
func (r *Record) yield(shortages []byte, at Moment) {
	r.Step, r.Plan, r.Yield = at.Time, "", string(shortages)
}

// endYield takes the note of a yielding step.
func (r *Record) endYield(n *Note, at Moment) {
	shortages := r.Yield
	if r.Yield = ""; n.MayFit {
		if r.Sourcing != "" {
			r.beginPlan(r.Sourcing)
		}
		r.beginChange(at)
		return
	}
	for i := range r.Items {
		r.Items[i].Want, r.Items[i].Owed = 0, false
	}
	r.giveUpChange(command.Insufficient, []byte(shortages), at)
}

// Lacks returns the lines for which a yielding change was short. Each needs its Min from its keys together.
func (r *Record) Lacks() (short []command.SourceLine) {
	var places []int
	for in := wire.ReadString(r.Yield); in.More(); in.Int() {
		places = append(places, int(in.Int()))
	}
	place := 0 // as a shortage counts it
	for _, l := range command.SourceLines(r.Sourcing) {
		if l.Keys = slices.Clone(l.Keys); slices.Contains(places, place) {
			short = append(short, l)
		}
		place += len(l.Keys)
	}
	for _, it := range r.Items {
		if it.Want == 0 {
			continue
		}
		if slices.Contains(places, place) {
			short = append(short, command.SourceLine{Min: it.Want, Keys: []string{it.Key}})
		}
		place++
	}
	return short
}

// WouldFill reports whether some lines that the record Lacks could be filled, given the units available on their keys.
func (r *Record) WouldFill(short []command.SourceLine, available map[string]int64) bool {
	for _, l := range short {
		need := l.Min
		for i := 0; i < len(l.Keys) && need > 0; i++ {
			if need -= r.Held(l.Keys[i]); need > 0 {
				need -= max(available[l.Keys[i]]-l.Keep, 0)
			}
		}
		if need > 0 {
			return false
		}
	}
	return true
}
