package readiness_test

import (
	"strings"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/clustertime"
	"github.com/larchkv/larch/internal/base/fence"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/cluster/readiness"
	"github.com/larchkv/larch/internal/harness/sim/network"
	"github.com/larchkv/larch/internal/harness/sim/world"
	"github.com/larchkv/larch/internal/multiraft/host"
	"github.com/larchkv/larch/internal/multiraft/replica"
	"github.com/larchkv/larch/internal/network/liveness"
	"github.com/larchkv/larch/internal/network/peer"
)

// pair is two nodes with one range, whose replicas' statuses the test writes. Node 1 leads, and node 2 has just started.
type pair struct {
	*world.World
	t                *testing.T
	net              *network.Network
	leader, follower host.Status
	noReplica        bool // node 2 has yet to be sent the range
	probe            *readiness.Probe
}

func newPair(t *testing.T) *pair {
	p := &pair{World: world.New(1, nil), t: t}
	p.net = network.New(p.World, network.Conditions{Delay: time.Millisecond})
	d := keyspace.Initial(keyspace.FirstRange, []keyspace.Member{{Node: 1}, {Node: 2}})
	p.leader.Status = replica.Status{Range: d, Leading: true, Applied: 10, Committed: 10, Followers: []replica.Follower{{Node: 2}}}
	p.follower.Range = d
	p.start(1, func() []host.Status { return []host.Status{p.leader} })
	p.probe = p.start(2, func() []host.Status {
		if p.noReplica {
			return nil
		}
		return []host.Status{p.follower}
	})
	return p
}

func (p *pair) start(id keyspace.NodeID, replicas func() []host.Status) *readiness.Probe {
	rt, mux := p.Spawn(0), &peer.Mux{}
	port := p.net.Port(id, rt, mux)
	tracker := liveness.New(liveness.Config{Runtime: rt, Clock: clustertime.NewClock(rt), Ticks: new(ticks.Heard), Network: port, Mux: mux, Fence: fence.New(fence.Config{Runtime: rt})})
	tracker.Start(liveness.Self{
		Report: func() liveness.Report { return liveness.Report{} },
		Vitals: func() liveness.Vitals { return liveness.Vitals{} },
		Syncs:  func() uint64 { return 0 }, Syncing: func() time.Duration { return 0 },
	})
	tracker.Watch(3 - id)
	sched.Every(rt, time.Second, func() { tracker.Watch(3 - id) })
	probe := readiness.Start(readiness.Config{
		Node: id, Runtime: rt, Network: port, Mux: mux, Liveness: tracker, Replicas: replicas, Wanted: func() int { return 2 },
		Warm: func(keyspace.RangeID) bool { return true },
	})
	port.Listen()
	return probe
}

// wantObstacle lets time pass, after which node 2 must be waiting, for a reason that has this text.
func (p *pair) wantObstacle(d time.Duration, text string) {
	p.t.Helper()
	p.Run(d)
	if err := p.probe.Obstacle(); err == nil || !strings.Contains(err.Error(), text) {
		p.t.Fatalf("at %v the obstacle is %v, want one with %q", p.Now(), err, text)
	}
}

func (p *pair) wantReady(d time.Duration) {
	p.t.Helper()
	p.Run(d)
	if err := p.probe.Obstacle(); err != nil {
		p.t.Fatalf("at %v the node is not ready: %v", p.Now(), err)
	}
}

func TestANodeIsReadyOnceItHasRecoveredAndAppliedWhatItsLeaderHadCommitted(t *testing.T) {
	p := newPair(t)
	p.follower.Applied = 10
	p.wantObstacle(time.Minute, "r2") // however long its leader says that it is behind

	p.leader.Followers[0].Current, p.follower.Recovering = true, true
	p.wantObstacle(time.Second, "r2")

	p.leader.Committed = 20
	p.wantObstacle(time.Second, "r2")
	p.follower.Recovering = false
	p.wantObstacle(time.Second, "r2")

	p.leader.Committed = 30
	p.wantObstacle(time.Second, "r2")
	p.follower.Applied = 20 // the target does not move, or a busy range would never reach it
	p.wantReady(time.Second)

	p.leader.Followers[0].Current = false // and the answer never turns back
	p.wantReady(time.Second)
}

func TestANodeWaitsForAReplicaThatOnlyTheLeaderKnowsOf(t *testing.T) {
	p := newPair(t)
	p.noReplica = true
	p.wantObstacle(time.Minute, "r2")
}

func TestANodeWaitsForEveryLiveNeighbourToAnswer(t *testing.T) {
	p := newPair(t)
	p.noReplica = true
	p.net.Lose = func(topic peer.Topic, _ []byte) bool { return topic == peer.Readiness }
	p.wantObstacle(time.Minute, "n1 has yet to say")
}

func TestANodeThatHasHeardFromNobodyIsNotReady(t *testing.T) {
	p := newPair(t)
	p.net.Cut(1, 2)
	p.wantObstacle(time.Minute, "heard from no other")
}

func TestANodeDoesNotWaitForEverOnAnAbsentMember(t *testing.T) {
	p := newPair(t)
	p.Run(time.Second)
	p.net.Cut(1, 2)
	p.wantObstacle(4*time.Second, "r2")
	p.wantReady(4 * time.Second)
}

func TestANodeDoesNotWaitForEverOnARangeWithNoLeader(t *testing.T) {
	p := newPair(t)
	p.leader.Leading = false
	p.wantObstacle(29*time.Second, "r2")
	p.wantReady(2 * time.Second)
}
