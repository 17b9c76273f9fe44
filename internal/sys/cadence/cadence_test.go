package cadence

import (
	"testing"
	"time"
)

func TestChoresFallOnMultiplesWhateverTheClockShows(t *testing.T) {
	const period = 200 * time.Millisecond
	for _, second := range []time.Time{time.Unix(-1e6, 0), time.Unix(0, 0), time.Unix(18e8, 0)} {
		for phase := time.Duration(0); phase < time.Second; phase += 2500 * time.Microsecond {
			wait := until(second.Add(phase), period)
			if (phase+wait)%period != 0 || wait <= period/8 || wait > period*9/8 {
				t.Fatalf("%v after %v, the wait is %v", phase, second, wait)
			}
		}
	}
}
