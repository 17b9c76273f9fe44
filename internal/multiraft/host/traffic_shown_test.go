package host

import (
	"slices"
	"testing"

	"github.com/larchkv/larch/internal/base/command"
)

func TestTheStartOfAListingIsNotShownAsAKey(t *testing.T) {
	for op, isKey := range map[command.Op]bool{command.StockGet: true, command.Scan: false, command.FeedSweep: false} {
		var counted traffic
		counted.toShow.wanted.Store(true)
		tally := counted.open()
		for range sampleEvery {
			request := command.Request{Key: "s/", Commands: []command.Command{{Op: op}}}
			tally.count(&command.Call{Request: request}, false)
		}
		if shown := counted.toShow.take(); slices.Contains(shown, "s/") != isKey {
			t.Errorf("op %v shows %q", op, shown)
		}
	}
}
