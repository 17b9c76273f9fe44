// Package holds lets a range's holds expire without being touched.
//
// A hold is a dedup record whose timestamp is its expiry. Once the range's clock has passed that, the hold has
// expired, and nothing need be written. What remains is to take it out of its row's count of what is held.
//
// A row therefore knows when its first hold may be due. Whoever uses the row after that first *settles* it.
// Most rows have one hold, or several that expire together, and then the row alone says everything. Otherwise
// the row is Indexed: beside its ids, the range keeps the quantity that expires at each time.
//
// Settling is a pure function of the saved state and the clock, and only a write saves it. So replicas stay alike
// whichever keys they are asked for, and a million holds that fall due together have all expired at once, however long
// the leader takes to have their rows written.
// Records and quantities go when they are forgotten, like any id.
package holds

import (
	"cmp"
	"time"

	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/statemachine/rules"
	"github.com/larchkv/larch/internal/storage/calendar"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// Hold is an Outcome, with its deadline if it was made for a hold that has been neither committed nor released.
type Hold struct {
	Outcome  rules.Outcome
	Deadline time.Duration // by the range's clock, in whole milliseconds
	Expiry   time.Duration // the last moment at which it is live: the end of a calendar.Grain, no earlier than Deadline
}

// LastUntil gives a live hold a deadline, unless it has a later one.
func (h *Hold) LastUntil(deadline time.Duration) {
	h.Deadline, h.Expiry = max(h.Deadline, deadline), max(h.Expiry, calendar.Round(deadline))
}

// Append encodes a live hold as a payload, whose timestamp is to be its Expiry.
func (h Hold) Append(b []byte) []byte { return h.appendDeadline(h.Outcome.Append(b)) }

// AppendLong is Append with the long form of the Outcome.
func (h Hold) AppendLong(b []byte) []byte { return h.appendDeadline(h.Outcome.AppendLong(b)) }

func (h Hold) appendDeadline(b []byte) []byte {
	return wire.Uint(b, uint64((h.Expiry - h.Deadline).Milliseconds()))
}

// Decode reads a dedup record's payload, as it stands at a time of the range's clock.
func Decode(timestamp time.Duration, payload []byte, clock time.Duration) (Hold, error) {
	r := wire.Read(payload)
	h := Hold{Outcome: rules.ReadOutcome(&r)}
	if h.Outcome.Fate == rules.Live {
		h.Deadline, h.Expiry = timestamp-time.Duration(r.Uint())*time.Millisecond, timestamp
		if timestamp < clock {
			h.Outcome.Fate = rules.Expired
		}
	}
	return h, r.Err()
}

// Settled returns a row as it stands at a time of its range's clock, unless that takes its Index.
func Settled(row rules.Row, clock time.Duration) (settled rules.Row, ok bool) {
	switch {
	case row.Expiring() == 0 || row.Due >= clock:
		return row, true
	case row.Indexed:
		return row, false
	}
	row.Held, row.Due = row.Pinned, 0
	return row, true
}

// Index is a range's holds by key and by expiry. It keeps the range's calendar too.
type Index struct {
	trees       *statedb.Range
	meta        *statedb.Meta
	name, value []byte // scratch
}

// NewIndex returns the Index of the range whose Meta is at meta.
func NewIndex(trees *statedb.Range, meta *statedb.Meta) Index { return Index{trees: trees, meta: meta} }

// Settle returns a row as it stands now.
func (x *Index) Settle(key string, row rules.Row) (rules.Row, error) {
	clock := x.meta.Clock
	if settled, ok := Settled(row, clock); ok {
		return settled, nil
	}
	// We take away what has expired, which is little. But if some of that has been forgotten, we add up the rest.
	from, recount := row.Due, row.Due < x.meta.At(key).Forgotten
	if recount {
		from, row.Held = calendar.Round(clock), row.Pinned // the first expiry that has not passed
	}
	row.Due = 0
	err := x.trees.ScanSince(statedb.ExpiryBounds(&x.name, key, from), from, func(_, value []byte) bool {
		expiry, quantity := readQuantity(value)
		if expiry < clock {
			row.Held -= quantity
			return true
		}
		row.Due = cmp.Or(row.Due, expiry)
		if recount {
			row.Held += quantity
		}
		return recount
	})
	row.Indexed = row.Expiring() > 0
	return row, err
}

// ExpiresBefore reports whether a settled row counts a hold that expires before a time.
func (x *Index) ExpiresBefore(key string, row rules.Row, t time.Duration) (expires bool, err error) {
	if expires = row.Expiring() > 0 && row.Due < t; !expires || !row.Indexed {
		return expires, nil
	}
	fromDue := statedb.ExpiryBounds(&x.name, key, row.Due) // which may be too early
	err = x.trees.ScanSince(fromDue, row.Due, func(_, value []byte) bool {
		expiry, _ := readQuantity(value)
		expires = expiry < t
		return false
	})
	return expires, err
}

func readQuantity(value []byte) (expiry time.Duration, quantity int64) {
	expiry, rest := statedb.SplitTimestamp(value)
	r := wire.Read(rest)
	return expiry, r.Int()
}

// Add enters a hold that a settled row already counts as held.
func (x *Index) Add(key string, row *rules.Row, h Hold) error {
	quantity, expiry := h.Outcome.N, h.Expiry
	x.meta.Expiries.Add(expiry)
	switch {
	case row.Expiring() == quantity:
		row.Due = expiry
		return nil
	case !row.Indexed && row.Due == expiry:
		return nil
	case !row.Indexed:
		x.put(key, row.Due, row.Expiring()-quantity)
	}
	row.Due, row.Indexed = min(row.Due, expiry), true
	return x.change(key, expiry, quantity)
}

// Remove takes out a live hold that a settled row no longer counts as held. The row's Due may then be too early, which does no harm.
func (x *Index) Remove(key string, row *rules.Row, h Hold) (err error) {
	x.meta.Expiries.Remove(h.Expiry)
	if row.Indexed {
		err = x.change(key, h.Expiry, -h.Outcome.N)
	}
	if row.Expiring() == 0 {
		row.Due, row.Indexed = 0, false
	}
	return err
}

// Move replaces a live hold with one that differs only in its expiry, which has not passed.
func (x *Index) Move(key string, row *rules.Row, old, moved Hold) error {
	row.Held -= old.Outcome.N
	err := x.Remove(key, row, old)
	row.Held += moved.Outcome.N
	return cmp.Or(err, x.Add(key, row, moved))
}

func (x *Index) change(key string, expiry time.Duration, by int64) error {
	x.name = statedb.ExpiryName(x.name[:0], key, expiry)
	err := x.trees.GetSince(x.name, expiry, func(value []byte) error {
		_, quantity := readQuantity(value)
		by += quantity
		return nil
	})
	x.put(key, expiry, by)
	return err
}

func (x *Index) put(key string, expiry time.Duration, quantity int64) {
	x.name, x.value = statedb.ExpiryName(x.name[:0], key, expiry), x.value[:0]
	if quantity != 0 {
		x.value = wire.Int(statedb.AppendTimestamp(x.value, expiry), quantity)
	}
	x.trees.Put(statedb.IDs, x.name, x.value)
}
