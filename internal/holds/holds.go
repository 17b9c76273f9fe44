// Package holds keeps a range's holds in order of deadline, so that its log can expire them.
//
// A live hold is a receipt that is dated with its expiry, and a pair in the range's tree of deadlines.
// Entries work through that tree from its front, each within an allowance. Expiring a hold
// rewrites its row and its receipt, and only moves the tree's front: merges leave out what lies before that.
package holds

import (
	"cmp"
	"time"

	"github.com/larchkv/larch/internal/calendar"
	"github.com/larchkv/larch/internal/rules"
	"github.com/larchkv/larch/internal/state"
	"github.com/larchkv/larch/internal/wire"
)

// Hold is a receipt, with its deadline if it was made for a hold that has been neither committed nor released.
type Hold struct {
	Receipt  rules.Receipt
	Deadline time.Duration // by the range's clock, in whole milliseconds
}

// Expiry is the last moment at which h is live.
func (h Hold) Expiry() time.Duration { return calendar.Round(h.Deadline) }

// Append encodes a live hold as a payload, which is to be dated with its Expiry.
func (h Hold) Append(b []byte) []byte {
	return append(h.Receipt.Append(b), byte((h.Expiry()-h.Deadline)/time.Millisecond))
}

// Decode reads a receipt's payload.
func Decode(dated time.Duration, payload []byte) (Hold, error) {
	r := wire.Read(payload)
	h := Hold{Receipt: rules.ReadReceipt(&r)}
	if h.Receipt.Fate == rules.Live {
		h.Deadline = dated - time.Duration(r.Byte())*time.Millisecond
	}
	return h, r.Err()
}

// Index is a range's holds by expiry. It keeps the range's calendar too, which says when it is worth reading.
type Index struct {
	trees      *state.Range
	meta       *state.Meta
	key, value []byte // scratch
}

// NewIndex returns the Index of the range whose Meta is at meta.
func NewIndex(trees *state.Range, meta *state.Meta) Index { return Index{trees: trees, meta: meta} }

// Add enters a live hold, whose receipt has that name.
func (x *Index) Add(name []byte, h Hold) {
	x.meta.Expiries.Add(h.Expiry())
	x.key, x.value = state.DeadlineKey(x.key[:0], h.Expiry(), name), wire.Int(x.value[:0], h.Receipt.N)
	x.trees.Put(state.Deadlines, x.key, x.value)
}

// Remove takes out a hold that has ended or been extended.
func (x *Index) Remove(name []byte, h Hold) {
	x.meta.Expiries.Remove(h.Expiry())
	x.key = state.DeadlineKey(x.key[:0], h.Expiry(), name)
	x.trees.Put(state.Deadlines, x.key, nil)
}

// Next returns the earliest time at which a live hold may expire, or have been due to.
func (x *Index) Next() (at time.Duration, ok bool) { return x.meta.Expiries.Next(x.meta.Swept) }

// Due is a hold whose time has passed. Its Name and Key are not to be kept.
type Due struct {
	Name     []byte
	Key      string
	Expiry   time.Duration
	Quantity int64
}

// Sweep takes out up to so many holds that are due, and passes each to expire.
func (x *Index) Sweep(allowance int, expire func(Due) error) (err error) {
	meta := x.meta
	swept, sweptName := calendar.Round(meta.Clock), ""
	if next, ok := x.Next(); ok && next < meta.Clock {
		b := state.Bounds{Lower: state.DeadlineKey(nil, meta.Swept, []byte(meta.SweptName)), Upper: state.DeadlineKey(nil, swept, nil)}
		scanErr := x.trees.Scan(state.Deadlines, b, func(key, value []byte) bool {
			r := wire.Read(value)
			due := Due{Quantity: r.Int()}
			due.Expiry, due.Name = state.SplitDeadline(key)
			due.Key, _ = state.SplitName(due.Name)
			switch {
			case !meta.Range.Contains(due.Key): // it is the other half's of a split, and only some replicas still have it
				return true
			case allowance == 0:
				swept, sweptName = due.Expiry, string(due.Name)
				return false
			}
			allowance--
			err = expire(due)
			return err == nil
		})
		err = cmp.Or(err, scanErr)
	}
	meta.Swept, meta.SweptName = swept, sweptName
	meta.Expiries.Pass(swept)
	return err
}
