package ticks

import "time"

const (
	// ReprieveLength is how far into a new generation the deadlines of earlier ones last.
	ReprieveLength = 30 * 24 * time.Hour
	// leastReprieved is how far beyond the horizon a deadline must be. That leaves out the far more numerous stamps.
	leastReprieved = time.Hour
)

// A Reprieve is the deadlines that a horizon has leapt over, on entering a later generation. They passed without
// any time passing, as in a restore. So they still count, and the records that they date are kept.
//
// A tick is only ever reprieved as the horizon passes it, and so no record that was forgotten can come back.
// The zero Reprieve covers nothing.
type Reprieve struct{ From, To Tick }

// ReprieveBetween returns what a horizon leaps over if it goes on to a later tick.
func ReprieveBetween(horizon, later Tick) Reprieve {
	return Reprieve{horizon.Add(leastReprieved), Tick(later.Generation() << generationShift)}.unlessEmpty()
}

func (r Reprieve) unlessEmpty() Reprieve {
	if r.From >= r.To {
		return Reprieve{}
	}
	return r
}

// Covers reports whether a deadline is reprieved.
func (r Reprieve) Covers(deadline Tick) bool { return r.From <= deadline && deadline < r.To }

// After returns what takes r's place when a horizon rises. A second leap ends the reprieve of the first.
func (r Reprieve) After(horizon, risen Tick) Reprieve {
	if risen.Generation() > horizon.Generation() || risen >= r.To.Add(ReprieveLength) {
		return ReprieveBetween(horizon, risen)
	}
	return r
}

// Meet returns the deadlines that both of two reprieves cover.
func (r Reprieve) Meet(other Reprieve) Reprieve {
	return Reprieve{max(r.From, other.From), min(r.To, other.To)}.unlessEmpty()
}
