package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/harness/knownissue"
	"github.com/larchkv/larch/internal/harness/sim/cluster"
	"github.com/larchkv/larch/internal/multiraft/host"
	"github.com/larchkv/larch/internal/network/peer"
)

// These tests are of a follower that gets entries faster than it applies them.

// slowFollower is a cluster in which one node leads nothing, and takes a fixed time to apply each write.
type slowFollower struct {
	*testCluster
	slow, other  *cluster.Machine
	applyTime    time.Duration // of each write, on one of its four workers
	trap         *cluster.Trap // that slows it
	slowestWrite time.Duration
	mostLogBytes int64 // of the slow node
}

// The writes of a slowFollower are so large that each is applied by itself.
const slowWriteBytes = 8 << 10

func newSlowFollower(t *testing.T, logBytes int64, applyTime time.Duration) *slowFollower {
	return newSlowFollowerThatSaves(t, logBytes, applyTime, 400*time.Millisecond)
}

func newSlowFollowerThatSaves(t *testing.T, logBytes int64, applyTime, savePeriod time.Duration) *slowFollower {
	tuning := host.DefaultTuning(1, 256<<20)
	tuning.SavePeriod, tuning.FlushPeriod = savePeriod, time.Second
	tuning.LogBytes, tuning.ApplyBytes = logBytes, 4*slowWriteBytes
	c := customTestCluster(t, 1, func(cfg *cluster.Config) { cfg.Host, cfg.SegmentBytes = tuning, logBytes/64 })
	for _, m := range c.Machines {
		m.Disk.Size, m.Disk.Free = 100<<30, 90<<30
	}
	leader, _ := c.Leader(c.RangeOf("0").ID)
	w := &slowFollower{testCluster: c, slow: c.Machines[leader.ID%3], other: c.Machines[(leader.ID+1)%3], applyTime: applyTime}
	w.trap = w.slowDown(w.slow)
	return w
}

func (w *slowFollower) slowDown(m *cluster.Machine) *cluster.Trap {
	trap := &cluster.Trap{Event: observe.ApplyStarting}
	trap.Spring = func() error {
		m.Set(trap)
		w.Sleep(w.applyTime)
		return nil
	}
	m.Set(trap)
	return trap
}

// loseSnapshots leaves a slow follower no shortcut.
func (w *slowFollower) loseSnapshots() {
	w.Net.Lose = func(topic peer.Topic, _ []byte) bool { return topic == peer.Snapshot }
}

// requireCaughtUp ends the trouble, and compares the replicas.
func (w *slowFollower) requireCaughtUp() {
	w.applyTime, w.Net.Lose = 0, nil
	w.Require("catching up", time.Minute, func() bool { return w.Lagging() == nil })
	w.VerifyAll(w.Now() + time.Minute)
}

// writeUntil overwrites a few keys of every range, one in each period.
func (w *slowFollower) writeUntil(period time.Duration, done func() bool) {
	set := command.Command{Op: command.Set, Value: strings.Repeat("x", slowWriteBytes)}
	for ; !done() && w.Failure() == nil; w.Run(period) {
		w.serial++
		key := fmt.Sprint(w.serial%testRanges, "/", w.serial%60)
		w.insist(command.Request{Key: key, Commands: []command.Command{set}}, time.Second, w.Now(), &w.slowestWrite)
		if member := w.slow.Member(); member != nil {
			w.mostLogBytes = max(w.mostLogBytes, member.Host.Stats().LogBytes)
		}
	}
}

func (w *slowFollower) writeFor(period, d time.Duration) {
	end := w.Now() + d
	w.writeUntil(period, func() bool { return w.Now() >= end })
}

func TestAFollowerStopsTakingEntriesThatItCannotApply(t *testing.T) {
	t.Parallel()
	const logBytes = 4 << 20
	w := newSlowFollower(t, logBytes, 150*time.Millisecond)
	w.loseSnapshots()
	w.writeFor(10*time.Millisecond, 30*time.Second)
	if w.mostLogBytes < logBytes || w.mostLogBytes > 2*logBytes {
		t.Errorf("its log had %d bytes at most, with a budget of %d", w.mostLogBytes, logBytes)
	}
	if w.slowestWrite > 20*time.Millisecond {
		t.Errorf("a write took %v", w.slowestWrite)
	}
	w.requireCaughtUp()
}

