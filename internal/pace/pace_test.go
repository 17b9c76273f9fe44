package pace

import (
	"testing"
	"time"
)

const period = time.Millisecond

// bench is a Beat whose time the test moves.
type bench struct {
	*Beat
	clock, due time.Duration
	timers     int
}

func newBench() *bench {
	b := &bench{}
	b.Beat = &Beat{period: period, now: func() time.Duration { return b.clock }, after: func(d time.Duration) {
		b.due, b.timers = b.clock+d, b.timers+1
	}}
	return b
}

func (b *bench) awaitBeat() {
	b.clock = b.due
	b.strike()
}

// rang is a writer that empties its queue if it has been woken.
func rang(a *Alarm) bool {
	select {
	case <-a.C:
		a.Taken()
		return true
	default:
		return false
	}
}

func TestAQuietProcessWritesAtOnce(t *testing.T) {
	b := newBench()
	for _, a := range []*Alarm{b.NewAlarm(), b.NewAlarm(), (*Beat)(nil).NewAlarm()} {
		b.clock += period
		if a.Queued(1); !rang(a) {
			t.Error("a lone message was held")
		}
	}
}

func TestABusyProcessWritesOnOneBeat(t *testing.T) {
	b := newBench()
	alarms := []*Alarm{b.NewAlarm(), b.NewAlarm(), b.NewAlarm()}
	alarms[0].Queued(1)
	rang(alarms[0])
	const beats = 100
	for range beats {
		for _, a := range append(alarms, alarms...) {
			b.clock += period / 10
			if a.Queued(1); rang(a) {
				t.Fatal("a message went between beats")
			}
		}
		before := b.clock
		if b.awaitBeat(); b.clock-before > period || !rang(alarms[0]) || !rang(alarms[1]) || !rang(alarms[2]) {
			t.Fatal("a message missed its beat")
		}
	}
	if b.timers != beats {
		t.Errorf("%d timers for %d beats", b.timers, beats)
	}
}

func TestALoneCallerIsSeldomHeld(t *testing.T) {
	b := newBench()
	a := b.NewAlarm()
	const calls = 10_000
	for range calls {
		b.clock += period / 10
		if a.Queued(1); !rang(a) {
			if b.awaitBeat(); !rang(a) {
				t.Fatal("a message was never written")
			}
		}
	}
	if b.timers > calls/100 {
		t.Errorf("%d of %d calls were held", b.timers, calls)
	}
}
