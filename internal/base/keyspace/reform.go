package keyspace

import "slices"

// A Generation orders the histories of some keys. It is zero until an operator reforms a range that holds them,
// which abandons whatever the range's other members have done, or may yet do.
//
// It is the top of the range's epoch and of its replica ids. So all that says "later wins" says so of generations too: a reformed
// descriptor proves every earlier replica removed, and nothing that those replicas can commit proves the same of its own.
type Generation uint32

const (
	generationShift = 32
	// reformerShift leaves room for a million changes, and above those for the node that reformed the
	// range. Of two that do so in one generation, neither knowing of the other, one is then still the later.
	reformerShift = 20
)

// GenerationOf returns the generation of an epoch, of a replica id, or of a version of the directory.
func GenerationOf[N ~uint64](n N) Generation { return Generation(n >> generationShift) }

// FirstIncarnation is later than those of nodes that joined in earlier generations, which lie more seconds apart than nodes reboot.
func (g Generation) FirstIncarnation() Incarnation { return Incarnation(g) << generationShift }

// Reformed returns d with one member, under a new replica id, in a later generation that is at least the one given.
func (d *Descriptor) Reformed(node NodeID, store StoreID, least Generation) *Descriptor {
	generation := max(least, GenerationOf(d.Epoch)+1)
	first := uint64(generation)<<generationShift | uint64(uint32(node)<<reformerShift)
	return &Descriptor{
		ID: d.ID, Epoch: first, Span: d.Span,
		Members: []Member{{Replica: ReplicaID(first), Node: node, Store: store}}, NextReplica: ReplicaID(first + 1),
	}
}

// A Piece is keys that a reformed replica has had since before a split, and cannot keep, since a child that lives on lies in between.
// It becomes a range of its own.
type Piece struct {
	ID RangeID
	Span
}

// Reclaims reports whether d proves that another range is no more. A range keeps its
// first key for life, unless an ancestor is reformed around a replica that missed the split.
func (d *Descriptor) Reclaims(other *Descriptor) bool {
	return d.ID != other.ID && !d.IsDirectory() && !other.IsDirectory() && d.Epoch >= other.Epoch && d.Contains(other.Start)
}

// WithoutReclaimed drops the ranges that others have reclaimed. They must be in order of their first keys, and then the latest first.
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
