// Package dormant works on the replicas of a store while none of them is running. It says what they hold, and founds
// new ranges from them or from nothing.
//
// There are no workers, messages or elections here, so nothing changes but what the caller asks for. All methods wait
// for the disk, and calls must not overlap.
package dormant

import (
	"math"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/statemachine/apply"
	"github.com/larchkv/larch/internal/statemachine/entry"
	"github.com/larchkv/larch/internal/storage/datadir"
	"github.com/larchkv/larch/internal/storage/raftlog"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// batchBytes bounds the committed entries that are in memory at once, and the rows that they leave unsaved.
const batchBytes = 4 << 20

// A Holding is what a store has of one range.
type Holding struct {
	Range   *keyspace.Descriptor // as of the last entry that is known to be committed
	Latest  *keyspace.Descriptor // as it would be if the whole log were
	Replica keyspace.ReplicaID
	End     raftlog.EntryID // of the log
	// Committed is the index up to which the log is known to be committed. An earlier release reports zero.
	Committed uint64
	// Ticks is the latest reading that the state has had. Any write that the holding lacks came after it.
	Ticks ticks.Reading
	// Recovery says whether the log can be trusted to have all that the replica ever acknowledged.
	Recovery raftlog.Recovery
	// Damaged says that part of the state cannot be read. Such a replica can neither vote nor give its keys to a new range.
	Damaged bool
	// TailMayAddRows says that the log has such a write beyond Committed, which may have been acknowledged.
	// Only the holding's own node knows it.
	TailMayAddRows bool
}

// Replicas is the replicas of a store on which no host has been opened.
type Replicas struct {
	store      *datadir.Store
	node       keyspace.NodeID
	env        apply.Env
	logs       map[keyspace.RangeID]*raftlog.Range
	tombstones statedb.Tombstones
	records    []command.Record // that the directory's machine has announced
}

// Open returns a store's replicas.
func Open(store *datadir.Store, rt sched.Runtime) (*Replicas, error) {
	tombstones, err := store.State.Tombstones()
	r := &Replicas{
		store: store, node: store.Identity().Node, tombstones: tombstones, logs: map[keyspace.RangeID]*raftlog.Range{},
	}
	r.env = apply.Env{
		Build: store.Build(),
		Store: store.State, Runtime: rt, Observer: observe.Nobody{},
		OnRecords: func(records []command.Record, _ uint64) { r.records = append(r.records, records...) },
	}
	for _, log := range store.Logs {
		r.logs[log.ID()] = log
	}
	return r, err
}

// Survey applies every entry that is known to be committed, and makes that durable. It then returns the holdings, of
// which no two share a key, and the records of the directory's replica, if there is one, with its whole log applied.
//
// No replica is the worse for it. But the store must be opened anew before any of them runs, or Survey is called again.
func (r *Replicas) Survey() (holdings []Holding, records []command.Record, _ error) {
	replayed, err := r.applyCommitted()
	if err != nil {
		return nil, nil, err
	}
	for _, meta := range replayed.damaged {
		h := r.holding(&meta, nil)
		h.Damaged, h.Recovery = true, raftlog.Amnesiac
		holdings = append(holdings, h)
	}
	for _, id := range replayed.order {
		m := replayed.machines[id]
		if m == nil {
			continue
		}
		tail, err := r.entriesAfter(m.Meta(), math.MaxUint64)
		h := r.holding(m.Meta(), tail)
		if replayed.stranded[id] {
			h.Recovery = raftlog.Amnesiac // its log has writes to keys that its state lacks
		}
		holdings = append(holdings, h)
		if err == nil && m.Meta().Range.IsDirectory() {
			err = m.ApplyTail(tail)
		}
		if err != nil {
			return nil, nil, err
		}
	}
	return holdings, r.records, r.store.State.Flush()
}

// nextCommitted returns some of the committed entries that a state lacks, or none if it lacks none.
func (r *Replicas) nextCommitted(meta *statedb.Meta, log *raftlog.Range) ([]*pb.Entry, error) {
	if meta.Applied.Index < log.Commit {
		entries, err := r.entriesAfter(meta, batchBytes)
		return entries[:min(uint64(len(entries)), log.Commit-meta.Applied.Index)], err
	}
	tail, err := r.entriesAfter(meta, math.MaxUint64)
	for i, raw := range slices.Backward(tail) {
		if !entry.MayChangeDescriptor(raw) {
			continue
		}
		if e, err := entry.Decode(raw); err == nil && e.Kind == entry.Split && r.logs[e.Child] != nil {
			return tail[:i+1], nil
		}
	}
	return nil, err
}

// logOf returns the log that leads on from a state, or nil if there is none.
func (r *Replicas) logOf(meta *statedb.Meta) *raftlog.Range {
	log := r.logs[meta.Range.ID]
	if log == nil {
		return nil
	}
	if term, ok := log.TermAt(meta.Applied.Index); !ok || term != meta.Applied.Term {
		return nil
	}
	return log
}

func (r *Replicas) entriesAfter(meta *statedb.Meta, maxBytes uint64) ([]*pb.Entry, error) {
	log := r.logOf(meta)
	if log == nil || log.Last() == meta.Applied {
		return nil, nil
	}
	return log.Fetch(log.Entries(meta.Applied.Index+1, log.Last().Index+1, maxBytes)).Load()
}

func (r *Replicas) holding(meta *statedb.Meta, tail []*pb.Entry) Holding {
	d := meta.Range
	self, _ := d.On(r.node) // it has no replica id if it has applied its own removal
	h := Holding{
		Range: d, Latest: apply.Foresee(d, tail), Replica: self.Replica, End: meta.Applied,
		Committed: meta.Applied.Index, Ticks: meta.Ticks, Recovery: r.store.RecoveryOfNew(self),
		TailMayAddRows: slices.ContainsFunc(tail, entry.MayAddRows),
	}
	if log := r.logOf(meta); log != nil {
		h.End = log.Last()
	}
	switch log := r.logs[d.ID]; {
	case self.Replica <= r.tombstones.Of(d.ID):
		h.Recovery = raftlog.Amnesiac // a replayed split has brought back a replica that was erased
	case log == nil || log.Replica < self.Replica:
	case log.Replica > self.Replica || log.Base().Index > meta.Applied.Index:
		h.Recovery = raftlog.Amnesiac // its state is older than its log
	default:
		h.Recovery = log.Recovery
	}
	return h
}
