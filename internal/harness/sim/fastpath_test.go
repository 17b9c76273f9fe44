package sim

import (
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/harness/sim/world"
	"github.com/larchkv/larch/internal/multiraft/host"
)

// Ranges that are now busy and now idle pass between their steps and the node's rounds all the time. A wake-up that is
// lost between the two loses no write, since a timer follows, and so shows only as a delay.
func TestNoWriteWaitsForATimerOnAHealthyCluster(t *testing.T) {
	t.Parallel()
	const writes, limit = 3000, 20 * time.Millisecond
	tuning := host.DefaultTuning(1, 64<<20)
	tuning.ContendOneIn = 16
	w, answered := tunedTestCluster(t, 1, tuning), 0
	for i := range writes {
		q := w.next(command.StockAdd)
		if i%3 == 0 { // its expiry needs an entry of its own
			hold := command.Command{Op: command.Reserve, ID: "hold", N: 1, M: 1 + w.Int64N(300)}
			q.Commands = append(q.Commands, hold)
		}
		w.attempt(q, time.Second, func(s command.Status, took time.Duration) {
			if answered++; s != command.Done || took > limit && i >= testRanges {
				t.Errorf("write %d ended %v after %v", i, s, took)
			}
		})
		w.Run(w.Between(0, world.Pick(w.World, time.Millisecond, time.Millisecond, 150*time.Millisecond)))
	}
	if w.Run(time.Second); answered != writes {
		t.Errorf("%d of %d writes were answered", answered, writes)
	}
}
