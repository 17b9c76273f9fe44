package sim

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/harness/sim/cluster"
	"github.com/larchkv/larch/internal/multiraft/host"
)

// mustWrite runs one command to its end.
func (f *feedReader) mustWrite(t *testing.T, key string, c command.Command) {
	t.Helper()
	if code := f.ask(command.Request{Key: key, Commands: []command.Command{c}}).Code; code != command.OK {
		t.Fatalf("%v is answered %v", c.Op, code)
	}
}

// The commits take a few kilobytes of the log, and so make one Work. They put over 8 MB in the history.
func TestAReturningFollowerSavesBetweenTheEntriesOfOneWork(t *testing.T) {
	t.Parallel()
	const carts, leastSaves = 64, 4
	w := newTestCluster(t, 1)
	f, id := followFeed(w.Cluster), w.RangeOf("0").ID
	var lines []byte
	for i := range 256 {
		key := fmt.Sprintf("0/%03d%s", i, strings.Repeat("k", 500))
		f.mustWrite(t, key, command.Command{Op: command.StockAdd, ID: "delivery", N: carts})
		lines = command.AppendLines(lines, command.Line{Key: key, Quantity: 1})
	}
	for i := range carts {
		reserve := command.Command{Op: command.CartReserve, N: 1, M: time.Hour.Milliseconds(), Value: string(lines)}
		f.mustWrite(t, fmt.Sprint("0/cart", i), reserve)
	}
	w.Run(10 * time.Second)
	leader, _ := w.Leader(id)
	away := w.Machines[leader.ID%3]
	mend := w.Isolate(away)
	for i := range carts {
		f.mustWrite(t, fmt.Sprint("0/cart", i), command.Command{Op: command.CartCommit, N: 1})
	}
	hasSavedOften := false
	away.Set(&cluster.Trap{Event: observe.StateSaved, Range: id, Skip: leastSaves - 1, Spring: func() error {
		hasSavedOften = true
		return nil
	}})
	mend()
	w.Require("the follower catches up", time.Minute, func() bool { return w.LaggingIn(w.RangeOf("0"), nil) == nil })
	if !hasSavedOften || away.Events[observe.SnapshotInstalled] > 0 {
		t.Errorf("it has saved less than %d times, or has had a snapshot", leastSaves)
	}
}

func TestTheLogKeepsNoMoreEntriesForAnAbsentNodeThanItHasMemoryFor(t *testing.T) {
	t.Parallel()
	const shareEntries = 1024 // of 16 bytes each, in a sixteenth of the memory
	tuning := host.DefaultTuning(1, 64<<20)
	tuning.MemoryBytes = shareEntries * 16 * 16
	w := tunedTestCluster(t, 1, tuning)
	f, busy, quiet := followFeed(w.Cluster), w.RangeOf("0").ID, w.RangeOf("1").ID
	leader, _ := w.Leader(busy)
	away := w.Machines[leader.ID%3]
	w.Run(time.Second)
	last, _ := away.Replica(quiet)
	away.Kill()
	f.mustWrite(t, "1", command.Command{Op: command.Set, Value: "v"})
	for range 3 * shareEntries {
		f.mustWrite(t, "0", command.Command{Op: command.Set, Value: "v"})
	}
	w.Run(10 * time.Second)
	if _, s := w.Leader(busy); s.Last-s.Truncated > shareEntries {
		t.Errorf("the busy range keeps %d entries", s.Last-s.Truncated)
	}
	if _, s := w.Leader(quiet); s.Truncated > last.Last {
		t.Errorf("the quiet range is trimmed to %d, and the absent node has only %d", s.Truncated, last.Last)
	}
	away.Start()
	w.Require("the node catches up", time.Minute, func() bool { return w.Lagging() == nil })
}

// The follower has room for a snapshot only without the history, for as long as the writes go on.
func TestAFollowerThatRefusesASnapshotLeavesTheRangeTenSecondsOfHistory(t *testing.T) {
	t.Parallel()
	w := newSmallDisk(t, false)
	noise := rand.NewChaCha8([32]byte{}) // so that the history cannot be packed
	overwrite := func(times int) {
		for range times {
			value := make([]byte, w.rowBytes)
			_, _ = noise.Read(value)
			set := command.Request{Key: "0/99", Commands: []command.Command{{Op: command.Set, Value: string(value)}}}
			w.insist(set, time.Second, w.Now(), &w.slowestAnswer)
			w.Run(10 * time.Millisecond)
		}
	}
	overwrite(100)
	w.fill(40)
	for range 120 {
		overwrite(4)
		w.run(250 * time.Millisecond)
		leader, _ := w.Leader(w.RangeOf("0").ID)
		if window := leader.Member().Host.History().ShortestWindow(); window < 10*time.Second {
			t.Fatalf("at %v the range keeps %v", w.Now(), window)
		}
	}
	w.run(time.Minute)
	if w.requireWhole(); w.small.Events[observe.SnapshotInstalled] == 0 {
		t.Error("the follower has needed no snapshot")
	}
}
