package sortedrun

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
	"sort"

	"github.com/larchkv/larch/internal/storage/page"
)

// locator is a static B-tree over the separators of an index, made in memory for the runs in which keys are looked up.
// It finds a page of a large file in four reads of memory, where a binary search of the index takes twelve.
//
// It takes for granted that a key lies within the run, and gives any page for one that does not.
type locator struct {
	nodes  []node // level by level, from the root
	height int    // zero if the run has just one page
}

const (
	fanOutBits = 4
	fanOut     = 1 << fanOutBits
)

// node stands for some consecutive pages, which its children divide among themselves. The children of a leaf are pages.
type node struct {
	skip       uint32 // how many bytes all the keys of those pages share
	firstChild uint32 // among the nodes, or the pages
	// heads has the eight bytes that follow those in the separator of each child but the first.
	// They are the highest number for a child that does not exist.
	heads [fanOut - 1]uint64
}

// locatorBytesPerPage is about the memory of a locator and of a table in the buffer pool.
const locatorBytesPerPage = 13

func newLocator(x *index) *locator {
	pages := x.pages()
	l := &locator{height: (bits.Len(uint(max(pages, 1)-1)) + fanOutBits - 1) / fanOutBits}
	l.nodes = make([]node, 0, pages/(fanOut-1)+l.height)
	var lowBuffer, highBuffer [128]byte
	for height := l.height; height > 0; height-- {
		childPages := 1 << ((height - 1) * fanOutBits)
		nodePages := childPages * fanOut
		nextLevel := len(l.nodes) + (pages+nodePages-1)/nodePages
		if height == 1 {
			nextLevel = 0
		}
		for from := 0; from < pages; from += nodePages {
			skip := page.Shared(x.bound(lowBuffer[:0], from), x.bound(highBuffer[:0], from+nodePages))
			n := node{skip: uint32(skip), firstChild: uint32(nextLevel + from/childPages)}
			for i := range n.heads {
				n.heads[i] = math.MaxUint64
				if first := from + (i+1)*childPages; first < pages {
					n.heads[i] = wordAt(x.bound(lowBuffer[:0], first), skip)
				}
			}
			l.nodes = append(l.nodes, n)
		}
	}
	return l
}

// bound appends a page's whole separator. At either end of the run, it appends the key there or else the prefix.
// So all the keys between two bounds begin with what those have in common.
func (x *index) bound(b []byte, page int) []byte {
	switch isEnd := page == 0 || page >= x.pages(); {
	case isEnd && len(x.last) == 0:
		return append(b, x.prefix...)
	case page == 0:
		return append(b, x.first...)
	case isEnd:
		return append(b, x.last...)
	}
	head := binary.LittleEndian.Uint64(x.entries[page*entryBytes:])
	b = binary.BigEndian.AppendUint64(append(b, x.prefix...), head)
	return append(b[:len(b)-8+min(int(byte(head)), headBytes)], x.tail(page)...)
}

// wordAt returns eight bytes of a key, padded with zeros, as a number that sorts as they do.
func wordAt(key []byte, at int) uint64 {
	if len(key) >= 8 {
		from := min(at, len(key)-8)
		return binary.BigEndian.Uint64(key[from:]) << (8 * uint(at-from))
	}
	var padded [8]byte
	copy(padded[:], key[min(at, len(key)):])
	return binary.BigEndian.Uint64(padded[:])
}

// child returns the place, among a node's children, of the last whose head is below a key's.
// If tied is set, the next has the same head as the key, and breakTie must decide.
func (n *node) child(key []byte) (place int, tied bool) {
	head, at := wordAt(key, int(n.skip)), uint64(0)
	for step := uint64(fanOut / 2); step > 0; step /= 2 {
		_, isBelow := bits.Sub64(n.heads[at+step-1], head, 0) // no branch to mispredict
		at += step & -isBelow
	}
	return int(at), at < fanOut-1 && n.heads[at] == head
}

// breakTie finishes what child began, by whole separators. The node is at a height, and its pages begin at from.
func (n *node) breakTie(x *index, key []byte, place, height, from int) int {
	var buffer [128]byte
	return place + sort.Search(fanOut-1-place, func(i int) bool {
		first := from + (place+i+1)<<((height-1)*fanOutBits)
		return n.heads[place+i] != n.heads[place] || first >= x.pages() || bytes.Compare(x.bound(buffer[:0], first), key) > 0
	})
}
