package sim

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/harness/sim/cluster"
)

// OperatorNeeded is counted beside the nodes' own events, when a range needed larch recover.
const OperatorNeeded observe.Event = "operator-needed"

// RunHarmed is counted likewise, when the file of a run has a bit flipped or is lost.
const RunHarmed observe.Event = "run-harmed"

// RareEvents must each be reached by a batch of seeds: one that misses a race proves nothing about it.
var RareEvents = []observe.Event{
	observe.SplitReplayed, observe.HoldExpired, observe.RepeatAnswered, observe.StaleRefused,
	observe.OutOfBounds, observe.SnapshotOverlapped, observe.SnapshotOverApplies, observe.SnapshotNarrowed,
	observe.LogTrimmed, observe.LogOverwritten, observe.LogDiscarded, observe.LogCarried, observe.LogFetched,
	observe.MembersChanged, observe.ContactedEarly, observe.ReplicaRemoved, observe.ReplicaRecovered,
	observe.RowFetched, observe.CompactionCommitted, observe.FoundSlow, cluster.JournalOverBudget, cluster.FilesOverLimit, RunHarmed,
	observe.TreeRejournalled,
	ReplicasChanged, RulesChanged,
	observe.RunCut, observe.FileRewritten, observe.CartStepTooOld, cluster.MarkReclaimed, cluster.MarkForfeited,
	observe.RangeUpgraded, cluster.BuildRefused,
	observe.SaveAudited, observe.SaveLate,
	observe.Scouted, observe.SaveSealed,
	observe.MergeCommitted, observe.RangeThawed, observe.HoldsPostponed, observe.SnapshotSubsumed,
	observe.ErasedForSnapshot, observe.MissedEntriesTaken,
	observe.SnapshotResumed, observe.SnapshotByFiles, observe.ClockSkipped, observe.ShortcutTaken,
}

// Batch sums up many seeds.
type Batch struct {
	Seeds, Commands, Faults int
	Restores                int
	Failed                  []uint64
	Elapsed                 time.Duration // virtual
	Slowest                 Result        // of the seeds that passed without an operator, the one that took longest to recover

	events, seedsWith map[observe.Event]int
}

// Add counts a seed in.
func (b *Batch) Add(r Result) {
	if b.events == nil {
		b.events, b.seedsWith = map[observe.Event]int{}, map[observe.Event]int{}
	}
	b.Seeds++
	b.Commands += r.Commands
	b.Faults += r.Faults
	b.Restores += r.Restores
	b.Elapsed += r.Elapsed
	if r.Failure != "" {
		b.Failed = append(b.Failed, r.Seed)
	} else if r.Recovery > b.Slowest.Recovery && r.Events[OperatorNeeded] == 0 {
		b.Slowest = r
	}
	for e, n := range r.Events {
		b.events[e] += n
		b.seedsWith[e]++
	}
}

// Err reports failed seeds, and rare events that no seed reached.
func (b *Batch) Err() error {
	var errs []error
	if len(b.Failed) > 0 {
		errs = append(errs, fmt.Errorf("%d seeds failed: %v", len(b.Failed), slices.Sorted(slices.Values(b.Failed))))
	}
	for _, e := range RareEvents {
		if b.events[e] == 0 {
			errs = append(errs, fmt.Errorf("no seed reached %s", e))
		}
	}
	return errors.Join(errs...)
}

// Print writes the sums for a person.
func (b *Batch) Print(out io.Writer) {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(w, "event\ttimes\tseeds")
	for _, e := range slices.Sorted(maps.Keys(b.events)) {
		fmt.Fprintf(w, "%s\t%d\t%d\n", e, b.events[e], b.seedsWith[e])
	}
	w.Flush()
	n := float64(max(b.Seeds, 1))
	fmt.Fprintf(out, "\n%d seeds, %d failed. A seed averages %.0f commands, %.1f faults and %.1f simulated seconds.\n",
		b.Seeds, len(b.Failed), float64(b.Commands)/n, float64(b.Faults)/n, b.Elapsed.Seconds()/n)
	fmt.Fprintf(out, "The slowest recovery without an operator took %v, in seed %d.\n", b.Slowest.Recovery.Round(100*time.Millisecond), b.Slowest.Seed)
}
