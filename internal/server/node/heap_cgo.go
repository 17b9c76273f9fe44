//go:build cgo

package node

// outsideHeapPercent of the budget is Pebble's cache and memtables, which with cgo it takes from malloc.
const outsideHeapPercent = 25
