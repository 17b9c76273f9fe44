package clientapi

import (
	"testing"
	"time"
)

// The tests of each bound go by its constant. This holds the constants to docs/security.md.
func TestTheBoundsAreAsDocumented(t *testing.T) {
	for bound, holds := range map[string]bool{
		"a turn has 128 reads":                           turnWork == 128*readInterval,
		"strangers have 40,000 reads a second":           time.Second/readInterval == 40_000,
		"a silent stream or an idle call lasts 60 looks": maxIdleLooks == 60,
		"a message waits its turn beyond 64 KiB":         freeBytes == 64<<10,
		"a call takes 16 KiB, and a large Set 80":        callBytes == 16<<10 && callBytes+windowBytes == 80<<10,
	} {
		if !holds {
			t.Error("it is no longer so that", bound)
		}
	}
}
