package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/cluster/rebalancer"
	"github.com/larchkv/larch/internal/harness/sim/cluster"
	"github.com/larchkv/larch/internal/harness/sim/network"
	"github.com/larchkv/larch/internal/harness/sim/world"
	"github.com/larchkv/larch/internal/multiraft/host"
	"github.com/larchkv/larch/internal/server/core"
)

// These tests are of how soon answers come. All their times are the simulator's.

const testRanges = 6

// testCluster is a healthy cluster of three, and a client.
type testCluster struct {
	*cluster.Cluster
	client *cluster.Client
	serial int
}

func newTestCluster(t *testing.T, seed uint64) *testCluster {
	return tunedTestCluster(t, seed, host.DefaultTuning(1, 64<<20))
}

func tunedTestCluster(t *testing.T, seed uint64, host host.Tuning) *testCluster {
	return sizedTestCluster(t, seed, host, 3, 3)
}

func sizedTestCluster(t *testing.T, seed uint64, host host.Tuning, nodes, replicas int) *testCluster {
	return customTestCluster(t, seed, func(cfg *cluster.Config) { cfg.Host, cfg.Nodes, cfg.Replicas = host, nodes, replicas })
}

func customTestCluster(t *testing.T, seed uint64, changes ...func(*cluster.Config)) *testCluster {
	balancing := rebalancer.DefaultTuning()
	balancing.Still, balancing.VerifyPeriod, balancing.SplitRate = true, 0, 0
	cfg := cluster.Config{
		Nodes: 3, Replicas: 3, Zones: 1, Host: host.DefaultTuning(1, 64<<20), Rebalancer: balancing, SegmentBytes: 1 << 20,
		Conditions: network.Conditions{Delay: time.Millisecond}, Latency: 50 * time.Microsecond, SyncTime: time.Millisecond,
	}
	for _, change := range changes {
		change(&cfg)
	}
	c := cluster.Bootstrap(world.New(seed, nil), cfg)
	t.Cleanup(func() {
		c.Close()
		if c.Failure() != nil {
			t.Error(c.Failure())
		}
	})
	for i := 1; i < testRanges; i++ {
		key := fmt.Sprint(i)
		c.Require("a split", time.Minute, func() bool {
			if leader, _ := c.Leader(c.RangeOf(key).ID); leader != nil {
				leader.Do(func(m *core.Member) { m.Split(key, func(error) {}) })
			}
			c.Run(500 * time.Millisecond)
			return c.RangeOf(key).Start == key
		})
	}
	return &testCluster{Cluster: c, client: c.NewClient()}
}

// next returns a command on a new key.
func (w *testCluster) next(op command.Op) command.Request {
	w.serial++
	c := command.Command{Op: op}
	if op.Writes() {
		c.ID = "id"
	}
	if op == command.StockAdd {
		c.N = 1
	}
	return command.Request{Key: fmt.Sprint(w.serial%testRanges, "/", w.serial), Commands: []command.Command{c}}
}

func (w *testCluster) attempt(q command.Request, deadline time.Duration, done func(s command.Status, took time.Duration)) {
	sent := w.Now()
	w.client.SubmitWithin(&command.Call{Request: q, Caller: command.CallerFunc(func(c *command.Call) { done(c.Status, w.Now()-sent) })}, deadline)
}

// insist repeats q until it is answered, and keeps the longest wait so far.
func (w *testCluster) insist(q command.Request, deadline, since time.Duration, slowest *time.Duration) {
	w.attempt(q, deadline, func(s command.Status, _ time.Duration) {
		*slowest = max(*slowest, w.Now()-since)
		if s != command.Done {
			w.After(5*time.Millisecond, func() { w.insist(q, deadline, since, slowest) })
		}
	})
}

func TestASilentNodeCostsLessThanASecondWhateverTheDeadlines(t *testing.T) {
	t.Parallel()
	deadlines := []time.Duration{30 * time.Millisecond, 100 * time.Millisecond, 500 * time.Millisecond, 10 * time.Second}
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w, deadline, slowest := newTestCluster(t, seed), deadlines[seed%4], time.Duration(0)
			victim, _ := w.Leader(w.RangeOf("0").ID)
			injectFault := []func(){victim.Process().Pause, func() { w.Isolate(victim) }, victim.LosePower}[seed%3]
			w.After(w.Between(time.Second, 2*time.Second), injectFault)
			for i := range 800 {
				w.insist(w.next([]command.Op{command.StockGet, command.StockAdd}[i/testRanges%2]), deadline, w.Now(), &slowest)
				w.Run(5 * time.Millisecond)
			}
			t.Log(slowest)
			if slowest > time.Second {
				t.Errorf("with deadlines of %v, a command took %v", deadline, slowest)
			}
		})
	}
}

// outcomes is what came of some attempts.
type outcomes struct {
	answers          []time.Duration
	refused, unknown int
}

func (o *outcomes) note(s command.Status, took time.Duration) {
	switch {
	case s == command.Done:
		o.answers = append(o.answers, took)
	case s == command.Overloaded:
		o.refused++
	default:
		o.unknown++
	}
}

