package state

import "github.com/cockroachdb/pebble/v2"

// blockCache is Pebble's, kept no larger than the store has use for.
//
// Busy rows have a cache of their own, and the kernel keeps the rest. What is
// worth keeping here is indexes and filters, which grow with the store. Any more
// would fill with blocks that are read once. Those are most of what the collector
// must mark, along linked lists, and take the room that it needs to run rarely.
type blockCache struct {
	*pebble.Cache
	withheld int64
	release  func()
}

// fit is told what the memtables take, since Pebble charges them to the cache.
func (c *blockCache) fit(storeBytes, memtableBytes int64) {
	const leastBytes, share, stepBytes = 64 << 20, 48, 8 << 20
	withheld := max(0, c.MaxSize()-memtableBytes-leastBytes-storeBytes/share) / stepBytes * stepBytes
	if withheld != c.withheld {
		if c.release != nil {
			c.release()
		}
		c.withheld, c.release = withheld, c.Reserve(int(withheld))
	}
	c.makeRoom(c.MaxSize() - withheld - memtableBytes)
}

// makeRoom evicts blocks in bulk, before the cache has to evict them one by one.
//
// When most blocks are read once, Pebble's CLOCK-Pro keeps hardly any as candidates. Its hand
// then goes round all the others to find the next, with a lock held, and that was two fifths of a look-up.
func (c *blockCache) makeRoom(capacity int64) {
	const mostBytes = 48 << 20
	if room := min(capacity/4, mostBytes); c.Size() > capacity-room/2 && room > 0 {
		c.Reserve(int(room))()
	}
}
