package gcpace

import (
	"fmt"
	"testing"

	"github.com/larchkv/larch/internal/harness/knownissue"
)

// ceilingMiB is that of a node of 256 MiB.
const ceilingMiB = 196

func TestAPassingPeakDoesNotLiftTheLimitPastTheCeiling(t *testing.T) {
	rule := limitRule{ceilingBytes: ceilingMiB << 20}
	for range 3 * peakSamples {
		for _, liveMiB := range []int64{140, 170, 179, 209, 166} { // as under a flood of large values
			if limitMiB := rule.next(liveMiB<<20) >> 20; limitMiB != ceilingMiB {
				t.Fatalf("with %d MiB live, the limit is %d", liveMiB, limitMiB)
			}
		}
	}
}

func TestAHeapThatHasOutgrownTheCeilingIsNotStarved(t *testing.T) {
	for liveMiB, waits := range map[int64]int{160: peakSamples, 210: peakSamples, 220: 0} {
		rule := limitRule{ceilingBytes: ceilingMiB << 20}
		for range waits {
			rule.next(liveMiB << 20)
		}
		for range 3 * peakSamples {
			if limitMiB := rule.next(liveMiB<<20) >> 20; limitMiB != liveMiB*ampleLimitPercent/100 {
				t.Fatalf("with %d MiB live for good, the limit is %d", liveMiB, limitMiB)
			}
		}
	}
}

func TestAHeapJustPastItsCeilingsRoomStaysWithinATenth(t *testing.T) {
	// Those are of a node of 256 MiB whose pool has been squeezed.
	const highestCeilingMiB, mostHeapMiB, liveMiB = 224, 237, 186
	rule := limitRule{ceilingBytes: highestCeilingMiB << 20}
	var shown error
	for range 3 * peakSamples {
		if limitMiB := rule.next(liveMiB<<20) >> 20; limitMiB > mostHeapMiB {
			shown = fmt.Errorf("with %d MiB live, the limit is %d", liveMiB, limitMiB)
		}
	}
	knownissue.Expect(t, "indexes-that-do-not-fit-overrun-memory", shown)
}
