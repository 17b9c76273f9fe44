package sim

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/harness/knownissue"
	"github.com/larchkv/larch/internal/harness/sim/cluster"
	"github.com/larchkv/larch/internal/multiraft/host"
	"github.com/larchkv/larch/internal/server/core"
)

// The disks are 85% used, so their logs are always over budget. Writes go on while a snapshot crosses a slow link.
func TestAFollowerCatchesUpOnTightDisks(t *testing.T) {
	t.Parallel()
	catchUpWithFreeBytes(t, 3<<29)
}

// The disks have 40 MiB more than their reserves.
func TestAFollowerCatchesUpOnDisksThatAreAllButFull(t *testing.T) {
	t.Parallel()
	catchUpWithFreeBytes(t, 1<<30+40<<20)
}

func catchUpWithFreeBytes(t *testing.T, free uint64) {
	tuning := host.DefaultTuning(1, 64<<20)
	tuning.SavePeriod, tuning.FlushPeriod, tuning.SnapshotChunkBytes = 200*time.Millisecond, 200*time.Millisecond, 32<<10
	w := &smallDisk{testCluster: sizedTestCluster(t, 1, tuning, 3, 3), rowBytes: 10 << 10}
	leader, _ := w.Leader(w.RangeOf("0").ID)
	away := w.Machines[leader.ID%3]
	for _, m := range w.Machines {
		m.Disk.Size, m.Disk.Free = 10<<30, free
	}
	w.Run(2 * time.Second)
	away.Kill()
	w.write(command.Set, 0, 300)
	w.Net.Slow(away.ID, 50*time.Millisecond)
	id := w.RangeOf("0").ID
	away.Start()
	for range 10 {
		w.write(command.Set, 0, 300)
	}
	if snapshots := away.Events[observe.SnapshotInstalled]; snapshots > 1 {
		t.Errorf("the one range that was behind took %d snapshots", snapshots)
	}
	led, _ := leader.Replica(id)
	if following, _ := away.Replica(id); following.Applied+100 < led.Committed || away.Events[observe.SnapshotInstalled] == 0 {
		t.Errorf("after %d snapshots, it has %d entries of %d", away.Events[observe.SnapshotInstalled], following.Applied, led.Committed)
	}
}

// newSmallLogs returns a cluster whose logs may have four segments.
func newSmallLogs(t *testing.T) *smallDisk {
	tuning := host.DefaultTuning(4, 64<<20)
	tuning.SavePeriod, tuning.FlushPeriod, tuning.TreeBytes, tuning.LogBytes = 100*time.Millisecond, 500*time.Millisecond, 1, 4<<20
	return &smallDisk{testCluster: sizedTestCluster(t, 1, tuning, 3, 3), rowBytes: 10}
}

func TestADismissedReplicaThatIsKeptDoesNotPinItsNodesLog(t *testing.T) {
	t.Parallel()
	w := newSmallLogs(t)
	harmed, dead := w.Machines[0], w.Machines[2]
	w.writeUnder("1/rotten", command.Set, 0, 30)
	w.Run(2 * time.Second)
	harmed.Kill()
	dead.Kill()
	for _, name := range harmed.Disk.Files() {
		if strings.Contains(name, "/runs/") && bytes.Contains(harmed.Disk.Contents(name), []byte("rotten")) {
			harmed.Disk.Lose(name)
			harmed.Damaged = true
		}
	}
	harmed.Start()
	w.Run(5 * time.Second)
	w.rowBytes = 20 << 10
	for range 100 {
		w.write(command.Set, 0, 10)
	}
	if leader, _ := w.Leader(w.RangeOf("1").ID); leader != nil {
		t.Fatal("the replica has not been dismissed")
	}
	if logBytes := harmed.Member().Host.Stats().LogBytes; logBytes > 2*w.Config.Host.LogBytes {
		t.Errorf("the log has %d bytes, and a budget of %d", logBytes, w.Config.Host.LogBytes)
	}
}

func TestAVoterWhoseDiskIsTooSmallForItsRangeCatchesUp(t *testing.T) {
	t.Parallel()
	w := newSmallDisk(t, false)
	w.fill(0)
	w.run(time.Minute)
	knownissue.Expect(t, "no-room-left", w.Lagging())
}

func TestHoldsEndThoughTheReserveIsGone(t *testing.T) {
	t.Parallel()
	w := newTestCluster(t, 1)
	for _, m := range w.Machines {
		m.Disk.Free = 1 << 10
	}
	w.Run(2 * time.Second)
	var refusals error
	if refused := w.refusals(w.Machines[0], command.Release); refused > 0 {
		refusals = fmt.Errorf("%d ranges refuse a release", refused)
	}
	knownissue.Expect(t, "no-room-left", refusals)
}

