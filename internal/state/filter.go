package state

import (
	"math"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
)

const (
	filterBitsPerKey = 10
	// A table of up to smallKeys has a filter wherever it lies, since that is next to nothing of its size.
	smallKeys = 64 << 10
	// noFilter stands for one. A Bloom filter is never so short.
	noFilter = "\x00"
)

// filters gives Bloom filters to tables of large values, and to tables of counts while there is room for those.
//
// A table's filter is one block. For counts it takes a tenth of the table, which
// is megabytes, and once such filters outgrow the cache each look-up reads one.
type filters struct {
	roomy func() bool
}

func never() bool { return false }

func (filters) Name() string { return "larch.SmallBloomFilter" }

func (filters) MayContain(kind pebble.FilterType, filter, key []byte) bool {
	return string(filter) == noFilter || bloom.FilterPolicy(filterBitsPerKey).MayContain(kind, filter, key)
}

func (f filters) NewWriter(kind pebble.FilterType) pebble.FilterWriter {
	w := &filterWriter{bloom: bloom.FilterPolicy(filterBitsPerKey).NewWriter(kind), maxKeys: smallKeys}
	if f.roomy() {
		w.maxKeys = math.MaxInt
	}
	return w
}

// filterWriter serves one table.
type filterWriter struct {
	bloom         pebble.FilterWriter
	keys, maxKeys int
}

func (w *filterWriter) AddKey(key []byte) {
	if w.keys++; w.keys <= w.maxKeys {
		w.bloom.AddKey(key)
	}
}

func (w *filterWriter) Finish(b []byte) []byte {
	if w.keys > w.maxKeys {
		return append(b, noFilter...)
	}
	return w.bloom.Finish(b)
}
