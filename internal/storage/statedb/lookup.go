package statedb

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/larchkv/larch/internal/base/epoch"
	"github.com/larchkv/larch/internal/storage/sortedrun"
	"github.com/larchkv/larch/internal/sys/prefetch"
)

// lookups is a batch of look-ups in the saved runs of a store's ranges.
type lookups struct {
	all     []sortedrun.Lookup // beyond their lengths, both slices are zero
	targets []target           // one for each
	finder  sortedrun.Finder
	// section keeps the runs in memory from being recycled, from the first search until the reset. Values may lie in them.
	section       epoch.Section
	sectionReader epoch.Reader
}

// target is the tree in which a key is looked up.
type target struct {
	*Range
	tree Tree
	// answered says that something newer than the saved runs has the key, so that they are not searched.
	answered bool
	// searched is the tree's layers, as they were searched.
	searched *[]layer
	// since is the tree's trail from before the search, or nil.
	since *trail
}

func (b *lookups) add(r *Range, t Tree, key []byte, hash uint64) {
	// These are filled in place. To copy a value that has just been put together waits for every earlier store.
	place := len(b.all)
	b.all, b.targets = slices.Grow(b.all, 1)[:place+1], slices.Grow(b.targets, 1)[:place+1]
	b.all[place].Key, b.all[place].Hash = key, hash
	b.targets[place].Range, b.targets[place].tree = r, t
	prefetch.Read(&r.trees[t].layers)
}

// reset empties the batch, and lets go of all that it points to.
func (b *lookups) reset() {
	if b.section != (epoch.Section{}) {
		b.section.Leave()
		b.section = epoch.Section{}
	}
	clear(b.all)
	clear(b.targets)
	b.all, b.targets = b.all[:0], b.targets[:0]
}

// prefetchStack is for a look-up whose range has been prefetched.
func (t *target) prefetchStack() { prefetch.Read(t.trees[t.tree].stack.Peek()) }

// findSaved makes the look-ups that are not answered yet.
func (b *lookups) findSaved(wait bool) {
	if len(b.targets) > 0 && b.section == (epoch.Section{}) {
		b.section = b.targets[0].store.recycler.Readers.Enter(&b.sectionReader)
	}
	for again := true; again; again = b.overtaken() {
		for i := range b.targets {
			if t := &b.targets[i]; !t.answered {
				t.searched = t.trees[t.tree].layers.Load()
				b.all[i].Stack, b.all[i].Value, b.all[i].Err = t.stackOf(t.tree, t.searched), nil, nil
			}
		}
		b.finder.Find(b.all, wait)
	}
}

// overtaken reports whether a compaction has deleted a file under a look-up, which holds no references.
func (b *lookups) overtaken() bool {
	for i := range b.all {
		t, err := &b.targets[i], b.all[i].Err
		if err != nil && errors.Is(err, sortedrun.ErrDeleted) && t.trees[t.tree].layers.Load() != t.searched {
			return true
		}
	}
	return false
}

// stackOf returns the Stack of a tree's layers, or nil if there are none.
func (r *Range) stackOf(t Tree, layers *[]layer) *sortedrun.Stack {
	if layers == nil {
		return nil
	}
	if stack := r.trees[t].stack.Of(layers); stack != nil {
		return stack
	}
	r.trees[t].searchedAt.Store(r.store.warmUp.plans.Load() + 1)
	recency := sortedrun.Recency{
		Keys:     r.trees[t].recency.keys.Load(), // after the layers, so that it has been told of them all
		SerialOf: func(place int) sortedrun.Serial { return (*layers)[place].serial },
	}
	return r.store.folder.NewStack(&r.trees[t].stack, layers, runsOf(*layers), recency)
}

// isSearched reports whether keys have lately been looked up in a tree's runs. Any goroutine may call it.
func (r *Range) isSearched(t Tree) bool {
	// A tree that is searched makes a Stack at least every two seconds, and there are about two plans a second.
	searchedAt := r.trees[t].searchedAt.Load()
	return searchedAt != 0 && r.store.warmUp.plans.Load() < searchedAt+searchedPlans
}

// Get passes a key's value, which is empty if it has none, to use, which must not keep it.
func (r *Range) Get(t Tree, key []byte, use func(value []byte) error) error {
	return r.get(t, key, 0, use)
}

var spareLookups = sync.Pool{New: func() any { return new(lookups) }}

func (r *Range) get(t Tree, key []byte, since time.Duration, use func(value []byte) error) error {
	hash := sortedrun.Hash(key)
	if value, found := r.unsavedValue(t, key, hash); found {
		return use(value)
	}
	if value, found := r.lookahead.found(r, t, key, hash); found {
		return use(value)
	}
	b := spareLookups.Get().(*lookups)
	defer spareLookups.Put(b)
	defer b.reset()
	b.add(r, t, key, hash)
	b.all[0].Since = since
	if b.findSaved(true); b.all[0].Err != nil {
		return b.all[0].Err
	}
	return use(b.all[0].Value)
}

// ErrUnpublished ends the look-up of a row that may have changed since the last save, and that only its owner can read.
var ErrUnpublished = errors.New("the row has not been published")

// RowFinder looks up rows of any of a store's ranges, all together, while their owners go on changing them.
// One goroutine at a time may use it. The zero RowFinder is ready for use.
//
// Each row is as it was, at some moment of the Find, last published or saved.
// Anything may be found for a key that is no longer its range's, or in a range that has been closed.
type RowFinder struct {
	lookups
	probes []*rowTable // for each look-up, the published table that may have its key
	values []byte      // copies of the published ones
	reader epoch.Reader
}

// Add asks for a row. The key must not change before the Reset.
func (f *RowFinder) Add(r *Range, key []byte) {
	f.add(r, Rows, key, sortedrun.Hash(key))
	prefetch.Read(&r.published)
}

// Find makes the look-ups. Unless wait is set, one that needs the disk ends with ErrWouldWait.
func (f *RowFinder) Find(wait bool) {
	if len(f.all) > 0 {
		// A save adds its run before it withdraws the published rows, so in this order a row cannot be missed.
		f.findPublished()
		f.findSaved(wait)
	}
}

// Row returns what was found for the key that was added at that place. It is valid until the Reset.
func (f *RowFinder) Row(place int) (value []byte, err error) {
	return f.all[place].Value, f.all[place].Err
}

// Reset makes the RowFinder ready for other keys.
func (f *RowFinder) Reset() { f.reset() }
