package sim

import (
	"errors"
	"strings"
	"testing"

	"github.com/larchkv/larch/internal/harness/knownissue"
)

// Any change can make a seed another run, so one that passes is no proof of a mend.
func TestSeedsThatDoNotSettle(t *testing.T) {
	if testing.Short() {
		t.Skip("slow under the race detector")
	}
	t.Parallel()
	for name, seed := range map[string]uint64{"directory-stays-recovering": 8101145, "followers-stay-an-entry-behind": 8100469} {
		var shown error
		if failure := Run(seed, nil).Failure; strings.Contains(failure, "did not settle") {
			shown = errors.New(failure)
		} else if failure != "" {
			t.Fatalf("make sim SEED=%d fails %s", seed, failure)
		}
		knownissue.Expect(t, name, shown)
	}
}
