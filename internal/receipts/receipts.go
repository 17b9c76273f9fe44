// Package receipts remembers, for one range, the ids that it has seen.
//
// Nearly every look-up misses and every receipt dies young, so receipts are
// written in generations. Each generation has a filter in memory, which makes
// a miss almost free, and a shelf of its own in the store, which is cleared in
// one stroke. On a shelf receipts lie in key order, so they follow their keys
// through splits, snapshots and checksums.
//
// Whether a receipt counts is judged as of when the request was first sent,
// not when it arrives. So all copies of a request see the same receipts, and
// since a copy may take a window to arrive, receipts are kept for two.
//
// That time errs early if the range's clock has lost any meanwhile, so a request may
// seem older than one that was answered before it was sent. A name that has been seen
// to be forgotten is therefore revoked, and a request that would see it is refused.
package receipts

import (
	"bytes"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/larchkv/larch/internal/filter"
	"github.com/larchkv/larch/internal/state"
	"github.com/larchkv/larch/internal/wire"
)

// Book is one range's receipts. Its generations are listed in the range's Meta,
// whose Clock dates them; the rest is what a restart can rebuild.
type Book struct {
	store   *state.Store
	source  state.Source
	meta    *state.Meta
	budget  *filter.Budget
	seed    uint64
	shelves [state.Shelves]shelf
	revoked time.Duration // no receipt that has been revoked settled later

	unsaved    state.Pending
	cleared    []uint8 // shelves to empty when saving
	key, value []byte  // scratch
}

type shelf struct {
	// Every write looks for its token, and few file one. In a filter of their own they are cheap to rule out.
	ids, tokens filter.Filter
	// complete says that the filters know all that is on the shelf. After a
	// restart they do not, and look-ups go to the store while Warm catches up.
	complete bool
	resume   []byte // where Warm is to go on
}

func (s *shelf) filter(name string) *filter.Filter {
	if state.LooksLikeToken(name) {
		return &s.tokens
	}
	return &s.ids
}

func (s *shelf) mayHold(name []byte, hash uint64) bool {
	return !s.complete || s.filter(wire.View(name)).MayHold(hash)
}

// Open returns the book of the range whose Meta is at meta.
func Open(store *state.Store, source state.Source, meta *state.Meta, budget *filter.Budget, seed uint64) *Book {
	return &Book{store: store, source: source, meta: meta, budget: budget, seed: seed, revoked: meta.Clock}
}

// Tolerance is how far into the future a request may be dated.
func Tolerance(window time.Duration) time.Duration { return min(window/8, time.Second) }

// lifetime is the window, padded so that neither Tolerance nor a clock's drift can cut it short.
func lifetime(window time.Duration) time.Duration { return window + Tolerance(window) + window/1000 }

// Find returns the payload filed under name, if it still counted at the range time asOf.
// The payload is valid until the next call on the book.
func (b *Book) Find(name []byte, asOf, window time.Duration) (payload []byte, err error) {
	r, err := b.latest(name, asOf-lifetime(window))
	return r.payload, err
}

// Revoke is for a name that Find has missed, if an answer will show it and nothing is to be filed in its place.
// A receipt that is still kept under the name loses its payload.
func (b *Book) Revoke(name []byte, window time.Duration) error {
	r, err := b.latest(name, 0)
	if r.payload != nil {
		b.revoked = max(b.revoked, r.settled)
		b.put(r.generation, name, r.settled, nil)
	}
	return err
}

// Revoked reports whether Find would have found something, had it not been revoked.
func (b *Book) Revoked(name []byte, asOf, window time.Duration) (bool, error) {
	oldest := asOf - lifetime(window)
	if b.revoked < oldest {
		return false, nil
	}
	r, err := b.latest(name, oldest)
	return r.generation != nil && r.payload == nil, err
}

type receipt struct {
	generation *state.Generation
	settled    time.Duration
	payload    []byte // nil once it is revoked
}

// latest returns what was last filed under name, unless that was before oldest.
func (b *Book) latest(name []byte, oldest time.Duration) (receipt, error) {
	hash := xxh3.HashSeed(name, b.seed)
	for i, g := range slices.Backward(b.meta.Generations) {
		if g.Last < oldest || !b.shelves[g.Shelf].mayHold(name, hash) {
			continue
		}
		value, err := b.read(g.Shelf, name, hash)
		if err != nil {
			return receipt{}, err
		}
		if value == nil {
			continue
		}
		r := wire.Read(value)
		found := receipt{generation: &b.meta.Generations[i], settled: g.First + time.Duration(r.Uint())*time.Millisecond}
		if found.settled < oldest {
			break
		}
		if r.More() {
			found.payload = r.Rest()
		}
		return found, r.Err()
	}
	return receipt{}, nil
}

// Plan tells p of the keys that Find may read from the store.
func (b *Book) Plan(p *state.Prefetch, name []byte, asOf, window time.Duration) {
	hash := xxh3.HashSeed(name, b.seed)
	for _, g := range b.meta.Generations {
		if g.Last >= asOf-lifetime(window) && b.shelves[g.Shelf].mayHold(name, hash) {
			b.key = state.ReceiptKey(b.key[:0], g.Shelf, wire.View(name))
			if _, unsaved := b.unsaved.Find(uint32(hash), b.key); !unsaved {
				p.Want(b.key)
			}
		}
	}
}

func (b *Book) read(shelf uint8, name []byte, hash uint64) (value []byte, err error) {
	b.key = state.ReceiptKey(b.key[:0], shelf, wire.View(name))
	if value, ok := b.unsaved.Find(uint32(hash), b.key); ok {
		return value, nil
	}
	err = b.source.Get(b.key, func(stored []byte) error {
		value = bytes.Clone(stored)
		return nil
	})
	return value, err
}

