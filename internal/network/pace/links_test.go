package pace

import (
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/sched"
)

// busyLinks is a node's Links, with a share of its processors and a round trip that a test sets.
type busyLinks struct {
	bench
	*Links
	cpuShare  float64
	roundTrip time.Duration
}

func newBusyLinks(cpuShare float64, roundTrip time.Duration) *busyLinks {
	l := &busyLinks{bench: newBench(), cpuShare: cpuShare, roundTrip: roundTrip}
	l.Links = NewLinks(LinksConfig{
		Runtime: l.rt, Clock: l.clock,
		CPUShare: func() float64 { return l.cpuShare },
		Nearest:  func() time.Duration { return l.roundTrip + l.Beat() }, // a probe waits for the beat too
	})
	return l
}

// beatAfter has the links carry traffic for a time.
func (l *busyLinks) beatAfter(d time.Duration) time.Duration {
	for range d / (10 * time.Millisecond) {
		l.Defer(sched.Func(func() {}), 0)
		l.Run(10 * time.Millisecond)
	}
	return l.Beat()
}

func TestLinksGetABeatOnlyIfProcessorsAreShortAndPeersAreDistant(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		cpuShare        float64
		roundTrip, want time.Duration
	}{
		{1, 0, 0}, {0.7, 60 * ms, 0},
		{0.75, ms, shortestPeriod}, {0.83, ms, 3 * ms}, {0.9, ms, 6 * ms},
		{0.75, 2 * ms, 3 * ms}, {0.75, 60 * ms, 3 * ms}, {1, 60 * ms, 6 * ms},
	} {
		l := newBusyLinks(c.cpuShare, c.roundTrip)
		if got := l.beatAfter(time.Minute); got != c.want {
			t.Errorf("with %v of the processors used and a round trip of %v, the beat is %v", c.cpuShare, c.roundTrip, got)
		}
		l.cpuShare = 0.3
		if got := l.beatAfter(dwell + time.Second); got != 0 {
			t.Errorf("a node that has time to spare again keeps a beat of %v", got)
		}
	}
}

func TestOnlyALinkThatHasJustWrittenWaitsForTheBeat(t *testing.T) {
	l := newBusyLinks(0.75, 2*time.Millisecond)
	beat := l.beatAfter(time.Second)
	l.Run(beat - l.clock.Now()%beat + beat/3)
	asked := l.clock.Now()
	var idleWrote, busyWrote time.Duration
	l.Defer(sched.Func(func() { idleWrote = l.clock.Now() }), beat)
	l.Defer(sched.Func(func() { busyWrote = l.clock.Now() }), beat-1)
	if l.Run(2 * beat); idleWrote != asked || busyWrote <= asked || busyWrote > asked+beat || phase(busyWrote) != 0 {
		t.Errorf("of two links that asked at %v, the idle one wrote at %v, and the busy one at %v", asked, idleWrote, busyWrote)
	}
}

func TestOnlyTheLongestRoundsKeepToTheBeat(t *testing.T) {
	for rate, want := range map[int]time.Duration{1000: 0, 3000: shortestPeriod, 100_000: beatsPerRound * longestBeat} {
		l := newBusyLinks(1, 2*time.Millisecond)
		n := NewNode(l.rt, l.clock, DefaultBusyRate)
		n.Follow(func() float64 { return l.cpuShare })
		n.KeepTo(l.Links)
		if l.beatAfter(time.Second); l.offer(n, rate) != want {
			t.Errorf("at %d commands a second the period is %v, and not %v", rate, n.Period(), want)
		}
	}
}
