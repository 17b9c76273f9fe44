package admission

import (
	"errors"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/harness/knownissue"
)

func TestKnownIssueAPauseEndsARunOfRefusals(t *testing.T) {
	isFoundOverloaded := func(pause time.Duration) bool {
		var l limit
		var now time.Duration
		for range 10 { // it refuses whenever it runs
			for range responseTime * 3 / 4 / samplePeriod {
				now += samplePeriod
				l.followRefusals(now, samplePeriod, 1)
			}
			now += pause
			l.followRefusals(now, pause, 1)
		}
		return l.overloaded(now)
	}
	if !isFoundOverloaded(samplePeriod) {
		t.Fatal("a node that refuses without a break is not found overloaded")
	}
	var shown error
	if !isFoundOverloaded(2 * linger) {
		shown = errors.New("a node that refuses whenever it runs is not found overloaded, so its arrears are excused")
	}
	knownissue.Expect(t, "pauses-turn-overload-into-timeouts", shown)
}
