package apply

import (
	"cmp"
	"container/heap"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/larchkv/larch/internal/keyspace"
	"github.com/larchkv/larch/internal/rules"
	"github.com/larchkv/larch/internal/state"
	"github.com/larchkv/larch/internal/wire"
)

// hold is a live hold. When it ends, its receipt goes to the book.
type hold struct {
	name    string // see state.Name
	receipt rules.Receipt
	expires time.Duration // by the range's clock
	place   int           // in the queue; -1 once it has ended
	stored  bool
}

// holds is all of a range's live holds. They are rows in the store, and are
// kept in memory too: nearly every one is wanted again soon, by its commit, its
// release or its expiry. One that ends before a save never reaches the store.
type holds struct {
	byName map[string]*hold
	queue  expiryQueue

	unsaved      []*hold // made, or stored and ended, since the last save
	unsavedBytes int
}

func (hs *holds) find(name []byte) *hold { return hs.byName[string(name)] }

// first returns the hold that expires next, or nil.
func (hs *holds) first() *hold {
	if len(hs.queue) == 0 {
		return nil
	}
	return hs.queue[0]
}

func (hs *holds) add(h *hold) {
	if hs.byName == nil {
		hs.byName = map[string]*hold{}
	}
	hs.byName[h.name] = h
	heap.Push(&hs.queue, h)
	if !h.stored {
		hs.changed(h)
	}
}

func (hs *holds) remove(h *hold) {
	delete(hs.byName, h.name)
	heap.Remove(&hs.queue, h.place)
	if h.stored {
		hs.changed(h)
	}
}

func (hs *holds) changed(h *hold) {
	const overheadBytes = 80
	hs.unsaved = append(hs.unsaved, h)
	hs.unsavedBytes += len(h.name) + overheadBytes
}

func (hs *holds) save(batch *state.Batch) {
	changes := slices.DeleteFunc(hs.unsaved, func(h *hold) bool { return h.place < 0 && !h.stored })
	// If a name has ended and been used again, the ending sorts first.
	slices.SortFunc(changes, func(a, b *hold) int { return cmp.Or(strings.Compare(a.name, b.name), a.place-b.place) })
	var key, value []byte
	for _, h := range changes {
		key = state.HoldKey(key[:0], h.name)
		if h.stored {
			batch.Delete(key)
			continue
		}
		value = h.receipt.Append(wire.Int(value[:0], h.expires))
		batch.Set(key, value)
		h.stored = true
	}
	hs.unsaved, hs.unsavedBytes = nil, 0
	if len(hs.queue) == 0 {
		hs.byName, hs.queue = nil, nil // maps do not shrink
	}
}

func decodeHold(key, value []byte) (*hold, error) {
	r := wire.Read(value)
	h := &hold{name: strings.Clone(state.NameOfHold(key)), expires: time.Duration(r.Int()), stored: true}
	h.receipt = rules.ReadReceipt(&r)
	return h, r.Err()
}

// eachHold passes the stored holds within bounds to visit, until it returns false.
func eachHold(store *state.Store, bounds state.Bounds, visit func(*hold) bool) error {
	var malformed error
	err := store.Scan(bounds, func(key, value []byte) bool {
		var h *hold
		h, malformed = decodeHold(key, value)
		return malformed == nil && visit(h)
	})
	return errors.Join(err, malformed)
}

func (hs *holds) load(store *state.Store, span keyspace.Span) error {
	return eachHold(store, state.HoldBounds(span), func(h *hold) bool {
		hs.add(h)
		return true
	})
}

// split gives up the holds on keys from key on. All must have been saved.
func (hs *holds) split(key string) holds {
	boundary := string(state.Name(nil, key, ""))
	var right holds
	left := hs.queue[:0]
	for _, h := range hs.queue {
		if h.name < boundary {
			h.place = len(left)
			left = append(left, h)
		} else {
			delete(hs.byName, h.name)
			right.add(h)
		}
	}
	clear(hs.queue[len(left):])
	hs.queue = left
	heap.Init(&hs.queue)
	return right
}

// expiryQueue is a heap. Ties go by name, so that all replicas expire holds in one order.
type expiryQueue []*hold

func (q expiryQueue) Len() int { return len(q) }

func (q expiryQueue) Less(i, j int) bool {
	return q[i].expires < q[j].expires || q[i].expires == q[j].expires && q[i].name < q[j].name
}

func (q expiryQueue) Swap(i, j int) {
	q[i], q[j] = q[j], q[i]
	q[i].place, q[j].place = i, j
}

func (q *expiryQueue) Push(x any) {
	h := x.(*hold)
	h.place = len(*q)
	*q = append(*q, h)
}

func (q *expiryQueue) Pop() any {
	last := len(*q) - 1
	h := (*q)[last]
	(*q)[last] = nil
	*q, h.place = (*q)[:last], -1
	return h
}
