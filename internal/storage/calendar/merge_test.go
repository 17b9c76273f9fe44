package calendar

import (
	"testing"
	"time"
)

// Every pair of clocks within five Grains, by the millisecond, against every expiry.
func TestAlignEndsNoHoldEarlyAndBringsNoneBack(t *testing.T) {
	for left := time.Duration(0); left <= 5*Grain; left += time.Millisecond {
		for right := time.Duration(0); right <= 5*Grain; right += time.Millisecond {
			clock, leftLeap, rightLeap := Align(left, right)
			for _, side := range [...]struct{ was, leap time.Duration }{{left, leftLeap}, {right, rightLeap}} {
				if late := side.was + side.leap - clock; late < 0 || late >= Grain || side.leap%Grain != 0 {
					t.Fatalf("%v and %v become %v, with a leap of %v: holds are %v late", left, right, clock, side.leap, late)
				}
				for expiry := Grain; expiry <= 6*Grain; expiry += Grain {
					wasExpired := expiry < side.was
					if wasExpired && expiry >= clock || !wasExpired && expiry+side.leap < clock {
						t.Fatalf("%v and %v become %v, which changes a hold that expires at %v", left, right, clock, expiry)
					}
				}
			}
		}
	}
}

func TestAUnionOmitsNoTime(t *testing.T) {
	var a, b Calendar
	for i := range time.Duration(200) {
		a.Add((1 + 3*i) * Grain)
		b.Add((1 + i*i) * Grain)
	}
	both := Union(a, b.Postponed(Grain))
	if len(both) > maxPeriods {
		t.Errorf("it has %d periods", len(both))
	}
	for i := range time.Duration(200) {
		for _, due := range []time.Duration{(1 + 3*i) * Grain, (2 + i*i) * Grain} {
			if at := both.find(due); at == len(both) || both[at].first > due {
				t.Fatalf("it lacks %v", due)
			}
			both.Remove(due)
		}
	}
	if len(both) != 0 {
		t.Errorf("without its holds it has %v", both)
	}
}
