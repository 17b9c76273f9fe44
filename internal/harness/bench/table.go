package bench

import (
	"fmt"
	"iter"

	"github.com/larchkv/larch/internal/sys/prefetch"
)

const (
	// keyBits holds the number of any key of the whole shop.
	keyBits = 36
	// A segment's keys agree in at least the first leastDepth bits of their hashes, so a cell need not keep those.
	leastDepth = 6
	tagBits    = keyBits - leastDepth
	// rowBits is what that leaves of a cell.
	rowBits = 64 - tagBits

	// A segment is small enough to split in some 50 µs.
	segmentCells = 1 << 12
	fullSegment  = segmentCells * 3 / 4
)

// table maps the numbers of keys to rows, in eight bytes each and one cache miss. An absent key has the zero row.
//
// It uses extendible hashing: the first bits of a key's hash choose a segment, within which it is found by linear
// probing. A full segment splits in two. So however large the table is, growing it takes only moments at a time,
// and never frees memory. The hash can be inverted, which is why a cell holds no key.
type table struct {
	reserve   *reserve
	directory []*segment // by the first depth bits of a hash
	depth     int
	keys      int
}

type segment struct {
	// A cell is zero, or the last tagBits of a hash and then a row. No cell is zero between a key's home and its cell.
	cells [segmentCells]uint64
	depth int // its keys agree in so many first bits of their hashes
	keys  int
}

// The multipliers are odd, so each has an inverse.
const (
	keyMask                         = 1<<keyBits - 1
	firstMultiplier, firstInverse   = 0x9e3779b97, 0x54e4c9427
	secondMultiplier, secondInverse = 0xd6e8feb87, 0x3c09dea37
)

// fold is its own inverse.
func fold(n uint64) uint64 { return n&keyMask ^ n&keyMask>>(keyBits/2) }

func hashOf(key int64) uint64 { return fold(fold(uint64(key)*firstMultiplier) * secondMultiplier) }
func keyOf(hash uint64) int64 { return int64(fold(fold(hash)*secondInverse) * firstInverse & keyMask) }

func newTable(r *reserve) *table {
	t := &table{reserve: r, directory: make([]*segment, 1<<leastDepth), depth: leastDepth}
	for i := range t.directory {
		t.directory[i] = allot[segment](r)
		t.directory[i].depth = leastDepth
	}
	return t
}

func (t *table) segmentOf(hash uint64) *segment { return t.directory[hash>>(keyBits-t.depth)] }

// find returns the cell of the key with that hash or tag, or the free one that it would take.
func (s *segment) find(hash uint64) uint64 {
	i, tag := hash%segmentCells, hash%(1<<tagBits)
	for s.cells[i] != 0 && s.cells[i]>>rowBits != tag {
		i = (i + 1) % segmentCells
	}
	return i
}

// prefetch asks for the cells in which a key is likely to be.
func (t *table) prefetch(key int64) {
	hash := hashOf(key)
	s := t.segmentOf(hash)
	prefetch.Write((*[5]uint64)(s.cells[min(hash%segmentCells, segmentCells-5):]))
	prefetch.Write(&s.keys)
}

func (t *table) get(key int64) row {
	hash := hashOf(key)
	s := t.segmentOf(hash)
	return row(s.cells[s.find(hash)] % (1 << rowBits))
}

// set gives a key a row that is not zero.
func (t *table) set(key int64, r row) {
	if r == 0 || r>>rowBits != 0 || key>>keyBits != 0 {
		panic(fmt.Sprintf("key %d and row %#x do not fit in a cell", key, r))
	}
	hash := hashOf(key)
	s := t.segmentOf(hash)
	cell := &s.cells[s.find(hash)]
	if *cell == 0 {
		s.keys, t.keys = s.keys+1, t.keys+1
	}
	*cell = hash<<rowBits | uint64(r)
	for ; s.keys > fullSegment; s = t.segmentOf(hash) {
		t.split(s, hash)
	}
}

// split moves those of a segment's keys whose next bit is set to a new one. The segment has that hash.
func (t *table) split(s *segment, hash uint64) {
	if s.depth == t.depth {
		doubled := make([]*segment, 0, 2*len(t.directory))
		for _, s := range t.directory {
			doubled = append(doubled, s, s)
		}
		t.directory, t.depth = doubled, t.depth+1
	}
	cells, halves := s.cells, [2]*segment{s, allot[segment](t.reserve)}
	*s = segment{depth: s.depth + 1}
	halves[1].depth = s.depth
	for _, cell := range &cells {
		if tag := cell >> rowBits; cell != 0 {
			half := halves[tag>>(keyBits-s.depth)&1]
			half.cells[half.find(tag)] = cell
			half.keys++
		}
	}
	entries := uint64(1) << (t.depth - s.depth) // of the directory, for each half
	for i := range entries {
		t.directory[(hash>>(keyBits-s.depth)|1)*entries+i] = halves[1]
	}
}

// delete moves back each later key whose search would otherwise end at the gap.
func (t *table) delete(key int64) {
	hash := hashOf(key)
	s := t.segmentOf(hash)
	gap := s.find(hash)
	if s.cells[gap] == 0 {
		return
	}
	for i := (gap + 1) % segmentCells; s.cells[i] != 0; i = (i + 1) % segmentCells {
		if home := s.cells[i] >> rowBits; (i-home)%segmentCells >= (i-gap)%segmentCells {
			s.cells[gap], gap = s.cells[i], i
		}
	}
	s.cells[gap] = 0
	s.keys, t.keys = s.keys-1, t.keys-1
}

func (t *table) len() int { return t.keys }

// all yields every key in no order. The table must not change meanwhile.
func (t *table) all() iter.Seq2[int64, row] {
	return func(yield func(int64, row) bool) {
		for i := 0; i < len(t.directory); i += 1 << (t.depth - t.directory[i].depth) {
			firstBits := uint64(i) >> (t.depth - leastDepth) << tagBits
			for _, cell := range &t.directory[i].cells {
				if cell != 0 && !yield(keyOf(firstBits|cell>>rowBits), row(cell%(1<<rowBits))) {
					return
				}
			}
		}
	}
}
