package dedup

import (
	"testing"
	"time"

	"github.com/larchkv/larch/internal/storage/statedb"
)

func TestStallsWithoutEndNeitherShortenAWindowNorStopTheForgetting(t *testing.T) {
	const window, stall = 10 * time.Minute, 3 * time.Second
	meta := &statedb.Meta{Window: window, Clock: time.Hour}
	table := NewTable(nil, meta)
	for i := range 5000 {
		meta.Clock += stall - time.Second // they overlap
		table.NoteStall(meta.Clock - stall)
		table.Advance()
		if i > 1000 && !table.Counts(meta.Clock-table.lifetime()-time.Second, meta.Clock) {
			t.Fatalf("at %v, a hold that ended with a stall a window ago is forgotten", meta.Clock)
		}
		if len(meta.Stalls) > maxStalls || meta.Forgotten < meta.Clock-3*window {
			t.Fatalf("at %v there are %d stalls, and all since %v is kept", meta.Clock, len(meta.Stalls), meta.Forgotten)
		}
	}
}
