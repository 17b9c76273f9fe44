package pauseguard

import (
	"testing"
	"time"
)

// refuse has a handshake refused at the end of each of so many seconds.
func (d *dated) refuse(seconds int) {
	for range seconds {
		d.pulses(1, time.Second)
		InputOf(d.server).NoteRefusal()
	}
}

// newcomersAge returns how old a connection that is made now looks.
func (d *dated) newcomersAge() time.Duration {
	in := &Input{from: d.Listener, sent: d.now}
	in.AllowForLockout()
	return d.now - in.Sent()
}

func TestALockoutIsSoonOver(t *testing.T) {
	d := startDated(t)
	expect := func(what string, seconds int, want time.Duration) {
		if d.pulses(seconds, time.Second); d.newcomersAge() != want {
			t.Errorf("%s, a library may have been held for %v", what, d.newcomersAge())
		}
	}
	expect("with none", 1, 0)
	d.refuse(61)
	expect("just after a minute's", 1, time.Minute+time.Second)
	expect("later", 9, 0)
	d.refuse(2)
	expect("just after a second's", 0, time.Second)
	expect("a second later", 1, 0)
}

func TestALockoutGoesOnThroughAStandstill(t *testing.T) {
	for name, standStill := range map[string]func(*dated){
		"a suspension":                 func(d *dated) { d.pulses(1, time.Hour) },
		"a pause that no pulse saw":    func(d *dated) { d.now += time.Hour },
		"one that cluster time missed": func(d *dated) { d.clock.Add(int64(time.Hour)) },
	} {
		for _, before := range []int{0, 1, 30} {
			d := startDated(t)
			d.now += time.Hour // or nothing could look that old
			d.pulses(20, time.Second)
			d.refuse(before)
			d.pulses(1, time.Second)
			standStill(d)
			d.newcomersAge()
			d.clock.Add(int64(time.Second))
			if age := d.newcomersAge(); age >= time.Hour != (before > 0) {
				t.Errorf("after %d s of refusals and %s, a new connection looks %v old", before, name, age)
			}
			InputOf(d.server).NoteRefusal()
			if age := d.newcomersAge(); age < time.Hour+time.Duration(max(before-1, 0))*time.Second {
				t.Errorf("after %d s of refusals, %s and a refusal, a new connection looks %v old", before, name, age)
			}
		}
	}
}

// The clock of a node that was cut off leaps by as long when it is heard again.
func TestALockoutAndItsLeapDoNotAddUpToALongDoubt(t *testing.T) {
	for cut, doubted := range map[time.Duration]bool{window * 2 / 3: false, window: true} {
		d := startDated(t)
		for range cut / time.Second {
			d.clock.Add(int64(time.Second))
			d.refuse(1)
		}
		d.pulses(1, cut)
		in := &Input{from: d.Listener, sent: d.now}
		if in.AllowForLockout(); in.crossing > 0 != doubted {
			t.Errorf("after a cut of %v, batches are doubted for %v", cut, in.crossing)
		}
	}
}

func TestOnlyStandstillsNearARefusalAddUpToALockout(t *testing.T) {
	const brief, between = 2 * time.Second, 4
	d := startDated(t)
	for _, gap := range []time.Duration{time.Hour, brief, brief, time.Minute, brief} {
		d.pulses(1, gap)
		d.pulses(between, time.Second)
	}
	d.refuse(1)
	if age, want := d.newcomersAge(), time.Minute+brief+(2*between+1)*time.Second; age != want {
		t.Errorf("a new connection looks %v old, and not %v", age, want)
	}
}
