// Package multiraft runs all of a node's replicas on a few fixed pools of workers.
package multiraft

import (
	"errors"
	"log/slog"
	"time"

	"github.com/larchkv/larch/internal/command"
	"github.com/larchkv/larch/internal/keyspace"
	"github.com/larchkv/larch/internal/liveness"
	"github.com/larchkv/larch/internal/observe"
	"github.com/larchkv/larch/internal/peer"
	"github.com/larchkv/larch/internal/sched"
	"github.com/larchkv/larch/internal/store"
)

// Config is what a Host needs.
type Config struct {
	Store    *store.Store // already adopted
	Runtime  sched.Runtime
	Clock    *sched.ClusterClock
	Network  peer.Network
	Mux      *peer.Mux
	Liveness *liveness.Tracker
	Observer observe.Observer
	Logger   *slog.Logger
	Tuning

	// OnRange is told the descriptor of a local replica whenever one opens or changes.
	OnRange func(*keyspace.Descriptor)
	// OnRecords is fed by the local replica of the directory, if there is one,
	// leader or not. With earlier calls, records holds every change up to version.
	OnRecords func(records []command.Record, version uint64)
}

// Tuning holds the sizes and periods that shape a Host's work.
type Tuning struct {
	Cores       int
	MemoryBytes int64
	IDWindow    time.Duration

	TrimEntries         uint64        // a range is due for trimming after this many
	LogBytes            int64         // beyond this, the log is trimmed whoever needs it
	FollowerPatience    time.Duration // how long entries are kept for an absent follower
	SaveBytes           int           // a range's changed rows are saved at this size
	SavePeriod          time.Duration // or at this age
	FlushPeriod         time.Duration
	SnapshotChunkBytes  int
	SnapshotBytesPerSec int64
}

// DefaultTuning suits a node with that many cores and that much memory.
func DefaultTuning(cores int, memoryBytes int64) Tuning {
	return Tuning{Cores: cores, MemoryBytes: memoryBytes, IDWindow: 10 * time.Minute}
}

// Errors with which an operation on a range can end.
var (
	ErrNoReplica = errors.New("this node has no such replica")
	ErrNotLeader = errors.New("this node does not lead the range")
	ErrChanged   = errors.New("the range has changed meanwhile")
	ErrBusy      = errors.New("the range is busy with another change")
	ErrUnknown   = errors.New("leadership was lost; the change may yet happen")
)

// Host is a node's replicas. Its methods never block unless they say so, and
// callbacks run once, in bounded time, on any worker, and must not block.
type Host struct{}

// Open loads the store's replicas, registers with Mux and Liveness, and starts them.
func Open(Config) (*Host, error) { return &Host{}, nil }

// Found creates this node's replica of a founding range, and returns once that
// is durable. It does nothing if the replica has ever existed. A founding
// member that never calls it is sent a snapshot instead.
func (h *Host) Found(*keyspace.Descriptor) error { return nil }

// Submit runs calls on the ranges led here, and answers the rest Elsewhere. It validates them.
func (h *Host) Submit([]*command.Call) {}

// Split divides the range led here that holds key; child must be an unused id.
// A key that already starts a range is a success.
func (h *Host) Split(key string, child keyspace.RangeID, done func(error)) {}

// Change alters the members of a range led here, if it is still at epoch.
// A learner is sent its snapshot unasked. A leader cannot demote itself.
func (h *Host) Change(id keyspace.RangeID, epoch uint64, c keyspace.Change, done func(error)) {}

// Transfer hands a range's leadership to the voter on another node, if that one is current.
func (h *Host) Transfer(id keyspace.RangeID, to keyspace.NodeID) {}

// Leave hands over every leadership, takes no more, and calls done when none is left or time is up.
func (h *Host) Leave(done func()) {}

// Survey reads through a range led here, corrects its size, and finds the key that halves it, if any does.
func (h *Host) Survey(id keyspace.RangeID, done func(middle string, err error)) {}

// Verify has every replica of a range led here checksum its state at one log
// index. A replica that differs from a majority is set aside and then rebuilt.
func (h *Host) Verify(id keyspace.RangeID, done func(Verdict, error)) {}

// Learn tells the host of a descriptor from the directory. A local replica that it proves removed is destroyed.
func (h *Host) Learn(*keyspace.Descriptor) {}

// StopWaiting is an operator's decision that a Waiting replica shall trust the witnesses it has.
func (h *Host) StopWaiting(id keyspace.RangeID, done func(error)) {}

// Reform is an operator's decision that the local replica shall be its range's
// only member, with whatever its log holds. Acknowledged writes may be lost.
func (h *Host) Reform(id keyspace.RangeID, done func(error)) {}

// Replicas describes every local replica, in order of range id.
func (h *Host) Replicas() []Status { return nil }

// Replica describes one local replica.
func (h *Host) Replica(keyspace.RangeID) (Status, bool) { return Status{}, false }

// Sample returns the keys of some recent requests to a range, oldest first, drawn evenly.
func (h *Host) Sample(keyspace.RangeID) []string { return nil }

// Health describes the host as a whole. It is cheap.
func (h *Host) Health() Health { return Health{} }

// Status describes a replica.
type Status struct {
	Range   *keyspace.Descriptor
	Replica keyspace.ReplicaID
	Term    uint64
	Leader  keyspace.NodeID // zero if none is known
	Leading bool            // this replica leads, and has a majority in reach

	// The four log marks, in ascending order, and the log's end.
	Truncated, Durable, Applied, Committed, Last uint64
	LastTerm                                     uint64

	// Waiting lists the nodes that must still vouch for a replica whose disk may be old.
	Waiting   []keyspace.NodeID
	Doubted   bool       // it is waiting, or has not yet caught up since
	Followers []Follower // on a leader

	Bytes     int64 // of keys and values
	Estimated bool  // Bytes is a guess, after a split, until Survey
	Holds     int

	Reads, Writes uint64 // commands served here since the process started
}

// Follower is a leader's view of another member.
type Follower struct {
	Node    keyspace.NodeID
	Match   uint64
	Current bool          // it is keeping up through the log
	Silent  time.Duration // for how long it has left the leader's messages unanswered
	// Lost means that this replica will never work again: its disk was replaced,
	// or its state was set aside. The member must be removed; the node may get another.
	Lost bool
}

// Verdict is the outcome of Verify.
type Verdict struct {
	Range *keyspace.Descriptor // at Index
	Index uint64
	Sums  map[keyspace.NodeID]uint64 // lacks the members that did not answer
}

// Health describes a Host.
type Health struct {
	Stalled, Leaving, Full bool

	Replicas, Leaders        int
	LogBytes, StateBytes     int64
	DiskFreeBytes, DiskBytes int64
	ApplyBacklogBytes        int64
	SnapshotsIn              int    // being received now
	Reads, Writes            uint64 // commands served since the process started
	Refused                  uint64 // requests turned away as Overloaded or DiskFull
}
