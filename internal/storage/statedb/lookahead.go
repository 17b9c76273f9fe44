package statedb

import (
	"bytes"
	"math/bits"
	"slices"
	"unsafe"

	"github.com/larchkv/larch/internal/storage/sortedrun"
	"github.com/larchkv/larch/internal/sys/prefetch"
)

// Lookahead searches the saved runs for many keys together, on behalf of the owner of their ranges. Until the Reset,
// Range.Get of one of those keys uses what was found, unless a memtable has the key or it may have been saved since.
// So no answer depends on it. The zero Lookahead is ready for use.
//
// Either the owner calls Run, or any goroutine calls Scout and the owner later calls Adopt.
type Lookahead struct {
	lookups
	keys      []byte
	places    []uint32 // open addressing, by hash: a place among the look-ups plus one, or zero
	cold      []*Range // those that need the disk
	followUps followUps
	// One of these says whose Gets use the Lookahead: those of all its ranges, or those of one.
	hasRun  bool
	adopter *Range
}

// Add notes a key that will be looked up, and copies it.
func (a *Lookahead) Add(r *Range, t Tree, key []byte) {
	a.keys = append(a.keys, key...)
	a.add(r, t, a.keys[len(a.keys)-len(key):], sortedrun.Hash(key))
}

// Run makes the look-ups. It never waits for the disk, but has it begin to read what they lack.
func (a *Lookahead) Run() {
	for i := range a.targets {
		t, l := &a.targets[i], &a.all[i]
		t.prefetchStack()
		t.trees[t.tree].memtable.prefetch(l.Hash)
		if t.tree == Rows {
			prefetch.Read(t.publisher.table)
		}
	}
	a.fillPlaces()
	for i := range a.targets {
		if t, l := &a.targets[i], &a.all[i]; !t.answered {
			_, t.answered = t.unsavedValue(t.tree, l.Key, l.Hash)
			t.lookahead = a
			if t.tree == Rows {
				t.publisher.prefetch(l.Hash)
			}
		}
	}
	a.hasRun = true
	a.findOrNoteCold(&a.lookups)
}

func (a *Lookahead) findOrNoteCold(b *lookups) {
	b.findSaved(false)
	for i := range b.all {
		// Whoever looks next meets any other error again, and may wait for the disk to report it.
		if b.all[i].Err != nil {
			a.noteCold(b.targets[i].Range)
		}
	}
}

func (a *Lookahead) noteCold(r *Range) {
	if !a.NeedsDisk(r) {
		a.cold = append(a.cold, r)
	}
}

// Scout makes the look-ups, which must all be of one range, while its owner goes on changing and saving that.
// Like Run, it never waits for the disk.
func (a *Lookahead) Scout() {
	// An entry may delete thousands of large values. The owner looks up the rest of those one at a time.
	const maxCopiedBytes = 192 << 10
	a.finder.MaxCopiedBytes = maxCopiedBytes
	a.fillPlaces()
	for i := range a.targets {
		t := &a.targets[i]
		t.since = t.trees[t.tree].trailFromNow()
	}
	a.findSaved(false)
}

// Adopt has a range use what Scout has found in it. Only its owner may call this.
func (a *Lookahead) Adopt(r *Range) {
	r.lookahead, a.adopter = a, r
	prefetch.Slice(a.places)
	if gets := a.followUps.gets; gets != nil && len(gets.all) > 0 {
		gets.adopter = r
		prefetch.Slice(gets.places)
	}
}

// Added counts the keys that have been added, which is the place of the next.
func (a *Lookahead) Added() int { return len(a.all) }

// Scouted returns what Scout has found for the key at a place, as a hint of what else will be looked up. It may be out
// of date. It is empty if the key was added before, or could not be found without waiting.
func (a *Lookahead) Scouted(place int) []byte { return a.all[place].Value }

