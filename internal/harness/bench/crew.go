package bench

import (
	"cmp"
	"context"
	"slices"
	"time"
)

const (
	// crewRate is the commands a second for which it is worth waking another goroutine.
	crewRate = 80_000
	// A crew sleeps for at least a tick, since waking costs more than dozens of
	// commands. The wait counts as latency, so the tick is short while traffic is thin.
	minTick, maxTick = 100 * time.Microsecond, time.Millisecond
	maxTickRate      = 100_000
	// lateGrace is how long after a trial's end a lane goes on sending commands that its limit on commands in flight held back.
	lateGrace = 5 * time.Second
)

// crew is the lanes that one goroutine runs during a trial. They send through
// one part of the target, so that thin traffic is not cut into thinner frames.
type crew struct {
	pacers []*pacer
	rate   float64
}

// formCrews divides the lanes evenly among as few crews as the rate allows.
func formCrews(lanes []*lane, s *schedule, rec *recorder) []crew {
	rate := 0.0
	for _, l := range lanes {
		rate += s.commandRate * max(1, s.Surge.Rate/s.Rate) * l.shoppers.share()
	}
	n := min(len(lanes), 1+int(rate/crewRate))
	for len(lanes)%n != 0 {
		n++
	}
	crews := make([]crew, n)
	for i, l := range lanes {
		c, rate := &crews[i%n], s.commandRate*l.shoppers.share()
		if tally := rec.newTally(i); rate == 0 {
			tally.close()
		} else {
			l.tally = tally
			c.pacers, c.rate = append(c.pacers, newPacer(l, s, rate)), c.rate+rate
		}
	}
	return slices.DeleteFunc(crews, func(c crew) bool { return c.rate == 0 })
}

// offer sends the crew's share of a trial, and waits for the answers.
func (c crew) offer(ctx context.Context, to Target) {
	first := c.pacers[0].lane
	tick := cmp.Or(first.cfg.Tick, max(minTick, time.Duration(min(1, c.rate/maxTickRate)*float64(maxTick))))
	alarm := newAlarm()
	defer alarm.Close()
	for busy := true; busy && ctx.Err() == nil; {
		busy = false
		wake := clock() + retryDelay/4
		for _, p := range c.pacers {
			wake = min(wake, p.step(tick))
			busy = busy || p.due < p.end || p.inFlight > 0
			if p.lane != first {
				p.ledger.announce()
				first.outbox, p.outbox = append(first.outbox, p.outbox...), p.outbox[:0]
			}
		}
		first.flush(to)
		alarm.nap(wake - clock())
	}
	for _, p := range c.pacers {
		p.tally.close()
		p.tally = nil
	}
}

// pacer makes a lane's commands fall due at the moments of a Poisson process.
type pacer struct {
	*lane
	schedule          *schedule
	due, end, meanGap float64 // in nanoseconds
	saleExtra         float64 // see sale.extra
}

// drawNext moves on to the moment at which the next command falls due.
func (p *pacer) drawNext() {
	p.due += p.rng.ExpFloat64() * p.meanGap / (p.schedule.pace(time.Duration(p.due)) * (1 + p.saleExtra))
}

func newPacer(l *lane, s *schedule, rate float64) *pacer {
	meanGap := float64(time.Second) / rate
	return &pacer{lane: l, schedule: s, due: float64(s.start) + l.rng.ExpFloat64()*meanGap, end: float64(s.end), meanGap: meanGap}
}

// shed drops the commands that are due if all callers are busy, or if the generator is a deadline behind.
// To send them late would keep every later command late too, whatever the store did.
func (p *pacer) shed(limit int) {
	until := min(float64(p.now), p.end)
	if p.inFlight < limit && p.due+float64(Deadline) > float64(p.now) {
		return
	}
	for ; p.due < until; p.drawNext() {
		p.tally.shed(time.Duration(p.due))
	}
}

// step takes in answers, queues the commands that are due, and says when to step again.
func (p *pacer) step(tick time.Duration) time.Duration {
	p.collect()
	s, now, limit := p.schedule, float64(p.now), maxInFlight/p.cfg.Lanes
	if p.cfg.Profile == Larchmont {
		limit = maxCallers / p.cfg.Lanes
		p.shed(limit)
	}
	p.followSale()
	burst, firstDue := 0, time.Duration(p.due)
	for ; p.due <= now && p.due < p.end && p.inFlight < limit && burst < maxBurst; burst++ {
		p.shoppers.next(time.Duration(p.due), time.Duration(p.due)-s.start)
		p.drawNext()
	}
	p.tally.tookUp(burst, firstDue, p.now)

	backlog := float64(p.inFlight) + max(0, min(now, p.end)-p.due)/p.meanGap
	p.tally.advance(p.now, int64(backlog))
	if s.MaxBacklog > 0 && backlog > maxBurst && backlog*p.meanGap > float64(s.MaxBacklog) {
		s.overrun.Store(true)
	}
	if p.due < p.end && (s.cutShort() || p.now > s.end+lateGrace) {
		p.tally.unanswered += int64(max(0, min(now, p.end)-max(p.due, float64(s.begin))) / p.meanGap)
		p.due = p.end
	}
	switch {
	case p.due >= p.end || p.inFlight >= limit:
		return p.now + maxTick
	case p.due <= now:
		return p.now
	}
	return max(time.Duration(p.due), p.now+tick)
}
