package statedb

import (
	"fmt"
	"sync"
)

// Sealed is a range's memtables as they stood at one moment. Another goroutine packs and stores them, while the range's
// owner fills new ones. Their pairs never change, so both may read them.
//
// Invariant: from Seal until Unseal, whatever reads a memtable of the range reads its sealed one next, and only then the
// runs. The runs may or may not have the sealed pairs yet, which makes no difference.
type Sealed struct {
	owner             *Range
	memtables         [trees]memtable
	freed, newIDBytes int64 // see Range
}

// spareSealed have empty memtables, which keep their memory.
var spareSealed = sync.Pool{New: func() any { return new(Sealed) }}

// Seal sets the memtables aside. The range must not be saved, split, replaced or erased until Unseal.
func (r *Range) Seal() *Sealed {
	r.assertUnsealed()
	s := spareSealed.Get().(*Sealed)
	for t := range trees {
		s.memtables[t], r.trees[t].memtable = r.trees[t].memtable, s.memtables[t]
		r.trees[t].memtable.expectBytes = max(len(s.memtables[t].buffer), busyBytes) // see isInUse
	}
	s.freed, s.newIDBytes, r.freed, r.newIDBytes = r.freed, r.newIDBytes, 0, 0
	s.owner, r.sealed = r, s
	return s
}

func (r *Range) assertUnsealed() {
	if r.sealed != nil {
		panic(fmt.Sprintf("r%d: a later change would be stored ahead of the sealed memtables", r.id))
	}
}

// Pack returns the Delta that Range.Pack would have returned in place of the Seal.
func (s *Sealed) Pack() Delta {
	d := Delta{freed: s.freed, newIDBytes: s.newIDBytes}
	for t := range trees {
		d.pack(s.owner, t, &s.memtables[t])
	}
	return d
}

// Store writes that Delta, which it uses up, and the Meta of the moment of the Seal in one batch.
func (s *Sealed) Store(meta *Meta, d *Delta) error { return s.owner.storeDelta(meta, d) }

// Unseal lets go of the sealed memtables, once their Store has returned.
func (r *Range) Unseal() {
	s := r.sealed
	r.sealed, s.owner = nil, nil
	for t := range trees {
		s.memtables[t].reset(maxKeptBytes)
	}
	spareSealed.Put(s)
	// Otherwise the published table is still needed. What it has of the saved rows stays right, since every Put goes there.
	if len(r.trees[Rows].memtable.pairs) == 0 {
		r.noteRowsSaved()
	}
}

// unsavedValue looks a key up in a tree's memtables. The value is valid until the next change.
func (r *Range) unsavedValue(t Tree, key []byte, hash uint64) (value []byte, found bool) {
	if value, found = r.trees[t].memtable.get(key, hash); found || r.sealed == nil {
		return value, found
	}
	return r.sealed.memtables[t].get(key, hash)
}

// memtables returns those of a tree, the newest first.
func (r *Range) memtables(t Tree) []*memtable {
	if r.sealed == nil {
		return []*memtable{&r.trees[t].memtable}
	}
	return []*memtable{&r.trees[t].memtable, &r.sealed.memtables[t]}
}

// unsavedRows yields the rows of the memtables. Where a key comes twice, the later row is the newer.
func (r *Range) unsavedRows(yield func(key, value []byte) bool) {
	tables := r.memtables(Rows)
	for i := len(tables) - 1; i >= 0; i-- {
		for key, value := range tables[i].all() {
			if !yield(key, value) {
				return
			}
		}
	}
}
