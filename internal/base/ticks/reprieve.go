package ticks

import "time"

const (
	// ReprieveLength is how far into a new generation the deadlines of earlier ones last.
	ReprieveLength = 30 * 24 * time.Hour
	// leastReprieved is how far beyond the horizon a deadline must be. That leaves out the far more numerous stamps.
	leastReprieved = time.Hour
)

// A Reprieve is the deadlines that a restore has leapt over, by beginning a later generation. They passed without
// any time passing. So they still count, and the records that they date are kept.
//
// Only ticks beyond the horizon are ever reprieved, and so no record that was forgotten can come back.
// The zero Reprieve covers nothing.
type Reprieve struct{ From, To Tick }

// ReprieveBeyond returns the deadlines beyond a horizon, up to the end of a tick's generation.
func ReprieveBeyond(horizon, now Tick) Reprieve {
	return Reprieve{horizon.Add(leastReprieved), Reading{Now: now}.NextGeneration().Now}.unlessEmpty()
}

func (r Reprieve) unlessEmpty() Reprieve {
	if r.From >= r.To {
		return Reprieve{}
	}
	return r
}

// Covers reports whether a deadline is reprieved.
func (r Reprieve) Covers(deadline Tick) bool { return r.From <= deadline && deadline < r.To }

// At returns what is left of r once the count has come to a tick. A further generation ends it.
func (r Reprieve) At(now Tick) Reprieve {
	if now > r.To.Add(ReprieveLength) {
		return Reprieve{}
	}
	return r
}

// Meet returns the deadlines that both of two reprieves cover.
func (r Reprieve) Meet(other Reprieve) Reprieve {
	return Reprieve{max(r.From, other.From), min(r.To, other.To)}.unlessEmpty()
}
