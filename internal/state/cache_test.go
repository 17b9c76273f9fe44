package state

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
)

func TestTheBlockCacheGrowsWithTheStoreUpToItsShare(t *testing.T) {
	c := blockCache{Cache: pebble.NewCache(1 << 30)}
	defer c.Unref()
	for _, step := range []struct{ storeBytes, cacheBytes int64 }{{0, 192 << 20}, {3 << 30, 256 << 20}, {50 << 30, 1 << 30}, {0, 192 << 20}} {
		if c.fit(step.storeBytes, 128<<20); c.MaxSize()-c.withheld != step.cacheBytes {
			t.Errorf("a store of %d MiB gets %d MiB", step.storeBytes>>20, (c.MaxSize()-c.withheld)>>20)
		}
	}
}
