package rebalancer_test

import (
	"fmt"
	"math"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/cluster/rebalancer"
	"github.com/larchkv/larch/internal/harness/sim/cluster"
	"github.com/larchkv/larch/internal/harness/sim/disk"
	"github.com/larchkv/larch/internal/harness/sim/network"
	"github.com/larchkv/larch/internal/harness/sim/world"
	"github.com/larchkv/larch/internal/multiraft/host"
	"github.com/larchkv/larch/internal/multiraft/replica"
	"github.com/larchkv/larch/internal/network/peer"
	"github.com/larchkv/larch/internal/server/core"
)

const replaceAfter = 20 * time.Second

// fleet is whole nodes in the simulator. Every time in these tests is simulated.
type fleet struct {
	*cluster.Cluster
	t      *testing.T
	client command.Submitter
}

func newFleet(t *testing.T, nodes, zones int, tune func(*cluster.Config)) *fleet {
	t.Parallel()
	cfg := cluster.Config{
		Nodes: nodes, Replicas: 3, Zones: zones, Host: host.DefaultTuning(2, 64<<20), Rebalancer: rebalancer.DefaultTuning(),
		SegmentBytes: 256 << 10, Conditions: network.Conditions{Delay: time.Millisecond},
		Latency: 50 * time.Microsecond, SyncTime: time.Millisecond,
	}
	cfg.Rebalancer.ReplaceAfter, cfg.Host.FollowerPatience = replaceAfter, replaceAfter
	if tune != nil {
		tune(&cfg)
	}
	w := world.New(1, nil)
	// The trace shows each move. It is off since it is long: set this when a test fails. Nothing was measured, and the journal has no entry on it.
	if os.Getenv("LARCH_TRACE") != "" {
		w = world.New(1, t.Output())
	}
	f := &fleet{Cluster: cluster.Bootstrap(w, cfg), t: t}
	f.client = f.NewClient()
	t.Cleanup(func() {
		if err := f.Failure(); err != nil {
			t.Error(err)
		}
		f.Close()
	})
	return f
}

func key(i int) string { return fmt.Sprintf("k%06d", i) }

// within waits for the cluster to be tidy and for trouble, if given, to return nil.
func (f *fleet) within(limit time.Duration, trouble func() error) {
	f.t.Helper()
	began := f.Now()
	f.Settle(began+limit, func() error {
		if err := f.NeedsRepair(); err != nil || trouble == nil {
			return err
		}
		return trouble()
	})
	if f.Failure() != nil {
		f.t.FailNow()
	}
	f.t.Logf("settled in %v", f.Now()-began)
}

func (f *fleet) split(ranges int) { f.splitEvery(ranges, 1) }

func (f *fleet) splitEvery(ranges, keys int) {
	for i := keys; i < ranges*keys; i += keys {
		f.Require("a split", 10*time.Second, func() bool {
			d := f.RangeOf(key(i))
			if leader, _ := f.Leader(d.ID); leader != nil && d.Start != key(i) {
				leader.Do(func(m *core.Member) { m.Split(key(i), func(error) {}) })
			}
			return d.Start == key(i)
		})
	}
}

func (f *fleet) send(key string, c command.Command, done func(*command.Call)) {
	f.client.Submit([]*command.Call{{Request: command.Request{Key: key, Commands: []command.Command{c}}, Caller: command.CallerFunc(done)}})
}

func (f *fleet) do(key string, c command.Command) {
	answered := false
	f.send(key, c, func(call *command.Call) { answered = call.Status == command.Done })
	f.Require("an answer for "+key, 10*time.Second, func() bool { return answered })
}

func (f *fleet) setState(node keyspace.NodeID, state directory.State) {
	f.Machine(1).Do(func(m *core.Member) { m.SetState(node, state, func(error) {}) })
}

func (f *fleet) add() *cluster.Machine {
	m := f.Add()
	m.Start()
	f.Require("a node joins", 10*time.Second, func() bool { return m.Member() != nil })
	return m
}

// even is trouble unless these machines, or all, have within 15%, or one, of their mean of replicas and of leaders.
func (f *fleet) even(machines ...*cluster.Machine) func() error {
	return func() error {
		if machines == nil {
			machines = f.Machines
		}
		var counts [2][]float64
		var means [2]float64
		for _, m := range machines {
			health := m.Member().Host.Stats()
			for i, n := range []int{health.Replicas, health.Leaders} {
				counts[i], means[i] = append(counts[i], float64(n)), means[i]+float64(n)/float64(len(machines))
			}
		}
		for i, mean := range means {
			for _, n := range counts[i] {
				if math.Abs(n-mean) > 0.15*mean+1 {
					return fmt.Errorf("replicas %v, leaders %v", counts[0], counts[1])
				}
			}
		}
		return nil
	}
}

