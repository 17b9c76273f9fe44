package rebalancer_test

import (
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/harness/sim/cluster"
	"github.com/larchkv/larch/internal/network/peer"
	"github.com/larchkv/larch/internal/server/core"
)

// A node is drained just as others begin to fill it, and neither it nor they hear of that by gossip.
func TestADrainSeesEveryVoterThatItsNodeWillEverGet(t *testing.T) {
	f := newFleet(t, 3, 1, func(c *cluster.Config) { c.Replicas = 1 })
	f.split(60)
	f.within(time.Minute, f.even())
	added := f.add()
	f.Require("a move begins", time.Minute, func() bool { return f.without(added.ID)() != nil })
	f.Net.Lose = func(topic peer.Topic, _ []byte) bool { return topic == peer.Directory }
	registrar, _ := f.Leader(keyspace.DirectoryRange)
	var seen map[keyspace.RangeID]bool
	registrar.Do(func(m *core.Member) {
		m.SetState(added.ID, directory.Draining, func(error) {
			seen = map[keyspace.RangeID]bool{}
			for _, d := range m.Directory.Ranges() {
				_, seen[d.ID] = d.On(added.ID)
			}
		})
	})
	f.Require("the drain begins", time.Second, func() bool { return seen != nil })
	for range 1000 {
		f.Run(10 * time.Millisecond)
		for _, d := range f.Ranges() {
			if m, isMember := d.On(added.ID); isMember && !m.Learner && !seen[d.ID] {
				t.Fatalf("the drain of %v cannot have seen %v", added, d)
			}
		}
	}
}
