//go:build !cgo

package node

// outsideHeapPercent is zero, since without cgo Pebble's cache and memtables are on the Go heap.
const outsideHeapPercent = 0
