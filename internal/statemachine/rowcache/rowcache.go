// Package rowcache keeps a node's small, busy rows where a read costs one or
// two cache misses and the garbage collector never looks.
//
// A key's range writes to its place in the cache with every change, and others only
// fill in what is missing, so a row that is found is that range's newest applied value.
// Rows are stored under an Owner. A range whose state is replaced takes a new
// one, which disowns all that it had cached at no cost.
package rowcache

import (
	"math/bits"
	"slices"
	"sync/atomic"
	"unsafe"

	"github.com/zeebo/xxh3"

	"github.com/larchkv/larch/internal/statemachine/rules"
	"github.com/larchkv/larch/internal/sys/hugepages"
)

// Owner identifies the range to which cached rows belong. A split's child shares its parent's.
type Owner uint32

// maxBytes bounds a key and its encoded row together.
const maxBytes = 250

// Cache is a fixed amount of memory, touched only as it is needed.
type Cache struct {
	seed    uint64
	buckets []bucket
	owners  atomic.Uint32
}

// New returns a cache of about that size. A random seed keeps clients from choosing keys that collide.
func New(bytes int64, seed uint64) *Cache {
	c := &Cache{seed: seed}
	c.buckets = hugepages.Slice[bucket](c, max(1, int(bytes)/int(unsafe.Sizeof(bucket{}))))
	return c
}

// NewOwner returns an Owner with no rows.
func (c *Cache) NewOwner() Owner { return Owner(c.owners.Add(1)) }

func (c *Cache) locate(key string) (b *bucket, tag byte) {
	h := xxh3.HashStringSeed(key, c.seed)
	i, _ := bits.Mul64(h, uint64(len(c.buckets)))
	return &c.buckets[i], byte(h)
}

// Get returns a key's row, which may be rules.Missing, if the cache knows it.
func (c *Cache) Get(owner Owner, key string) (row rules.Row, ok bool) {
	b, tag := c.locate(key)
	b.mu.Lock()
	if i := b.find(tag, owner, key); i >= 0 {
		b.places[i] |= used
		row, _ = rules.DecodeRow(b.item(i).row())
		ok = true
	}
	b.mu.Unlock()
	return row, ok
}

// encode appends a row to a buffer that is not nil, or returns nil if the row and its key are too large to cache.
func encode(b []byte, key string, row rules.Row) []byte {
	if len(key)+len(row.Value) >= maxBytes {
		return nil
	}
	b = row.Append(b)
	if len(key)+len(b) > maxBytes {
		return nil
	}
	return b
}

// Put records a key's row, or forgets the key if the two are too large to cache.
func (c *Cache) Put(owner Owner, key string, row rules.Row) {
	var buffer [maxBytes + 40]byte
	encoded := encode(buffer[:0], key, row)
	if encoded == nil {
		c.Forget(owner, key)
		return
	}
	b, tag := c.locate(key)
	b.mu.Lock()
	defer b.mu.Unlock()
	i, bytes := b.find(tag, owner, key), itemBytes(key, encoded)
	if i < 0 {
		i = b.add(tag, bytes)
	} else if len(b.item(i)) < bytes {
		b.remove(i)
		i = b.add(tag, bytes)
		b.places[i] |= used
	}
	b.item(i).fill(owner, key, encoded)
}

// Fill records a row that somebody other than its range has read, if current says that
// it still is the newest, and returns what that said. No Put or Forget of the key comes in between.
func (c *Cache) Fill(owner Owner, key string, row rules.Row, current func() bool) bool {
	var buffer [maxBytes + 40]byte
	encoded := encode(buffer[:0], key, row)
	b, tag := c.locate(key)
	b.mu.Lock()
	defer b.mu.Unlock()
	if !current() {
		return false
	}
	if encoded != nil && b.find(tag, owner, key) < 0 {
		b.item(b.add(tag, itemBytes(key, encoded))).fill(owner, key, encoded)
	}
	return true
}

// Forget drops a key, if the cache has it.
func (c *Cache) Forget(owner Owner, key string) {
	b, tag := c.locate(key)
	b.forget(tag, owner, key)
}

// ForgetAll is Forget of many keys, at under half the cost. With their buckets
// known beforehand, the processor waits for several of them at once.
func (c *Cache) ForgetAll(owner Owner, keys []string) {
	const batch = 32
	var buckets [batch]*bucket
	var tags [batch]byte
	for some := range slices.Chunk(keys, batch) {
		for i, key := range some {
			buckets[i], tags[i] = c.locate(key)
		}
		for i, key := range some {
			buckets[i].forget(tags[i], owner, key)
		}
	}
}
