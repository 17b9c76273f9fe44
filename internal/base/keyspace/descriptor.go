package keyspace

import (
	"fmt"
	"slices"
	"strings"
)

// Member is one replica of a range. A node has at most one in each range.
type Member struct {
	Replica ReplicaID
	Node    NodeID
	Store   StoreID // as it was when the member was added, or its range was created

	// At most one of these is set. A member with none is a voter that is neither on its way in nor out.
	Learner bool // it receives the log, but is part of no majority
	Joining bool // the range IsJoint, and this is one of the new voters only
	Leaving bool // the range IsJoint, and this is one of the old voters only
}

// Descriptor is a range's bounds and members. The range's own log is the truth
// about both; any other copy may be out of date.
type Descriptor struct {
	ID          RangeID
	Epoch       uint64
	Span                 // meaningless for DirectoryRange
	Freeze      Freeze   // zero unless the range IsFrozen
	Members     []Member // in order of replica id
	NextReplica ReplicaID

	// Automatic says that the cluster chose Start by itself, and so may merge that boundary away again. It is false if
	// an operator asked for the boundary, or if a build made it that did not record who asked.
	Automatic bool
	// MergedAt is the epoch that the last merge of any of these keys began, or zero. Both halves of a split keep it.
	MergedAt uint64
	// EndSince is the epoch that the split at End began. It is zero if no merge had come before that split.
	EndSince uint64
}

// Initial returns the first descriptor of a range that covers every key.
// Only Node and Store of each voter are used.
func Initial(id RangeID, voters []Member) *Descriptor {
	d := &Descriptor{ID: id, Epoch: 1, NextReplica: 1}
	for _, v := range voters {
		d.Members = append(d.Members, Member{Replica: d.NextReplica, Node: v.Node, Store: v.Store})
		d.NextReplica++
	}
	return d
}

// IsDirectory reports whether d describes the directory range.
func (d *Descriptor) IsDirectory() bool { return d.ID == DirectoryRange }

// Member finds a member by its replica id.
func (d *Descriptor) Member(id ReplicaID) (Member, bool) {
	return d.find(func(m Member) bool { return m.Replica == id })
}

// On finds the member that a node holds.
func (d *Descriptor) On(node NodeID) (Member, bool) {
	return d.find(func(m Member) bool { return m.Node == node })
}

func (d *Descriptor) find(match func(Member) bool) (Member, bool) {
	if i := slices.IndexFunc(d.Members, match); i >= 0 {
		return d.Members[i], true
	}
	return Member{}, false
}

// Voters counts the members that are not learners. It does not say how many can decide: see Quorum.
func (d *Descriptor) Voters() int {
	n := 0
	for _, m := range d.Members {
		if !m.Learner {
			n++
		}
	}
	return n
}

// Removed reports whether d proves that a replica has left the range for good.
func (d *Descriptor) Removed(id ReplicaID) bool {
	_, member := d.Member(id)
	return !member && id < d.NextReplica
}

// Reclaims reports whether d proves that another range is no more. A range keeps its first key for life, so a later
// descriptor of a different range can have that key only after a merge, or if larch recover went on without the split.
func (d *Descriptor) Reclaims(other *Descriptor) bool {
	bothHaveKeys := !d.IsDirectory() && !other.IsDirectory()
	return bothHaveKeys && d.ID != other.ID && d.Epoch >= other.Epoch && d.Contains(other.Start)
}

// WithoutReclaimed drops the ranges that others have reclaimed.
// They must be in order of their first keys, and then the latest first.
func WithoutReclaimed[R any](ranges []R, descriptor func(R) *Descriptor) (kept []R) {
	var before []*Descriptor // that may still reach the next
	for _, r := range ranges {
		d := descriptor(r)
		before = slices.DeleteFunc(before, func(b *Descriptor) bool { return b.IsDirectory() || !b.Contains(d.Start) })
		if !slices.ContainsFunc(before, func(b *Descriptor) bool { return b.Reclaims(d) }) {
			kept, before = append(kept, r), append(before, d)
		}
	}
	return kept
}

// Split divides d at key, which must lie in d after its start. The left half keeps d's id.
func (d *Descriptor) Split(key string, child RangeID) (left, right *Descriptor) {
	l := *d
	l.Epoch++
	r := l
	l.End = strings.Clone(key)
	r.ID, r.Start, r.Automatic = child, l.End, false
	if d.MergedAt != 0 {
		l.EndSince = l.Epoch
	}
	return &l, &r
}

// CreatedOn returns a split's child in which each member has its store's present incarnation. No earlier incarnation
// can have known the child, so a member that is still in that one has forgotten nothing of it, even if its state comes
// by snapshot.
func (d *Descriptor) CreatedOn(stores []StoreID) *Descriptor {
	next := *d
	next.Members = slices.Clone(d.Members)
	for i, m := range next.Members {
		if j := slices.IndexFunc(stores, func(s StoreID) bool { return s.Disk == m.Store.Disk }); j >= 0 {
			next.Members[i].Store = stores[j]
		}
	}
	return &next
}

// String shows d as, for example, r7@3 ["a", "m") {n1/1 n2/2 n4/5L}. Joining voters have a +, and leaving ones a -.
func (d *Descriptor) String() string {
	members := make([]string, len(d.Members))
	for i, m := range d.Members {
		members[i] = fmt.Sprintf("n%d/%d", m.Node, m.Replica)
		switch {
		case m.Learner:
			members[i] += "L"
		case m.Joining:
			members[i] += "+"
		case m.Leaving:
			members[i] += "-"
		}
	}
	return fmt.Sprintf("r%d@%d %v {%s}", d.ID, d.Epoch, d.Span, strings.Join(members, " "))
}
