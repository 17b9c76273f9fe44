package keyspace

import (
	"fmt"
	"slices"
)

// This file has what descriptors say of merges. Two neighbours merge in two entries:
//
//  1. The right range freezes, for the left range at one epoch. From then on it neither changes nor answers.
//  2. The next entry that changes the left range's descriptor decides. If it is the merge, the left range takes the
//     right one's state and keys. Any other aborts the merge.
//
// So only the left range's log decides, and the right range thaws only on proof of an abort.

// A Freeze names the one descriptor that may absorb a frozen range. The zero Freeze is none.
type Freeze struct {
	Left  RangeID
	Epoch uint64
}

// IsFrozen reports whether the range awaits the outcome of a merge into its left neighbour.
func (d *Descriptor) IsFrozen() bool { return d.Freeze.Left != 0 }

// Next returns a copy of d at the next epoch.
func (d *Descriptor) Next() *Descriptor {
	next := *d
	next.Epoch++
	return &next
}

// Borders reports whether right begins where d ends.
func (d *Descriptor) Borders(right *Descriptor) bool { return d.End != "" && d.End == right.Start }

// AlignedWith reports whether two ranges have their replicas on the same disks, and neither is moving.
func (d *Descriptor) AlignedWith(other *Descriptor) bool {
	return len(d.Members) == len(other.Members) && !slices.ContainsFunc(d.Members, func(m Member) bool {
		twin, found := other.On(m.Node)
		return !found || twin.Store.Disk != m.Store.Disk || !m.isSteady() || !twin.isSteady()
	})
}

// isSteady reports whether the member is a voter, and is neither joining nor leaving.
func (m Member) isSteady() bool { return m == Member{Replica: m.Replica, Node: m.Node, Store: m.Store} }

// Merge returns d with the keys of its right neighbour, which must be frozen for d.
func (d *Descriptor) Merge(right *Descriptor) *Descriptor {
	if !d.Borders(right) || right.Freeze != (Freeze{d.ID, d.Epoch}) {
		panic(fmt.Sprintf("%v cannot absorb %v, which is frozen for %+v", d, right, right.Freeze))
	}
	merged := *d
	merged.Epoch = max(d.Epoch, right.Epoch) + 1
	merged.End, merged.EndSince, merged.MergedAt = right.End, right.EndSince, merged.Epoch
	return &merged
}

// Absorbs reports whether d proves that a merge has ended another range.
func (d *Descriptor) Absorbs(other *Descriptor) bool {
	return d.Reclaims(other) && d.MergedAt > other.Epoch
}

// Precedes reports whether d ends at the very boundary with which right began. A merge and a later split at the same
// key make another boundary, and another range behind it.
func (d *Descriptor) Precedes(right *Descriptor) bool {
	return d.Borders(right) && d.EndSince <= right.Epoch
}

// Thaws reports whether d proves that the merge of a frozen range has been aborted: their boundary has outlasted the
// only epoch at which it could be removed. d may be the left range, or any that has since had its last keys.
func (d *Descriptor) Thaws(frozen *Descriptor) bool {
	return frozen.IsFrozen() && d.Precedes(frozen) && d.Epoch > frozen.Freeze.Epoch
}
