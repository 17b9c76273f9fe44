package fence

import (
	"slices"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/wire"
)

// maxHistory bounds a History. Of anything earlier it says nothing.
const maxHistory = 64

// A Position is how far a folder has come: an incarnation, and the number of times that its log had been synced.
type Position struct {
	Incarnation keyspace.Incarnation
	Syncs       uint64
}

// A History is where each of a folder's latest incarnations ended, oldest first.
type History []Position

// With returns h with one more incarnation.
func (h History) With(end Position) History {
	return slices.Concat(h[max(0, len(h)+1-maxHistory):], History{end})
}

// Lacks reports whether the node has been somewhere that this folder has not. Then another copy of it went there.
func (h History) Lacks(seen Position) bool {
	for _, end := range h {
		if end.Incarnation == seen.Incarnation {
			return end.Syncs < seen.Syncs
		}
	}
	return len(h) > 0 && seen.Incarnation > h[0].Incarnation
}

// Omits reports whether the node has had an incarnation that this folder has not.
func (h History) Omits(known keyspace.Incarnation) bool { return h.Lacks(Position{Incarnation: known}) }

// Present returns the last incarnation, or zero if there is none.
func (h History) Present() keyspace.Incarnation {
	if len(h) == 0 {
		return 0
	}
	return h[len(h)-1].Incarnation
}

// Append encodes h.
func (h History) Append(b []byte) []byte {
	b = wire.Len(b, len(h))
	for _, end := range h {
		b = wire.Uint(wire.Uint(b, end.Incarnation), end.Syncs)
	}
	return b
}

// ReadHistory decodes a History.
func ReadHistory(r *wire.Reader) (h History) {
	for n := r.Len(); n > 0 && r.Err() == nil; n-- {
		h = append(h, Position{keyspace.Incarnation(r.Uint()), r.Uint()})
	}
	return h
}
