package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/multiraft/host"
	"github.com/larchkv/larch/internal/server/core"
)

func TestANodeThatMissedAChainOfSplitsIsSoonOfUseToEveryChild(t *testing.T) {
	t.Parallel()
	w := newTestCluster(t, 1)
	away, other := w.Machines[0], w.Machines[1]
	away.LosePower()
	w.Run(3 * time.Second)
	key := splitInAChain(w, 60)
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
	if took := w.Now() - began; took > 5*time.Second {
		t.Errorf("with every node up, the last child had no leader for %v", took)
	}
}

// splitInAChain splits the last range so many times, as ascending keys do, and returns the last child's first key.
func splitInAChain(w *testCluster, splits int) (key string) {
	for i := range splits {
		key = fmt.Sprintf("store%0*d", len(fmt.Sprint(splits)), i)
		w.Require("a split", time.Minute, func() bool {
			if leader, _ := w.Leader(w.RangeOf(key).ID); leader != nil {
				leader.Do(func(m *core.Member) { m.Split(key, func(error) {}) })
			}
			w.Run(100 * time.Millisecond)
			return w.RangeOf(key).Start == key
		})
	}
	return key
}

// The limit is a minute for a chain of 1,000, and two seconds for the node to start.
func TestAChainOfSplitsIsReplayedWhateverTheOtherNodesDo(t *testing.T) {
	t.Parallel()
	const splits = 100
	const limit = 2*time.Second + splits*time.Minute/1000
	for _, lostPower := range []bool{false, true} {
		for _, other := range []string{"stays", "dies", "reboots", "trims and reboots"} {
			if lostPower && other == "dies" {
				continue // a node that may have forgotten must hear from both of the others
			}
			t.Run(fmt.Sprint("lost power ", lostPower, ", another ", other), func(t *testing.T) {
				tuning := host.DefaultTuning(1, 64<<20)
				trims := other == "trims and reboots"
				if trims {
					tuning.TrimEntries, tuning.FollowerPatience = 1, time.Second
					tuning.SavePeriod, tuning.FlushPeriod = time.Second, time.Second
				}
				w := sizedTestCluster(t, 1, tuning, 3, 3)
				away := w.Machines[0]
				if lostPower {
					away.LosePower()
				} else {
					away.Kill()
				}
				w.Run(3 * time.Second)
				splitInAChain(w, splits)
				w.Run(5 * time.Second)
				if other != "stays" {
					w.Machines[1].LosePower()
				}
				if other == "reboots" || trims {
					w.Machines[1].Start()
					w.Run(3 * time.Second)
				}
				away.Start()
				began := w.Now()
				for i := range splits {
					id := w.RangeOf(fmt.Sprintf("store%03d", i)).ID
					w.Require("the node is current in a child", 5*time.Minute, func() bool {
						own, _ := away.Replica(id)
						leader, led := w.Leader(id)
						return leader != nil && own.Applied == led.Last
					})
				}
				took, snapshots := w.Now()-began, away.Events[observe.SnapshotInstalled]
				copiedMany := snapshots > splits/10 && !trims
				if t.Logf("%v, and %d snapshots", took, snapshots); took > limit || copiedMany {
					t.Errorf("it should take %v at most, and few snapshots where the log will do", limit)
				}
			})
		}
	}
}

func TestALongChainOfSplitsDoesNotCostADistantNodeARoundTripForEach(t *testing.T) {
	t.Parallel()
	const splits, oneWay = 300, 120 * time.Millisecond
	w := newTestCluster(t, 1)
	away := w.Machines[0]
	away.Kill()
	w.Run(3 * time.Second)
	last := w.RangeOf(splitInAChain(w, splits)).ID
	w.Net.Slow(away.ID, oneWay)
	away.Start()
	began := w.Now()
	w.Require("the node has the last child", 5*time.Minute, func() bool {
		_, ok := away.Replica(last)
		return ok
	})
	if t.Logf("it took %v", w.Now()-began); w.Now() > began+30*time.Second {
		t.Error("it should take 30 s at most")
	}
}
