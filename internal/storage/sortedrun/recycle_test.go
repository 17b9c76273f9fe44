package sortedrun

import (
	"fmt"
	"testing"

	"github.com/larchkv/larch/internal/base/buffers"
)

// evictable returns a run whose index its folder is quick to evict, and a function that has that happen and then
// overwrites whatever memory has been recycled. The function reports whether the index was among that.
func evictable(t *testing.T) (_ *Run, evict func() bool) {
	buffers.SetLimit(1 << 20)
	recycler, pairs := NewRecycler(1<<20), map[string]string{}
	f := newFolder(t, Limits{Files: 10, Bytes: 16 << 10, Recycler: recycler})
	for i := range 2001 {
		pairs[fmt.Sprintf("key%04d", i)] = "value"
	}
	r := write(t, f, pairs)
	index := r.reader.Load().encoded
	return r, func() (recycled bool) {
		for range 20 {
			must(t, f.Sweep())
			recycler.Recycle()
		}
		for range 1000 {
			buffer := buffers.Get(len(index))[:len(index)]
			clear(buffer)
			recycled = recycled || &buffer[0] == &index[0]
		}
		return recycled
	}
}

func TestAnEvictedIndexIsRecycledAndNoStackKeepsIt(t *testing.T) {
	r, evict := evictable(t)
	var cache StackCache
	stack := r.folder.NewStack(&cache, r, []*Run{r}, Recency{})
	must(t, NewMerge([]*Run{r}, nil, nil).Close())
	if !evict() {
		t.Error("the index has been left to the garbage collector")
	}
	if cache.stack.Store(stack); cache.Of(r) != nil { // as a NewStack would, if it had been held up until now
		t.Error("a Stack with a recycled index is still used")
	}
	if value, _, err := get(r, "key1000", true); value != "value" {
		t.Errorf("afterwards a key is %q, %v", value, err)
	}
}

func TestAMergeKeepsItsIndexFromBeingRecycled(t *testing.T) {
	r, evict := evictable(t)
	m, pairs := NewMerge([]*Run{r}, nil, nil), int64(0)
	if evict() {
		t.Fatal("the index has been recycled")
	}
	for m.Next() {
		pairs++
	}
	if err := m.Close(); err != nil || pairs != r.Pairs {
		t.Errorf("the merge has read %d pairs of %d: %v", pairs, r.Pairs, err)
	}
}

func TestOnlyTheIndexesOfFilesThatAreNotInUseAge(t *testing.T) {
	f := newFolder(t, roomy)
	inUse, unused := write(t, f, map[string]string{"a": "value"}), write(t, f, map[string]string{"b": "value"})
	f.SetIndexLimit(2 * f.IndexBytes())
	f.SetUses([]Use{{Run: inUse}}, func(int) {})
	for range 20 {
		must(t, f.Sweep())
	}
	if kept := [...]bool{inUse.reader.Load() != nil, unused.reader.Load() != nil}; kept != [...]bool{true, false} {
		t.Errorf("whether the file in use, and the other, have their indexes: %v", kept)
	}
}
