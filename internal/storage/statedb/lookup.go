package statedb

import (
	"errors"
	"slices"
	"time"

	"github.com/larchkv/larch/internal/storage/sortedrun"
)

// Get passes a key's value, which is empty if it has none, to use, which must not keep it.
func (r *Range) Get(t Tree, key []byte, use func(value []byte) error) error {
	return r.get(t, key, 0, use)
}

func (r *Range) get(t Tree, key []byte, since time.Duration, use func(value []byte) error) error {
	hash := sortedrun.Hash(key)
	if value, found := r.trees[t].memtable.get(key, hash); found {
		return use(value)
	}
	return r.trees[t].get(key, hash, since, true, use)
}

// SavedRow is Get of a row as it was last saved, for any goroutine. It may show
// anything of a key that is no longer the range's, or of a range that has been closed.
func (r *Range) SavedRow(key []byte, wait bool, use func(value []byte) error) error {
	return r.trees[Rows].get(key, sortedrun.Hash(key), 0, wait, use)
}

// noteOrder sets the layers' below and first, as far as their extents are known.
func noteOrder(layers []layer) {
	var next *sortedrun.Extent
	for i := range slices.Backward(layers) {
		l := &layers[i]
		extent := l.Extent()
		l.below = 0
		if extent != nil {
			l.first = extent.First
			if next != nil && next.Last < extent.First {
				l.below = layers[i+1].below + 1
			}
		}
		next = extent
	}
}

// nextFor returns the newest of some layers that could have a key, and the older layers that could too.
func nextFor(layers []layer, key []byte) (*sortedrun.Run, []layer) {
	low, high := 0, layers[0].below
	for low < high {
		if middle := (low + high) / 2; layers[middle].first <= string(key) {
			high = middle
		} else {
			low = middle + 1
		}
	}
	return layers[low].Run, layers[layers[0].below+1:]
}

// get passes a key's saved value, which may be empty, to use. One with a timestamp before since may be given as empty.
func (t *tree) get(key []byte, hash uint64, since time.Duration, wait bool, use func(value []byte) error) error {
	for {
		layers := t.layers.Load()
		err := getFrom(layers, key, hash, since, wait, use)
		// A look-up holds no references, so a compaction can overtake it.
		if err == nil || !errors.Is(err, sortedrun.ErrDeleted) || t.layers.Load() == layers {
			return err
		}
	}
}

// getFrom finds all the filters before it tests any. Each is three cache misses
// away, and only in loops as short as these do the misses of several runs overlap.
func getFrom(layers *[]layer, key []byte, hash uint64, since time.Duration, wait bool, use func([]byte) error) error {
	if layers == nil {
		return use(nil)
	}
	const together = 12
	var runs [together]*sortedrun.Run
	var filters [together]sortedrun.Filter
	probe := sortedrun.NewProbe(hash)
	for rest := *layers; len(rest) > 0; {
		n := 0
		for ; n < together && len(rest) > 0; n++ {
			runs[n], rest = nextFor(rest, key)
			filters[n] = runs[n].Filter()
		}
		for i, run := range runs[:n] {
			// An early value in any run but the oldest must be found, since it may hide a late one.
			oldest := i == n-1 && len(rest) == 0
			if !filters[i].MayHold(probe) || since > 0 && oldest && !run.MayHoldSince(key, since) {
				continue
			}
			if found, err := run.Get(key, hash, wait, use); found || err != nil {
				return err
			}
		}
	}
	return use(nil)
}
