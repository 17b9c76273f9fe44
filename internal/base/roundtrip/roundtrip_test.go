package roundtrip

import (
	"testing"
	"time"
)

const ms = time.Millisecond

func TestAMeterShowsDistanceAndNotQueues(t *testing.T) {
	var m Meter
	var now time.Duration
	observe := func(lasting, took, want time.Duration) {
		t.Helper()
		for end := now + lasting; now < end; now += 20 * ms {
			m.Observe(now, took)
		}
		if got := m.RoundTrip(); got != want {
			t.Fatalf("after exchanges of %v for %v, the round trip is %v, want %v", took, lasting, got, want)
		}
	}
	observe(0, 0, 0)
	observe(time.Second, 900*time.Microsecond, 0)
	observe(10*time.Second, 70*ms, 0)
	observe(10*time.Second, 70*ms, 70*ms)
	observe(20*ms, 25*ms, 25*ms)
	observe(time.Minute, time.Hour, Max)
}
