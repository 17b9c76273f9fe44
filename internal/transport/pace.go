package transport

import "time"

// maxImpatience bounds the writes that go at once before waiting is tried again.
const maxImpatience = 31

// pacer decides when a link writes. A system call, and the wake-up that it
// causes at the other end, cost far more than a message, so a link that has just
// written waits out a gap for company. But when one caller's next message depends
// on its last, none comes and the wait is pure delay: each wait that gathers
// nothing doubles the number of writes that then go without one.
type pacer struct {
	gap        time.Duration
	lastWrite  time.Duration
	impatience int  // the length of the present run of writes without a wait
	skip       int  // what remains of it
	waited     bool // the next write was held back
}

// delay says how long to hold the first message of a write.
func (p *pacer) delay(now time.Duration) time.Duration {
	rest := p.lastWrite + p.gap - now
	if rest <= 0 {
		return 0
	}
	if p.skip > 0 {
		p.skip--
		return 0
	}
	p.waited = true
	return rest
}

// wrote records a write of that many messages.
func (p *pacer) wrote(now time.Duration, messages int) {
	switch {
	case messages > 1:
		p.impatience, p.skip = 0, 0
	case p.waited:
		p.skip, p.impatience = p.impatience, min(2*p.impatience+1, maxImpatience)
	}
	p.lastWrite, p.waited = now, false
}
