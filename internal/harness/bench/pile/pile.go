// Package pile lets thousands of goroutines hand things to one, without a lock at which they could queue.
package pile

import (
	"iter"
	"sync/atomic"

	"golang.org/x/sys/cpu"

	"github.com/larchkv/larch/internal/sys/prefetch"
)

// stride is how many links TakeAll waits for at once. Each was last written by another core.
const stride = 6

// Link is an item's place in a Pile. It is a field of the item, so that piling allocates nothing.
type Link[T any] struct {
	item  *T
	below *Link[T]
	far   *Link[T] // was pushed a stride earlier; it is only prefetched
}

// Pile is a stack that is only ever emptied whole. Any goroutine may use it. The zero Pile is empty.
type Pile[T any] struct {
	_      cpu.CacheLinePad
	top    atomic.Pointer[Link[T]]
	pushes atomic.Uint64
	recent [stride]atomic.Pointer[Link[T]]
	_      cpu.CacheLinePad
}

// Push adds an item by its link, which must not be in use.
func (p *Pile[T]) Push(item *T, link *Link[T]) {
	link.item, link.far = item, p.recent[p.pushes.Add(1)%stride].Swap(link)
	for {
		link.below = p.top.Load()
		if p.top.CompareAndSwap(link.below, link) {
			return
		}
	}
}

// TakeAll empties the pile, and yields its items, the latest first. An item's link is free once it has been yielded.
func (p *Pile[T]) TakeAll() iter.Seq[*T] {
	return func(yield func(*T) bool) {
		for i := range p.recent {
			prefetch.Read(p.recent[i].Load())
		}
		for link := p.top.Swap(nil); link != nil; {
			prefetch.Read(link.far)
			item := link.item
			if link = link.below; !yield(item) {
				return
			}
		}
	}
}
