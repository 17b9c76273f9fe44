package statedb

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/larchkv/larch/internal/storage/page"
)

// memtable is the pairs that a tree has yet to save. It is a hash table in memory
// that the collector need not read, and is put in order only when it is saved or scanned.
type memtable struct {
	buffer []byte
	pairs  []pair
	slots  []uint32 // open addressing: a place in pairs plus one, or zero

	expectBytes, expectPairs int // about the most that recent saves had
}

type pair struct {
	key, value, end uint32 // offsets in the buffer
	hash            uint32
}

func (m *memtable) bytes() int { return len(m.buffer) + 24*len(m.pairs) }

func (m *memtable) key(p pair) []byte   { return m.buffer[p.key:p.value] }
func (m *memtable) value(p pair) []byte { return m.buffer[p.value:p.end] }

// slot returns the one that has a key, or else the empty one that would.
func (m *memtable) slot(key []byte, hash uint32) *uint32 {
	for i := hash; ; i++ {
		slot := &m.slots[int(i)&(len(m.slots)-1)]
		if *slot == 0 || m.pairs[*slot-1].hash == hash && bytes.Equal(m.key(m.pairs[*slot-1]), key) {
			return slot
		}
	}
}

// get returns a key's value, which is valid until the next change.
func (m *memtable) get(key []byte, hash uint64) (value []byte, found bool) {
	if len(m.pairs) == 0 {
		return nil, false
	}
	slot := *m.slot(key, uint32(hash))
	if slot == 0 {
		return nil, false
	}
	return m.value(m.pairs[slot-1]), true
}

// put copies a pair, and returns its place in pairs.
func (m *memtable) put(key, value []byte, hash uint64) uint32 {
	if 2*len(m.pairs) >= len(m.slots) {
		m.grow()
	}
	slot := m.slot(key, uint32(hash))
	if *slot == 0 {
		m.pairs = append(m.pairs, pair{})
		*slot = uint32(len(m.pairs))
	} else if old := m.value(m.pairs[*slot-1]); len(old) == len(value) {
		copy(old, value)
		return *slot - 1
	}
	start := uint32(len(m.buffer))
	m.buffer = append(append(m.buffer, key...), value...)
	m.pairs[*slot-1] = pair{start, start + uint32(len(key)), uint32(len(m.buffer)), uint32(hash)}
	return *slot - 1
}

// tail returns the buffer, for the caller to append a key and a value to, and then pass to extend.
func (m *memtable) tail() []byte {
	if m.buffer == nil {
		m.buffer, m.pairs = make([]byte, 0, m.expectBytes), make([]pair, 0, m.expectPairs)
	}
	return m.buffer
}

// extend adds a pair whose key is new, and will never be looked up. Its value begins at an offset in the buffer.
func (m *memtable) extend(buffer []byte, valueAt int) {
	m.pairs = append(m.pairs, pair{key: uint32(len(m.buffer)), value: uint32(valueAt), end: uint32(len(buffer))})
	m.buffer = buffer
}

// asLayer returns what the table of a tree has within b, as a layer if it has anything.
func (m *memtable) asLayer(t Tree, b Bounds) []layer {
	places := sparePlaces.Get().(*[]place)
	defer sparePlaces.Put(places)
	*places = m.sorted(b, *places)
	if len(*places) == 0 {
		return nil
	}
	o := newOutput(t, false, int64(len(*places)))
	for _, p := range *places {
		o.add(m.key(m.pairs[p.pair]), m.value(m.pairs[p.pair]))
	}
	made, _ := o.finish()
	return made
}

func (m *memtable) grow() {
	m.buffer = m.tail()
	size := 8
	for size <= 2*max(len(m.pairs), m.expectPairs) {
		size *= 2
	}
	m.slots = make([]uint32, size)
	for i, p := range m.pairs {
		*m.slot(m.key(p), p.hash) = uint32(i + 1)
	}
}

// place is a pair's position, with the first bytes in which its key can differ from others.
type place struct {
	head uint64
	pair uint32
}

var sparePlaces = sync.Pool{New: func() any { return new([]place) }}

// sorted returns the places of the pairs within b, in order, and uses scratch for them. A range's
// keys begin alike, and skipping that part lets most comparisons be of one number.
func (m *memtable) sorted(b Bounds, scratch []place) []place {
	places := scratch[:0]
	var common []byte
	for i, p := range m.pairs {
		key := m.key(p)
		if !b.contain(key) {
			continue
		}
		if len(places) == 0 {
			common = key
		}
		places, common = append(places, place{pair: uint32(i)}), common[:page.Shared(common, key)]
	}
	for i, p := range places {
		var head [8]byte
		copy(head[:], m.key(m.pairs[p.pair])[len(common):])
		places[i].head = binary.BigEndian.Uint64(head[:])
	}
	slices.SortFunc(places, func(x, y place) int {
		if x.head != y.head {
			return cmp.Compare(x.head, y.head)
		}
		return bytes.Compare(m.key(m.pairs[x.pair]), m.key(m.pairs[y.pair]))
	})
	return places
}

// reset empties the table. It keeps the memory of a busy one, within bounds.
func (m *memtable) reset() {
	const busyBytes, maxKeptBytes = 2 << 10, 256 << 10
	// One small save says little: the clock may have called for it just after a full one.
	m.expectBytes = max(min(len(m.buffer), maxKeptBytes)*9/8, m.expectBytes*3/4)
	m.expectPairs = max(len(m.pairs)*9/8, m.expectPairs*3/4)
	if m.expectBytes < busyBytes || cap(m.buffer) > min(4*m.expectBytes, maxKeptBytes) {
		m.buffer, m.pairs, m.slots = nil, nil, nil
	} else {
		m.buffer, m.pairs = m.buffer[:0], m.pairs[:0]
		clear(m.slots)
	}
}
