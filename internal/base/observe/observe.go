// Package observe lets others watch a node at work without its knowing who.
//
// Metrics count the events. The simulator counts them too, to prove that it
// reaches the rare ones, and like a build with failpoints it stalls or kills a
// node at a chosen one. Events are raised on the worker that does the thing.
package observe

import (
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
)

// Event is something that happened to a replica. Its value is its name in metrics and traces.
type Event string

// Applying, in order. No lock that another range needs is held at these.
const (
	Scouted        Event = "scouted" // another worker has made the look-ups of many writes
	ApplyStarting  Event = "apply-starting"
	SplitStarting  Event = "split-starting"  // nothing is written yet
	SplitStaged    Event = "split-staged"    // both Metas are made
	SplitCommitted Event = "split-committed" // the batch is in the store; memory is as before
	SplitPublished Event = "split-published" // the child exists in memory, but has no log yet
	SplitReplayed  Event = "split-replayed"  // the child found its log already there
	SaveSealed     Event = "save-sealed"     // another worker is about to write it
	StateSaved     Event = "state-saved"
	HoldExpired    Event = "hold-expired" // a command has found that some of its key's have
	RepeatAnswered Event = "repeat-answered"
	StaleRefused   Event = "stale-refused"
	OutOfBounds    Event = "out-of-bounds" // proposed before a split, applied after it
)

// A merge, in order. No lock that another range needs is held at these, but for the last, which comes in a step.
const (
	RangeFrozen     Event = "range-frozen"
	RangeThawed     Event = "range-thawed"     // the merge was aborted
	MergeStarting   Event = "merge-starting"   // the right replica has stopped, and nothing is written yet
	HoldsPostponed  Event = "holds-postponed"  // the slower range's clock has leapt
	ClockSkipped    Event = "clock-skipped"    // ahead of a merge
	MergeCommitted  Event = "merge-committed"  // the batch is in the store; the right group still has its keys
	ReplicaStranded Event = "replica-stranded" // it cannot apply a merge, and needs a snapshot
)

// What a follower does with its leader's saves.
const (
	SaveAudited  Event = "save-audited"  // it has executed the entries of one, and is about to compare
	SaveLate     Event = "save-late"     // it has given up waiting for one
	SaveDisputed Event = "save-disputed" // it differs from its leader
)

// CartStepTooOld says that a line would not take a write of a cart's step, which is therefore repeated at a later time.
const CartStepTooOld Event = "cart-step-too-old"

// An upgrade of the formats, in order.
const (
	FolderUpgraded Event = "folder-upgraded" // older builds refuse the folder, and the directory has yet to hear of that
	RangeUpgraded  Event = "range-upgraded"  // in memory
)

// RowFetched comes after a row has been read from the store for a command, and before it is known to be current.
const RowFetched Event = "row-fetched"

// A compaction, in order. No lock is held at these.
const (
	CompactionWritten   Event = "compaction-written"   // most of its file is written, and none of it need be durable
	CompactionSynced    Event = "compaction-synced"    // the file is durable, and nothing names it
	CompactionCommitted Event = "compaction-committed" // a batch names it, which has yet to be flushed
)

// TreeRejournalled says that a small tree's saves have moved from segments into Pebble.
const TreeRejournalled Event = "tree-rejournalled"

// One of these comes just before CompactionCommitted, if it is so.
const (
	RunCut        Event = "run-cut"        // the compaction has made several files
	FileRewritten Event = "file-rewritten" // it was a step of a pass
)

