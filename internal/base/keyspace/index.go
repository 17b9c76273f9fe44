package keyspace

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"unique"

	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/sys/prefetch"
)

// Index finds a key's place among some bounds, such as the starts of all ranges. It never changes, so any goroutine
// may use it. The zero Index has no bounds.
//
// Bounds share long prefixes, which a binary search would compare again at every step, each time in another cache
// line. An Index is instead a trie in one string. A node skips the prefix that its bounds share, and tells them apart
// by a word made of their next bytes. Bounds that have the same word go on to a child. The encoding of a node is:
//
//	4 bytes      the length of its prefix
//	4 bytes      n, the number of its words
//	             the prefix
//	n × 8 bytes  the words, ascending
//	n+1 × 8      for each word, and for the end: the number of all bounds before it, and where its child begins
//
// Equal Indexes in one process share their memory, and so their place in the processor's cache.
type Index struct {
	nodes  string
	shared unique.Handle[string] // keeps nodes on offer to later Indexes
}

const (
	// wordBytes is how much of a key a word holds. The word's last byte is the key's length, or continued.
	wordBytes = 7
	continued = wordBytes + 1
)

// wordOf returns a number that sorts as key does. Keys with the same word are equal, unless they are continued.
func wordOf(key string) uint64 {
	if len(key) > wordBytes {
		return binary.BigEndian.Uint64(wire.ViewBytes(key))&^0xff | continued
	}
	word := uint64(len(key))
	for i := range len(key) {
		word |= uint64(key[i]) << (56 - 8*i)
	}
	return word
}

// NewIndex returns the Index of bounds, which must ascend strictly.
func NewIndex(bounds []string) Index {
	if len(bounds) == 0 {
		return Index{}
	}
	for i := 1; i < len(bounds); i++ {
		if bounds[i-1] >= bounds[i] {
			panic(fmt.Sprintf("an index's bounds do not ascend: %q comes before %q", bounds[i-1], bounds[i]))
		}
	}
	shared := unique.Make(wire.View(appendNode(nil, bounds, 0, 0)))
	return Index{nodes: shared.Value(), shared: shared}
}

// appendNode encodes a node and its descendants. The bounds agree in their first depth bytes, and follow rank others.
func appendNode(b []byte, bounds []string, depth, rank int) []byte {
	first, last, shared := bounds[0], bounds[len(bounds)-1], depth
	for shared < len(first) && first[shared] == last[shared] {
		shared++
	}
	var starts []int // of the groups of bounds that have the same word
	for i, bound := range bounds {
		if i == 0 || wordOf(bound[shared:]) != wordOf(bounds[i-1][shared:]) {
			starts = append(starts, i)
		}
	}
	b = binary.LittleEndian.AppendUint32(b, uint32(shared-depth))
	b = append(binary.LittleEndian.AppendUint32(b, uint32(len(starts))), first[depth:shared]...)
	for _, start := range starts {
		b = wire.Fixed(b, wordOf(bounds[start][shared:]))
	}
	links, starts := len(b), append(starts, len(bounds))
	for _, start := range starts {
		b = wire.Fixed(b, uint64(rank+start))
	}
	for i, start := range starts[:len(starts)-1] {
		if len(bounds[start])-shared > wordBytes {
			binary.LittleEndian.PutUint32(b[links+8*i+4:], uint32(len(b)))
			b = appendNode(b, bounds[start:starts[i+1]], shared+wordBytes, rank+start)
		}
	}
	return b
}

// Prefetch precedes so many calls of Find. If those would touch much of the Index, it asks for all of it at once.
func (x *Index) Prefetch(finds int) {
	const bytesPerFind = 512 // a miss that overlaps costs a tenth of one that does not
	if len(x.nodes) <= finds*bytesPerFind {
		prefetch.Bytes(wire.ViewBytes(x.nodes))
	}
}

// Find returns the position of the last bound that is not above key, or -1 if there is none.
func (x *Index) Find(key string) int {
	nodes := wire.ViewBytes(x.nodes)
	for node := nodes; len(node) > 0; {
		prefixBytes, n := uint32At(node, 0), uint32At(node, 4)
		prefix, words := wire.View(node[8:8+prefixBytes]), node[8+prefixBytes:]
		links := words[8*n:]
		if len(key) < prefixBytes || key[:prefixBytes] != prefix {
			if key < prefix {
				return uint32At(links, 0) - 1
			}
			return uint32At(links, 8*n) - 1
		}
		word := wordOf(key[prefixBytes:])
		at := searchWords(words, n, word)
		switch found := binary.LittleEndian.Uint64(words[8*at:]); {
		case word < found:
			return uint32At(links, 8*at) - 1
		case word > found || byte(word) != continued:
			return uint32At(links, 8*at+8) - 1
		}
		node, key = nodes[uint32At(links, 8*at+4):], key[prefixBytes+wordBytes:]
	}
	return -1
}

func uint32At(b []byte, offset int) int { return int(binary.LittleEndian.Uint32(b[offset : offset+4])) }

// searchWords returns the position of the last of n words that is not above word, or zero if there is none.
// It has no branch that depends on the words, since the processor would guess half of those wrong.
func searchWords(words []byte, n int, word uint64) (at int) {
	for n > 1 {
		half := n / 2
		middle := 8 * (at + half)
		_, below := bits.Sub64(word, binary.LittleEndian.Uint64(words[middle:middle+8]), 0)
		at, n = at+half&(int(below)-1), n-half
	}
	return at
}
