package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/harness/knownissue"
	"github.com/larchkv/larch/internal/server/core"
)

func TestANodeThatMissedAChainOfSplitsIsSoonOfUseToEveryChild(t *testing.T) {
	t.Parallel()
	w := newTestCluster(t, 1)
	away, other := w.Machines[0], w.Machines[1]
	away.LosePower()
	w.Run(3 * time.Second)
	var key string
	for i := range 60 {
		key = fmt.Sprintf("store%02d", i)
		w.Require("a split", time.Minute, func() bool {
			if leader, _ := w.Leader(w.RangeOf(key).ID); leader != nil {
				leader.Do(func(m *core.Member) { m.Split(key, func(error) {}) })
			}
			w.Run(100 * time.Millisecond)
			return w.RangeOf(key).Start == key
		})
	}
	w.Run(5 * time.Second)
	other.LosePower()
	other.Start()
	w.Run(3 * time.Second)
	away.Start()
	began := w.Now()
	w.Require("the last child has a leader", 5*time.Minute, func() bool {
		_, ok := away.Replica(w.RangeOf(key).ID)
		leader, _ := w.Leader(w.RangeOf(key).ID)
		return ok && leader != nil
	})
	var shown error
	if took := w.Now() - began; took > 5*time.Second {
		shown = fmt.Errorf("with every node up, the last child had no leader for %v", took)
	}
	knownissue.Expect(t, "chain-of-splits-catches-up-slowly", shown)
}
