package snapshot

import (
	"fmt"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/storage/statedb"
)

// newLargeFixture has a range of some thousands of chunks, and a sender with that rate.
func newLargeFixture(t *testing.T, bytesPerSec int64) *fixture {
	f := newFixture(t, 1)
	f.from.pace = newPace(&Config{ChunkBytes: 256, BytesPerSec: bytesPerSec, MemoryBytes: 1 << 20})
	rows := f.from.store.Range(f.meta.Range.ID)
	for i := range 40_000 {
		rows.Put(statedb.Rows, fmt.Appendf(nil, "more %05d", i), fmt.Append(nil, "the value of row ", i))
	}
	f.must(rows.Save(&f.meta))
	return f
}

func TestThePaceDoesNotKeepAVoterBehindForAMinute(t *testing.T) {
	for _, learner := range []bool{false, true} {
		f := newLargeFixture(t, 4<<10)
		f.meta.Range.Members[1].Learner = learner
		f.send()
		f.Run(30 * time.Second)
		if installed := f.count("installed") == 1; installed == learner {
			t.Errorf("after 30 s, where the member's being a learner is %v: %q", learner, f.events)
		}
		f.Run(5 * time.Minute)
		f.expect("reserve", "capture", "install", "installed")
	}
}

func TestRoundTripsDoNotKeepADistantVoterBehindForAMinute(t *testing.T) {
	f := newLargeFixture(t, 1<<20)
	f.chunkTime = 60 * time.Millisecond
	f.send()
	f.expect("reserve", "capture", "install", "installed")
}
