package state

import (
	"bytes"
	"slices"
	"sync"
)

// Source is where a range looks up what it has saved.
type Source interface {
	// Get passes a key's value, if it has one, to use, which must not keep it.
	Get(key []byte, use func(value []byte) error) error
}

// maxPrefetchedBytes is the largest value that a Prefetch keeps. Having read
// a larger one still leaves it in the page cache.
const maxPrefetchedBytes = 1 << 10

// Prefetch is pairs that are read before they are needed, many at a time.
// It is true until one of its keys is next saved.
type Prefetch struct {
	buffer []byte
	pairs  []prefetched
}

type prefetched struct {
	key, value []byte
	known      bool
	small      [23]byte // room for most values
}

var sparePrefetches = sync.Pool{New: func() any { return new(Prefetch) }}

// NewPrefetch returns one that wants nothing.
func NewPrefetch() *Prefetch { return sparePrefetches.Get().(*Prefetch) }

// Discard ends the use of p.
func (p *Prefetch) Discard() {
	clear(p.pairs)
	p.buffer, p.pairs = p.buffer[:0], p.pairs[:0]
	sparePrefetches.Put(p)
}

// Want adds a copy of a key.
func (p *Prefetch) Want(key []byte) {
	p.buffer = append(p.buffer, key...)
	p.pairs = append(p.pairs, prefetched{key: p.buffer[len(p.buffer)-len(key):]})
}

// Seal ends the wanting, and returns the number of different keys.
func (p *Prefetch) Seal() int {
	slices.SortFunc(p.pairs, func(a, b prefetched) int { return bytes.Compare(a.key, b.key) })
	p.pairs = slices.CompactFunc(p.pairs, func(a, b prefetched) bool { return bytes.Equal(a.key, b.key) })
	return len(p.pairs)
}

// Fetch reads the keys from one place in their order up to another.
// Several goroutines may each fetch a part of their own.
func (p *Prefetch) Fetch(source Source, from, to int) error {
	for i := from; i < to; i++ {
		pair := &p.pairs[i]
		pair.known = true
		err := source.Get(pair.key, func(value []byte) error {
			if pair.known = len(value) <= maxPrefetchedBytes; pair.known {
				pair.value = append(pair.small[:0], value...)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// Find returns a key's value, which is nil if it has none, and whether that is known.
func (p *Prefetch) Find(key []byte) (value []byte, known bool) {
	i, ok := slices.BinarySearchFunc(p.pairs, key, func(pair prefetched, key []byte) int { return bytes.Compare(pair.key, key) })
	if !ok {
		return nil, false
	}
	return p.pairs[i].value, p.pairs[i].known
}
