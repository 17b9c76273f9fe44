package statedb

import (
	"bytes"
	"slices"
	"sort"
	"sync"

	"github.com/larchkv/larch/internal/storage/page"
)

// place is a pair's position in its memtable, with its head: the first eight bytes in which its key can differ from
// the others that are being sorted. A range's keys begin alike, so their heads nearly always decide their order.
type place struct {
	head uint64
	pair uint32
}

// sorter puts a memtable's pairs in order. It is only memory, which spareSorters keep between sorts.
type sorter struct {
	places, spare []place
	stretches     []stretch
}

// stretch is the places from one to another, both included.
type stretch struct{ first, last int }

var spareSorters = sync.Pool{New: func() any { return new(sorter) }}

// leastRadixPairs is the number of pairs from which a radix sort is quicker than comparing their keys.
const leastRadixPairs = 48

// sort returns the places of the pairs within b, in order. They are valid until the next sort.
func (s *sorter) sort(m *memtable, b Bounds) []place {
	s.places = s.places[:0]
	unbounded := len(b.Lower)+len(b.Upper) == 0
	stem, ofOneStem := b.stemHash()
	if ofOneStem {
		m.hashStems()
	}
	for i, p := range m.pairs {
		if ofOneStem && m.stemHashes[i] != stem {
			continue
		}
		if unbounded || b.contain(m.key(p)) {
			s.places = append(s.places, place{pair: uint32(i)})
		}
	}
	if len(s.places) < leastRadixPairs || !s.sortStretches(m) {
		s.sortPart(m, s.places)
	}
	return s.places
}

// sortStretches sorts the places, if they are a few descending stretches of keys that seldom cross, and reports whether
// it has. That is how loads leave a table. With any other traffic it gives up after a few comparisons.
func (s *sorter) sortStretches(m *memtable) bool {
	keyAt := func(i int) []byte { return m.key(m.pairs[s.places[i].pair]) }
	areTooMany := func(stretches, pairs int) bool {
		const spareStretches, leastMeanPairs = 4, 64
		return stretches > spareStretches+pairs/leastMeanPairs
	}
	s.stretches, s.spare = s.stretches[:0], s.spare[:0]
	for first, last := 0, 0; first < len(s.places); first = last + 1 {
		if areTooMany(len(s.stretches), first) {
			return false
		}
		for last = first; last+1 < len(s.places) && bytes.Compare(keyAt(last+1), keyAt(last)) < 0; {
			last++
		}
		s.stretches = append(s.stretches, stretch{first, last})
	}
	byLowestKey := func(x, y stretch) int { return bytes.Compare(keyAt(x.last), keyAt(y.last)) }
	slices.SortFunc(s.stretches, byLowestKey)
	for rest, turns := s.stretches, 0; len(rest) > 0; turns++ {
		if areTooMany(turns, len(s.spare)) {
			return false
		}
		// The lowest stretch gives all its keys that are below every other stretch.
		lowest, from := &rest[0], rest[0].first
		if len(rest) > 1 {
			isBelow := func(i int) bool { return bytes.Compare(keyAt(lowest.first+i), keyAt(rest[1].last)) < 0 }
			from += sort.Search(lowest.last-lowest.first, isBelow)
		}
		for ; lowest.last >= from; lowest.last-- {
			s.spare = append(s.spare, s.places[lowest.last])
		}
		if lowest.last < lowest.first {
			rest = rest[1:]
			continue
		}
		for i := 1; i < len(rest) && byLowestKey(rest[i-1], rest[i]) > 0; i++ {
			rest[i-1], rest[i] = rest[i], rest[i-1]
		}
	}
	s.places, s.spare = s.spare, s.places
	return true
}

// sortPart sorts some places by their heads, and then each stretch of equal heads, such as a hot key's ids, likewise.
func (s *sorter) sortPart(m *memtable, places []place) {
	var varying uint64
	if len(places) >= leastRadixPairs {
		varying = setHeads(m, places)
	}
	if varying == 0 { // they are few, or differ only in how many zeros they end with
		slices.SortFunc(places, func(x, y place) int { return bytes.Compare(m.key(m.pairs[x.pair]), m.key(m.pairs[y.pair])) })
		return
	}
	s.sortByHeads(places, varying)
	for from, to := 0, 1; from < len(places); from, to = to, to+1 {
		for to < len(places) && places[to].head == places[from].head {
			to++
		}
		if to-from > 1 {
			s.sortPart(m, places[from:to])
		}
	}
}

// setHeads does so, and returns the bits in which they differ.
func setHeads(m *memtable, places []place) (varying uint64) {
	common := m.key(m.pairs[places[0].pair])
	for _, p := range places {
		common = common[:page.Shared(common, m.key(m.pairs[p.pair]))]
	}
	for i, p := range places {
		places[i].head = page.Head(m.key(m.pairs[p.pair])[len(common):])
		varying |= places[i].head ^ places[0].head
	}
	return varying
}

// sortByHeads is a radix sort from the lowest byte up, which passes over the bytes that do not vary.
func (s *sorter) sortByHeads(places []place, varying uint64) {
	s.spare = slices.Grow(s.spare[:0], len(places))
	from, to := places, s.spare[:len(places)]
	for shift := 0; shift < 64; shift += 8 {
		if byte(varying>>shift) == 0 {
			continue
		}
		var starts [256]uint32
		for i := range from {
			starts[byte(from[i].head>>(shift&63))]++
		}
		var start uint32
		for digit, count := range &starts {
			starts[digit], start = start, start+count
		}
		for _, p := range from {
			digit := byte(p.head >> (shift & 63))
			to[starts[digit]] = p
			starts[digit]++
		}
		from, to = to, from
	}
	copy(places, from)
}