// File records a payload under name, as settled now.
func (b *Book) File(name, payload []byte, window time.Duration) {
	g := b.current(window)
	// Rounding up to a millisecond keeps the receipt small, and never forgets it early.
	age := (b.meta.Clock - g.First + time.Millisecond - 1) / time.Millisecond
	g.Last = g.First + age*time.Millisecond
	hash := b.put(g, name, g.Last, payload)
	g.Bytes += state.ReceiptSize(b.key, b.value)
	b.shelves[g.Shelf].filter(wire.View(name)).Add(hash, b.budget)
}

func (b *Book) put(g *state.Generation, name []byte, settled time.Duration, payload []byte) (hash uint64) {
	hash = xxh3.HashSeed(name, b.seed)
	b.key = state.ReceiptKey(b.key[:0], g.Shelf, wire.View(name))
	b.value = append(wire.Uint(b.value[:0], uint64((settled-g.First)/time.Millisecond)), payload...)
	b.unsaved.Put(uint32(hash), b.key, b.value)
	return hash
}

// current returns the generation that takes new receipts. Each does so for half
// a window, so no more than six are kept at once unless the window has changed.
func (b *Book) current(window time.Duration) *state.Generation {
	all := b.meta.Generations
	next, previous := uint8(0), &shelf{}
	if n := len(all); n > 0 {
		newest := &all[n-1]
		if b.meta.Clock < newest.First+window/2 || n == state.Shelves {
			return newest
		}
		next, previous = (newest.Shelf+1)%state.Shelves, &b.shelves[newest.Shelf]
	}
	b.shelves[next] = shelf{complete: true, ids: previous.ids.Successor(), tokens: previous.tokens.Successor()}
	b.meta.Generations = append(all, state.Generation{Shelf: next, First: b.meta.Clock})
	return &b.meta.Generations[len(all)]
}

// Due returns the range time after which the oldest generation can be forgotten.
func (b *Book) Due(window time.Duration) (at time.Duration, ok bool) {
	if len(b.meta.Generations) == 0 {
		return 0, false
	}
	return b.meta.Generations[0].Last + lifetime(window) + window, true
}

// Forget drops the generations that no request can see any more. If there were
// any, the book must be saved before it is used again: their shelves are still full.
func (b *Book) Forget(window time.Duration) bool {
	for at, ok := b.Due(window); ok && b.meta.Clock > at; at, ok = b.Due(window) {
		gone := b.meta.Generations[0].Shelf
		b.cleared = append(b.cleared, gone)
		b.shelves[gone] = shelf{}
		b.meta.Generations = slices.Delete(b.meta.Generations, 0, 1)
	}
	// In its second window a generation is seen only by requests that were held up, and they can go to the store.
	for _, g := range b.meta.Generations {
		if b.meta.Clock <= g.Last+lifetime(window)+window/4 {
			break
		}
		b.shelves[g.Shelf].ids.Drop()
		b.shelves[g.Shelf].tokens.Drop()
	}
	return len(b.cleared) > 0
}

// FilterBytes is the memory that the book's filters take.
func (b *Book) FilterBytes() (bytes int) {
	for _, g := range b.meta.Generations {
		bytes += b.shelves[g.Shelf].ids.Bytes() + b.shelves[g.Shelf].tokens.Bytes()
	}
	return bytes
}

// UnsavedBytes is the size of what Save would write.
func (b *Book) UnsavedBytes() int { return b.unsaved.Bytes() }

// Idle reports whether the book has neither changes nor memory for them.
func (b *Book) Idle() bool { return b.unsaved.Idle() }

// Release frees memory that is kept for changes, unless it is in use.
func (b *Book) Release() { b.unsaved.Release() }

// Save moves the book's changes into a batch, which must also carry the range's Meta.
func (b *Book) Save(batch *state.Batch) {
	for _, shelf := range b.cleared {
		batch.Clear(state.ShelfBounds(b.meta.Range.Span, shelf))
	}
	b.unsaved.Save(batch, func(key []byte) bool { return slices.Contains(b.cleared, state.ShelfOfReceipt(key)) })
	b.cleared = nil
}

// Warm reads up to that many of the stored receipts into the filters, newest generation first.
func (b *Book) Warm(names int, window time.Duration) error {
	for _, g := range slices.Backward(b.meta.Generations) {
		s := &b.shelves[g.Shelf]
		if s.complete || g.Last+lifetime(window) < b.meta.Clock {
			continue
		}
		bounds := state.ShelfBounds(b.meta.Range.Span, g.Shelf)
		if bytes.Compare(s.resume, bounds.Lower) > 0 {
			bounds.Lower = s.resume
		}
		err := b.store.Scan(bounds, func(key, _ []byte) bool {
			if names--; names < 0 {
				s.resume = bytes.Clone(key)
				return false
			}
			name := state.NameOfReceipt(key)
			s.filter(name).Add(xxh3.HashStringSeed(name, b.seed), b.budget)
			return true
		})
		if names < 0 || err != nil {
			return err
		}
		s.complete = true
	}
	return nil
}

// Split returns the book of the child whose Meta is at meta. The book must just have been saved.
func (b *Book) Split(source state.Source, meta *state.Meta) *Book {
	child := Open(b.store, source, meta, b.budget, b.seed)
	for i := range b.shelves {
		child.shelves[i] = b.shelves[i]
		child.shelves[i].ids, child.shelves[i].tokens = b.shelves[i].ids.Share(), b.shelves[i].tokens.Share()
	}
	return child
}
