// Package holds keeps one range's live holds.
//
// They are rows in the store, and are all in memory too: nearly every one is
// wanted again soon, by its commit, its release or its expiry, and one that
// ends before the next save never reaches the store. A node may have millions,
// so the table holds no pointers and costs the collector nothing.
package holds

import (
	"bytes"
	"errors"
	"time"
	"unsafe"

	"github.com/zeebo/xxh3"

	"github.com/larchkv/larch/internal/keyspace"
	"github.com/larchkv/larch/internal/rules"
	"github.com/larchkv/larch/internal/state"
	"github.com/larchkv/larch/internal/wire"
)

// Hold is a live hold.
type Hold struct {
	Receipt rules.Receipt
	Expires time.Duration // by the range's clock
}

// Ref is a hold's place in a Table, valid until the next Add or Save. Zero is no hold.
type Ref uint32

// Table is a range's live holds, by state.Name and by expiry.
//
// Holds are appended to a list and marked when they end. The list, its index
// and its queue are rebuilt without the ended ones whenever the index fills.
type Table struct {
	seed  uint64
	slots []slot
	names []byte
	index []uint64 // open addressing: the top half of a name's hash, then a Ref
	queue queue
	live  int

	saved   int // slots before this one have been offered to the store
	changes state.Pending
}

type slot struct {
	Hold
	hash      uint32
	name, end uint32 // in names
	ended     bool
}

// New returns an empty Table. A random seed keeps clients from choosing names that collide.
func New(seed uint64) Table { return Table{seed: seed} }

// Len counts the live holds.
func (t *Table) Len() int { return t.live }

// Bytes is the memory that the table takes.
func (t *Table) Bytes() int {
	return cap(t.slots)*int(unsafe.Sizeof(slot{})) + cap(t.names) + 8*len(t.index) + cap(t.queue)*int(unsafe.Sizeof(due{}))
}

// At returns a hold and its name. Both are valid for as long as ref is.
func (t *Table) At(ref Ref) (h *Hold, name []byte) {
	s := &t.slots[ref-1]
	return &s.Hold, t.names[s.name:s.end]
}

func (t *Table) hash(name []byte) uint32 { return uint32(xxh3.HashSeed(name, t.seed)) }

// Find returns the live hold with a name.
func (t *Table) Find(name []byte) Ref {
	if t.live == 0 {
		return 0
	}
	hash, mask := t.hash(name), uint32(len(t.index)-1)
	for i := hash & mask; t.index[i] != 0; i = (i + 1) & mask {
		if ref := Ref(t.index[i]); uint32(t.index[i]>>32) == hash && !t.slots[ref-1].ended {
			if _, found := t.At(ref); bytes.Equal(found, name) {
				return ref
			}
		}
	}
	return 0
}

// Add enters a hold under a name that no live one has.
func (t *Table) Add(name []byte, h Hold) {
	if 2*len(t.slots) >= len(t.index) {
		t.rebuild(nil)
	}
	t.append(slot{Hold: h, hash: t.hash(name)}, name)
	t.queue.push(due{h.Expires, Ref(len(t.slots))})
}

func (t *Table) append(s slot, name []byte) {
	s.name, s.end = uint32(len(t.names)), uint32(len(t.names)+len(name))
	t.slots, t.names = append(t.slots, s), append(t.names, name...)
	mask := uint32(len(t.index) - 1)
	i := s.hash & mask
	for t.index[i] != 0 {
		i = (i + 1) & mask
	}
	t.index[i] = uint64(s.hash)<<32 | uint64(len(t.slots))
	t.live++
}

// rebuild drops the ended holds, and any that keep refuses, and leaves room for as many again.
func (t *Table) rebuild(keep func(name []byte) bool) {
	size := 16
	for size < 4*t.live {
		size *= 2
	}
	old := *t
	if keep == nil && size <= len(t.index) && len(t.index) <= 2*size {
		// Holds only move towards the front, so a steady table can stay where it is.
		t.slots, t.names, t.queue = t.slots[:0], t.names[:0], t.queue[:0]
		clear(t.index)
	} else {
		t.slots, t.index, t.queue = make([]slot, 0, size/2), make([]uint64, size), make(queue, 0, size/2)
		t.names = make([]byte, 0, len(old.names)/max(1, len(old.slots))*size/2)
	}
	t.live, t.saved = 0, 0
	for i, s := range old.slots {
		if name := old.names[s.name:s.end]; !s.ended && (keep == nil || keep(name)) {
			t.append(s, name)
			t.queue.push(due{s.Expires, Ref(len(t.slots))})
			if i < old.saved {
				t.saved++
			}
		}
	}
}

// End removes a hold.
func (t *Table) End(ref Ref) {
	t.slots[ref-1].ended = true
	t.live--
	if _, name := t.At(ref); int(ref) <= t.saved {
		var key [128]byte
		t.changes.Put(0, state.HoldKey(key[:0], wire.View(name)), nil)
	}
}

// First returns a hold that expires no later than any other.
func (t *Table) First() Ref {
	for ; len(t.queue) > 0; t.queue.pop() {
		if ref := t.queue[0].ref; !t.slots[ref-1].ended {
			return ref
		}
	}
	return 0
}

// UnsavedBytes is at least the size of what Save would write.
func (t *Table) UnsavedBytes() int {
	return t.changes.Bytes() + min(len(t.slots)-t.saved, t.live)*64
}

// Save moves the table's changes into a batch.
func (t *Table) Save(batch *state.Batch) {
	var key, value []byte
	for _, s := range t.slots[t.saved:] {
		if !s.ended {
			key = state.HoldKey(key[:0], wire.View(t.names[s.name:s.end]))
			value = s.Receipt.Append(wire.Int(value[:0], s.Expires))
			t.changes.Put(0, key, value)
		}
	}
	t.changes.Save(batch, nil)
	if t.saved = len(t.slots); t.live == 0 {
		*t = New(t.seed)
	} else if len(t.index) > 16*t.live {
		t.rebuild(nil) // a crowd has left
	}
}

// Idle reports whether the table has no memory for changes.
func (t *Table) Idle() bool { return t.changes.Idle() }

// Release frees memory that is kept for changes, unless it is in use.
func (t *Table) Release() { t.changes.Release() }

// Split gives up the holds on keys from key on. The table must just have been saved.
func (t *Table) Split(key string) Table {
	boundary := state.Name(nil, key, "")
	right := *t
	right.changes = state.Pending{}
	right.rebuild(func(name []byte) bool { return bytes.Compare(name, boundary) >= 0 })
	t.rebuild(func(name []byte) bool { return bytes.Compare(name, boundary) < 0 })
	return right
}

// Load fills an empty table from the store.
func (t *Table) Load(store *state.Store, span keyspace.Span) error {
	err := Stored(store, state.HoldBounds(span), func(name string, h Hold) bool {
		t.Add([]byte(name), h)
		return true
	})
	t.saved = len(t.slots)
	return err
}

// Stored passes the saved holds within bounds to visit, until it returns false. It must not keep a name.
func Stored(store *state.Store, bounds state.Bounds, visit func(name string, h Hold) bool) error {
	var malformed error
	err := store.Scan(bounds, func(key, value []byte) bool {
		r := wire.Read(value)
		h := Hold{Expires: time.Duration(r.Int())}
		h.Receipt, malformed = rules.ReadReceipt(&r), r.Err()
		return malformed == nil && visit(state.NameOfHold(key), h)
	})
	return errors.Join(err, malformed)
}
