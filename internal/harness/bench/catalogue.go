package bench

import (
	"fmt"
	"math/rand/v2"
	"unsafe"
)

const (
	stores  = 900
	maxKeys = 2_000_000_000 // so that a product of two slots fits 64 bits
)

// Catalogue is a set of stock keys, such as "k3f9a1/s417/p00012345", named by
// store and product. They are numbered from 0 in key order.
type Catalogue struct {
	Name string `json:"name"`
	Keys int64  `json:"keys"`
	// Stores is set only by LarchmontCatalogue, whose keys look different.
	Stores int64 `json:"stores,omitempty"`
}

// NewCatalogue returns a catalogue under a name that no earlier run has used.
func NewCatalogue(keys int64) Catalogue {
	return Catalogue{Name: fmt.Sprintf("k%06x", rand.N(1<<24)), Keys: keys}
}

// Key names key number i.
func (c Catalogue) Key(i int64) string { return string(c.appendKey(nil, i)) }

// Ranges is how many suit the catalogue: enough to keep a few nodes busy, and none near the size at which it would split.
func (c Catalogue) Ranges() int {
	const fewest, mostKeys = 48, 500_000
	if c.Stores == 0 {
		return fewest
	}
	return max(fewest, int(c.Keys/mostKeys))
}

// SplitKeys returns the keys that cut the catalogue into equal ranges.
func (c Catalogue) SplitKeys(ranges int) []string {
	n := min(int64(ranges), c.Keys)
	var keys []string
	for i := int64(1); i < n; i++ {
		keys = append(keys, c.Key(i*c.Keys/n))
	}
	return keys
}

func (c Catalogue) appendKey(b []byte, i int64) []byte {
	if c.Stores > 0 {
		return c.appendLarchmontKey(b, i)
	}
	products := (c.Keys + stores - 1) / stores
	b = appendDigits(append(append(b, c.Name...), "/s"...), i/products, 3)
	return appendDigits(append(b, "/p"...), i%products, 8)
}

func appendDigits(b []byte, n int64, width int) []byte {
	b = append(b, "0000000000000"[:width]...)
	for i := len(b) - 1; n > 0; i, n = i-1, n/10 {
		b[i] = byte('0' + n%10)
	}
	return b
}

// larchmontSeed is fixed, so that any run knows what its catalogue was loaded with.
const larchmontSeed = 1 << 40

// firstCount is what a key is loaded with. One product in twenty is sold out.
func firstCount(seed uint64, slot int64) int64 {
	h := mix(seed+uint64(slot)) >> 32
	if h%20 == 0 {
		return 0
	}
	return 20 + int64(h/20%200)
}

// partition is a lane's keys: numbers first, first+stride and so on. Every lane
// thus has keys in every range. A slot is a key's place in its partition.
type partition struct{ first, stride, slots int64 }

func newPartition(keys int64, lane, lanes int) partition {
	first, stride := int64(lane), int64(lanes)
	return partition{first: first, stride: stride, slots: (keys - first + stride - 1) / stride}
}

// stretch returns piece i of n, of adjacent slots. A load that is divided so fills each range
// in key order, which is cheapest, and its lanes do not crowd into the same ranges and make them hot.
func (p partition) stretch(i, n int) partition {
	from, to := p.slots*int64(i)/int64(n), p.slots*int64(i+1)/int64(n)
	return partition{first: p.key(from), stride: p.stride, slots: to - from}
}

func (p partition) key(slot int64) int64 { return p.first + slot*p.stride }

// arena makes many short strings with few allocations. It never reuses memory,
// so a target may keep them.
type arena struct{ free []byte }

// next returns an empty slice to append one string to.
func (a *arena) next() []byte {
	const chunkBytes, maxStringBytes = 16 << 10, 512
	if cap(a.free) < maxStringBytes {
		a.free = make([]byte, 0, chunkBytes)
	}
	return a.free
}

// keep turns what was appended to next into a string.
func (a *arena) keep(b []byte) string {
	if len(b) <= cap(a.free) { // a longer one has moved to memory of its own
		a.free = b[len(b):]
	}
	return unsafe.String(unsafe.SliceData(b), len(b))
}