// fillPlaces enters the look-ups in places. A key that was added twice is looked up once.
func (a *Lookahead) fillPlaces() {
	size := 2 << bits.Len(uint(len(a.all)))
	a.places = slices.Grow(a.places[:0], size)[:size]
	clear(a.places)
	for i := range a.targets {
		t, l := &a.targets[i], &a.all[i]
		place := a.place(t.Range, t.tree, l.Key, l.Hash)
		if t.answered = *place != 0; !t.answered {
			*place = uint32(i + 1)
		}
	}
}

// prefetchAfter asks for what the Gets of the next look-ups will touch. They come in the order in which they were
// added, and a scout has left them in another core's cache.
func (a *Lookahead) prefetchAfter(place int) {
	const distance = 4
	if far := place + 2*distance; far < len(a.all) {
		prefetch.Read(&a.all[far])
		prefetch.Read(&a.targets[far])
	}
	if near := place + distance; near < len(a.all) {
		l, r, t := &a.all[near], a.adopter, a.targets[near].tree
		prefetch.Bytes(l.Key)
		prefetch.Read(unsafe.SliceData(l.Value))
		r.trees[t].memtable.prefetch(l.Hash)
		if r.trees[History].memtable.prefetchTail(); r.sealed != nil {
			r.sealed.memtables[t].prefetchSlot(l.Hash)
		}
	}
}

// place returns the one that has a key's look-up, or else the empty one that would.
func (a *Lookahead) place(r *Range, t Tree, key []byte, hash uint64) *uint32 {
	for i := hash; ; i++ {
		place := &a.places[i&uint64(len(a.places)-1)]
		if *place == 0 {
			return place
		}
		l, target := &a.all[*place-1], &a.targets[*place-1]
		if sameTree := target.Range == r && target.tree == t; sameTree && l.Hash == hash && bytes.Equal(l.Key, key) {
			return place
		}
	}
}

// found returns what a tree's saved runs have for a key, if the Lookahead, which may be nil, knows that.
func (a *Lookahead) found(r *Range, t Tree, key []byte, hash uint64) (value []byte, known bool) {
	if a == nil {
		return nil, false
	}
	place := *a.place(r, t, key, hash)
	if place == 0 {
		return a.followUps.found(r, t, key, hash)
	}
	if a.adopter != nil {
		a.prefetchAfter(int(place - 1))
	}
	l, target := &a.all[place-1], &a.targets[place-1]
	isCurrent := target.searched == r.trees[t].layers.Load() || !target.since.mayHave(hash)
	return l.Value, !target.answered && l.Err == nil && isCurrent
}

// NeedsDisk reports whether a Get of one of a range's keys would wait for the disk.
func (a *Lookahead) NeedsDisk(r *Range) bool { return slices.Contains(a.cold, r) }

// Reset forgets the keys. The caller must still own the ranges that use it.
func (a *Lookahead) Reset() {
	for i := 0; a.hasRun && i < len(a.targets); i++ {
		a.targets[i].lookahead = nil
	}
	if a.adopter != nil {
		a.adopter.lookahead = nil
	}
	a.hasRun, a.adopter = false, nil
	a.reset()
	a.followUps.reset()
	clear(a.cold)
	a.keys, a.cold = a.keys[:0], a.cold[:0]
}

// Prefetch asks for the parts of the range that its owner uses for any write.
func (r *Range) Prefetch() {
	prefetch.Read(&r.readable)
	for t := range trees {
		prefetch.WriteFrom(&r.trees[t], unsafe.Offsetof(r.trees[t].saves))
	}
	prefetch.WriteFrom(&r.freed, unsafe.Offsetof(r.logicalBytes)-unsafe.Offsetof(r.freed))
}

// PrefetchTails follows Prefetch, and asks for the memory to which a Record will append.
func (r *Range) PrefetchTails() {
	r.trees[History].memtable.prefetchTail()
	prefetch.Write(unsafe.SliceData(r.touched))
}

// PrefetchPut asks for what the Put of a key will touch, if that key is not looked up first.
func (r *Range) PrefetchPut(t Tree, key []byte) { r.trees[t].memtable.prefetch(sortedrun.Hash(key)) }
