package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/harness/knownissue"
	"github.com/larchkv/larch/internal/multiraft/host"
	"github.com/larchkv/larch/internal/server/core"
)

// incrDeadline is the time that the Redis port gives an INCR.
const incrDeadline = 830 * time.Millisecond

// slowestWrites returns the longest that a write takes on disks with such syncs, before a planned stop and during it.
func slowestWrites(w *testCluster, sync time.Duration) (before, during time.Duration) {
	write := func(d time.Duration, slowest *time.Duration) {
		for end := w.Now() + d; w.Now() < end; w.Run(w.Between(time.Millisecond, 10*time.Millisecond)) {
			w.insist(w.next(command.StockAdd), 10*time.Second, w.Now(), slowest)
		}
	}
	for _, m := range w.Machines {
		m.SlowSync = sync - w.Between(0, sync/20) // so that they are not in step
	}
	write(3*time.Second, &before)
	write(4*sync, &during)
	leader, _ := w.Leader(w.RangeOf("0").ID)
	leader.Do(func(m *core.Member) { m.Leave(leader.Kill) })
	write(8*time.Second, &during)
	w.Run(10 * time.Second)
	return before, during
}

func TestAPlannedStopOnSlowDisksLeavesWritesWithinTheirDeadlines(t *testing.T) {
	t.Parallel()
	const stockDeadline = 2500 * time.Millisecond
	const ms = time.Millisecond
	for sync, deadline := range map[time.Duration]time.Duration{150 * ms: incrDeadline, 300 * ms: stockDeadline, 400 * ms: stockDeadline} {
		for seed := range uint64(5) {
			t.Run(fmt.Sprint(sync, seed), func(t *testing.T) {
				before, during := slowestWrites(newTestCluster(t, seed), sync)
				if t.Logf("the slowest write took %v before the stop, and %v during it", before, during); during > deadline {
					t.Errorf("its deadline is %v", deadline)
				}
			})
		}
	}
}

// It takes some seconds to call the disk hung, and then a transfer and one election.
func TestNoVoteIsSplitWhenADiskHangsAmongVerySlowOnes(t *testing.T) {
	t.Parallel()
	const sync, limit = 2 * time.Second, 20 * time.Second
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w, slowest := newTestCluster(t, seed), time.Duration(0)
			write := func() {
				w.insist(w.next(command.StockAdd), 10*time.Second, w.Now(), &slowest)
				w.Run(100 * time.Millisecond)
			}
			for _, m := range w.Machines {
				m.SlowSync = sync
			}
			for range 200 {
				write()
			}
			hung, _ := w.Leader(w.RangeOf("0").ID)
			defer hung.HangDisk()()
			began := w.Now()
			waits := func(d *keyspace.Descriptor) bool {
				leader, _ := w.Leader(d.ID)
				return leader == nil || leader == hung
			}
			for slices.ContainsFunc(w.Ranges(), waits) && w.Now() < began+3*limit {
				write()
			}
			if t.Logf("it took %v for other nodes to lead all ranges", w.Now()-began); w.Now() > began+limit {
				t.Errorf("it should take %v at most", limit)
			}
		})
	}
}

func TestAPlannedStopAmongFiveSlowReplicasLeavesAnIncrWithinItsDeadline(t *testing.T) {
	t.Parallel()
	var late error
	for seed := range uint64(3) {
		before, during := slowestWrites(sizedTestCluster(t, seed, host.DefaultTuning(1, 64<<20), 5, 5), 200*time.Millisecond)
		if before < incrDeadline && during > incrDeadline {
			late = fmt.Errorf("the slowest write took %v before the stop, and %v during it", before, during)
		}
	}
	knownissue.Expect(t, "slow-sync-stop-gives-unknown", late)
}

// Each of three nodes is at three fifths of what it can serve, so that two have a tenth to spare.
func TestAPlannedStopOfABusyNodeRefusesNothing(t *testing.T) {
	t.Parallel()
	const perMilli = 27
	w, first := strained(t)
	for i, d := range w.Ranges() {
		to := w.Machines[i%len(w.Machines)]
		to.Strain = first.Strain
		w.Require("a transfer", time.Minute, func() bool {
			first.Do(func(m *core.Member) { m.Host.Transfer(d.ID, to.ID) })
			leader, _ := w.Leader(d.ID)
			return leader == to
		})
	}
	w.offer(perMilli, time.Second)
	if before, _ := w.offer(perMilli, time.Second); before.refused > 0 {
		t.Fatalf("%d reads are refused without any stop", before.refused)
	}
	first.Do(func(m *core.Member) { m.Leave(first.Kill) })
	if during, _ := w.offer(perMilli, 5*time.Second); during.refused+during.unknown > 0 || first.Process() != nil {
		t.Errorf("%d reads were refused and %d unanswered, or the node still runs", during.refused, during.unknown)
	}
}
