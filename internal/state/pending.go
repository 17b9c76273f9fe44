package state

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"iter"
	"slices"
)

// Pending is pairs that have yet to be saved. Adding one only appends to a
// buffer that the collector need not read; the sorting, and the dropping of
// values that were replaced, wait until Save.
//
// Finding one is a linear search. That suits its users, which look here only
// when the alternative is to read the store.
type Pending struct {
	buffer []byte
	pairs  []pair
	tags   []uint32 // of each pair's key, by whatever hash the user likes

	expectBytes, expectPairs int // about the most that recent saves had
}

type pair struct {
	key, value, end uint32 // offsets in the buffer
	order           uint64 // while sorting: the first bytes in which keys can differ
}

// Bytes is about the memory that Save would free.
func (p *Pending) Bytes() int { return len(p.buffer) + 28*len(p.pairs) }

// Put copies a pair. An empty value deletes the key.
func (p *Pending) Put(tag uint32, key, value []byte) {
	if p.buffer == nil {
		p.buffer = make([]byte, 0, p.expectBytes)
		p.pairs, p.tags = make([]pair, 0, p.expectPairs), make([]uint32, 0, p.expectPairs)
	}
	if n := len(p.pairs) - 1; n >= 0 && p.tags[n] == tag && bytes.Equal(p.key(p.pairs[n]), key) {
		p.buffer, p.pairs, p.tags = p.buffer[:p.pairs[n].key], p.pairs[:n], p.tags[:n] // one hot key takes one place
	}
	start := uint32(len(p.buffer))
	p.buffer = append(append(p.buffer, key...), value...)
	p.pairs = append(p.pairs, pair{key: start, value: start + uint32(len(key)), end: uint32(len(p.buffer))})
	p.tags = append(p.tags, tag)
}

func (p *Pending) key(x pair) []byte { return p.buffer[x.key:x.value] }

// Find returns a key's latest value, which is valid until the next change.
func (p *Pending) Find(tag uint32, key []byte) (value []byte, ok bool) {
	for i := len(p.tags) - 1; i >= 0; i-- {
		if p.tags[i] == tag && bytes.Equal(p.key(p.pairs[i]), key) {
			return p.buffer[p.pairs[i].value:p.pairs[i].end], true
		}
	}
	return nil, false
}

// Within yields the pairs within b, oldest first, replaced ones too. Nothing may change meanwhile.
func (p *Pending) Within(b Bounds) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for _, x := range p.pairs {
			key := p.key(x)
			if bytes.Compare(key, b.Lower) >= 0 && bytes.Compare(key, b.Upper) < 0 && !yield(key, p.buffer[x.value:x.end]) {
				return
			}
		}
	}
}

// Save moves each key's latest value into a batch, in key order, but for the keys to skip.
func (p *Pending) Save(b *Batch, skip func(key []byte) bool) {
	p.sort()
	for key, value := range p.latest {
		switch {
		case skip != nil && skip(key):
		case len(value) == 0:
			b.Delete(key)
		default:
			b.Set(key, value)
		}
	}
	p.reset()
}

// latest yields each key's latest value, once the pairs have been sorted.
func (p *Pending) latest(yield func(key, value []byte) bool) {
	for i, x := range p.pairs {
		key := p.key(x)
		replaced := i+1 < len(p.pairs) && x.order == p.pairs[i+1].order && bytes.Equal(key, p.key(p.pairs[i+1]))
		if !replaced && !yield(key, p.buffer[x.value:x.end]) {
			return
		}
	}
}

func (p *Pending) reset() {
	// One small save says little: the clock may have called for it just after a full one.
	p.expectBytes = max(min(len(p.buffer), maxKeptBytes)*9/8, p.expectBytes*3/4)
	p.expectPairs = max(len(p.pairs)*9/8, p.expectPairs*3/4)
	if p.expectBytes < busyBytes || cap(p.buffer) > min(4*p.expectBytes, maxKeptBytes) {
		p.buffer, p.pairs, p.tags = nil, nil, nil
	} else {
		p.buffer, p.pairs, p.tags = p.buffer[:0], p.pairs[:0], p.tags[:0]
	}
}

// Save keeps the memory of a Pending that is busy, within these bounds.
const busyBytes, maxKeptBytes = 4 << 10, 256 << 10

// Idle reports whether p has neither pairs nor memory.
func (p *Pending) Idle() bool { return p.buffer == nil }

// Release frees the memory that the last Save kept, unless it is in use.
func (p *Pending) Release() {
	if len(p.pairs) == 0 {
		*p = Pending{}
	}
}

// sort orders the pairs by key, then by age. A range's keys begin alike, and
// skipping that part lets most comparisons be of one number.
func (p *Pending) sort() {
	if len(p.pairs) == 0 {
		return
	}
	common := p.key(p.pairs[0])
	for _, x := range p.pairs {
		for key := p.key(x); !bytes.HasPrefix(key, common); {
			common = common[:min(len(common)-1, len(key))]
		}
	}
	for i := range p.pairs {
		var first [8]byte
		copy(first[:], p.key(p.pairs[i])[len(common):])
		p.pairs[i].order = binary.BigEndian.Uint64(first[:])
	}
	slices.SortFunc(p.pairs, func(x, y pair) int {
		if x.order != y.order {
			return cmp.Compare(x.order, y.order)
		}
		return cmp.Or(bytes.Compare(p.key(x), p.key(y)), cmp.Compare(x.key, y.key))
	})
}
