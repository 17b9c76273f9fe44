package client

import (
	"testing"
	"time"
)

// line is a node at some distance, which serves calls in order, a millisecond at a time.
type line struct {
	window
	roundTrip time.Duration
	now       time.Duration
	sent      []time.Duration // of the open calls
	answered  uint64
}

type outcome struct {
	served, refused int
	slowest         time.Duration
}

// run offers and serves so many calls each millisecond.
func (l *line) run(d time.Duration, offered, capacity int) (o outcome) {
	for end := l.now + d; l.now < end; l.now += time.Millisecond {
		for range offered {
			if l.admits(l.now, l.answered+uint64(len(l.sent)), len(l.sent)) {
				l.sent = append(l.sent, l.now)
			} else {
				o.refused++
			}
		}
		for n := 0; n < capacity && len(l.sent) > 0 && l.sent[0]+l.roundTrip <= l.now; n++ {
			o.served, o.slowest = o.served+1, max(o.slowest, l.now-l.sent[0])
			l.sent, l.answered = l.sent[1:], l.answered+1
		}
		l.reach(l.now, l.answered)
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

func TestWindowSitsOutAPause(t *testing.T) {
	l := &line{now: time.Hour}
	refused := l.run(time.Second, 100, 400).refused
	refused += l.run(700*time.Millisecond, 100, 0).refused
	if refused += l.run(time.Second, 100, 400).refused; refused > 0 {
		t.Errorf("%d calls were refused", refused)
	}
}

func TestWindowDoesNotHideASilentNode(t *testing.T) {
	l := &line{now: time.Hour}
	l.run(4*time.Second, 600, 200)
	l.run(windowLife, 600, 0)
	if o := l.run(time.Second, 600, 0); o.refused > 0 {
		t.Errorf("%d calls were refused", o.refused)
	}
}