func (f *fleet) without(node keyspace.NodeID) func() error {
	return func() error {
		for _, d := range f.Ranges() {
			if _, member := d.On(node); member {
				return fmt.Errorf("n%d is still in %v", node, d)
			}
		}
		return nil
	}
}

func (f *fleet) count(events ...observe.Event) (n int) {
	for _, m := range f.Machines {
		for _, e := range events {
			n += m.Events[e]
		}
	}
	return n
}

func (f *fleet) checkStill() {
	f.t.Helper()
	f.Run(10 * time.Second)
	before := f.count(observe.MembersChanged, observe.Elected)
	f.Run(30 * time.Second)
	if after := f.count(observe.MembersChanged, observe.Elected); after != before {
		f.t.Errorf("%d elections and changes of members in a cluster that should be still", after-before)
	}
}

func TestRangesSpreadAndANewNodeTakesItsShare(t *testing.T) {
	f := newFleet(t, 5, 1, nil)
	f.split(50)
	f.within(time.Minute, f.even())
	f.add()
	f.within(time.Minute, f.even())
	f.checkStill()
}

// Bootstrapping a large cluster is such a burst, and its first ranges follow at once.
func TestABurstOfPublishingIsNotTakenForTrafficThatHasPaused(t *testing.T) {
	f := newFleet(t, 6, 3, nil)
	f.within(10*time.Second, nil)
	for range 10 {
		leader, _ := f.Leader(keyspace.DirectoryRange)
		leader.Do(func(m *core.Member) {
			m.Directory.PublishRanges(slices.Repeat(m.Directory.Ranges()[:1], 500), func() {})
		})
		f.Run(100 * time.Millisecond)
	}
	f.split(60)
	f.within(10*time.Second, f.even())
}

func TestEveryRangeKeepsOneReplicaInEachZone(t *testing.T) {
	f := newFleet(t, 9, 3, nil)
	f.split(45)
	f.within(time.Minute, f.even())
	for _, d := range f.Ranges() {
		zones := map[keyspace.NodeID]bool{}
		for _, m := range d.Members {
			zones[m.Node%3] = true
		}
		if len(zones) != 3 {
			t.Errorf("%v is in %d zones", d, len(zones))
		}
	}
}

func TestAClusterBootstrappedOnOneNodeGrowsToThreeReplicas(t *testing.T) {
	f := newFleet(t, 1, 1, nil)
	f.split(6)
	f.add()
	f.add()
	f.within(30*time.Second, f.even())
}

func TestSingleReplicasSpread(t *testing.T) {
	f := newFleet(t, 4, 1, func(c *cluster.Config) { c.Replicas = 1 })
	f.split(24)
	f.within(time.Minute, f.even())
}

func TestAnEmptiedNodeIsRefilledWithNoSpare(t *testing.T) {
	f := newFleet(t, 3, 1, nil)
	f.split(10)
	f.within(30*time.Second, nil)
	m := f.Machine(2)
	m.Kill()
	m.Disk = disk.New()
	m.Start()
	f.Require("it joins again", 10*time.Second, func() bool { return m.Member() != nil })
	f.within(15*time.Second, f.even())
}

func TestAPowerCutWhileANodeIsRefilledHealsByItself(t *testing.T) {
	const ranges = 200 // more than are copied at once
	f := newFleet(t, 3, 1, func(cfg *cluster.Config) { cfg.Host.ChoreBytesPerSec = 300 })
	f.split(ranges)
	f.within(30*time.Second, nil)
	m := f.Machine(2)
	m.Kill()
	m.Disk = disk.New()
	m.Start()
	f.Require("it joins again", 10*time.Second, func() bool { return m.Member() != nil })
	f.Run(5 * time.Second)
	if refilled := len(m.Replicas()); refilled > ranges/2 {
		t.Fatalf("it has %d replicas already, so the cut would prove little", refilled)
	}
	for _, m := range f.Machines {
		m.LosePower()
	}
	f.Config.Host.ChoreBytesPerSec = 64 << 20
	for _, m := range f.Machines {
		m.Start()
	}
	f.within(30*time.Second, nil)
}

