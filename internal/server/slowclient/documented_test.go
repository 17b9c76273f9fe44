package slowclient

import (
	"testing"
	"time"
)

// The tests of each bound go by its constant. This holds the constants to internal/server/README.md.
func TestTheBoundsAreAsDocumented(t *testing.T) {
	for bound, holds := range map[string]bool{
		"a client must move 32 KiB in 30 s": stepBytes == 32<<10 && DefaultTimeout == 30*time.Second,
		"it has 5 s while others wait":      DefaultTimeout/contendedDivisor == 5*time.Second,
		"there is a look each second":       DefaultTimeout/looks == time.Second,
	} {
		if !holds {
			t.Error("it is no longer so that", bound)
		}
	}
}
