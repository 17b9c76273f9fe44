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
)

// These tests are of a follower that gets entries faster than it applies them.

// slowFollower is a cluster in which one node leads nothing, and takes a fixed time to apply each write.
type slowFollower struct {
	*testCluster
	slow, other  *cluster.Machine
	applyTime    time.Duration // of each write, on one of its four workers
	slowestWrite time.Duration
	mostLogBytes int64 // of the slow node
}

// The writes of a slowFollower are so large that each is applied by itself.
const slowWriteBytes = 8 << 10

func newSlowFollower(t *testing.T, logBytes int64, applyTime time.Duration) *slowFollower {
	tuning := host.DefaultTuning(1, 256<<20)
	tuning.SavePeriod, tuning.FlushPeriod = 400*time.Millisecond, time.Second
	tuning.LogBytes, tuning.ApplyBytes = logBytes, 4*slowWriteBytes
	c := customTestCluster(t, 1, func(cfg *cluster.Config) { cfg.Host, cfg.SegmentBytes = tuning, logBytes/64 })
	for _, m := range c.Machines {
		m.Disk.Size, m.Disk.Free = 100<<30, 90<<30
	}
	leader, _ := c.Leader(c.RangeOf("0").ID)
	w := &slowFollower{testCluster: c, slow: c.Machines[leader.ID%3], other: c.Machines[(leader.ID+1)%3], applyTime: applyTime}
	trap := &cluster.Trap{Event: observe.ApplyStarting}
	trap.Spring = func() error {
		w.slow.Set(trap)
		w.Sleep(w.applyTime)
		return nil
	}
	w.slow.Set(trap)
	return w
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
	w.writeFor(10*time.Millisecond, 30*time.Second)
	if w.mostLogBytes < logBytes || w.mostLogBytes > 2*logBytes {
		t.Errorf("its log had %d bytes at most, with a budget of %d", w.mostLogBytes, logBytes)
	}
	if w.slowestWrite > 20*time.Millisecond {
		t.Errorf("a write took %v", w.slowestWrite)
	}
	w.applyTime = 0
	w.Require("catching up", time.Minute, func() bool { return w.Lagging() == nil })
	w.VerifyAll(w.Now() + time.Minute)
}

func TestAFollowerThatItsRangeNeedsTakesEntriesThatItCannotApply(t *testing.T) {
	t.Parallel()
	const logBytes = 4 << 20
	w := newSlowFollower(t, logBytes, 150*time.Millisecond)
	w.other.Kill()
	w.Run(2 * time.Second)
	w.writeFor(10*time.Millisecond, 20*time.Second)
	if w.mostLogBytes < 2*logBytes || w.slowestWrite > 20*time.Millisecond {
		t.Errorf("its log had %d bytes at most, and a write took %v", w.mostLogBytes, w.slowestWrite)
	}
}

// The node applies twice as fast as the writes come. A snapshot of these small ranges would take a moment.
func TestANodeThatWasAwayForMinutesAtThePeakCatchesUpWithinOne(t *testing.T) {
	t.Parallel()
	const period, away, promised = 100 * time.Millisecond, 3 * time.Minute, time.Minute
	w := newSlowFollower(t, 64<<20, 2*period)
	w.slow.Kill()
	w.writeFor(period, away)
	w.slow.Start()
	began := w.Now()
	w.writeUntil(period, func() bool { return w.slow.Ready() || w.Now() > began+2*away })
	if !w.slow.Ready() {
		t.Fatal("it does not catch up at all")
	}
	var late error
	if took := w.Now() - began; took > promised {
		late = fmt.Errorf("after %v away, it was ready in %v", away, took)
	}
	knownissue.Expect(t, "catching-up-outlasts-a-minute", late)
}
