// Package filter is Bloom filters of names that grow as they fill, within one budget for the whole node.
package filter

import (
	"math/bits"
	"slices"
	"sync/atomic"
)

// Budget is the memory that a node's filters may still take. The zero Budget has no limit.
//
// A filter that cannot have more is dropped, and its look-ups go to the store
// until it is replaced. So nothing is forgotten or refused for want of memory:
// a node that has too many ids or holds for it gets slower.
type Budget struct {
	limited atomic.Bool
	left    atomic.Int64
}

// Set says how much is left. Nothing is given back in between, so it should be called often.
func (b *Budget) Set(bytes int64) {
	b.left.Store(bytes)
	b.limited.Store(true)
}

func (b *Budget) take(bytes int64) bool {
	if b.limited.Load() && b.left.Load() < bytes {
		return false
	}
	b.left.Add(-bytes)
	return true
}

// Filter takes the hashes of names. It grows by adding parts, and forgets nothing until
// it is replaced whole. The zero Filter is empty.
type Filter struct {
	parts [][]uint64
	room  int // how many more names the last part can take
	added int
	first int // the capacity of the next part, if it is the first of this range's own

	bytes   int  // of its parts; those that it shares count half
	dropped bool // it knows nothing, and never will
}

const (
	// With six bits set in one word for each name, this gives about one false
	// alarm in 400 from a full part, for a single memory access.
	bitsPerName = 20
	minNames    = 64
	// A filter that had no forecast may outgrow many parts, whose false alarms add up.
	// So its parts of up to smallNames have twice the bits, and a thirteenth of the alarms.
	smallNames = 16 << 10
)

func probe(part []uint64, hash uint64) (word *uint64, mask uint64) {
	i, _ := bits.Mul64(hash, uint64(len(part)))
	mask = 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63) | 1<<(hash>>18&63) | 1<<(hash>>24&63) | 1<<(hash>>30&63)
	return &part[i], mask
}

// For returns an empty Filter that expects so many names.
func For(names int) Filter { return Filter{first: names} }

// Unknown returns a Filter that may hold any name.
func Unknown() Filter { return Filter{dropped: true} }

// Bytes is the memory that f takes.
func (f *Filter) Bytes() int { return f.bytes }

// Add enters a name.
func (f *Filter) Add(hash uint64, budget *Budget) {
	if f.room == 0 && !f.dropped {
		f.grow(budget)
	}
	if f.added++; f.dropped {
		return
	}
	word, mask := probe(f.parts[len(f.parts)-1], hash)
	*word |= mask
	f.room--
}

func (f *Filter) grow(budget *Budget) {
	f.room = max(minNames, f.first, 2*f.added)
	words := f.room * bitsPerName / 64
	if f.room != f.first && f.room <= smallNames {
		words *= 2
	}
	if !budget.take(int64(8 * words)) {
		f.Drop()
		return
	}
	f.parts, f.bytes = append(f.parts, make([]uint64, words)), f.bytes+8*words
}

// Drop frees the filter's memory. From then on it may hold any name.
func (f *Filter) Drop() { *f = Filter{dropped: true, added: f.added} }

// MayHold reports false only for a name that was never added.
func (f *Filter) MayHold(hash uint64) bool {
	for _, part := range f.parts {
		if word, mask := probe(part, hash); *word&mask == mask {
			return true
		}
	}
	return f.dropped
}

// Successor returns an empty filter for a time that will likely be as busy.
func (f *Filter) Successor() Filter { return Filter{first: f.added + f.added/4} }

// Share returns a filter for the other half of a split. From now on both only
// read the parts that they have in common, so the split copies nothing.
func (f *Filter) Share() Filter {
	f.parts = slices.Clip(f.parts)
	f.room, f.first, f.added, f.bytes = 0, f.added/2, 0, f.bytes/2
	return *f
}
