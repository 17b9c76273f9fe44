package rebalancer_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/harness/sim/cluster"
	"github.com/larchkv/larch/internal/server/core"
)

// farAway is the delay of each message to or from a node in another region.
const farAway = 75 * time.Millisecond

func keepStill(c *cluster.Config) { c.Rebalancer.Still = true }

// followerOf returns a node that follows the range of a key.
func (f *fleet) followerOf(key string, except keyspace.NodeID) keyspace.NodeID {
	d := f.RangeOf(key)
	leader, _ := f.Leader(d.ID)
	return d.Members[slices.IndexFunc(d.Members, func(m keyspace.Member) bool { return m.Node != leader.ID && m.Node != except })].Node
}

// writeBusily makes hundreds of entries while one message travels far.
func (f *fleet) writeBusily(key string) {
	for range 8 {
		var next func(*command.Call)
		next = func(*command.Call) { f.send(key, command.Command{Op: command.Set, Value: "v"}, next) }
		next(nil)
	}
	f.Run(2 * time.Second)
}

func newQuickFleet(t *testing.T) *fleet {
	return newFleet(t, 4, 1, func(c *cluster.Config) {
		keepStill(c)
		c.Conditions.Delay, c.SyncTime = 200*time.Microsecond, 200*time.Microsecond
	})
}

func TestABusyRangeMovesBesideADistantFollower(t *testing.T) {
	f := newQuickFleet(t)
	far := f.followerOf("k", 0)
	leaver := f.followerOf("k", far)
	f.Net.Slow(far, farAway)
	f.writeBusily("k")
	f.setState(leaver, directory.Draining)
	f.Settle(f.Now()+10*time.Second, f.without(leaver))
}

func TestABusyRangeMovesToADistantLeader(t *testing.T) {
	f := newQuickFleet(t)
	d := f.RangeOf("k")
	leader, _ := f.Leader(d.ID)
	for _, m := range f.Machines {
		if _, isMember := d.On(m.ID); !isMember {
			f.Net.Slow(m.ID, farAway)
		}
	}
	f.writeBusily("k")
	f.setState(leader.ID, directory.Draining)
	f.Settle(f.Now()+10*time.Second, f.without(leader.ID))
}

func TestRangesMergeBesideADistantFollower(t *testing.T) {
	f := newFleet(t, 3, 1, keepStill)
	f.split(2)
	f.Net.Slow(f.followerOf("a", 0), 2*farAway)
	f.Run(2 * time.Second)
	for range 5 {
		if left := f.RangeOf("a"); left.End != "" {
			leader, _ := f.Leader(left.ID)
			leader.Do(func(m *core.Member) { m.Merge(left.End, func(error) {}) })
			f.Run(3 * time.Second)
		}
	}
	if left := f.RangeOf("a"); left.End != "" {
		t.Errorf("five tries have left %v", left)
	}
}
