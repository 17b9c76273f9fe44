package rowcache

import (
	"encoding/binary"
	"sync"

	"github.com/larchkv/larch/internal/base/wire"
)

const (
	maxItems  = 26
	unitBytes = 8 // items begin at multiples of this
	dataBytes = 960

	// used marks the place of an item that has been found since the hand last passed it.
	used = 0x80
)

// bucket holds the rows whose keys hash to it, end to end, and replaces them by
// the clock algorithm. All but its data is one processor cache line, and the
// whole lies in one page.
type bucket struct {
	mu          sync.Mutex
	count, hand uint8
	tags        [maxItems]byte     // from each key's hash
	places      [maxItems + 2]byte // where each item begins, in units, and where the last ends
	data        [dataBytes]byte
}

func (b *bucket) offset(i int) int { return int(b.places[i]&^used) * unitBytes }
func (b *bucket) item(i int) item  { return b.data[b.offset(i):b.offset(i+1)] }

func (b *bucket) find(tag byte, owner Owner, key string) int {
	for i, t := range b.tags[:b.count] {
		if t == tag && b.item(i).is(owner, key) {
			return i
		}
	}
	return -1
}

func (b *bucket) forget(tag byte, owner Owner, key string) {
	b.mu.Lock()
	if i := b.find(tag, owner, key); i >= 0 {
		b.remove(i)
	}
	b.mu.Unlock()
}

// add makes room for an item. It starts unused, so keys that are touched once
// are evicted before keys that are touched again.
func (b *bucket) add(tag byte, bytes int) int {
	for b.count == maxItems || b.offset(int(b.count))+bytes > dataBytes {
		i := int(b.hand % b.count)
		b.hand = uint8(i)
		if b.places[i]&used == 0 {
			b.remove(i)
		} else {
			b.places[i] &^= used
			b.hand++
		}
	}
	i := int(b.count)
	b.tags[i], b.places[i+1] = tag, b.places[i]+byte(bytes/unitBytes)
	b.count++
	return i
}

func (b *bucket) remove(i int) {
	n, units := int(b.count), byte(len(b.item(i))/unitBytes)
	copy(b.data[b.offset(i):], b.data[b.offset(i+1):b.offset(n)])
	copy(b.tags[i:], b.tags[i+1:n])
	for ; i < n; i++ {
		b.places[i] = b.places[i+1] - units
	}
	b.count--
}

// item is an Owner, the lengths of a key and of its encoded row, those two, and padding.
type item []byte

const itemHeaderBytes = 6

func itemBytes(key string, row []byte) int {
	return (itemHeaderBytes + len(key) + len(row) + unitBytes - 1) &^ (unitBytes - 1)
}

func (it item) is(owner Owner, key string) bool {
	return Owner(binary.LittleEndian.Uint32(it)) == owner && wire.View(it[itemHeaderBytes:][:it[4]]) == key
}

func (it item) row() []byte { return it[itemHeaderBytes:][it[4]:][:it[5]] }

func (it item) fill(owner Owner, key string, row []byte) {
	binary.LittleEndian.PutUint32(it, uint32(owner))
	it[4], it[5] = byte(len(key)), byte(len(row))
	copy(it[itemHeaderBytes:], key)
	copy(it.row(), row)
}
