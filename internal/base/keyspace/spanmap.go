package keyspace

import (
	"iter"

	"github.com/tidwall/btree"
)

// Map attaches values to spans that do not overlap. The zero Map is empty.
// Readers may share it; a writer needs it to itself.
type Map[V any] struct {
	byStart btree.Map[string, mapped[V]]
}

type mapped[V any] struct {
	end   string
	value V
}

// Find returns the value whose span holds key.
func (m *Map[V]) Find(key string) (value V, ok bool) {
	m.byStart.Descend(key, func(_ string, e mapped[V]) bool {
		if e.end == "" || key < e.end {
			value, ok = e.value, true
		}
		return false
	})
	return value, ok
}

// Overlapping yields, in key order, every entry that shares a key with s.
func (m *Map[V]) Overlapping(s Span) iter.Seq2[Span, V] {
	return func(yield func(Span, V) bool) {
		first := s.Start
		m.byStart.Descend(s.Start, func(start string, e mapped[V]) bool {
			if (Span{start, e.end}).Contains(s.Start) {
				first = start
			}
			return false
		})
		m.byStart.Ascend(first, func(start string, e mapped[V]) bool {
			span := Span{start, e.end}
			return span.Overlaps(s) && yield(span, e.value)
		})
	}
}

// Put attaches v to s. Entries that overlap s keep only what lies outside it.
func (m *Map[V]) Put(s Span, v V) {
	m.Clear(s)
	m.byStart.Set(s.Start, mapped[V]{s.End, v})
}

// Clear detaches every key of s.
func (m *Map[V]) Clear(s Span) {
	var starts []string
	for span := range m.Overlapping(s) {
		starts = append(starts, span.Start)
	}
	for _, start := range starts {
		e, _ := m.byStart.Delete(start)
		if start < s.Start {
			m.byStart.Set(start, mapped[V]{s.Start, e.value})
		}
		if s.End != "" && (e.end == "" || e.end > s.End) {
			m.byStart.Set(s.End, e)
		}
	}
}

// EndingAt returns the value whose span ends at key.
func (m *Map[V]) EndingAt(key string) (value V, ok bool) {
	m.byStart.Descend(key, func(start string, e mapped[V]) bool {
		if start < key && e.end == key {
			value, ok = e.value, true
		}
		return start == key
	})
	return value, ok
}
