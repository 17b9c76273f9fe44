// Package keyspace names the pieces of a cluster: nodes, stores, spans of
// keys, and the descriptors that say which replicas hold a span.
//
// Descriptors are immutable once shared. Every change raises the epoch. A split's
// child starts from its parent's, and a merge from the higher of the two, so
// of two descriptors that share a key the one with the higher epoch is newer.
package keyspace

import "fmt"

// NodeID names a node, which keeps it through a change of address or of disk. Zero is no node.
type NodeID uint32

// RangeID names a range. Ids are never reused.
type RangeID uint64

// ReplicaID names one replica within its range. Ids only grow, so a replica
// that has forgotten its votes can never be mistaken for its predecessor.
type ReplicaID uint64

const (
	// DirectoryRange holds the cluster's own records. It covers no user key and never splits.
	DirectoryRange RangeID = 1
	// FirstRange covers every user key when a cluster is bootstrapped.
	FirstRange RangeID = 2
)

// ToolPrefix begins the keys in which Larch's own tools keep notes. To a range they are keys like any other.
const ToolPrefix = "~larch/"

// ImportPrefix begins the key of an import's record. A digest of the file follows, then a slash, and then
// the start that all of the file's keys share, so that a token which may write those may write the record.
const ImportPrefix = ToolPrefix + "import/"

// ImportsSettledKey holds an operator's word that no import from before a recovery will be run again.
// Its value is the generation of ticks that the recovery began. Every token may read it. Ranges of format 9 keep no note
// of a loss, so there larch recover stores that number here with a minus sign, until the operator's word replaces it.
const ImportsSettledKey = ToolPrefix + "imports-settled"

// StoreID names the contents of a node's data folder.
type StoreID struct {
	// Disk is drawn when the folder is first used. An emptied folder gets another.
	Disk uint64
	// Incarnation begins whenever the node starts without evidence that the folder is
	// current. A replica added in the present incarnation cannot have been forgotten.
	Incarnation Incarnation
}

// Incarnation is a stretch of a node's life in which its folder is known to have forgotten nothing.
// Later ones are greater. The upper half counts them, and the lower tells apart those
// that two copies of one folder began.
type Incarnation uint64

// Next returns an incarnation after e.
func (e Incarnation) Next(random uint64) Incarnation {
	return (e>>32+1)<<32 | Incarnation(uint32(random))
}

// Successor returns the first incarnation of an empty store that takes the place of one which is known to have reached e.
// That one may have begun a few more, of which only some nodes have heard, so this leaves room for them.
func (e Incarnation) Successor(random uint64) Incarnation {
	const maxUnheardOf = 64
	return (e + maxUnheardOf<<32).Next(random)
}

// Span is the keys from Start up to, but not including, End.
// An empty End means no upper bound.
type Span struct{ Start, End string }

// Contains reports whether key lies in s.
func (s Span) Contains(key string) bool { return key >= s.Start && (s.End == "" || key < s.End) }

// Overlaps reports whether s and o share a key.
func (s Span) Overlaps(o Span) bool { return s.Contains(o.Start) || o.Contains(s.Start) }

// Covers reports whether every key of o lies in s.
func (s Span) Covers(o Span) bool {
	return s.Start <= o.Start && (s.End == "" || o.End != "" && o.End <= s.End)
}

// String shows the span in interval notation.
func (s Span) String() string {
	if s.End == "" {
		return fmt.Sprintf("[%q, end)", s.Start)
	}
	return fmt.Sprintf("[%q, %q)", s.Start, s.End)
}