func TestAFollowerThatIgnoresItsLeaderIsReplaced(t *testing.T) {
	f := newFleet(t, 3, 1, nil)
	f.within(10*time.Second, nil)
	d := f.RangeOf(key(0))
	leader, _ := f.Leader(d.ID)
	deaf, _ := d.On(leader.ID%3 + 1)
	// Its node sends heartbeats, and its other replicas work.
	f.Net.Lose = func(topic peer.Topic, message []byte) bool {
		if topic == peer.Round { // the other ranges' entries in it are sent again, by raft
			in, e := wire.Read(message), replica.NextEntry{}
			for replica.ReadEnvelope(0, &in); in.More() && e.Range != d.ID; {
				e.Read(&in)
			}
			return e.Range == d.ID && e.To == deaf.Replica
		}
		if topic != peer.Replica && topic != peer.CatchUp {
			return false
		}
		m, _ := replica.Decode(0, message)
		return m.Range == d.ID && (m.To == deaf.Replica || m.From == deaf.Replica)
	}
	f.do(key(0), command.Command{Op: command.Incr, N: 1})
	f.Run(25 * time.Second)
	if f.RangeOf(key(0)).Epoch != d.Epoch {
		t.Fatal("it was replaced before its time")
	}
	f.within(35*time.Second, func() error {
		if now := f.RangeOf(key(0)); !now.Removed(deaf.Replica) {
			return fmt.Errorf("%v still has it", now)
		}
		return nil
	})
}

func TestAnAbsentNodeIsReplacedInTimeAndNoSooner(t *testing.T) {
	f := newFleet(t, 4, 1, nil)
	f.split(20)
	f.within(time.Minute, f.even())
	f.Run(5 * time.Second)
	m, changes := f.Machine(2), f.count(observe.MembersChanged)
	m.LosePower()
	f.Run(replaceAfter - time.Second)
	if f.count(observe.MembersChanged) != changes {
		t.Error("members changed before the node's time was up")
	}
	f.within(20*time.Second, f.without(2))
	m.Start()
	f.Require("it is back", 10*time.Second, func() bool { return m.Member() != nil })
	f.within(time.Minute, f.even())
}

func TestALongPartitionCostsOnlyTheMinorityItsReplicas(t *testing.T) {
	f := newFleet(t, 4, 1, nil)
	f.split(20)
	f.within(time.Minute, f.even())
	mend := f.Isolate(f.Machine(1))
	f.Run(2 * replaceAfter)
	mend()
	for range 100 {
		f.Run(100 * time.Millisecond)
		for _, n := range f.Machine(2).Member().Directory.Fleet().Nodes {
			if n.Gone && n.ID != 1 {
				t.Fatalf("n%d was taken for gone on the word of a node that was cut off", n.ID)
			}
		}
	}
	f.within(time.Minute, f.even())
}

func TestADrainedNodeEmptiesAndFillsAgain(t *testing.T) {
	f := newFleet(t, 4, 1, nil)
	f.split(20)
	f.setState(1, directory.Draining)
	f.within(30*time.Second, f.without(1))
	f.setState(2, directory.Draining) // nobody can take over from this one too
	f.Run(10 * time.Second)
	f.within(30*time.Second, nil)
	f.setState(1, directory.Active)
	f.within(30*time.Second, f.without(2))
}

func TestAMoveThatWasAgreedBeforeADrainLeavesTheNodeEmpty(t *testing.T) {
	f := newFleet(t, 3, 1, func(c *cluster.Config) { c.Replicas = 1 })
	f.split(12)
	f.within(time.Minute, f.even())
	leader, drained := f.Machine(2), f.Machine(3)
	leader.SlowSync = 5 * time.Second // so its moves are agreed, and go no further
	f.setState(leader.ID, directory.Draining)
	f.Run(1500 * time.Millisecond)
	leader.Process().Pause()
	f.setState(drained.ID, directory.Draining)
	f.Require("the node is empty", 30*time.Second, func() bool { return len(drained.Replicas()) == 0 })
	leader.SlowSync = 0
	leader.Process().Resume()
	f.Require("the leader is empty too", 30*time.Second, func() bool {
		if replicas := drained.Replicas(); len(replicas) > 0 {
			t.Fatalf("a node that could have been stopped has %v", replicas[0].Range)
		}
		return len(leader.Replicas()) == 0
	})
}

func TestLargeRangesSplit(t *testing.T) {
	const splitBytes, values = 64 << 10, 200
	f := newFleet(t, 3, 1, func(c *cluster.Config) { c.Rebalancer.SplitBytes = splitBytes })
	for i := range values {
		f.do(key(i), command.Command{Op: command.Set, Value: strings.Repeat("x", 2<<10)})
	}
	f.within(30*time.Second, func() error {
		for _, d := range f.Ranges() {
			if _, s := f.Leader(d.ID); s.Bytes > splitBytes || s.Estimated {
				return fmt.Errorf("%v has %d bytes", d, s.Bytes)
			}
		}
		return nil
	})
	if n := len(f.Ranges()) - 1; n > 16 {
		t.Errorf("400 KB were split into %d ranges", n)
	}
}

