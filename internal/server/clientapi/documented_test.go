package clientapi

import (
	"testing"

	"github.com/larchkv/larch/internal/server/slowclient"
)

// The tests of each bound go by its constant. This holds the constants to internal/server/README.md.
func TestTheBoundsAreAsDocumented(t *testing.T) {
	for bound, holds := range map[string]bool{
		"a silent stream or an idle call lasts 60 looks": slowclient.MaxIdleLooks == 60,
		"a message waits its turn beyond 64 KiB":         freeBytes == 64<<10,
	} {
		if !holds {
			t.Error("it is no longer so that", bound)
		}
	}
}
