package sim

import (
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/server/core"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// A backup waits so for each of its ranges, which may be tens of thousands.
func TestAFollowersImageIsCurrentOneMessageAfterTheLeaderIsAsked(t *testing.T) {
	t.Parallel()
	w := newTestCluster(t, 1)
	write := w.next(command.StockAdd)
	id := w.RangeOf(write.Key).ID
	w.attempt(write, time.Second, func(command.Status, time.Duration) {})
	w.Run(20 * time.Millisecond)
	leader, _ := w.Leader(id)
	leader.Do(func(m *core.Member) { m.Host.AnnounceCommit(id) })
	w.Run(5 * time.Millisecond)

	images := map[uint64]int{}
	for _, machine := range w.Machines {
		machine.Do(func(m *core.Member) {
			m.Host.Image(id, func(image *statedb.Image) {
				images[image.Meta.Applied.Index]++
				image.Close()
			})
		})
	}
	if w.Run(5 * time.Millisecond); len(images) != 1 {
		t.Errorf("the images of each applied index: %v", images)
	}
}
