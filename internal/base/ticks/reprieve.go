package ticks

import (
	"slices"
	"time"
)

// maxReprieved bounds a Reprieve's spans. The deadlines of the oldest generation pass to make room.
const maxReprieved = 8

// A Span is the ticks from From up to, but without, To.
type Span struct{ From, To Tick }

// A Reprieve is the deadlines that a restore or a recovery has leapt over, by beginning a later generation. They passed
// without any time passing. So each keeps the time that it had left, and the record that it dates is kept as long.
//
// It has a span for each such generation, in order. A span begins where the count would be if its generation had gone
// on. Only deadlines that had yet to pass are ever added, and so no record that was forgotten can come back.
// A Reprieve is replaced, never changed.
type Reprieve []Span

// With returns r and the rest of a generation, whose count ended at a tick.
func (r Reprieve) With(end Tick) Reprieve {
	kept := r[max(0, len(r)+1-maxReprieved):]
	return slices.Concat(kept, Reprieve{{end, FirstOf(end.Generation() + 1)}})
}

// Covers reports whether a deadline is reprieved.
func (r Reprieve) Covers(deadline Tick) bool {
	return slices.ContainsFunc(r, func(s Span) bool { return s.From <= deadline && deadline < s.To })
}

// After returns what is left of r once some more time has been counted.
func (r Reprieve) After(d time.Duration) (left Reprieve) {
	for _, s := range r {
		left = left.add(Span{s.From.Add(d), s.To})
	}
	return left
}

// Meet returns the deadlines that both of two reprieves cover.
func (r Reprieve) Meet(other Reprieve) (both Reprieve) {
	for _, a := range r {
		for _, b := range other {
			both = both.add(Span{max(a.From, b.From), min(a.To, b.To)})
		}
	}
	return both
}

func (r Reprieve) add(s Span) Reprieve {
	if s.From >= s.To {
		return r
	}
	return append(r, s)
}
