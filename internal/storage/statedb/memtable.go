package statedb

import (
	"bytes"
	"cmp"
	"iter"
	"math"
	"slices"

	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/storage/sortedrun"
	"github.com/larchkv/larch/internal/sys/prefetch"
)

// memtable is the pairs that a tree has yet to save. It is a hash table in memory
// that the collector need not read, and is put in order only when it is saved or scanned.
type memtable struct {
	buffer []byte
	pairs  []pair
	slots  []slot // by open addressing

	// lowest and highest are the places of the extreme keys among the first spanned pairs. Only scans keep them up.
	spanned, lowest, highest int
	// stemHashes has one for each of the first pairs. Only scans of a single stem keep them up.
	stemHashes []uint16

	expectBytes, expectPairs int // about the most that recent saves had
	// shareBytes is the buffer that the table may have, however little is in it. A larger one must be well used, since
	// only what is in use counts towards a save.
	shareBytes int
}

// pair is three offsets in the buffer.
type pair struct{ key, value, end uint32 }

// endOffset returns that of a pair which ends a buffer of so many bytes. An offset that wrapped would have the table
// answer with another pair's bytes, and save those. No table comes near that, since each entry's effects are bounded,
// and the applier saves between entries.
func endOffset(bufferBytes int) uint32 {
	if uint64(bufferBytes) > math.MaxUint32 {
		panic("one entry has put over 4 GiB in a memtable")
	}
	return uint32(bufferBytes)
}

// slot has a part of its key's hash, so that the look-up of a new key reads one cache line.
type slot struct {
	hash uint32
	pair uint32 // a place in pairs plus one, or zero if the slot is empty
}

// pairOverheadBytes is about what a pair takes outside the buffer.
const pairOverheadBytes = 24

func (m *memtable) bytes() int { return len(m.buffer) + pairOverheadBytes*len(m.pairs) }

func (m *memtable) key(p pair) []byte   { return m.buffer[p.key:p.value] }
func (m *memtable) value(p pair) []byte { return m.buffer[p.value:p.end] }

// slot returns the one that has a key, or else the empty one that would.
func (m *memtable) slot(key []byte, hash uint32) *slot {
	for i := hash; ; i++ {
		s := &m.slots[int(i)&(len(m.slots)-1)]
		if s.pair == 0 || s.hash == hash && bytes.Equal(m.key(m.pairs[s.pair-1]), key) {
			return s
		}
	}
}

// prefetch has the processor fetch what a get or a put of the key with that hash will touch first.
func (m *memtable) prefetch(hash uint64) {
	m.prefetchSlot(hash)
	m.prefetchTail()
}

func (m *memtable) prefetchSlot(hash uint64) {
	if len(m.slots) > 0 {
		prefetch.Write(&m.slots[int(uint32(hash))&(len(m.slots)-1)])
	}
}

// prefetchTail has the processor fetch the memory to which the next pair will be appended.
func (m *memtable) prefetchTail() {
	if spare := m.buffer[len(m.buffer):cap(m.buffer)]; len(spare) >= tailBytes {
		prefetch.Write((*[tailBytes]byte)(spare))
	}
	if spare := m.pairs[len(m.pairs):cap(m.pairs)]; len(spare) > 0 {
		prefetch.Write(&spare[0])
	}
}

// tailBytes is about the size of a pair.
const tailBytes = 128

// all yields the pairs, each key once.
func (m *memtable) all() iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for _, p := range m.pairs {
			if !yield(m.key(p), m.value(p)) {
				return
			}
		}
	}
}

// hashes returns those of the keys, in no order, and in the memory of some old ones if it can.
func (m *memtable) hashes(old []sortedrun.ShortHash) []sortedrun.ShortHash {
	hashes, count := slices.Grow(old[:0], len(m.pairs)+1)[:len(m.pairs)+1], 0
	for _, s := range m.slots {
		hashes[count] = s.hash
		count += int(min(s.pair, 1)) // no branch to mispredict
	}
	return hashes[:count]
}

// get returns a key's value, which is valid until the next change.
func (m *memtable) get(key []byte, hash uint64) (value []byte, found bool) {
	if len(m.pairs) == 0 {
		return nil, false
	}
	s := m.slot(key, uint32(hash))
	if s.pair == 0 {
		return nil, false
	}
	return m.value(m.pairs[s.pair-1]), true
}

// put copies a pair, and returns its place in pairs.
func (m *memtable) put(key, value []byte, hash uint64) uint32 {
	if m.makeRoom(); 2*len(m.pairs) >= len(m.slots) {
		m.grow()
	}
	s := m.slot(key, uint32(hash))
	if s.pair == 0 {
		m.pairs = append(m.pairs, pair{})
		*s = slot{uint32(hash), uint32(len(m.pairs))}
	} else if old := m.value(m.pairs[s.pair-1]); len(old) == len(value) {
		copy(old, value)
		return s.pair - 1
	}
	start := uint32(len(m.buffer))
	m.buffer = append(append(m.buffer, key...), value...)
	m.pairs[s.pair-1] = pair{start, start + uint32(len(key)), endOffset(len(m.buffer))}
	return s.pair - 1
}

// tail returns the buffer, for the caller to append a key and a value to, and then pass to extend.
func (m *memtable) tail() []byte {
	m.makeRoom()
	return m.buffer
}

// A table from busyBytes up to maxKeptBytes is worth keeping when it is empty.
const busyBytes, maxKeptBytes = 2 << 10, 1 << 20

// spareMemtables are empty, and no tree has them. A follower that audits one save in dozens needs tables only then.
var spareMemtables = make(chan memtable, 8)

