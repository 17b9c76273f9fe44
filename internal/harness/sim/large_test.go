package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/harness/sim/cluster"
	"github.com/larchkv/larch/internal/multiraft/host"
)

// These tests stand in for ranges of gigabytes, by giving small ones slow links, small logs and slow workers.

const slowSnapshotLogBytes = 4 << 20

// beginSlowSnapshot returns a cluster in which a follower has been taking a snapshot for 8 s, and is far from its end.
func beginSlowSnapshot(t *testing.T) (w *smallDisk, leader, away *cluster.Machine) {
	tuning := host.DefaultTuning(1, 64<<20)
	tuning.SavePeriod, tuning.FlushPeriod, tuning.LogBytes = 200*time.Millisecond, 200*time.Millisecond, slowSnapshotLogBytes
	tuning.SnapshotChunkBytes, tuning.ChoreBytesPerSec = 32<<10, 256<<10
	w = &smallDisk{testCluster: sizedTestCluster(t, 1, tuning, 3, 3), rowBytes: 40 << 10}
	leader, _ = w.Leader(w.RangeOf("0").ID)
	away = w.Machines[leader.ID%3]
	for _, m := range w.Machines {
		m.Disk.Size, m.Disk.Free = 100<<30, 90<<30
	}
	away.Kill()
	w.write(command.Set, 0, 200)
	w.Run(3 * time.Second)
	away.Start()
	if w.Run(8 * time.Second); away.Member().Host.Stats().SnapshotsIn != 1 {
		t.Fatal("no snapshot is on its way")
	}
	return w, leader, away
}

func TestASnapshotOutlastsACutAndFindsTheLogStillThere(t *testing.T) {
	t.Parallel()
	w, leader, away := beginSlowSnapshot(t)
	mend := w.Isolate(away)
	w.write(command.Set, 0, 200) // twice the log's budget
	w.Run(3 * time.Second)
	mend()
	w.Require("catching up", 30*time.Second, func() bool { return w.Lagging() == nil })
	if installed := away.Events[observe.SnapshotInstalled]; installed != 1 || leader.Events[observe.SnapshotResumed] == 0 {
		t.Errorf("%d snapshots were installed, and %d resumed", installed, leader.Events[observe.SnapshotResumed])
	}
	if w.Run(time.Minute); leader.Member().Host.Stats().LogBytes > slowSnapshotLogBytes {
		t.Errorf("the log still has %d bytes", leader.Member().Host.Stats().LogBytes)
	}
}

func TestTheLogThatIsKeptForASnapshotIsBounded(t *testing.T) {
	t.Parallel()
	w, leader, away := beginSlowSnapshot(t)
	mend, most := w.Isolate(away), int64(0)
	w.rowBytes = 200 << 10
	for range 20 {
		w.write(command.Set, 0, 10)
		w.Run(200 * time.Millisecond)
		most = max(most, leader.Member().Host.Stats().LogBytes)
	}
	if most > 7*slowSnapshotLogBytes { // four budgets, and what comes between two passes of the janitor
		t.Errorf("the log has had %d bytes, of the 40 MB that were written", most)
	}
	mend()
	w.Require("catching up", time.Minute, func() bool { return w.Lagging() == nil })
}

// verifyWhileStalled reports whether all replicas' checksums were compared, if one's takes half a minute longer.
func verifyWhileStalled(t *testing.T, meanwhile func(w *testCluster, slow *cluster.Machine)) (isComplete bool) {
	w := newTestCluster(t, 1)
	id := w.RangeOf("0").ID
	leader, _ := w.Leader(id)
	slow, ended := w.Machines[leader.ID%3], false
	for _, pool := range slow.Process().Pools() {
		if pool.Name == "chores" {
			w.After(30*time.Second, pool.Stall())
		}
	}
	w.Verify(id, func(complete bool) { isComplete, ended = complete, true })
	if w.Run(15 * time.Second); ended {
		t.Fatal("the leader has not waited")
	}
	meanwhile(w, slow)
	w.Require("a verdict", 20*time.Second, func() bool { return ended })
	return isComplete
}

