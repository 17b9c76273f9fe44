package router

import (
	"math"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/sched"
)

// line is a node at some distance, which serves calls in order, a millisecond at a time.
type line struct {
	window
	roundTrip time.Duration
	deadline  time.Duration // of each call, or zero for none
	now       time.Duration
	copies    []sending // that are out
}

type sending struct {
	at    time.Duration
	ahead int
}

type tally struct {
	served, refused int
	slowest         time.Duration
}

// run offers and serves so many calls each millisecond.
func (l *line) run(d time.Duration, offered, capacity int) (o tally) {
	for end := l.now + d; l.now < end; l.now += time.Millisecond {
		for range offered {
			if l.allows(nil, l.now, command.Ordinary) {
				l.copies = append(l.copies, sending{l.now, l.open})
				l.open++
			} else {
				o.refused++
			}
		}
		for n := 0; n < capacity && l.open > 0 && l.copies[0].at+l.roundTrip <= l.now; n++ {
			o.served, o.slowest = o.served+1, max(o.slowest, l.now-l.copies[0].at)
			if l.deadline > 0 && l.now > l.copies[0].at+l.deadline {
				l.noteWasted(l.now)
			}
			l.noteAnswer(l.now, l.copies[0].at, l.copies[0].ahead)
			l.noteServed()
			l.copies, l.open = l.copies[1:], l.open-1
		}
	}
	return o
}

func TestWindowRefusesOnlyTheExcess(t *testing.T) {
	for _, roundTrip := range []time.Duration{time.Millisecond, 300 * time.Millisecond} {
		l := &line{roundTrip: roundTrip, now: time.Hour}
		if o := l.run(3*time.Second, 190, 200); o.refused > 0 {
			t.Errorf("%v away, within capacity: %+v", roundTrip, o)
		}
		l.run(4*time.Second, 600, 200)
		if o := l.run(5*time.Second, 600, 200); o.served < 990_000 || o.slowest > roundTrip+3*queueTarget {
			t.Errorf("%v away, overloaded: %+v", roundTrip, o)
		}
		l.run(time.Second, 100, 200)
		if o := l.run(time.Second, 100, 200); o.refused > 0 || o.slowest > roundTrip {
			t.Errorf("%v away, afterwards: %+v", roundTrip, o)
		}
	}
}

// One of many clients has a small share of a node, and so has few calls out even when the node's queue is long.
func TestWindowNarrowsOnlyIfAnswersComeTooLate(t *testing.T) {
	l := &line{roundTrip: time.Millisecond, deadline: 250 * time.Millisecond, now: time.Hour}
	l.run(4*time.Second, 10, 2)
	if o := l.run(5*time.Second, 10, 2); o.served < 9_900 || o.slowest > l.deadline {
		t.Errorf("overloaded: %+v", o)
	}
	l.run(time.Second, 1, 2)
	l.deadline = 0
	if o := l.run(800*time.Millisecond, 10, 2); o.refused > 0 {
		t.Errorf("a burst from callers who can wait: %+v", o)
	}
}

func TestWindowWidensAgainForBursts(t *testing.T) {
	l := &line{roundTrip: time.Millisecond, deadline: 250 * time.Millisecond, now: time.Hour}
	bursts := func(n, capacity int) (refused int) {
		for range n {
			refused += l.run(time.Millisecond, 1000, capacity).refused
			for range 25 {
				refused += l.run(time.Millisecond, 1, capacity).refused + l.run(9*time.Millisecond, 0, capacity).refused
			}
		}
		return refused
	}
	bursts(4, 20)
	bursts(3, 0)
	bursts(8, 20)
	if refused := bursts(20, 20); refused > 0 {
		t.Errorf("long after a pause, %d calls were refused", refused)
	}
}

func TestWindowDoesNotTakeDistanceForAQueue(t *testing.T) {
	l := &line{roundTrip: 200 * time.Millisecond, deadline: 50 * time.Millisecond, now: time.Hour}
	if o := l.run(5*time.Second, 10, 1000); o.refused > 0 {
		t.Errorf("%+v", o)
	}
}

func TestWindowSitsOutAPause(t *testing.T) {
	l := &line{now: time.Hour}
	refused := l.run(time.Second, 100, 400).refused
	refused += l.run(700*time.Millisecond, 100, 0).refused
	refused += l.run(time.Second, 100, 400).refused
	if refused > 0 {
		t.Errorf("%d calls were refused", refused)
	}
}

// The pause outlasts the deadlines, so the answers after it are wasted ones.
func TestWindowSitsOutAPauseWhileItsQueueShrinks(t *testing.T) {
	l := &line{deadline: 250 * time.Millisecond, now: time.Hour}
	refused := l.run(time.Second, 30, 50).refused
	for range 3 {
		refused += l.run(400*time.Millisecond, 30, 0).refused + l.run(450*time.Millisecond, 30, 50).refused
	}
	if refused > 0 {
		t.Errorf("%d calls were refused", refused)
	}
}

func TestOneBurstOfRefusalsBeginsNoThrottle(t *testing.T) {
	now := time.Hour
	win := &window{agedAt: now}
	for range 1000 {
		win.noteServed()
	}
	for end := now + queueGrace/2; now < end; now += 10 * time.Microsecond {
		win.noteOverloaded(now, now)
	}
	if !win.allows(unlucky{}, now, command.Ordinary) {
		t.Error("a call was held back")
	}
	if win.noteOverloaded(now+queueGrace/2, now+queueGrace/2); win.allows(unlucky{}, now+queueGrace/2, command.Ordinary) {
		t.Error("refusals that last have begun no throttle")
	}
}

// unlucky is a Runtime by whose draws no call passes a throttle.
type unlucky struct{ sched.Runtime }

func (unlucky) Random() uint64 { return math.MaxUint64 }

func TestWindowDoesNotHideASilentNode(t *testing.T) {
	l := &line{now: time.Hour}
	l.run(4*time.Second, 600, 200)
	l.run(limitLasts, 600, 0)
	if o := l.run(time.Second, 600, 0); o.refused > 0 {
		t.Errorf("%d calls were refused", o.refused)
	}
}

func TestAThrottleForgetsNothingOfWhatANodeServedBeforeItsPause(t *testing.T) {
	const served, pause = 1000, 2 * decayTime
	now := time.Hour
	win := &window{agedAt: now, answeredAt: now, served: served, open: 2 * served}
	win.age(now + pause)
	for range win.open {
		win.noteOverloaded(now+pause, now)
	}
	if win.served != served || win.refused > served/2 {
		t.Errorf("afterwards it counts %.0f calls as served and %.0f as refused", win.served, win.refused)
	}
}
