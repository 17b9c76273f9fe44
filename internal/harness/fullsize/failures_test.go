//go:build failpoints

package fullsize

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/harness/devcluster"
	"github.com/larchkv/larch/internal/ops/adminclient"
)

func TestASnapshotReachesAFollowerWithQueuedEntries(t *testing.T) {
	const behind, writers = 200_000, 8
	c := start(t, "follower-patience=2s", "flush-period=2s")
	l := c.load(numbered(writers), writers)
	l.advance(100)
	c.awaitComparing(c.Nodes()...)

	// The leader's log ends in the term that the range is about to leave.
	var before adminclient.Range
	c.await("the range has a leader", func() bool { before = c.ranges()[0]; return before.Leader != 0 })
	i := slices.IndexFunc(c.Nodes(), func(n *devcluster.Node) bool { return n.ID() == before.Leader })
	laggard, other := c.Node(i), c.Node((i+1)%3)
	applying := c.set(laggard, observe.ApplyStarting, when{Range: before.ID, Stall: true})
	arrived := c.set(laggard, observe.SnapshotOverApplies, when{Range: before.ID})
	installed := c.set(laggard, observe.SnapshotInstalled, when{Range: before.ID})
	applying.await()
	stuck := replicaOn(laggard, c.ranges()[0])
	laggard.Pause()

	// An entry holds at most one add from each writer, and usually several.
	for now := before; replicaOn(other, now).Commit < stuck.Commit+behind; now = c.ranges()[0] {
		l.advance(2000)
	}
	now := c.ranges()[0]
	t.Logf("the follower has applied %d of %d committed, in term %d; the range is at %d, in term %d",
		stuck.Applied, stuck.Commit, before.Term, replicaOn(other, now).Commit, now.Term)
	if now.Term == before.Term || stuck.Applied >= stuck.Commit {
		t.Fatal("the stage is not set")
	}

	laggard.Resume()
	arrived.await()
	l.advance(100)
	if installed.hits() > 0 {
		t.Fatal("the snapshot overtook the queued entries")
	}
	applying.release()
	released := time.Now()
	installed.await()

	// With another node gone, nothing commits unless the follower takes the leader's appends.
	c.must(c.admin.AwaitHealthy(c.bounded()))
	t.Logf("it was current %v after its apply worker went on", time.Since(released).Round(time.Millisecond))
	c.awaitComparing(laggard)
	other.Kill()
	l.advance(100)
	c.must(other.Start(c.bounded()))
	c.converge(nil)
	l.finish()
	if installed.hits() != 1 {
		t.Errorf("it took %d snapshots", installed.hits())
	}
}

func TestPurgesAndAppendsShareASlowDisk(t *testing.T) {
	const replicas, trimEntries = 500, 10_000
	// Small segments make many files to purge. The period of trimming is the default.
	c := start(t, "segment-bytes=1048576")
	keys := numbered(replicas)
	c.must(c.admin.Split(c.t.Context(), keys[1:]))
	var disks, trims []failpoint
	for _, n := range c.Nodes() {
		disks = append(disks, c.set(n, disk, when{Delay: 5 * time.Millisecond}))
		trims = append(trims, c.set(n, observe.LogTrimmed, when{}))
	}
	l := c.load(keys, replicas) // one writer a range, so one entry an add

	c.awaitComparing(c.Nodes()...)
	heard := 0
	for round, trimmed := 0, false; !trimmed; round++ {
		l.advance(trimEntries / 10)
		if round%4 == 1 {
			heard += c.stopDisk(c.Node(round%3), l)
		}
		trimmed = !slices.ContainsFunc(c.ranges(), func(r adminclient.Range) bool {
			return slices.ContainsFunc(r.Replicas, func(replica adminclient.Replica) bool { return replica.Truncated < trimEntries })
		})
		if !trimmed && round > 30 {
			t.Fatal("some replica does not trim its log")
		}
	}
	if heard < replicas {
		t.Errorf("the nodes without a disk followed only %d ranges between them", heard)
	}
	c.converge(keys[1:])
	l.finish()
	status, err := c.admin.Status(c.bounded())
	c.must(err)
	for i, n := range status.Nodes {
		t.Logf("n%d has %d replicas and %d MiB of log", n.ID, n.Replicas, n.LogBytes>>20)
		t.Logf("node %d trimmed %d times; its disk served %d syncs and renames since it last stopped", i+1, trims[i].hits(), disks[i].hits())
	}
}

