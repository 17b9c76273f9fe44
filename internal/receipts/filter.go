package receipts

import (
	"math/bits"
	"slices"
)

// filter is a Bloom filter that grows by adding parts. It answers for one
// generation of one range, so it is dropped whole when that is forgotten.
type filter struct {
	parts [][]uint64
	room  int // how many more names the last part can take
	added int
	first int // the capacity of the next part, if it is the first of this range's own
}

const (
	// With six bits set in one word for each name, this gives about one false
	// alarm in 400 from a full part, for a single memory access.
	bitsPerName = 20
	minNames    = 64
)

func probe(part []uint64, hash uint64) (word *uint64, mask uint64) {
	i, _ := bits.Mul64(hash, uint64(len(part)))
	mask = 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63) | 1<<(hash>>18&63) | 1<<(hash>>24&63) | 1<<(hash>>30&63)
	return &part[i], mask
}

func (f *filter) add(hash uint64) {
	if f.room == 0 {
		f.room = max(minNames, f.first, 2*f.added)
		f.parts = append(f.parts, make([]uint64, f.room*bitsPerName/64))
	}
	word, mask := probe(f.parts[len(f.parts)-1], hash)
	*word |= mask
	f.room--
	f.added++
}

func (f *filter) mayHold(hash uint64) bool {
	for _, part := range f.parts {
		if word, mask := probe(part, hash); *word&mask == mask {
			return true
		}
	}
	return false
}

// successor returns an empty filter for the next generation, which will likely be as busy.
func (f *filter) successor() filter { return filter{first: f.added + f.added/4} }

// share returns a filter for the other half of a split. From now on both only
// read the parts that they have in common, so the split copies nothing.
func (f *filter) share() filter {
	f.parts = slices.Clip(f.parts)
	f.room, f.first, f.added = 0, f.added/2, 0
	return *f
}
