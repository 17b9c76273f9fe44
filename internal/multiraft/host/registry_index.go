package host

import (
	"sync/atomic"

	"github.com/larchkv/larch/internal/base/keyspace"
)

// keyIndex is the groups by key, as they were at one moment.
type keyIndex struct {
	bounds keyspace.Index
	groups []*group // groups[i+1] has the keys from bound i to the next. It is nil where no group has them.
}

func newKeyIndex(byKey *keyspace.Map[*group]) *keyIndex {
	var bounds []string
	groups := []*group{nil}
	for span, g := range byKey.Overlapping(keyspace.Span{}) {
		if followsOn := len(bounds) > 0 && bounds[len(bounds)-1] == span.Start; followsOn {
			groups[len(groups)-1] = g
		} else {
			bounds, groups = append(bounds, span.Start), append(groups, g)
		}
		if span.End != "" {
			bounds, groups = append(bounds, span.End), append(groups, nil)
		}
	}
	return &keyIndex{keyspace.NewIndex(bounds), groups}
}

func (x *keyIndex) find(key string) *group { return x.groups[x.bounds.Find(key)+1] }

// groupTable is a hash table of groups by range id, with one writer at a time, and readers that take no lock.
//
// A slot keeps its id for good, and the slots are never more than half taken. To make room, the writer copies the
// groups that remain to new slots, and never changes the old ones again.
type groupTable struct {
	slots atomic.Pointer[groupSlots]
	taken int // belongs to the writer
}

// groupSlots has a length that is a power of two.
type groupSlots []groupSlot

type groupSlot struct {
	id    atomic.Uint64 // zero while the slot is free, which is no range's id
	group atomic.Pointer[group]
}

// find returns a range's slot, or else the slot that was free when it looked.
func (s groupSlots) find(id keyspace.RangeID) (_ *groupSlot, found bool) {
	const goldenRatio = 0x9e3779b97f4a7c15
	for at := uint64(id) * goldenRatio >> 32; ; at++ {
		slot := &s[at&uint64(len(s)-1)]
		if held := slot.id.Load(); held == 0 || held == uint64(id) {
			return slot, held != 0
		}
	}
}

func (t *groupTable) get(id keyspace.RangeID) *group {
	if slots := t.slots.Load(); slots != nil {
		if slot, found := slots.find(id); found {
			return slot.group.Load()
		}
	}
	return nil
}

// put sets a range's group, which is nil to remove it.
func (t *groupTable) put(id keyspace.RangeID, g *group) {
	if slots := t.slots.Load(); slots == nil || 2*(t.taken+1) > len(*slots) {
		t.makeRoom(slots)
	}
	t.putIn(*t.slots.Load(), id, g)
}

func (t *groupTable) putIn(slots groupSlots, id keyspace.RangeID, g *group) {
	slot, found := slots.find(id)
	if slot.group.Store(g); !found {
		slot.id.Store(uint64(id))
		t.taken++
	}
}

func (t *groupTable) makeRoom(old *groupSlots) {
	var groups []*group
	for i := 0; old != nil && i < len(*old); i++ {
		if g := (*old)[i].group.Load(); g != nil {
			groups = append(groups, g)
		}
	}
	length := 16
	for length < 3*(len(groups)+1) {
		length *= 2
	}
	slots := make(groupSlots, length)
	t.taken = 0
	for _, g := range groups {
		t.putIn(slots, g.id, g)
	}
	t.slots.Store(&slots)
}
