// Package rowcache keeps a node's small, busy rows where a read costs one or
// two cache misses and the garbage collector never looks.
//
// Only a key's range writes to its place in the cache, and it does so with
// every change, so a row that is found is that range's newest applied value.
// Rows are filed under an Owner. A range whose state is replaced takes a new
// one, which disowns all that it had cached at no cost.
package rowcache

import (
	"math/bits"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/larchkv/larch/internal/hugepages"
	"github.com/larchkv/larch/internal/rules"
	"github.com/larchkv/larch/internal/wire"
)

// Owner is a range's claim on its cached rows. A split's child shares its parent's.
type Owner uint32

const (
	ways      = 16
	slotBytes = 64
	roomBytes = slotBytes - 6
)

// slot is one processor cache line: a key and its encoded row.
type slot struct {
	owner          Owner
	keyLen, rowLen uint8
	room           [roomBytes]byte
}

// set indexes the slots in which a key may live, and replaces them by the clock algorithm.
type set struct {
	mu   sync.Mutex
	tags [ways]uint16 // from each key's hash; zero for a free slot
	used uint16       // a bit for each slot found since the hand last passed it
	hand uint8
	_    [21]byte // to a cache line
}

// Cache is a fixed amount of memory, touched only as it is needed.
type Cache struct {
	seed   uint64
	sets   []set
	slots  [][ways]slot
	owners atomic.Uint32
}

// New returns a cache of about that size. A random seed keeps clients from choosing keys that collide.
func New(bytes int64, seed uint64) *Cache {
	n := max(1, int(bytes/(slotBytes*(ways+1))))
	c := &Cache{seed: seed}
	c.sets, c.slots = hugepages.Slice[set](c, n), hugepages.Slice[[ways]slot](c, n)
	return c
}

// NewOwner returns an Owner with no rows.
func (c *Cache) NewOwner() Owner { return Owner(c.owners.Add(1)) }

func (c *Cache) locate(key string) (*set, *[ways]slot, uint16) {
	h := xxh3.HashStringSeed(key, c.seed)
	i, _ := bits.Mul64(h, uint64(len(c.sets)))
	return &c.sets[i], &c.slots[i], uint16(h) | 1
}

func (s *set) find(slots *[ways]slot, tag uint16, owner Owner, key string) int {
	for i, t := range &s.tags {
		if t == tag && slots[i].owner == owner && wire.View(slots[i].room[:slots[i].keyLen]) == key {
			return i
		}
	}
	return -1
}

// Get returns a key's row, which may be rules.Missing, if the cache knows it.
func (c *Cache) Get(owner Owner, key string) (row rules.Row, ok bool) {
	s, slots, tag := c.locate(key)
	s.mu.Lock()
	if i := s.find(slots, tag, owner, key); i >= 0 {
		s.used |= 1 << i
		row, _ = rules.DecodeRow(slots[i].room[len(key):][:slots[i].rowLen])
		ok = true
	}
	s.mu.Unlock()
	return row, ok
}

// Put records a key's row, or forgets the key if the two are too large to cache.
func (c *Cache) Put(owner Owner, key string, row rules.Row) {
	var buffer [roomBytes + 24]byte
	var encoded []byte
	if len(key)+len(row.Value) < roomBytes {
		encoded = row.Append(buffer[:0])
	}
	if encoded == nil || len(key)+len(encoded) > roomBytes {
		c.Forget(owner, key)
		return
	}
	s, slots, tag := c.locate(key)
	s.mu.Lock()
	defer s.mu.Unlock()
	i := s.find(slots, tag, owner, key)
	if i < 0 {
		i = s.victim()
	}
	s.tags[i] = tag
	sl := &slots[i]
	sl.owner, sl.keyLen, sl.rowLen = owner, uint8(len(key)), uint8(len(encoded))
	copy(sl.room[copy(sl.room[:], key):], encoded)
}

// Forget drops a key, if the cache has it.
func (c *Cache) Forget(owner Owner, key string) {
	s, slots, tag := c.locate(key)
	s.mu.Lock()
	defer s.mu.Unlock()
	if i := s.find(slots, tag, owner, key); i >= 0 {
		s.tags[i] = 0
		s.used &^= 1 << i
	}
}

// victim picks a slot to reuse. A new row starts unused, so keys that are
// touched once give way before keys that are touched again.
func (s *set) victim() int {
	for i, t := range &s.tags {
		if t == 0 {
			return i
		}
	}
	for {
		i := s.hand
		s.hand = (s.hand + 1) % ways
		if s.used&(1<<i) == 0 {
			return int(i)
		}
		s.used &^= 1 << i
	}
}