func TestAFollowerThatItsRangeNeedsTakesEntriesThatItCannotApply(t *testing.T) {
	t.Parallel()
	const logBytes = 4 << 20
	w := newSlowFollower(t, logBytes, 150*time.Millisecond)
	w.loseSnapshots()
	w.other.Kill()
	w.Run(2 * time.Second)
	w.writeFor(10*time.Millisecond, 20*time.Second)
	if w.mostLogBytes < 2*logBytes || w.slowestWrite > 20*time.Millisecond {
		t.Errorf("its log had %d bytes at most, and a write took %v", w.mostLogBytes, w.slowestWrite)
	}
}

func TestOneSlowRangeDoesNotLetTheOthersSwellTheLog(t *testing.T) {
	t.Parallel()
	const logBytes = 4 << 20
	w := newSlowFollower(t, logBytes, 600*time.Millisecond)
	w.trap.Range = w.RangeOf("0").ID
	w.loseSnapshots()
	w.writeFor(10*time.Millisecond, 45*time.Second)
	if w.mostLogBytes > 2*logBytes || w.slowestWrite > 20*time.Millisecond {
		t.Errorf("its log had %d bytes at most, and a write took %v", w.mostLogBytes, w.slowestWrite)
	}
	w.requireCaughtUp()
}

func TestTwoSlowFollowersDoNotBothSitOut(t *testing.T) {
	t.Parallel()
	w := newSlowFollower(t, 4<<20, 150*time.Millisecond)
	w.slowDown(w.other)
	w.loseSnapshots()
	w.writeFor(10*time.Millisecond, 30*time.Second)
	if w.slowestWrite > 20*time.Millisecond {
		t.Errorf("a write took %v", w.slowestWrite)
	}
	w.requireCaughtUp()
}

func TestShortcutsBoundTheLogOfAFollowerThatItsRangeNeeds(t *testing.T) {
	t.Parallel()
	const logBytes = 4 << 20
	w := newSlowFollower(t, logBytes, 150*time.Millisecond)
	w.other.Kill()
	w.Run(2 * time.Second)
	w.writeFor(10*time.Millisecond, 30*time.Second)
	if w.mostLogBytes > 2*logBytes || w.slowestWrite > 20*time.Millisecond {
		t.Errorf("its log had %d bytes at most, and a write took %v", w.mostLogBytes, w.slowestWrite)
	}
	w.other.Start()
	w.requireCaughtUp()
}

// returnAfter has the slow node miss the writes of some time, and returns how long it then takes to be ready.
func (w *slowFollower) returnAfter(period, away time.Duration) time.Duration {
	w.slow.Kill()
	w.writeFor(period, away)
	w.slow.Start()
	began := w.Now()
	w.writeUntil(period, func() bool { return w.slow.Ready() || w.Now() > began+2*away+time.Minute })
	return w.Now() - began
}

// The node applies twice as fast as the writes come, so replaying would take as long as its absence.
func TestANodeThatWasAwayForMinutesAtThePeakCatchesUpWithinOne(t *testing.T) {
	t.Parallel()
	const period, away, promised = 100 * time.Millisecond, 3 * time.Minute, time.Minute
	w := newSlowFollower(t, 64<<20, 2*period)
	if took := w.returnAfter(period, away); took > promised {
		t.Errorf("after %v away, it was ready in %v", away, took)
	}
	w.requireCaughtUp()
}

// No shortcut arrives in time, as on a slow disk or a narrow link.
func TestANodeWhoseSnapshotsAreSlowCatchesUpWithinAMinute(t *testing.T) {
	t.Parallel()
	const period, away, promised = 100 * time.Millisecond, 3 * time.Minute, time.Minute
	w := newSlowFollower(t, 64<<20, 2*period)
	w.loseSnapshots()
	took := w.returnAfter(period, away)
	if took > away {
		t.Fatalf("it is slower than replaying alone: it was ready in %v", took)
	}
	var late error
	if took > promised {
		late = fmt.Errorf("after %v away, it was ready in %v", away, took)
	}
	knownissue.Expect(t, "catching-up-outlasts-a-minute", late)
}