func (o *outcomes) p99() time.Duration {
	return slices.Sorted(slices.Values(o.answers))[len(o.answers)*99/100]
}

// offer sends so many reads of cold rows a millisecond, and a release in every tenth.
func (w *testCluster) offer(perMilli int, d time.Duration) (reads, releases *outcomes) {
	reads, releases = new(outcomes), new(outcomes)
	for i := range d.Milliseconds() {
		for range perMilli {
			w.attempt(w.next(command.StockGet), 250*time.Millisecond, reads.note)
		}
		if i%10 == 0 {
			w.attempt(w.next(command.Release), 250*time.Millisecond, releases.note)
		}
		w.Run(time.Millisecond)
	}
	return reads, releases
}

// strained returns a cluster whose one leader can look up about 15 rows a millisecond.
func strained(t *testing.T) (w *testCluster, leader *cluster.Machine) {
	host := host.DefaultTuning(1, 64<<20)
	host.TreeBytes = 1
	w = tunedTestCluster(t, 1, host)
	// Only a look-up in a file waits for a worker. These rows make one for each range, around the keys that will be read.
	for i := range 2 * testRanges {
		q := w.next(command.StockAdd)
		q.Key = fmt.Sprint(i/2, "/", "!~"[i%2:][:1])
		w.attempt(q, time.Second, func(command.Status, time.Duration) {})
	}
	w.Run(2*host.SavePeriod + time.Second)
	leader, _ = w.Leader(w.RangeOf("0").ID)
	leader.Strain = 500 * time.Microsecond
	w.offer(12, 2*time.Second)
	return w, leader
}

func TestTheExcessIsRefusedAndTheRestAnsweredPromptly(t *testing.T) {
	t.Parallel()
	const held, seconds = 12, 2
	w, leader := strained(t)
	elections := leader.Events[observe.Elected]
	reads, releases := w.offer(3*held, seconds*time.Second)
	w.offer(held, time.Second)
	after, _ := w.offer(held, time.Second)
	t.Log(len(reads.answers), reads.p99(), releases.p99(), after.p99())
	if len(reads.answers) < held*seconds*1000*9/10 || reads.refused == 0 || reads.unknown > 0 || reads.p99() > 100*time.Millisecond {
		t.Errorf("%d reads were answered, with a p99 of %v; %d refused and %d neither", len(reads.answers), reads.p99(), reads.refused, reads.unknown)
	}
	if releases.refused+releases.unknown > 0 {
		t.Errorf("%d releases were refused, and %d unknown", releases.refused, releases.unknown)
	}
	if after.refused > 0 || after.p99() > 20*time.Millisecond || leader.Events[observe.Elected] != elections {
		t.Errorf("a second later, %d were refused and the p99 was %v", after.refused, after.p99())
	}
}

func TestAHiccupGetsNothingRefused(t *testing.T) {
	t.Parallel()
	w, leader := strained(t)
	w.After(100*time.Millisecond, leader.Process().Pause)
	w.After(150*time.Millisecond, leader.Process().Resume)
	if reads, releases := w.offer(12, time.Second); reads.refused+reads.unknown+releases.refused > 0 {
		t.Errorf("%d reads were refused, and %d not answered", reads.refused, reads.unknown)
	}
}

func TestWorkIsDroppedOnceItsCallerHasGivenUp(t *testing.T) {
	t.Parallel()
	w := newTestCluster(t, 1)
	leader, _ := w.Leader(w.RangeOf("0").ID)
	w.offer(1, 100*time.Millisecond)
	w.Run(time.Second)
	before := leader.Member().Host.Stats().Writes
	leader.Process().Pause()
	w.attempt(w.next(command.StockAdd), 100*time.Millisecond, func(command.Status, time.Duration) {})
	w.Run(200 * time.Millisecond)
	leader.Process().Resume()
	w.Run(time.Second)
	if leader.Member().Host.Stats().Writes != before {
		t.Error("the write was taken on")
	}
}

func TestAnOperatorsChecksumDoesNotQueueBehindRoutineOnes(t *testing.T) {
	t.Parallel()
	w := newTestCluster(t, 1)
	for _, m := range w.Machines {
		for _, pool := range m.Process().Pools() {
			if pool.Name == "background" {
				defer pool.Stall()()
			}
		}
	}
	compared := false
	w.Verify(w.RangeOf("1").ID, func(complete bool) { compared = complete })
	w.Require("all checksums come", time.Second, func() bool { return compared })
}

func TestAChecksumIsGivenUpIfItsRangeTakesNoEntries(t *testing.T) {
	t.Parallel()
	w := newTestCluster(t, 1)
	id := w.RangeOf("1").ID
	leader, _ := w.Leader(id)
	for _, m := range w.Machines {
		if m != leader {
			m.Disk.Free = 0
		}
	}
	w.Run(time.Second)
	ended, compared := false, false
	w.Verify(id, func(complete bool) { ended, compared = true, complete })
	w.Require("it ends", 11*time.Second, func() bool { return ended })
	if compared {
		t.Error("the range took its entry")
	}
}
