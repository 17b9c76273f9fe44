package main

import (
	"testing"

	"github.com/larchkv/larch/internal/harness/sim"
)

// Any change of the product may move these seeds, so their passing does not show that a bug has gone.
// The scenarios fall-back-outvotes-its-witness and fall-back-leads-the-directory hold their stories.
func TestSeedsThatOnceStayedRecovering(t *testing.T) {
	if testing.Short() {
		t.Skip("slow under the race detector")
	}
	for _, seed := range []uint64{979, 1969} {
		if failure := sim.Run(seed, nil).Failure; failure != "" {
			t.Errorf("seed %d: %s", seed, failure)
		}
	}
}
