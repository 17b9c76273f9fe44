package state

import (
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
)

const (
	filterBitsPerKey = 10
	// maxFilterKeys keeps the filters below level 0 to a few thousandths of the store.
	maxFilterKeys = 64 << 10
	// noFilter stands for one. A Bloom filter is never so short.
	noFilter = "\x00"
)

// smallFilters gives Bloom filters to tables of large values, and not to tables of counts.
//
// A table's filter is one block. For counts it takes a tenth of the table, which
// is megabytes, and once such filters outgrow the cache each look-up reads one.
type smallFilters struct{}

func (smallFilters) Name() string { return "larch.SmallBloomFilter" }

func (smallFilters) MayContain(kind pebble.FilterType, filter, key []byte) bool {
	return string(filter) == noFilter || bloom.FilterPolicy(filterBitsPerKey).MayContain(kind, filter, key)
}

func (smallFilters) NewWriter(kind pebble.FilterType) pebble.FilterWriter {
	return &smallFilterWriter{bloom: bloom.FilterPolicy(filterBitsPerKey).NewWriter(kind)}
}

// smallFilterWriter serves one table.
type smallFilterWriter struct {
	bloom pebble.FilterWriter
	keys  int
}

func (w *smallFilterWriter) AddKey(key []byte) {
	if w.keys++; w.keys <= maxFilterKeys {
		w.bloom.AddKey(key)
	}
}

func (w *smallFilterWriter) Finish(b []byte) []byte {
	if w.keys > maxFilterKeys {
		return append(b, noFilter...)
	}
	return w.bloom.Finish(b)
}
