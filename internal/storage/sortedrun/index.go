package sortedrun

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"sort"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/larchkv/larch/internal/base/wire"
)

// Hash is what filters know a key by. It is part of the disk format.
func Hash(key []byte) uint64 { return xxh3.Hash(key) }

// Filter is a Bloom filter with all of a key's bits in one word, so that a test is one access to memory.
// It errs for about one key in two hundred. An empty one rules nothing out.
type Filter []byte

const filterBytesPerKey = 2

// newFilter returns one that suits so many keys, in the memory of an old one if it can.
func newFilter(old Filter, keys int64) Filter {
	size := int(keys*filterBytesPerKey+7) &^ 7
	f := slices.Grow(old[:0], size)[:size]
	clear(f)
	return f
}

// maxFolds is how often a filter is worth folding. It errs for one key in twenty after one fold, and for one in four
// after two.
const maxFolds = 2

// foldable enlarges a filter that has no keys yet, so that it can be folded maxFolds times.
func (f Filter) foldable() Filter {
	const multipleBytes = 8 << maxFolds
	return append(f, make([]byte, -len(f)&(multipleBytes-1))...)
}

// folded returns a filter of half the size that admits all the keys which f does. A key's word is chosen by the highest
// bits of its hash, so each two neighbours become one. If f has an odd number of words, the result is empty.
func (f Filter) folded() Filter {
	if len(f)%16 != 0 {
		return nil
	}
	half := make(Filter, len(f)/2)
	for at := 0; at < len(half); at += 8 {
		binary.LittleEndian.PutUint64(half[at:], binary.LittleEndian.Uint64(f[2*at:])|binary.LittleEndian.Uint64(f[2*at+8:]))
	}
	return half
}

// Probe is a key's Hash, and the bits that it has in any Filter.
type Probe struct{ hash, mask uint64 }

// NewProbe returns the Probe for a Hash.
func NewProbe(hash uint64) Probe {
	return Probe{hash, 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63) | 1<<(hash>>18&63) | 1<<(hash>>24&63) | 1<<(hash>>30&63)}
}

// filterWord is the part of a Filter that has all of some key's bits.
type filterWord [8]byte

func (w *filterWord) admits(p Probe) bool { return binary.LittleEndian.Uint64(w[:])&p.mask == p.mask }

func (f Filter) word(p Probe) *filterWord {
	i, _ := bits.Mul64(p.hash, uint64(len(f)/8))
	return (*filterWord)(f[8*i:])
}

func (f Filter) add(p Probe) {
	word := f.word(p)[:]
	binary.LittleEndian.PutUint64(word, binary.LittleEndian.Uint64(word)|p.mask)
}

// MayHold reports whether a key may have been added.
func (f Filter) MayHold(p Probe) bool { return len(f) == 0 || f.word(p).admits(p) }

// index finds a key's page. It is searched as it lies on disk, so opening a run decodes nothing.
//
// Each page has a separator: a short key, above all of the page before and above none of its own. Without the
// prefix that the whole run shares, most separators fit in a number, and a search compares only those.
type index struct {
	filter  Filter
	prefix  []byte
	entries []byte // for each page, the head of its separator, where the page ends, where the separator's tail does, and the page's checksum
	tails   []byte // what the heads have no room for
	// first and last are the run's keys, by which it is passed over unread. One that was made in memory has neither.
	first, last []byte
	// latest has, for each page, the second of the latest timestamp among its pairs. It is empty if the run was
	// made in memory, or if its Writer was told no timestamps. In a file with tags it goes on: see index.tags.
	latest []byte
}

const entryBytes, headBytes, latestBytes = 24, 7, 4

// headOf orders keys by their first bytes and then by their lengths. Equal heads are equal keys, unless both have tails.
func headOf(key []byte) (head uint64, tail []byte) {
	var b [8]byte
	n := copy(b[:headBytes], key)
	b[headBytes] = byte(min(len(key), headBytes+1))
	return binary.BigEndian.Uint64(b[:]), key[n:]
}

// pageEnd is what is known of a page once it is complete.
type pageEnd struct {
	offset   int64
	checksum uint32
}