func TestANodeThatRestartsWithItsBacklogInItsLogTakesShortcuts(t *testing.T) {
	t.Parallel()
	const period, away = 100 * time.Millisecond, 3 * time.Minute
	w := newSlowFollower(t, 64<<20, 2*period)
	w.slow.Kill()
	w.writeFor(period, away)
	w.loseSnapshots()
	w.slow.Start()
	w.writeFor(period, 5*time.Second)
	w.Net.Lose = nil
	if took := w.returnAfter(period, time.Second); took > time.Minute {
		t.Errorf("it was ready in %v", took)
	}
	w.requireCaughtUp()
}

func TestAShortReplayTakesNoShortcut(t *testing.T) {
	t.Parallel()
	const period = 100 * time.Millisecond
	w := newSlowFollower(t, 64<<20, 2*period)
	if w.returnAfter(period, 5*time.Second); !w.slow.Ready() || w.slow.Events[observe.SnapshotInstalled] > 0 {
		t.Errorf("it is ready: %v, after %d snapshots", w.slow.Ready(), w.slow.Events[observe.SnapshotInstalled])
	}
}

func TestAShortcutThatIsNotYetDurableIsReplayedAfterACrash(t *testing.T) {
	t.Parallel()
	const period = 100 * time.Millisecond
	w := newSlowFollower(t, 64<<20, 2*period)
	isTaken := false
	w.slow.Set(&cluster.Trap{Event: observe.ShortcutTaken, Spring: func() error {
		isTaken = true
		w.Sleep(time.Second)
		return nil
	}})
	w.slow.Kill()
	w.writeFor(period, time.Minute)
	w.slow.Start()
	w.Require("a shortcut", time.Minute, func() bool { return isTaken })
	w.slow.Kill()
	w.loseSnapshots()
	w.slow.Start()
	w.applyTime = 0
	w.Require("replaying", time.Minute, w.slow.Ready)
	w.requireCaughtUp()
}

// The leader dies while the shortcut waits in the apply queue, and only the slow follower has the whole log.
func TestAFollowerThatIsElectedDuringAShortcutServesItsState(t *testing.T) {
	t.Parallel()
	w := newSlowFollower(t, 64<<20, 150*time.Millisecond)
	id, isTaken := w.RangeOf("0").ID, false
	leader, _ := w.Leader(id)
	w.slow.Set(&cluster.Trap{Event: observe.ShortcutTaken, Range: id, Spring: func() error {
		isTaken = true
		w.Sleep(5 * time.Second)
		return nil
	}})
	w.other.Kill()
	end := w.Now() + time.Minute
	w.writeUntil(10*time.Millisecond, func() bool { return isTaken || w.Now() > end })
	if !isTaken {
		t.Fatal("it takes no shortcut")
	}
	leader.Kill()
	w.other.Start()
	w.applyTime = 0
	w.Require("its election", 4*time.Second, func() bool { return w.slow.Member().Host.Leads(id) })
	w.writeFor(100*time.Millisecond, 10*time.Second)
	leader.Start()
	w.requireCaughtUp()
}

// The log is over its budget for entries that await their save, and that the node had before it left.
func TestAShortAbsenceAfterABurstNeedsNoSnapshot(t *testing.T) {
	t.Parallel()
	w := newSlowFollowerThatSaves(t, 4<<20, 0, time.Minute)
	w.Run(time.Minute)
	w.writeFor(10*time.Millisecond, 7*time.Second)
	w.Run(time.Second)
	w.slow.Kill()
	w.writeFor(10*time.Millisecond, 200*time.Millisecond)
	w.Run(time.Minute)
	w.slow.Start()
	if w.requireCaughtUp(); w.slow.Events[observe.SnapshotInstalled] > 0 {
		t.Errorf("it has had %d snapshots", w.slow.Events[observe.SnapshotInstalled])
	}
}
