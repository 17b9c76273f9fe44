package calendar

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/harness/knownissue"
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

func TestKnownIssueTheDelaysOfMergesOfBusyRangesAddUp(t *testing.T) {
	grown := Side{Clock: time.Minute, HasHolds: true}
	for range 100 {
		neighbour := Side{Clock: Round(grown.Clock) + 30*time.Millisecond, HasHolds: true}
		grown.Clock = neighbour.Clock + 30*time.Millisecond
		grown.Clock, _, _, grown.Delay = AlignFairly(grown, neighbour)
	}
	var shown error
	if grown.Delay > 2*time.Second {
		shown = fmt.Errorf("a hold is %v late", grown.Delay)
	}
	knownissue.Expect(t, "merges-add-up-to-late-holds", shown)
}

func TestTheDelaysOfManyMergesDoNotAddUp(t *testing.T) {
	for name, pick := range map[string]func(random *rand.Rand, ranges int) int{
		"from the left":  func(*rand.Rand, int) int { return 0 },
		"from the right": func(_ *rand.Rand, ranges int) int { return ranges - 2 },
		"anywhere":       func(random *rand.Rand, ranges int) int { return random.IntN(ranges - 1) },
	} {
		// Each range has one hold, which is due at the start. Its distance from the clock tells how late it has become.
		type merged struct {
			Side
			deadlines []time.Duration
		}
		random, ranges := rand.New(rand.NewPCG(1, 2)), make([]merged, 1000)
		for i := range ranges {
			clock := time.Duration(random.Int64N(int64(time.Minute)))
			ranges[i] = merged{Side{Clock: clock, HasHolds: true, CanLeap: true}, []time.Duration{clock}}
		}
		var now time.Duration
		for len(ranges) > 1 {
			i, elapsed := pick(random, len(ranges)), time.Duration(random.Int64N(int64(Grain)))
			for j := range ranges {
				ranges[j].Clock += elapsed
			}
			now += elapsed
			clock, leftLeap, rightLeap, delay := AlignFairly(ranges[i].Side, ranges[i+1].Side)
			both := merged{Side: Side{Clock: clock, Delay: delay, HasHolds: true, CanLeap: true}}
			for side, leap := range []time.Duration{leftLeap, rightLeap} {
				if leap%Grain != 0 || Round(clock) < Round(ranges[i+side].Clock) {
					t.Fatalf("%s: %+v leaps by %v to %v", name, ranges[i+side].Side, leap, clock)
				}
				for _, deadline := range ranges[i+side].deadlines {
					both.deadlines = append(both.deadlines, deadline+leap)
				}
			}
			ranges = slices.Replace(ranges, i, i+2, both)
		}
		all := ranges[0]
		least, most := slices.Min(all.deadlines)+now-all.Clock, slices.Max(all.deadlines)+now-all.Clock
		if least < 0 || most != all.Delay || most > 5*Grain {
			t.Errorf("%s: holds are from %v to %v late, and the Delay is %v", name, least, most, all.Delay)
		}
	}
}
