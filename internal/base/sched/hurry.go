package sched

import "time"

// spellGap is the pause in a HurryingPacer's work that ends a spell.
const spellGap = 5 * time.Second

// HurryingPacer is a Pacer for work that has a deadline, however much of it there is. It paces each spell of work only
// for its Patience. So the pace costs a spell that long at most, and the rest goes as fast as the machines allow.
type HurryingPacer struct {
	BytesPerSec int64
	Patience    time.Duration

	pacer Pacer // of the present spell
	// The spell began at one time, and has granted work up to the other.
	began, busyUntil time.Duration
}

// Age returns for how long the spell will have lasted when the next work may be done.
func (p *HurryingPacer) Age(now time.Duration) time.Duration {
	if p.isIdle(now) {
		return 0
	}
	return max(now, p.busyUntil) - p.began
}

func (p *HurryingPacer) isIdle(now time.Duration) bool {
	return p.pacer == Pacer{} || now > p.busyUntil+spellGap
}

// Hurries reports whether the spell has outlasted the Patience.
func (p *HurryingPacer) Hurries(now time.Duration) bool { return p.Age(now) >= p.Patience }

// Delay reserves that many bytes, and returns how long to wait before using them.
func (p *HurryingPacer) Delay(now time.Duration, bytes int) time.Duration {
	if p.isIdle(now) {
		p.began, p.pacer = now, Pacer{BytesPerSec: p.BytesPerSec}
	}
	delay := min(p.pacer.Delay(now, bytes), max(0, p.began+p.Patience-now))
	p.busyUntil = now + delay
	return delay
}
