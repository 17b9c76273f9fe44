package bench

import (
	"slices"
	"time"

	"github.com/larchkv/larch/internal/sys/prefetch"
)

// lookAhead is how many uses ahead an item is prefetched.
const lookAhead = 8

// fifo is a queue that allocates only when it is longer than ever before.
type fifo[T any] struct {
	items []T
	taken int // from the front of items
}

func (q *fifo[T]) len() int    { return len(q.items) - q.taken }
func (q *fifo[T]) front() T    { return q.items[q.taken] }
func (q *fifo[T]) push(item T) { q.items = append(q.items, item) }

func (q *fifo[T]) pop() T {
	item := q.front()
	if q.taken++; 2*q.taken >= len(q.items) {
		q.items, q.taken = slices.Delete(q.items, 0, q.taken), 0
	}
	return item
}

const slabChunk = 1024

// slab keeps items at fixed addresses, and names them by index.
type slab[T any] struct {
	reserve *reserve // nil if the items hold pointers
	chunks  []*[slabChunk]T
	made    uint32
	spare   []uint32
}

func (s *slab[T]) len() int           { return int(s.made) - len(s.spare) }
func (s *slab[T]) at(index uint32) *T { return &s.chunks[index/slabChunk][index%slabChunk] }
func (s *slab[T]) free(index uint32)  { s.spare = append(s.spare, index) }

// take returns an item as its last user left it.
func (s *slab[T]) take() (uint32, *T) {
	index := s.made
	if n := len(s.spare); n > 0 {
		index, s.spare = s.spare[n-1], s.spare[:n-1]
		prefetch.Write(s.at(s.spare[:n][max(0, n-lookAhead)]))
	} else {
		s.made++
		if index%slabChunk == 0 {
			s.chunks = append(s.chunks, allot[[slabChunk]T](s.reserve))
		}
	}
	return index, s.at(index)
}

// calendar keeps items until their time, in slots of one grain. An item comes due up to a grain early, never late.
// A long run has millions of slots, so each is a list in a slab, and not a slice that the collector would have to find.
type calendar[T any] struct {
	grain   time.Duration
	slots   map[int64]chain
	entries slab[entry[T]]
	next    int64 // no earlier slot has anything
}

type chain struct{ first, last uint32 }

type entry[T any] struct {
	item T
	next uint32 // unless it is the last of its chain
}

// newCalendar returns an empty calendar. If its items hold pointers, r must be nil.
func newCalendar[T any](grain, now time.Duration, r *reserve) calendar[T] {
	return calendar[T]{
		grain: grain, slots: map[int64]chain{}, entries: slab[entry[T]]{reserve: r}, next: int64(now / grain),
	}
}

func (c *calendar[T]) add(at time.Duration, item T) {
	slot := int64(at / c.grain)
	index, e := c.entries.take()
	e.item = item
	list, begun := c.slots[slot]
	if begun {
		c.entries.at(list.last).next = index
	} else {
		list.first = index
	}
	c.slots[slot], c.next = chain{list.first, index}, min(c.next, slot)
}

// drain hands over the items that are due. due may add others, for later slots.
func (c *calendar[T]) drain(now time.Duration, due func(T)) {
	for last := int64(now / c.grain); c.next <= last; c.next++ {
		list, more := c.slots[c.next]
		delete(c.slots, c.next)
		for index := list.first; more; {
			e := *c.entries.at(index)
			*c.entries.at(index) = entry[T]{} // so that it keeps nothing alive
			c.entries.free(index)
			index, more = e.next, index != list.last
			due(e.item)
		}
	}
}