func (x *index) addPage(separator []byte, end pageEnd) {
	head, tail := headOf(separator)
	x.tails = append(x.tails, tail...)
	x.entries = wire.Fixed(wire.Fixed(x.entries, head), uint64(end.offset))
	x.entries = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(x.entries, uint32(len(x.tails))), end.checksum)
}

func (x *index) append(b []byte) []byte {
	b = wire.Bytes(wire.Bytes(wire.Bytes(wire.Bytes(b, []byte(x.filter)), x.prefix), x.entries), x.tails)
	if len(x.last) == 0 {
		return b
	}
	return append(wire.Bytes(wire.Bytes(b, x.first), x.last), x.latest...)
}

func readIndex(data []byte) index {
	r := wire.Read(data)
	x := index{filter: r.Bytes(), prefix: r.Bytes(), entries: r.Bytes(), tails: r.Bytes()}
	if r.More() {
		x.first, x.last = r.Bytes(), r.Bytes()
		x.latest = r.Rest()
	}
	return x
}

func (x *index) pages() int { return len(x.entries) / entryBytes }

// starts returns where a page and its separator's tail begin. The page after the last will do.
func (x *index) starts(page int) (offset int64, tail int) {
	if page == 0 {
		return 0, 0
	}
	before := x.entries[(page-1)*entryBytes:]
	return int64(binary.LittleEndian.Uint64(before[8:])), int(binary.LittleEndian.Uint32(before[16:]))
}

func (x *index) offset(page int) int64 {
	offset, _ := x.starts(page)
	return offset
}

func (x *index) checksum(page int) uint32 {
	return binary.LittleEndian.Uint32(x.entries[page*entryBytes+20:])
}

// allBefore reports whether every pair of a page is known to have a timestamp before t.
func (x *index) allBefore(page int, t time.Duration) bool {
	return t > 0 && len(x.latest) > 0 && binary.LittleEndian.Uint32(x.latest[page*latestBytes:]) < secondOf(t)
}

// secondOf returns the second in which a timestamp lies. A later timestamp never has an earlier one.
func secondOf(t time.Duration) uint32 { return uint32(min(t/time.Second, math.MaxUint32)) }

// pagesWithin returns the pages that may have keys from lower up to upper, which is no bound if it is empty.
func (x *index) pagesWithin(lower, upper []byte) (from, to int) {
	from, _ = x.locate(lower)
	to, possible := x.locate(upper)
	if len(upper) == 0 {
		to = x.pages()
	} else if possible {
		to++
	}
	return from, to
}

// firstPageFrom returns the first page that begins at an offset or later, which may be the one after the last.
func (x *index) firstPageFrom(offset int64) int {
	return sort.Search(x.pages(), func(page int) bool { return x.offset(page) >= offset })
}

// spans reports whether a key lies within the run, as far as the index knows.
func (x *index) spans(key []byte) bool {
	withinEnds := bytes.Compare(key, x.first) >= 0 && (len(x.last) == 0 || bytes.Compare(key, x.last) <= 0)
	return withinEnds && x.pages() > 0 && bytes.HasPrefix(key, x.prefix)
}

func (x *index) tail(page int) []byte {
	_, from := x.starts(page)
	_, to := x.starts(page + 1)
	return x.tails[from:to]
}

// locate returns the only page that can hold a key. If it is plain that none does, it
// reports so, and returns the page with the keys that follow, which may be the one after the last.
func (x *index) locate(key []byte) (page int, possible bool) {
	rest, possible := bytes.CutPrefix(key, x.prefix)
	switch {
	case !possible && bytes.Compare(key, x.prefix) > 0, len(x.last) > 0 && bytes.Compare(key, x.last) > 0:
		return x.pages(), false
	case !possible || x.pages() == 0 || bytes.Compare(key, x.first) < 0:
		return 0, false
	}
	head, tail := headOf(rest)
	for end := x.pages(); end-page > 1; {
		middle := (page + end) / 2
		other := binary.LittleEndian.Uint64(x.entries[middle*entryBytes:])
		if other < head || other == head && bytes.Compare(x.tail(middle), tail) <= 0 {
			page = middle
		} else {
			end = middle
		}
	}
	return page, true
}
