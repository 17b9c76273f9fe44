package state

import "github.com/cockroachdb/pebble/v2"

// blockCache is Pebble's, kept no larger than the store has use for.
//
// Busy rows have a cache of their own, and the kernel keeps the rest. What is
// worth keeping here is indexes and filters, which grow with the store. Any more
// would fill with blocks that are read once, each of which the collector must
// mark, and in the room that it needs to run rarely.
type blockCache struct {
	*pebble.Cache
	withheld int64
	release  func()
}

func (c *blockCache) fit(storeBytes int64) {
	const leastBytes, share, stepBytes = 384 << 20, 16, 32 << 20 // the least includes the memtables
	withheld := max(0, c.MaxSize()-leastBytes-storeBytes/share) / stepBytes * stepBytes
	if withheld == c.withheld {
		return
	}
	if c.release != nil {
		c.release()
	}
	c.withheld, c.release = withheld, c.Reserve(int(withheld))
}