func TestALeaderAwaitsAChecksumForAsLongAsItIsBeingMade(t *testing.T) {
	t.Parallel()
	if !verifyWhileStalled(t, func(*testCluster, *cluster.Machine) {}) {
		t.Error("the slow replica was left out")
	}
	if verifyWhileStalled(t, func(_ *testCluster, slow *cluster.Machine) { slow.Kill() }) {
		t.Error("a dead replica has given a checksum")
	}
}

// keepReading has a node serve a read in every millisecond.
func keepReading(w *testCluster, m *cluster.Machine) {
	read := command.Request{Key: "0/k", Commands: []command.Command{{Op: command.StockGet}}}
	m.Host().Submit([]*command.Call{{Request: read, Caller: command.CallerFunc(func(*command.Call) {})}})
	w.After(time.Millisecond, func() { keepReading(w, m) })
}

func TestALongPageEndsEarlyOnANodeThatHasCallers(t *testing.T) {
	t.Parallel()
	w := newTestCluster(t, 1)
	leader, _ := w.Leader(w.RangeOf("0").ID)
	submit := func(key string, c command.Command) command.Result {
		call, ended := &command.Call{Request: command.Request{Key: key, Commands: []command.Command{c}}}, false
		call.Stamp = leader.Member().Ticks.Reading().Now
		call.Caller = command.CallerFunc(func(*command.Call) { ended = true })
		leader.Host().Submit([]*command.Call{call})
		w.Require("an answer", time.Second, func() bool { return ended })
		return call.Results[0]
	}
	for block := range 3 {
		var rows []byte
		for i := range 1000 {
			rows = command.AppendLoadRow(rows, fmt.Sprintf("0/%d%03d", block, i), 1)
		}
		submit(fmt.Sprint("0/", block, "000"), command.Command{
			Op: command.StockLoad, ID: "load", Value: string(rows), End: fmt.Sprint("0/", block, "999"),
		})
	}
	scan := command.Command{Op: command.Scan, End: "0/z", N: command.MaxPageItems}
	if page := submit("0/", scan); len(page.Items) != 3000 || page.More {
		t.Errorf("an idle node gives %d rows of 3000", len(page.Items))
	}
	keepReading(w, leader)
	w.Run(time.Second)
	if page := submit("0/", scan); len(page.Items) != 2500 || !page.More || page.Value != "0/2500" {
		t.Errorf("a node with callers gives %d rows, and says to go on (%v) from %q", len(page.Items), page.More, page.Value)
	}
}

// loadsInASecond returns how many of an import's loads a node takes, beside callers who keep it so busy.
func loadsInASecond(t *testing.T, callersLoad float64) (loads int) {
	w := newTestCluster(t, 1)
	leader, _ := w.Leader(w.RangeOf("0").ID)
	leader.Busy = callersLoad
	if callersLoad > 0 {
		keepReading(w, leader)
	}
	var rows []byte
	for i := range 100 {
		rows = command.AppendLoadRow(rows, fmt.Sprintf("0/%03d", i), 1)
	}
	var send func()
	send = func() {
		load := command.Command{Op: command.StockLoad, ID: fmt.Sprint(w.Uint64()), Value: string(rows), End: "0/099"}
		call := &command.Call{Request: command.Request{Key: "0/000", Commands: []command.Command{load}}}
		call.Stamp = leader.Member().Ticks.Reading().Now
		call.Caller = command.CallerFunc(func(c *command.Call) {
			if c.Status == command.Done {
				loads++
			}
			w.After(time.Millisecond, send)
		})
		leader.Host().Submit([]*command.Call{call})
	}
	for range 8 {
		send()
	}
	w.Run(500 * time.Millisecond)
	loads = 0
	w.Run(time.Second)
	return loads
}

// A load of 100 rows is charged 0.3 ms, and the floor is a sixteenth of the node's one core.
func TestAnImportTakesOnlyItsFloorOfABusyNode(t *testing.T) {
	t.Parallel()
	if idle, busy := loadsInASecond(t, 0), loadsInASecond(t, 0.9); busy < 180 || busy > 230 || idle < 3*busy {
		t.Errorf("a node takes %d loads a second if it is busy, and %d if not", busy, idle)
	}
}
