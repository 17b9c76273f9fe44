package cartdriver

import "time"

const (
	// leastUnawaited is how many errands for which no caller waits may always be under way. It is fewer than the calls
	// that a node always admits, so a crowd of expiries cannot have it refuse its callers.
	leastUnawaited = 128
	// Each of them that is answered within promptly lets one more be under way, up to mostExtra, and each that is not
	// lets two fewer. A node refuses callers only once its tasks wait for longer than that.
	promptly, mostExtra = 15 * time.Millisecond, 2048
	// appointmentWeight is what the errand of an appointment counts as, for the writes to lines that will follow it.
	appointmentWeight = 4
	// pacePeriod is how long an errand counts at most. Those that a dead range leaves unanswered then hold up no other.
	pacePeriod = 250 * time.Millisecond
)

// pace counts the errands under way for which no caller waits, so that expiries go only as fast as they are answered.
type pace struct {
	period int64 // the number of the current one, from 1
	load   int
	extra  int // that prompt answers have earned
}

// charge is an errand's part of the load. The zero charge is none.
type charge struct {
	period int64
	weight int
}

func (p *pace) advance(now time.Duration) {
	if period := int64(now/pacePeriod) + 1; period != p.period {
		p.period, p.load = period, 0
	}
}

func (p *pace) take(weight int) charge {
	p.load += weight
	return charge{p.period, weight}
}

func (p *pace) release(c *charge) {
	if c.period == p.period {
		p.load -= c.weight
	}
	*c = charge{}
}

// answered releases the charge of an errand that has taken so long.
func (p *pace) answered(c *charge, took time.Duration) {
	switch {
	case c.weight == 0:
	case took <= promptly:
		p.extra = min(p.extra+1, mostExtra)
	default:
		p.extra = max(p.extra-2, 0)
	}
	p.release(c)
}

// allows reports whether another appointment may be kept, while callers wait for so many carts.
// A busy driver does about as much again for expiries as it does for callers, so that they keep up with new carts.
func (p *pace) allows(awaited int) bool {
	return p.load < leastUnawaited+p.extra+appointmentWeight*awaited
}
