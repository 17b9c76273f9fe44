package state

import (
	"errors"
	"iter"
	"slices"

	"github.com/larchkv/larch/internal/run"
)

// FoundIDs is what some names had among a range's saved IDs at one moment, or that they had nothing.
//
// It stays of use while the tree changes. If the tree still has a run that it had then, all that has been
// saved since lies above that run. So does all that lay above it then, since only a merge that takes in the oldest run drops
// anything. A name that is in none of the runs above it therefore has what was found, unless that has been forgotten.
type FoundIDs struct {
	runs  []*run.Run // the tree's, at that moment
	table memtable
}

// FindIDs looks names up for the range's owner, who may later Rely on that. Any goroutine may call it.
// It stops when it has taken about so many bytes, or at an error, which is left for the owner to meet.
func (r *Range) FindIDs(names iter.Seq[[]byte], bytes int) *FoundIDs {
	const usualPairBytes = 64
	layers := r.trees[IDs].current()
	f := &FoundIDs{runsOf(layers), memtable{expectBytes: bytes, expectPairs: bytes / usualPairBytes}}
	for name := range names {
		hash := run.Hash(name)
		err := getFrom(layers, name, hash, true, nil, func(value []byte) error {
			f.table.put(name, value, hash)
			return nil
		})
		if err != nil || len(f.table.buffer) > 2*bytes {
			break
		}
	}
	return f
}

// Rely spares Get the look-ups that f has made, until the next call. It may be nil.
func (r *Range) Rely(f *FoundIDs) { r.found = f }

// get is tree.get, if f can help with that name.
func (f *FoundIDs) get(layers []layer, name []byte, hash uint64, use func(value []byte) error) (helped bool, err error) {
	value, found := f.table.get(name, hash)
	newer := slices.IndexFunc(layers, func(l layer) bool { return slices.Contains(f.runs, l.Run) })
	if !found || newer < 0 {
		return false, nil
	}
	err = getFrom(layers[:newer], name, hash, true, value, use)
	return !errors.Is(err, run.ErrDeleted), err
}
