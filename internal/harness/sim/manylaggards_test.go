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
	"github.com/larchkv/larch/internal/server/core"
)

// These tests are of a node with one core, that is behind in many ranges at once.

// manyLaggards is a slowFollower with many ranges, each of which has one key.
type manyLaggards struct {
	*slowFollower
	keys       []string
	writeBytes int // so many that each write is applied by itself
	period     time.Duration
}

// newManyLaggards makes a node that applies twice as fast as the writes come.
func newManyLaggards(t *testing.T, ranges int, applyBytes int64, period time.Duration) *manyLaggards {
	tuning := host.DefaultTuning(1, 256<<20)
	tuning.ApplyBytes = applyBytes
	c := customTestCluster(t, 1, func(cfg *cluster.Config) { cfg.Host = tuning })
	for _, m := range c.Machines {
		m.Disk.Size, m.Disk.Free = 100<<30, 90<<30
	}
	leader, _ := c.Leader(c.RangeOf("0").ID)
	w := &manyLaggards{slowFollower: &slowFollower{testCluster: c, slow: c.Machines[leader.ID%3]}}
	for i := range ranges {
		key := fmt.Sprintf("9/%03d", i)
		c.Require("a split", time.Minute, func() bool {
			if leader, _ := c.Leader(c.RangeOf(key).ID); leader != nil {
				leader.Do(func(m *core.Member) { m.Split(key, func(error) {}) })
			}
			c.Run(100 * time.Millisecond)
			return c.RangeOf(key).Start == key
		})
		w.keys = append(w.keys, key)
	}
	c.Run(2 * tuning.FlushPeriod) // so that a restart replays no split
	w.writeBytes, w.period, w.applyTime = int(applyBytes/8), period, period/2
	var busyUntil time.Duration // the workers share the one core
	trap := &cluster.Trap{Event: observe.ApplyStarting}
	trap.Spring = func() error {
		w.slow.Set(trap)
		busyUntil = max(busyUntil, w.Now()) + w.applyTime
		w.Sleep(busyUntil - w.Now())
		return nil
	}
	w.slow.Set(trap)
	return w
}

func (w *manyLaggards) writeUntil(done func() bool) {
	set := command.Command{Op: command.Set, Value: strings.Repeat("x", w.writeBytes)}
	for ; !done() && w.Failure() == nil; w.Run(w.period) {
		w.serial++
		request := command.Request{Key: w.keys[w.serial%len(w.keys)], Commands: []command.Command{set}}
		w.insist(request, time.Second, w.Now(), &w.slowestWrite)
	}
}

func (w *manyLaggards) writeFor(d time.Duration) {
	end := w.Now() + d
	w.writeUntil(func() bool { return w.Now() >= end })
}

// miss has the slow node miss the writes of three minutes, which it would need as long to replay.
func (w *manyLaggards) miss() {
	w.slow.Kill()
	w.writeFor(3 * time.Minute)
	w.slow.Start()
}

// No range misses as much as ApplyBytes, but together they miss more than the apply queues can hold.
func TestKnownIssueANodeThatIsALittleBehindInManyRangesTakesNoShortcut(t *testing.T) {
	t.Parallel()
	w := newManyLaggards(t, 48, 1<<20, 750*time.Millisecond)
	w.miss()
	end := w.Now() + time.Minute
	w.writeUntil(func() bool { return w.slow.Ready() || w.Now() >= end })
	var shown error
	if !w.slow.Ready() {
		shown = fmt.Errorf("it is not ready after a minute, and %d snapshots", w.slow.Events[observe.SnapshotInstalled])
	}
	knownissue.Expect(t, "many-small-backlogs-take-no-shortcut", shown)
}

// The node applies a tenth of the writes that come, and every majority needs it.
func TestKnownIssueAStarvedFollowerOfManyRangesHoldsWritesBack(t *testing.T) {
	t.Parallel()
	w := newManyLaggards(t, 24, 1<<20, 100*time.Millisecond)
	w.applyTime = 10 * w.period
	w.Machines[w.slow.ID%3].Kill()
	w.Run(5 * time.Second)
	w.writeFor(time.Minute)
	var shown error
	if taken := w.slow.Events[observe.ShortcutTaken]; taken == 0 || w.slowestWrite > 100*time.Millisecond {
		shown = fmt.Errorf("it took %d shortcuts, and a write took %v", taken, w.slowestWrite)
	}
	knownissue.Expect(t, "many-small-backlogs-take-no-shortcut", shown)
}

// Each range misses two writes, which are less work than a shortcut.
func TestATinyBacklogTakesNoShortcutHoweverLongItWaits(t *testing.T) {
	t.Parallel()
	w := newManyLaggards(t, 48, 1<<20, 750*time.Millisecond)
	w.writeBytes, w.applyTime = w.writeBytes/2, 2*time.Second
	w.slow.Kill()
	w.writeFor(2 * time.Duration(len(w.keys)) * w.period)
	w.slow.Start()
	w.Require("its readiness", 10*time.Minute, w.slow.Ready)
	if taken := w.slow.Events[observe.SnapshotInstalled]; taken > 0 {
		t.Errorf("it took %d snapshots", taken)
	}
}
