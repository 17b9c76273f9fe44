// Package dedup remembers, for one range, the ids that it has seen.
//
// A receipt lies in the range's tree of ids, under its key, so it follows the key through splits,
// snapshots and checksums. It is dated with the time at which its command settled, or its hold will.
// Nothing deletes it: merges leave it out once the range has forgotten that time.
//
// Whether a receipt counts is judged as of when the request was first sent,
// not when it arrives. So all copies of a request see the same receipts, and
// since a copy may take a window to arrive, receipts are kept for two.
//
// That time errs early if the range's clock has lost any meanwhile, so a request may
// seem older than one that was answered before it was sent. A name that has been seen
// to be forgotten is therefore revoked, and a request that would see it is refused.
package dedup

import (
	"time"

	"github.com/larchkv/larch/internal/storage/statedb"
)

// Table is one range's receipts.
type Table struct {
	trees        *statedb.Range
	meta         *statedb.Meta
	found, value []byte // scratch
}

// NewTable returns the book of the range whose Meta is at meta.
func NewTable(trees *statedb.Range, meta *statedb.Meta) Table { return Table{trees: trees, meta: meta} }

// Tolerance is how far into the future a request may be dated.
func Tolerance(window time.Duration) time.Duration { return min(window/8, time.Second) }

// lifetime is the window, padded so that neither Tolerance nor a clock's drift can cut it short.
func (b *Table) lifetime() time.Duration {
	window := b.meta.Window
	return window + Tolerance(window) + window/1000
}

// Advance must follow each advance of the range's clock.
func (b *Table) Advance() {
	b.meta.Forgotten = max(b.meta.Forgotten, b.meta.Clock-b.meta.Window-b.lifetime())
}

// Record is what has been filed under a name.
type Record struct {
	Timestamp time.Duration
	Payload   []byte // valid until the book is next asked; nil if there is none, or it has been revoked

	filed bool
}

// Find returns what is filed under name, if that still counted at the range time asOf.
func (b *Table) Find(name []byte, asOf time.Duration) (Record, error) {
	return b.since(name, asOf-b.lifetime())
}

// Counts reports whether what was filed at one time of the range's clock could be found as of another.
func (b *Table) Counts(filed, asOf time.Duration) bool {
	return filed+time.Millisecond >= asOf-b.lifetime()
}

func (b *Table) since(name []byte, oldest time.Duration) (r Record, err error) {
	err = b.trees.Get(statedb.IDs, name, func(value []byte) error {
		// What is forgotten must not show, since some replicas still have it and some do not.
		if dated, payload := statedb.SplitTimestamp(value); len(value) > 0 && dated >= max(oldest, b.meta.Forgotten) {
			r = Record{Timestamp: dated, filed: true}
			if len(payload) > 0 {
				b.found = append(b.found[:0], payload...)
				r.Payload = b.found
			}
		}
		return nil
	})
	return r, err
}

// Revoke is for a name that Find has missed, if an answer will show it and nothing is to be filed in its place.
// A receipt that is still kept under the name loses its payload.
func (b *Table) Revoke(name []byte) error {
	r, err := b.since(name, 0)
	if r.Payload != nil {
		b.meta.Revoked = max(b.meta.Revoked, r.Timestamp+1)
		b.PutAt(name, nil, r.Timestamp)
	}
	return err
}

// Revoked reports whether Find would have found something, had it not been revoked.
func (b *Table) Revoked(name []byte, asOf time.Duration) (bool, error) {
	if b.meta.Revoked <= max(asOf-b.lifetime(), 0) {
		return false, nil
	}
	r, err := b.Find(name, asOf)
	return r.filed && r.Payload == nil, err
}

// Put records a payload under name, as settled now.
func (b *Table) Put(name, payload []byte) {
	// Rounding up to a millisecond keeps the receipt small, and never forgets it early.
	b.PutAt(name, payload, (b.meta.Clock + time.Millisecond - 1).Truncate(time.Millisecond))
}

// PutAt records a payload under name, as settled at a whole millisecond of the range's clock.
func (b *Table) PutAt(name, payload []byte, dated time.Duration) {
	b.value = append(statedb.AppendTimestamp(b.value[:0], dated), payload...)
	b.trees.Put(statedb.IDs, name, b.value)
}
