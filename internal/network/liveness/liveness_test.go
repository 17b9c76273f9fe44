package liveness

import (
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/clustertime"
	"github.com/larchkv/larch/internal/base/fence"
	"github.com/larchkv/larch/internal/base/health"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/harness/sim/network"
	"github.com/larchkv/larch/internal/harness/sim/world"
	"github.com/larchkv/larch/internal/network/peer"
)

// pair is two nodes, of which the first watches the second.
type pair struct {
	*world.World
	t     *testing.T
	net   *network.Network
	nodes [6]*node
}

type node struct {
	*Tracker
	process  *world.Process
	says     Report
	changes  int
	watching bool
}

func newPair(t *testing.T) *pair {
	p := &pair{World: world.New(1, nil), t: t}
	p.net = network.New(p.World, network.Conditions{Delay: time.Millisecond})
	p.start(1).watching = true
	p.start(2)
	p.expect(time.Second, true, true)
	p.nodes[1].changes = 0
	return p
}

func (p *pair) start(id keyspace.NodeID) *node {
	n, mux := &node{process: p.Spawn(0)}, &peer.Mux{}
	port := p.net.Port(id, n.process, mux)
	n.Tracker = New(Config{Runtime: n.process, Clock: clustertime.NewClock(n.process), Ticks: new(ticks.Heard), Network: port, Mux: mux, Fence: fence.New(fence.Config{Runtime: n.process})})
	n.OnChange(func(keyspace.NodeID) { n.changes++ })
	n.Start(Self{Report: func() Report { return n.says }, Vitals: func() (none Vitals) { return }, Syncs: func() uint64 { return 0 }, Syncing: func() time.Duration { return 0 }})
	port.Listen()
	sched.Every(n.process, heartbeatPeriod, func() {
		if n.watching {
			n.Watch(3 - id)
		}
	})
	p.nodes[id] = n
	return n
}

// expect lets time pass, and checks whether each node then counts the other live.
func (p *pair) expect(d time.Duration, first, second bool) {
	p.t.Helper()
	p.Run(d)
	if a, b := p.nodes[1].Get(2).Live, p.nodes[2].Get(1).Live; a != first || b != second {
		p.t.Fatalf("at %v: got %v and %v, want %v and %v", p.Now(), a, b, first, second)
	}
}

func TestALinkThatWorksOneWayIsDeadAtBothEnds(t *testing.T) {
	p := newPair(t)
	mend := p.net.Cut(1, 2)
	p.expect(echoLimit/2, true, true)
	p.expect(echoLimit, false, false)
	mend()
	p.expect(2*heartbeatPeriod, true, true)
	if p.nodes[1].changes != 2 {
		t.Errorf("%d changes were announced", p.nodes[1].changes)
	}
}

func TestAKilledProcessIsMissedAtOnceAndItsSuccessorToldApart(t *testing.T) {
	p := newPair(t)
	boot := p.nodes[1].Get(2).Boot
	p.nodes[2].process.Kill(func() {})
	p.net.Refuse(2)
	p.expect(10*time.Millisecond, false, true)
	p.start(2)
	p.expect(2*heartbeatPeriod, true, true)
	if p.nodes[1].Get(2).Boot == boot {
		t.Error("the restart went unnoticed")
	}
}

func TestANodeThatWasPausedDoesNotBlameItsNeighbour(t *testing.T) {
	p := newPair(t)
	p.nodes[1].process.Pause()
	p.expect(5*time.Second, true, false)
	p.nodes[1].process.Resume()
	p.expect(time.Second, true, true)
	if p.nodes[1].changes != 0 {
		t.Errorf("%d changes were announced", p.nodes[1].changes)
	}
}

func TestPausesProlongNoEcho(t *testing.T) {
	p := newPair(t)
	p.expect(time.Second, true, true)
	p.net.Cut(1, 2)
	p.net.Cut(2, 1)
	cut := p.nodes[1].cfg.Runtime.Now()
	for range 20 {
		p.nodes[1].process.Pause()
		p.Run(2 * heartbeatPeriod)
		p.nodes[1].process.Resume()
		p.Run(heartbeatPeriod / 2)
	}
	if echoes := p.nodes[1].Echoes(); len(echoes) != 1 || echoes[0].Sent > cut || echoes[0].Sent < cut-echoLimit {
		t.Errorf("after a cut at %v, the echoes are %+v", cut, echoes)
	}
}

func TestHeartbeatsCarryReportsAndClusterTime(t *testing.T) {
	p := newPair(t)
	p.nodes[2].says = Report{State: health.State{Stalled: true, Slow: health.Disk, HistoryRoom: 3}, Directory: 7, Load: "load"}
	p.nodes[2].cfg.Clock.Observe(time.Hour)
	p.expect(2*heartbeatPeriod, true, true)
	if n := p.nodes[1]; n.Get(2).Report != p.nodes[2].says || n.Get(2).Fit() || n.changes != 1 || n.cfg.Clock.Now() < time.Hour {
		t.Errorf("got %+v after %d changes, at %v", n.Get(2), n.changes, n.cfg.Clock.Now())
	}
}

func TestHeartbeatsStopWhenNobodyWatches(t *testing.T) {
	p := newPair(t)
	p.nodes[1].watching = false
	p.expect(3*interestLasts, false, false)
	if len(p.nodes[1].All())+len(p.nodes[2].All()) > 0 {
		t.Error("the nodes still keep track of each other")
	}
}
