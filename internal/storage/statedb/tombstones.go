package statedb

import (
	"slices"
	"sort"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/wire"
)

// Tombstones has, for each range that has left a store, the newest replica that it had there.
//
// None is ever dropped, and each merge leaves one. But ranges are numbered in blocks, and a split's child inherits its
// parent's replicas. So neighbours mostly have the same tombstone, and each stretch of those is kept as one.
type Tombstones struct {
	stretches []buried // in order, and disjoint; two that touch differ in their replica
}

// buried is ranges with consecutive ids and the same tombstone.
type buried struct {
	first, last keyspace.RangeID
	replica     keyspace.ReplicaID
}

// Tombstones reads the store's.
func (s *Store) Tombstones() (t Tombstones, _ error) {
	err := s.each(tombstonePrefix, func(key, value []byte) error {
		r := wire.Read(value)
		t.Raise(rangeOfKey(key), keyspace.ReplicaID(r.Uint()))
		return nil
	})
	return t, err
}

// find returns the place of the stretch that has an id, or else of the first that comes after it.
func (t *Tombstones) find(id keyspace.RangeID) (place int, found bool) {
	place = sort.Search(len(t.stretches), func(i int) bool { return t.stretches[i].last >= id })
	return place, place < len(t.stretches) && t.stretches[place].first <= id
}

// Of returns a range's tombstone, or zero.
func (t *Tombstones) Of(id keyspace.RangeID) keyspace.ReplicaID {
	if place, found := t.find(id); found {
		return t.stretches[place].replica
	}
	return 0
}

// Raise gives a range a tombstone, unless it has one as new.
func (t *Tombstones) Raise(id keyspace.RangeID, replica keyspace.ReplicaID) {
	if replica <= t.Of(id) {
		return
	}
	t.cutBefore(id)
	t.cutBefore(id + 1)
	place, found := t.find(id)
	if !found {
		t.stretches = slices.Insert(t.stretches, place, buried{first: id, last: id})
	}
	t.stretches[place].replica = replica
	t.joinToPrevious(place + 1)
	t.joinToPrevious(place)
}

// cutBefore has the stretch of an id, if there is one, begin with that id.
func (t *Tombstones) cutBefore(id keyspace.RangeID) {
	if place, found := t.find(id); found && t.stretches[place].first < id {
		t.stretches = slices.Insert(t.stretches, place, t.stretches[place])
		t.stretches[place].last, t.stretches[place+1].first = id-1, id
	}
}

// joinToPrevious makes one stretch of that at a place and the one before it, if they touch and are alike.
func (t *Tombstones) joinToPrevious(place int) {
	if place == 0 || place == len(t.stretches) {
		return
	}
	previous, next := &t.stretches[place-1], t.stretches[place]
	if previous.last+1 == next.first && previous.replica == next.replica {
		previous.last = next.last
		t.stretches = slices.Delete(t.stretches, place, place+1)
	}
}
