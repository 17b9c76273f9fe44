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

// Otherwise larch verify would move leaderships and split ranges, or have callers refused.
func TestAnAuditOfCartsIsTrafficOfTheNodeButNotOfARange(t *testing.T) {
	var counted traffic
	tally := counted.open()
	for _, op := range []command.Op{command.CartList, command.CartPeek, command.CartGet} {
		tally.count(&command.Call{Request: command.Request{Key: "k", Commands: []command.Command{{Op: op}}}}, false)
	}
	if tally.close(); counted.reads.Load() != 1 || tally.audits != 2 {
		t.Errorf("the range has %d reads, and the node %d more", counted.reads.Load(), tally.audits)
	}
}