func (m *memtable) makeRoom() {
	if cap(m.buffer)-len(m.buffer) < 2*tailBytes {
		m.takeMemory()
	}
}

// takeMemory gives the table its first buffer, or moves a busy one into a spare that is larger, if there is any.
func (m *memtable) takeMemory() {
	if m.buffer == nil {
		m.expectPairs = min(m.expectPairs, m.shareBytes/pairOverheadBytes)
		m.buffer, m.pairs = make([]byte, 0, min(m.expectBytes, m.shareBytes)), make([]pair, 0, m.expectPairs)
	}
	if len(m.buffer) < busyBytes {
		return
	}
	var spare memtable
	select {
	case spare = <-spareMemtables:
	default:
	}
	if cap(spare.buffer) <= cap(m.buffer) {
		return
	}
	const leastUsedShare = 8
	if cap(spare.buffer) > max(m.shareBytes, leastUsedShare*len(m.buffer)) {
		spare.giveUpMemory()
		return
	}
	m.buffer, m.pairs = append(spare.buffer, m.buffer...), append(spare.pairs, m.pairs...)
	if len(spare.slots) > len(m.slots) {
		clear(spare.slots)
		m.rehash(spare.slots)
	}
}

// isInUse reports whether the table has pairs, or may have kept a busy one's memory. The answer decides what the node
// does next, so it must not depend on which spares the process happened to have: a simulated seed would not replay.
func (m *memtable) isInUse() bool { return len(m.pairs) > 0 || m.expectBytes >= busyBytes }

// giveUpMemory is for a table whose pairs are no longer needed.
func (m *memtable) giveUpMemory() {
	if busyBytes < cap(m.buffer) && cap(m.buffer) <= maxKeptBytes {
		select {
		case spareMemtables <- memtable{buffer: m.buffer[:0], pairs: m.pairs[:0], slots: m.slots}:
		default:
		}
	}
	m.buffer, m.pairs, m.slots, m.stemHashes = nil, nil, nil, nil
}

// extend adds a pair whose key is new, and will never be looked up. Its value begins at an offset in the buffer.
func (m *memtable) extend(buffer []byte, valueAt int) {
	m.pairs = append(m.pairs, pair{key: uint32(len(m.buffer)), value: uint32(valueAt), end: endOffset(len(buffer))})
	m.buffer = buffer
}

// asLayer returns what the table of a tree has within b, as a layer if it has anything.
func (m *memtable) asLayer(t Tree, b Bounds) []layer {
	if len(m.pairs) == 0 {
		return nil
	}
	s := spareSorters.Get().(*sorter)
	defer spareSorters.Put(s)
	places := s.sort(m, b)
	if len(places) == 0 {
		return nil
	}
	o := newOutput(t, false, int64(len(places)))
	for _, p := range places {
		o.add(m.key(m.pairs[p.pair]), m.value(m.pairs[p.pair]))
	}
	made, _ := o.finish()
	return made
}

// mayHave reports whether any key could lie within b. An import scans ahead of each block of rows that it puts, and
// this spares it a walk through all the blocks before.
func (m *memtable) mayHave(b Bounds) bool {
	keyAt := func(place int) string { return wire.View(m.key(m.pairs[place])) }
	for ; m.spanned < len(m.pairs); m.spanned++ {
		if key := keyAt(m.spanned); key > keyAt(m.highest) {
			m.highest = m.spanned
		} else if key < keyAt(m.lowest) {
			m.lowest = m.spanned
		}
	}
	if len(m.pairs) == 0 || keyAt(m.highest) < string(b.Lower) {
		return false
	}
	return len(b.Upper) == 0 || keyAt(m.lowest) < string(b.Upper)
}

func (m *memtable) grow() {
	size := 8
	for size <= 2*max(len(m.pairs), m.expectPairs) {
		size *= 2
	}
	m.rehash(make([]slot, size))
}

// rehash moves the table to other slots, which must be empty.
func (m *memtable) rehash(slots []slot) {
	old := m.slots
	m.slots = slots
	for _, s := range old {
		if s.pair != 0 {
			*m.slot(m.key(m.pairs[s.pair-1]), s.hash) = s
		}
	}
}

// SetKeptMemtableBytes bounds the buffers that the emptied memtables of each range keep for its next save.
func (s *Store) SetKeptMemtableBytes(bytes int64) { s.keptMemtableBytes.Store(max(bytes, 1)) }

func (s *Store) mayKeepBytes() int { return int(cmp.Or(s.keptMemtableBytes.Load(), math.MaxInt32)) }

// reset empties the table. A busy one keeps its memory, if its buffer has no more than so many bytes.
// It returns the size of the buffer that it has kept.
func (m *memtable) reset(mayKeepBytes int) (keptBytes int) {
	m.spanned, m.lowest, m.highest, m.shareBytes = 0, 0, 0, min(mayKeepBytes, maxKeptBytes)
	// One small save says little: the clock may have called for it just after a full one.
	m.expectBytes = max(min(len(m.buffer), maxKeptBytes)*9/8, m.expectBytes*3/4)
	m.expectPairs = max(len(m.pairs)*9/8, m.expectPairs*3/4)
	if m.expectBytes < busyBytes || cap(m.buffer) > min(4*m.expectBytes, m.shareBytes) {
		m.giveUpMemory()
	} else {
		m.buffer, m.pairs, m.stemHashes = m.buffer[:0], m.pairs[:0], m.stemHashes[:0]
		clear(m.slots)
	}
	return cap(m.buffer)
}
