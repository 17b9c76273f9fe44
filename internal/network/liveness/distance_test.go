package liveness

import (
	"testing"
	"time"
)

// An idle neighbour holds an echo until its own next heartbeat, which must not be taken for distance.
func TestAnIdleLinksRoundTripIsMeasuredAtBothEnds(t *testing.T) {
	p := newPair(t)
	p.net.Place(1, "east")
	p.net.Place(2, "west")
	for _, want := range []time.Duration{0, 70 * time.Millisecond, 25 * time.Millisecond} {
		p.net.SetRoundTrip("east", "west", want)
		p.expect(20*time.Second, true, true)
		for _, got := range []time.Duration{p.nodes[1].RoundTrip(2), p.nodes[2].Farthest()} {
			if got < want || got > want+2*p.net.Delay {
				t.Errorf("a round trip of %v was measured as %v", want, got)
			}
		}
	}
}