func TestWorkGoesOnWithoutTheDirectoryAfterARestart(t *testing.T) {
	f := newFleet(t, 6, 1, nil)
	f.split(30)
	f.within(time.Minute, f.even())
	f.Run(10 * time.Second)
	for _, m := range f.Machines {
		m.Kill()
	}
	directoryRange := f.Ranges()[0]
	lost := []keyspace.NodeID{directoryRange.Members[0].Node, directoryRange.Members[1].Node}
	for _, m := range f.Machines {
		if m.ID != lost[0] && m.ID != lost[1] {
			m.Start()
		}
	}
	f.Run(5 * time.Second)
	f.client = f.Machine(directoryRange.Members[2].Node).Router()
	for _, d := range f.Ranges()[2:] {
		_, first := d.On(lost[0])
		if _, second := d.On(lost[1]); !first || !second {
			f.do(d.Start, command.Command{Op: command.Incr, N: 1})
		}
	}
}

func TestMovesHoldUpNoCommand(t *testing.T) {
	const ranges, limit = 24, 150 * time.Millisecond // far less than any time-out
	f := newFleet(t, 6, 1, func(c *cluster.Config) { c.Rebalancer.SplitRate, c.Latency = 0, 2*time.Millisecond })
	f.split(ranges)
	f.within(time.Minute, f.even())
	var slowest time.Duration
	var traffic func()
	traffic = func() {
		k, sent := key(f.IntN(ranges)), f.Now()
		f.send(k, command.Command{Op: world.Pick(f.World, command.Get, command.Incr), N: 1}, func(c *command.Call) {
			took := f.Now() - sent
			slowest = max(slowest, took)
			if c.Status != command.Done || took > limit {
				f.Failf("a command on %v ended %v after %v", f.RangeOf(k), c.Status, took)
			}
		})
		f.After(time.Millisecond, traffic)
	}
	traffic()
	for node := range keyspace.NodeID(3) {
		f.setState(node+1, directory.Draining)
		f.Require("a drain", 30*time.Second, func() bool { return f.without(node+1)() == nil })
		f.setState(node+1, directory.Active)
		f.Run(4 * time.Second)
	}
	t.Log("the slowest command took", slowest)
}

func TestARebootedNodeDoesNotDeposeAllItsLeadersAtOnce(t *testing.T) {
	const ranges = 300
	f := newFleet(t, 3, 1, func(c *cluster.Config) { c.Rebalancer.Still = true })
	f.split(ranges)
	f.within(30*time.Second, nil)
	m := f.Machine(2)
	m.LosePower()
	f.Run(5 * time.Second)
	m.Start()
	recovered := 0
	for recovered < ranges {
		f.Run(20 * time.Millisecond)
		before := recovered
		recovered = f.count(observe.ReplicaRecovered)
		if recovered-before > ranges/4 || f.Now() > 10*time.Minute {
			t.Fatalf("%d replicas rejoined in 20 ms, and %d before that", recovered-before, before)
		}
	}
	f.within(5*time.Second, nil)
}

func TestLeadershipsAreSharedSoonAfterAnOutage(t *testing.T) {
	const ranges = 18
	f := newFleet(t, 3, 1, func(c *cluster.Config) { c.Rebalancer.SplitRate = 0 })
	f.split(ranges)
	f.within(time.Minute, f.even())
	var serve func()
	serve = func() {
		f.send(key(f.IntN(ranges)), command.Command{Op: command.Exists}, func(*command.Call) {})
		f.After(200*time.Microsecond, serve)
	}
	serve()
	f.Run(3 * time.Second)
	f.Machine(2).Kill()
	f.Machine(3).Kill()
	f.Run(2 * time.Second)
	f.Machine(2).Start()
	f.Run(time.Second)
	f.Machine(3).Start()
	f.Require("all lead their share", 10*time.Second, func() bool { return f.Machine(3).Member() != nil && f.even()() == nil })
}

func TestRangesLeaveFullDisksForNodesThatAreAdded(t *testing.T) {
	const ranges = 20
	f := newFleet(t, 3, 1, nil)
	f.split(ranges)
	for _, m := range f.Machines {
		m.Disk.Free = 700 << 20
	}
	f.Run(2 * time.Second)
	for range 3 {
		f.add()
	}
	f.Run(time.Minute)
	for i := range ranges {
		f.do(key(i), command.Command{Op: command.Incr, N: 1})
	}
}