// stopDisk stops a node's disk altogether, and requires that neither its network
// readers nor its steps wait for it. It must give up the ranges that it led, and go on
// hearing of commits in the rest, as it can until 256 appends are unacknowledged.
// It returns in how many it did.
func (c *cluster) stopDisk(n *devcluster.Node, l *load) (heard int) {
	before := c.ranges()
	stopped := c.set(n, disk, when{Stall: true, Delay: 5 * time.Millisecond})
	defer stopped.release()
	stopped.await()
	atStop := c.ranges()
	l.advance(10)
	c.await("a node without a disk hears from every range", func() bool {
		followed := 0
		heard = 0
		for i, r := range c.ranges() {
			advanced := replicaOn(n, r).Commit >= replicaOn(n, atStop[i]).Commit+10
			if r.Leader == n.ID() || r.Term == before[i].Term && !advanced {
				return false
			}
			if before[i].Leader != n.ID() {
				followed++
				if advanced {
					heard++
				}
			}
		}
		// A new term excuses a range, as its leader only probes. That must stay the exception.
		if heard < followed*9/10 {
			return false
		}
		status, err := c.admin.Status(c.bounded())
		return err == nil && slices.ContainsFunc(status.Nodes, func(s adminclient.NodeStatus) bool { return s.ID == n.ID() && s.Live && s.Leaders == 0 })
	})
	return heard
}

var splitSteps = []observe.Event{observe.SplitStarting, observe.SplitStaged, observe.SplitCommitted, observe.SplitPublished}

func TestASplitIsPausedOrKilledAtEachStep(t *testing.T) {
	c := start(t, "save-period=200ms", "flush-period=500ms")
	keys := numbered(2*len(splitSteps) + 2)
	c.must(c.admin.Split(c.bounded(), keys[1:2])) // the first range keeps the store flushing
	l, laggard := c.load(keys, len(keys)), c.Node(2)
	for i := range 2 * len(splitSteps) {
		step, kill := splitSteps[i/2], i%2 == 1
		parent := c.ranges()[i+1].ID
		splits := c.set(laggard, observe.SplitPublished, when{Range: parent})
		paused := c.set(laggard, step, when{Range: parent, Stall: true})

		c.awaitComparing(c.Nodes()...)
		laggard.Pause()
		l.advance(100)
		c.must(c.admin.Split(c.bounded(), keys[i+2:i+3]))
		l.advance(100)
		laggard.Resume()
		paused.await()

		// Whatever the split has written so far becomes durable.
		flushes := c.set(laggard, flushed, when{Skip: 1})
		flushes.await()
		if kill {
			c.must(laggard.Restart(c.bounded()))
		} else {
			paused.release()
		}
		c.converge(keys[1 : i+3])
		if !kill && (paused.hits() != 1 || splits.hits() != 1) {
			t.Errorf("a split paused at %s got there %d times, and ended %d times", step, paused.hits(), splits.hits())
		}
		t.Logf("at %s, killed %v: it happened once", step, kill)
	}
	l.finish()
}

func TestThousandsOfSplitsUnderLoadWithCrashes(t *testing.T) {
	const splits, splitsPerCrash, writers = 5000, 100, 32
	c := start(t, "save-period=1s", "flush-period=1s")
	keys, dice := numbered(splits), rand.New(rand.NewPCG(1, 1))
	dice.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
	l := c.load(keys, writers)
	l.advance(1)
	c.awaitComparing(c.Nodes()...)
	for batch := range slices.Chunk(keys, splitsPerCrash) {
		victim := c.Node(dice.IntN(3))
		paused := c.set(victim, splitSteps[dice.IntN(len(splitSteps))], when{Skip: dice.IntN(splitsPerCrash / 2), Stall: true})
		done := make(chan error, 1)
		go func() { done <- c.admin.Split(t.Context(), batch) }()
		paused.await()
		time.Sleep(time.Duration(dice.IntN(1000)) * time.Millisecond) // a flush may or may not come first
		c.must(victim.Restart(c.bounded()))
		c.must(<-done)
	}
	c.converge(keys)
	l.finish()
	t.Logf("%d splits, with %d crashes in the middle of one", splits, splits/splitsPerCrash)
}