// Snapshots.
const (
	SnapshotSent        Event = "snapshot-sent"
	SnapshotByFiles     Event = "snapshot-by-files"   // some of its files go as they are
	SnapshotResumed     Event = "snapshot-resumed"    // it goes on from a chunk that was lost
	SnapshotOverlapped  Event = "snapshot-overlapped" // refused: another replica here still covers its keys
	SnapshotOverApplies Event = "snapshot-over-applies"
	SnapshotNarrowed    Event = "snapshot-narrowed"    // it skipped a split
	SnapshotSubsumed    Event = "snapshot-subsumed"    // it skipped a merge, and is about to erase the right replica
	SnapshotIngested    Event = "snapshot-ingested"    // in the store; the log is as before
	SnapshotInstalled   Event = "snapshot-installed"   // the replica runs again
	ShortcutTaken       Event = "shortcut-taken"       // it took the place of entries that the log has
	ErasedForSnapshot   Event = "erased-for-snapshot"  // a replica erased its state, to make room
	MissedEntriesTaken  Event = "missed-entries-taken" // from a member, while there was no leader
)

// HistoryShortened is raised whenever a node finds that it has no room for the whole of the cluster's window.
const HistoryShortened Event = "history-shortened"

// The log.
const (
	LogTrimmed     Event = "log-trimmed"
	LogOverwritten Event = "log-overwritten" // a new leader replaced a suffix
	LogDiscarded   Event = "log-discarded"   // it did not lead on from the applied entry
	LogCarried     Event = "log-carried"     // copied forward, to free an old segment
	LogFetched     Event = "log-fetched"     // entries were read back from disk
)

// Leadership and membership.
const (
	Campaigned       Event = "campaigned"
	Elected          Event = "elected"
	MembersChanged   Event = "members-changed"
	ContactedEarly   Event = "contacted-early" // a message came for a replica that is not here yet
	ReplicaRemoved   Event = "replica-removed"
	ReplicaRecovered Event = "replica-recovered" // from amnesia: the other members have answered, and it votes again
	ChecksumMismatch Event = "checksum-mismatch"
)

// These concern no one range.
const (
	FoundSlow       Event = "found-slow"       // the node is to transfer all its leaderships
	CapacityLowered Event = "capacity-lowered" // the node is to lead a smaller share
)

// A leader begins to transfer its leadership, for one of these causes.
const (
	TransferForBalance Event = "transfer-for-balance"
	TransferForHome    Event = "transfer-for-home"    // to a region that the range's rule prefers
	TransferForMove    Event = "transfer-for-move"    // the range is leaving the node, or is about to merge
	TransferForStop    Event = "transfer-for-stop"    // the node is shutting down
	TransferForAilment Event = "transfer-for-ailment" // the node is stalled, full, uninformed, slow or at a dead link
	TransferForBacklog Event = "transfer-for-backlog" // the replica was elected long before it could have applied its log
)

// Transfers lists those causes.
var Transfers = []Event{
	TransferForBalance, TransferForHome, TransferForMove, TransferForStop, TransferForAilment, TransferForBacklog,
}

// Stage is a part of the pipeline whose duration is worth knowing.
type Stage string

// The stages.
const (
	Queue     Stage = "queue"     // a write's arrival to its proposal
	Replicate Stage = "replicate" // proposal to commit
	Apply     Stage = "apply"     // commit to answer
	Confirm   Stage = "confirm"   // a round of leadership checks for reads
	Sync      Stage = "sync"      // one write and sync of the log
	Flush     Stage = "flush"     // one flush of the state store
	Frozen    Stage = "frozen"    // a range's freeze to its merge
)

// Stages lists the stages.
var Stages = []Stage{Queue, Replicate, Apply, Confirm, Sync, Flush, Frozen}

// Observer watches one node. Its methods are called from many workers at once.
type Observer interface {
	Event(Event, keyspace.RangeID)
	// Took reports a duration. The busiest stages report only a sample.
	Took(Stage, time.Duration)
	// SlowEntry reports an entry whose oldest write has been on its leader for SlowAfter or longer.
	SlowEntry(SlowEntry)
}

// Nobody is the Observer of an unwatched node.
type Nobody struct{}

// Event does nothing.
func (Nobody) Event(Event, keyspace.RangeID) {}

// Took does nothing.
func (Nobody) Took(Stage, time.Duration) {}

// SlowEntry does nothing.
func (Nobody) SlowEntry(SlowEntry) {}
