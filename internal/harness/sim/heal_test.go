package sim

import (
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/harness/sim/cluster"
)

// Real links come back up to a second apart, since each waits for its own dial.
func TestLinksThatComeBackInTurnDeposeNoLeader(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		w := newTestCluster(t, seed)
		away, first, second := w.Machines[0], w.Machines[1], w.Machines[2]
		cutFrom := func(m *cluster.Machine) (mend func()) {
			return w.Cut(func(from, to *cluster.Machine) bool { return from == away && to == m || from == m && to == away })
		}
		elections := func() int { return int(first.Events[observe.Elected] + second.Events[observe.Elected]) }
		mendFirst, mendSecond := cutFrom(first), cutFrom(second)
		w.Run(time.Minute)
		before := elections()
		mendFirst()
		w.Run(time.Second)
		mendSecond()
		w.Run(300 * time.Millisecond)
		if held := elections() - before; held > 0 {
			t.Errorf("seed %d: the nodes that were never away won %d elections", seed, held)
		}
	}
}
