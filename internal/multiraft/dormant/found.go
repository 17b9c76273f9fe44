package dormant

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/statemachine/apply"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// A Founding is a range that begins outside any log. Each of its members makes the same first state for itself.
type Founding struct {
	Range *keyspace.Descriptor
	// From is the range whose replica here gives it its keys, with that replica's whole log applied.
	// If it is zero, the range begins empty.
	From keyspace.RangeID
	// LostIn is as in statedb.Meta, or zero if the range has every write that was acknowledged.
	LostIn uint64
	// Committed is as in apply.Piece.
	Committed uint64
	// Format is the version of a range that begins empty.
	Format formats.Version
	// Records are the first content of the directory, if it is that.
	Records []command.Record
}

// Found durably makes this store's replicas of some new ranges, and erases each other replica that is not to be kept.
// No replica that gives its keys away can be kept. If it is interrupted, the same call finishes the work.
// A host may be opened on the store afterwards.
func (r *Replicas) Found(foundings []Founding, keep func(*keyspace.Descriptor) bool) error {
	present := map[keyspace.RangeID]uint64{} // epochs
	for _, meta := range r.store.Metas {
		present[meta.Range.ID] = meta.Range.Epoch
	}
	founded := map[keyspace.RangeID]bool{}
	pieces := map[keyspace.RangeID][]apply.Piece{}
	for _, f := range foundings {
		if founded[f.Range.ID] = present[f.Range.ID] == f.Range.Epoch; !founded[f.Range.ID] && f.From != 0 {
			piece := apply.Piece{Descriptor: f.Range, LostIn: f.LostIn, Committed: f.Committed}
			pieces[f.From] = append(pieces[f.From], piece)
		}
	}

	for _, meta := range r.store.Metas {
		if id := meta.Range.ID; !founded[id] && !keep(meta.Range) {
			if err := r.dissolve(meta, pieces[id]); err != nil {
				return err
			}
			delete(pieces, id)
		}
	}
	if len(pieces) > 0 {
		return fmt.Errorf("the replicas of %v are missing, and new ranges were to be made of them",
			slices.Sorted(maps.Keys(pieces)))
	}
	for _, f := range foundings {
		// The directory takes two batches, so it is made again in case only the first was flushed.
		if f.From == 0 && (!founded[f.Range.ID] || f.Range.IsDirectory()) {
			if err := r.begin(f); err != nil {
				return err
			}
		}
	}
	return r.finish()
}

func (r *Replicas) dissolve(meta statedb.Meta, pieces []apply.Piece) error {
	m, err := apply.Open(&r.env, meta)
	if isOnlyErased := len(pieces) == 0; err != nil && !(isOnlyErased && statedb.Corrupt(err)) {
		return err
	}
	if slices.Contains(r.store.Damaged(), meta.Range.ID) {
		if err := r.store.NoteDiscarded(meta.Range.ID); err != nil {
			return err
		}
	}
	tail, err := r.entriesAfter(&meta, math.MaxUint64)
	if err != nil {
		return err
	}
	return m.Dissolve(tail, pieces, r.lastReplica(meta.Range))
}

// lastReplica returns the id for the tombstone of a replica that has that descriptor.
func (r *Replicas) lastReplica(d *keyspace.Descriptor) keyspace.ReplicaID {
	last := d.NextReplica - 1
	if self, member := d.On(r.node); member {
		last = self.Replica
	}
	if log := r.logs[d.ID]; log != nil {
		last = max(last, log.Replica)
	}
	return max(last, r.tombstones.Of(d.ID))
}

func (r *Replicas) begin(f Founding) error {
	meta := statedb.Meta{Range: f.Range, Applied: statedb.InitialApplied, Format: f.Format}
	meta.NoteLoss(f.LostIn)
	meta.AddGap(0)
	if err := r.store.State.Stage(meta).Install(); err != nil || len(f.Records) == 0 {
		return err
	}
	m, err := apply.Open(&r.env, meta)
	if err != nil {
		return err
	}
	return m.Fill(f.Records)
}

// finish makes the work durable, and has the store list its replicas as if it had just been opened.
func (r *Replicas) finish() (err error) {
	if err := r.store.State.Flush(); err != nil {
		return err
	}
	r.store.Metas, err = r.store.State.Metas()
	return err
}
