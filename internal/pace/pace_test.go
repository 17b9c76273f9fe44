package pace

import (
	"testing"
	"time"
)

const period = Period

// bench is a Beat whose time the test moves.
type bench struct {
	*Beat
	clock, due time.Duration
	timers     int
}

// newBench returns a Beat that is always busy.
func newBench() *bench {
	b := &bench{}
	b.Beat = &Beat{now: func() time.Duration { return b.clock }, after: func(d time.Duration) {
		b.due, b.timers = b.clock+d, b.timers+1
	}}
	b.gauge.busy.Store(true)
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

// offer spreads so many messages a second over some connections for a second, and returns the share that was held.
func (b *bench) offer(rate, connections int) float64 {
	alarms := make([]*Alarm, connections)
	for i := range alarms {
		alarms[i] = b.NewAlarm()
	}
	held := 0
	for i := range rate {
		if b.clock += time.Second / time.Duration(rate); len(b.waiting) > 0 && b.clock >= b.due {
			b.strike()
			for _, a := range alarms {
				rang(a)
			}
		}
		a := alarms[i%connections]
		if a.Queued(1); !rang(a) {
			held++
		}
	}
	return float64(held) / float64(rate)
}

func TestTheBeatFollowsPressure(t *testing.T) {
	b := newBench()
	b.gauge.limit = 100_000
	for _, load := range []struct {
		rate, connections int
		busy              bool
	}{
		{20_000, 2, false}, {40_000, 2, false}, {80_000, 2, true}, {40_000, 2, true}, {20_000, 2, false}, {20_000, 8, true}, {1000, 8, false},
	} {
		b.offer(load.rate, load.connections)
		if held := b.offer(load.rate, load.connections); b.Busy() != load.busy || load.busy && held < 0.9 || !load.busy && held > 0 {
			t.Errorf("%+v: busy is %v, and %.2f of the messages were held", load, b.Busy(), held)
		}
	}
}

func TestACalmProcessSparesABusyOneForAWhile(t *testing.T) {
	b := newBench()
	b.gauge.limit = ClientPressure
	b.offer(20_000, 2)
	b.Spare()
	if during, after := b.offer(20_000, 2), b.offer(20_000, 2); during < 0.15 || after > 0 || b.Busy() {
		t.Errorf("%.2f of the messages were held, and then %.2f", during, after)
	}
}
