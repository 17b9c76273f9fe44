package cartdriver

import "time"

const (
	// leastUnawaited is how many errands for which no caller waits may always be under way. It is fewer than the calls
	// that a node always admits, so expiries that are on time cannot have it refuse its callers.
	leastUnawaited = 128
	// For each millisecond by which the oldest appointment is overdue, perLateMilli more may be, up to mostExtra. So a
	// crowd of expiries, a busy node and a distant majority all get what it takes to free stock within two seconds.
	perLateMilli, mostExtra = 4, 8192
	// appointmentWeight is what the errand of an appointment counts as, for the writes to lines that will follow it.
	// That of a long cart counts once for each bytesPerWeight of its record instead, which is about once for each line.
	appointmentWeight, bytesPerWeight = 4, 64
	// pacePeriod is how long an errand counts at most. Those that a dead range leaves unanswered then hold up no other.
	pacePeriod = 250 * time.Millisecond
)

// pace counts the errands under way for which no caller waits, so that expiries go only as fast as they are answered.
type pace struct {
	period int64 // the number of the current one, from 1
	load   int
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

// allows reports whether an appointment may be kept that is overdue by so much.
func (p *pace) allows(late time.Duration) bool {
	return p.load < leastUnawaited+int(min(perLateMilli*late.Milliseconds(), mostExtra))
}
