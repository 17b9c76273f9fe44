package forecast

import (
	"testing"
	"time"
)

const day, megabyte, gigabyte = 24 * time.Hour, 1e6, 1e9

// disk stores ids at some rate, and forgets each a window later.
type disk struct {
	Forecaster
	now, window  time.Duration
	size, stored int64
	added        []int64 // in each period of the last window
}

// run goes on for a while at a rate, and returns how soon there was a warning, or zero. It stops at that.
func (d *disk) run(length time.Duration, bytesPerSecond float64) (warnedAfter time.Duration) {
	for began := d.now; d.now < began+length; {
		added := int64(bytesPerSecond * Period.Seconds())
		d.now, d.stored, d.added = d.now+Period, d.stored+added, append(d.added, added)
		for len(d.added) > int(d.window/Period) {
			d.stored, d.added = d.stored-d.added[0], d.added[1:]
		}
		d.Observe(Sample{
			At: d.now, AddedBytes: added, StoredBytes: d.stored, RoomBytes: d.size - d.stored,
			Window: d.window, Retention: d.window,
		})
		if d.Latest().Outgrows {
			return d.now - began
		}
	}
	return 0
}

func TestIDsThatFitRaiseNoWarningThoughTheyTakeMostOfTheDisk(t *testing.T) {
	d := &disk{window: day, size: 100 * gigabyte}
	if after := d.run(3*day, megabyte); after != 0 || d.stored < 80*gigabyte {
		t.Errorf("after %v, with %d bytes stored: %+v", after, d.stored, d.Latest())
	}
}

func TestBurstsRaiseNoWarning(t *testing.T) {
	d := &disk{window: day, size: 100 * gigabyte}
	for range 24 {
		if d.run(5*time.Minute, 4*megabyte)+d.run(time.Hour, megabyte/10) != 0 {
			t.Fatalf("at %v: %+v", d.now, d.Latest())
		}
	}
}

func TestARateThatWillNotFitIsToldWellAheadWithAWindowThatWill(t *testing.T) {
	for _, c := range []struct {
		window time.Duration
		size   int64
	}{{day, gigabyte}, {day, 200 * gigabyte}, {30 * day, 8000 * gigabyte}} {
		d := &disk{window: c.window, size: c.size}
		lasts := time.Duration(c.size/(4*megabyte)) * time.Second
		after := d.run(lasts, 4*megabyte)
		if after == 0 || after > min(lasts/20, 2*time.Hour) {
			t.Fatalf("a disk that lasts %v had a warning after %v", lasts, after)
		}
		for range 30 {
			if d.run(Period, 4*megabyte) == 0 {
				t.Fatal("the warning has gone")
			}
		}
		f := d.Latest()
		if left := lasts - d.now; f.FullIn < left*9/10 || f.FullIn > left*11/10 {
			t.Errorf("%v are left: %+v", left, f)
		}
		d.window = f.AdvisedWindow
		if d.run(lasts*5/4, 4*megabyte) != 0 || d.stored < c.size/2 {
			t.Errorf("with a window of %v, %d bytes are stored: %+v", d.window, d.stored, d.Latest())
		}
	}
}
