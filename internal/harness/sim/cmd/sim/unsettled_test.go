package main

import (
	"errors"
	"fmt"
	"testing"

	"github.com/larchkv/larch/internal/harness/knownissue"
	"github.com/larchkv/larch/internal/harness/sim"
)

// Any change of the product may move these seeds, so their passing does not show that the bug has gone.
func TestSeedsThatStayRecovering(t *testing.T) {
	if testing.Short() {
		t.Skip("slow under the race detector")
	}
	for _, seed := range []uint64{979, 1969} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			var err error
			if failure := sim.Run(seed, nil).Failure; failure != "" {
				err = errors.New(failure)
			}
			knownissue.Expect(t, "two-seeds-stay-recovering", err)
		})
	}
}