func TestADismissedReplicasEntriesStayInPlaceUntilTheyAreApplied(t *testing.T) {
	t.Parallel()
	w := newSmallLogs(t)
	defer w.StallRebalancers()()
	id := w.RangeOf("1").ID
	leader, _ := w.Leader(id)
	leaving, staying := w.Machines[leader.ID%3], w.Machines[(leader.ID+1)%3]
	held := true
	for range 2 { // before the restart, and after it, when the entries must be read from the disk
		leaving.Kill()
		leaving.Set(&cluster.Trap{Event: observe.ApplyStarting, Range: id, Spring: func() error {
			for process := leaving.Process(); held && process.Alive(); {
				w.Sleep(100 * time.Millisecond)
			}
			return nil
		}})
		leaving.Start()
		w.writeUnder("1/", command.Set, 0, 200)
	}
	voters := []keyspace.NodeID{min(leader.ID, staying.ID), max(leader.ID, staying.ID)}
	for _, c := range []keyspace.Change{
		{Step: keyspace.EnterJoint, Voters: voters}, {Step: keyspace.LeaveJoint}, {Step: keyspace.RemoveLearner, Node: leaving.ID},
	} {
		epoch := w.RangeOf("1").Epoch
		leader.Do(func(m *core.Member) { m.Host.Change(id, epoch, c, func(error) {}) })
		w.Run(time.Second)
	}
	proof := w.RangeOf("1")
	leaving.Do(func(m *core.Member) { m.Host.Learn(proof) })
	w.rowBytes = 20 << 10
	for range 100 {
		w.write(command.Set, 0, 10)
	}
	held = false
	w.Require("the replica is erased", time.Minute, func() bool { return leaving.Events[observe.ReplicaRemoved] > 0 })
}

func TestARangeServesAgainOnceItsLostFilesArePutBack(t *testing.T) {
	t.Parallel()
	w := newSmallLogs(t)
	w.writeUnder("1/astray", command.Set, 0, 30)
	w.Run(2 * time.Second)
	restartAfterRenaming := func(suffix, newSuffix string) {
		for _, m := range w.Machines {
			m.Kill()
			for _, name := range m.Disk.Files() {
				if stem, ok := strings.CutSuffix(name, suffix); ok && bytes.Contains(m.Disk.Contents(name), []byte("astray")) {
					if err := m.Disk.Mount(nil).Rename(name, stem+newSuffix); err != nil {
						t.Fatal(err)
					}
				}
			}
			m.Start()
		}
		w.Run(10 * time.Second)
	}
	restartAfterRenaming(".run", ".away")
	if refused := w.refusals(w.Machines[0], command.StockAdd); refused != 1 {
		t.Fatalf("without the files of one range, %d refuse a write", refused)
	}
	restartAfterRenaming(".away", ".run")
	if refused := w.refusals(w.Machines[0], command.StockAdd); refused != 0 {
		t.Errorf("with all their files, %d ranges refuse a write", refused)
	}
}

func TestARangeServesAgainOnceItsBadPagesAreSoundAndTheirReportsDeleted(t *testing.T) {
	t.Parallel()
	w := newSmallLogs(t)
	w.writeUnder("1/rotten", command.Set, 0, 30)
	w.Run(2 * time.Second)
	harmed := w.Machines[:2]
	flipRows := func(m *cluster.Machine, name string, at int) {
		m.Damaged = true
		m.Disk.FlipBitAt(name, 8*at)
	}
	var mends []func()
	for _, m := range harmed {
		m.Kill()
		for _, name := range m.Disk.Files() {
			if at := bytes.Index(m.Disk.Contents(name), []byte("rotten")); at >= 0 && strings.HasSuffix(name, ".run") {
				flipRows(m, name, at)
				mends = append(mends, func() {
					if slices.Contains(m.Disk.Files(), name) {
						flipRows(m, name, at)
					}
				})
			}
		}
		m.Start()
	}
	id := w.RangeOf("1").ID
	w.Require("both have restarted with their reports", time.Minute, func() bool {
		if leader, _ := w.Leader(id); leader != nil {
			leader.Do(func(m *core.Member) { m.Host.Verify(id, true, func(host.Verdict, error) {}) })
		}
		return !slices.ContainsFunc(harmed, func(m *cluster.Machine) bool {
			s, _ := m.Replica(id)
			return !s.Damaged
		})
	})
	w.Run(10 * time.Second)
	for _, m := range harmed {
		m.Kill()
	}
	for _, mend := range mends {
		mend()
	}
	for _, m := range harmed {
		if err := m.Disk.Mount(nil).Remove("/data/DAMAGED"); err != nil {
			t.Fatal(err)
		}
		m.Start()
	}
	w.Run(10 * time.Second)
	if refused := w.refusals(w.Machines[2], command.StockAdd); refused != 0 {
		t.Errorf("with sound pages, %d ranges refuse a write", refused)
	}
}

func TestAPowerCutToAllHealsThoughOneNodeHasLostAFile(t *testing.T) {
	t.Parallel()
	w := newSmallLogs(t)
	w.writeUnder("1/astray", command.Set, 0, 30)
	refusalsAfterCut := func(losesFiles bool) int {
		w.Run(2 * time.Second)
		for _, m := range w.Machines {
			m.LosePower()
		}
		harmed := w.Machines[0]
		for _, name := range harmed.Disk.Files() {
			if losesFiles && strings.HasSuffix(name, ".run") && bytes.Contains(harmed.Disk.Contents(name), []byte("astray")) {
				harmed.Disk.Lose(name)
				harmed.Damaged = true
			}
		}
		for _, m := range w.Machines {
			m.Start()
		}
		w.Run(time.Minute)
		return w.refusals(w.Machines[2], command.StockAdd)
	}
	if refused := refusalsAfterCut(false); refused > 0 {
		t.Fatalf("with all their files, %d ranges refuse a write", refused)
	}
	if refused := refusalsAfterCut(true); refused > 0 {
		t.Errorf("%d ranges refuse a write", refused)
	}
}
