package bench

import (
	"iter"
	"math/rand/v2"
)

// tableParts is large enough that growing one part of a lane's table takes less than a millisecond.
const tableParts = 1 << 10

// table is a hash table with linear probing, for keys that are not negative. At a hundred million keys,
// Go's map has hundreds of thousands of objects to mark, and a look-up misses the processor's cache several times.
type table[V any] struct {
	seed  uint64 // so that keys in another table's order do not pile up in this one
	parts [tableParts]tablePart[V]
}

type tablePart[V any] struct {
	cells []cell[V] // a power of two, never full
	used  int
}

type cell[V any] struct {
	key   int64 // plus one; zero if the cell is free
	value V
}

func newTable[V any]() *table[V] {
	t := &table[V]{seed: rand.Uint64()}
	for i := range t.parts {
		t.parts[i].cells = make([]cell[V], 2)
	}
	return t
}

// home returns a key's part, and where in it the search begins.
func (t *table[V]) home(key int64) (*tablePart[V], int) {
	hash := mix(uint64(key) ^ t.seed)
	p := &t.parts[hash%tableParts]
	return p, int(hash/tableParts) & (len(p.cells) - 1)
}

// find returns a key's cell, or the free one that it would take.
func (t *table[V]) find(key int64) (*tablePart[V], int) {
	p, i := t.home(key)
	for p.cells[i].key != 0 && p.cells[i].key != key+1 {
		i = (i + 1) & (len(p.cells) - 1)
	}
	return p, i
}

func (t *table[V]) get(key int64) (V, bool) {
	p, i := t.find(key)
	return p.cells[i].value, p.cells[i].key != 0
}

func (t *table[V]) set(key int64, value V) {
	p, i := t.find(key)
	if p.cells[i].key == 0 {
		p.used++
	}
	p.cells[i] = cell[V]{key + 1, value}
	if 4*p.used > 3*len(p.cells) {
		t.grow(p)
	}
}

func (t *table[V]) grow(p *tablePart[V]) {
	old := p.cells
	p.cells = make([]cell[V], 2*len(old))
	clear(p.cells) // a fresh page that is read before it is written faults twice
	for _, c := range old {
		if c.key != 0 {
			_, i := t.find(c.key - 1)
			p.cells[i] = c
		}
	}
}

// delete moves back each later key whose search would otherwise end at the gap.
func (t *table[V]) delete(key int64) {
	p, gap := t.find(key)
	if p.cells[gap].key == 0 {
		return
	}
	mask := len(p.cells) - 1
	for i := (gap + 1) & mask; p.cells[i].key != 0; i = (i + 1) & mask {
		_, home := t.home(p.cells[i].key - 1)
		if (i-home)&mask >= (i-gap)&mask {
			p.cells[gap], gap = p.cells[i], i
		}
	}
	p.cells[gap] = cell[V]{}
	p.used--
}

func (t *table[V]) len() (n int) {
	for i := range t.parts {
		n += t.parts[i].used
	}
	return n
}

// all yields every key in no order. The table must not change meanwhile.
func (t *table[V]) all() iter.Seq2[int64, V] {
	return func(yield func(int64, V) bool) {
		for i := range t.parts {
			for _, c := range t.parts[i].cells {
				if c.key != 0 && !yield(c.key-1, c.value) {
					return
				}
			}
		}
	}
}
