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
	const leastBytes, share, stepBytes = 64 << 20, 32, 8 << 20
	withheld := max(0, c.MaxSize()-memtableBytes-leastBytes-storeBytes/share) / stepBytes * stepBytes
	if withheld == c.withheld {
		return
	}
	if c.release != nil {
		c.release()
	}
	c.withheld, c.release = withheld, c.Reserve(int(withheld))
}
