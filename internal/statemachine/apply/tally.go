package apply

import (
	"cmp"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/statemachine/carts"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// A Count reads all of a range's carts, for the gauges alone. Every replica keeps its tally as it applies entries, so
// it needs a Count only when it first leads, or when its range has had another descriptor since the last.
type Count struct {
	of      *keyspace.Descriptor
	excerpt statedb.Excerpt
	found   carts.Tally
}

// NeedsCount reports whether the tally may be wrong, and no Count that will mend it has begun.
func (m *Machine) NeedsCount() bool {
	n := &m.news
	if !m.trees.Has(statedb.Carts) {
		n.count, n.tally = &Count{of: m.meta.Range}, carts.Tally{}
	}
	return n.count == nil || n.count.of.Epoch != m.meta.Range.Epoch
}

// BeginCount returns a Count, which must be Run.
func (m *Machine) BeginCount() *Count {
	count := &Count{of: m.meta.Range, excerpt: m.trees.Excerpt(statedb.Carts, statedb.Carts.Bounds(m.meta.Range.Span))}
	m.news.count, m.news.tally = count, carts.Tally{}
	return count
}

// Run makes the count, on any goroutine. It calls yield every so often.
func (c *Count) Run(yield func()) error {
	const pairsPerYield = 1024
	var record carts.Record
	var malformed error
	pairs := 0
	err := c.excerpt.ScanWithDeleted(statedb.Carts.Bounds(c.of.Span), func(name, value []byte) bool {
		if pairs++; pairs%pairsPerYield == 0 {
			yield()
		}
		switch {
		case len(value) == 0:
		case statedb.IsCartName(name):
			_, encoded := statedb.SplitTimestamp(value)
			if malformed = record.Skim(wire.View(encoded)); record.Expiry() != 0 && !record.Adjustment {
				c.found.OpenCarts++
			}
		case statedb.IsShortName(name):
			if _, isShort := decodeListed(value); isShort {
				c.found.ShortKeys++
			}
		}
		return malformed == nil
	})
	c.excerpt.Close()
	c.excerpt = statedb.Excerpt{}
	return cmp.Or(err, malformed)
}

// EndCount adds what a Count has found to the tally, unless a later one has begun.
func (m *Machine) EndCount(c *Count) {
	if m.news.count == c {
		m.news.tally = m.news.tally.Plus(c.found)
	}
}
