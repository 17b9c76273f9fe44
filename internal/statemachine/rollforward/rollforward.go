// Package rollforward makes a range's state at a logical time from an earlier image of it and the changes since.
//
// An effect always has a later logical time than its cause, in whichever range that lies. So if every range is rolled
// forward to one time, the ranges hold what a crash could have left, and their leaders finish the carts as after one.
package rollforward

import (
	"cmp"
	"fmt"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/statemachine/apply"
	"github.com/larchkv/larch/internal/statemachine/carts"
	"github.com/larchkv/larch/internal/statemachine/dedup"
	"github.com/larchkv/larch/internal/statemachine/holds"
	"github.com/larchkv/larch/internal/statemachine/rules"
	"github.com/larchkv/larch/internal/storage/calendar"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// A Range is some of an image's keys on their way to a logical time.
//
// The keys get one clock, the latest of those that any of their changes has. So they should have been of one range
// up to that time: the clocks of a split's halves drift apart, and the faster would end the other's holds early.
type Range struct {
	base *statedb.Image
	span keyspace.Span
	to   command.LogicalTime

	overlay     statedb.Overlay
	clock       time.Duration
	hasEmbedded bool   // some change has stored such a record
	reuses      reuses // nil unless the base is of a format that does not record what it forgets

	format      formats.Version     // the latest that the base or a notice since has
	latest      command.LogicalTime // of the changes that have been added, but for late notices
	forgettings []forgetting

	skipping   statedb.Skipping // which the restored range is to finish, as of skippingAt
	skippingAt command.LogicalTime
}

// A forgetting says that from a logical time on, the range had forgotten the ids from before a time of its clock.
type forgetting struct {
	at     command.LogicalTime
	before time.Duration
}

// Begin starts from the keys that an image has in a span. The image must be no later than the time.
func Begin(base *statedb.Image, span keyspace.Span, to command.LogicalTime) *Range {
	if base.Meta.Logical > to || !base.Meta.Range.Covers(span) {
		panic(fmt.Sprintf("%v at time %d cannot give %v at time %d", base.Meta.Range, base.Meta.Logical, span, to))
	}
	r := &Range{base: base, span: span, to: to, clock: base.Meta.Clock, format: base.Meta.Format}
	if base.Meta.Format < formats.V11 {
		r.reuses = reuses{}
	}
	if base.Meta.Format >= formats.V12 { // an earlier format's history does not say when the skip has been made
		r.skipping = base.Meta.Skipping
	}
	return r
}

// Add takes an item of an ArchiveSweep, and ignores it unless it concerns the range. Each key's must come in order.
func (r *Range) Add(item command.Item) error { return r.add(item, false) }

// AddLateNotice takes a notice of a span that lies beyond the wall time at which a restore stops. One of what has been
// forgotten counts only if a later change has been added, since that change may rest on it. One of a skip counts only
// if it ends that skip, since the moves of which any other tells may have been left out.
func (r *Range) AddLateNotice(item command.Item) error { return r.add(item, true) }

func (r *Range) add(item command.Item, isLate bool) error {
	at := command.LogicalTime(item.N)
	if at <= r.base.Meta.Logical || at > r.to {
		return nil
	}
	change, err := statedb.DecodeChange(item)
	notice, badNotice := change.Notice()
	r.format = max(r.format, notice.Format)
	if notice.Forgotten != 0 && notice.Span(item.Key).Covers(r.span) {
		r.forgettings = append(r.forgettings, forgetting{at, notice.Forgotten})
		if !isLate {
			r.latest = max(r.latest, at)
		}
	}
	if span := notice.Span(item.Key); notice.TellsOfSkip && span.Overlaps(r.span) && at > r.skippingAt {
		// To drop a skip can only leave holds late. To go on with one is right only for keys that share all its steps.
		if !notice.Skipping.IsPending() || !isLate && span.Covers(r.span) {
			r.skipping, r.skippingAt = notice.Skipping, at
		}
	}
	if err := cmp.Or(err, badNotice); err != nil || notice.IsOfSpan() || !r.span.Contains(item.Key) {
		return err
	}
	r.clock, r.latest = max(r.clock, change.Clock), max(r.latest, at)
	var malformed error
	err = change.Puts(func(t statedb.Tree, name, value []byte) {
		r.overlay.Put(t, name, value)
		if _, encoded := statedb.SplitTimestamp(value); t != statedb.Rows && statedb.IsCartName(name) {
			r.hasEmbedded = r.hasEmbedded || carts.IsEmbedded(encoded)
		}
		malformed = cmp.Or(malformed, r.reuses.note(item.Key, t, name, value))
	})
	return cmp.Or(err, malformed)
}

// Pack shrinks the changes that have been added since the last call to the size that their pairs have in a file.
func (r *Range) Pack() { r.overlay.Pack() }

// forgotten returns how far the range had forgotten its ids at the last change or notice that the restore keeps.
func (r *Range) forgotten() time.Duration {
	before := r.base.Meta.Forgotten
	for _, f := range r.forgettings {
		if f.at <= r.latest {
			before = max(before, f.before)
		}
	}
	return before
}

// reprieve returns the deadlines that go on after the restore. That goes by the format that the range had reached,
// which is later than its base's if an upgrade has been finalized since.
func (r *Range) reprieve() ticks.Reprieve {
	reached := r.base.Meta
	reached.Format = r.format
	return reached.ReprieveAfter(max(0, r.to-reached.Logical).Duration())
}

// Finish returns the state with which the range can begin in another cluster, once all its changes have been added.
//
// That cluster's ticks must be of a later generation. The state has no pegs, so its ids last for another id window.
// Its clock goes on from the last change, so each hold and cart has at least the time that it had left.
func (r *Range) Finish() (*statedb.Image, error) {
	if err := r.reuses.dropOldReceipts(r.base.With(r.span, &statedb.Overlay{}), &r.overlay); err != nil {
		return nil, err
	}
	image, old := r.base.With(r.span, &r.overlay), &r.base.Meta
	var changedRows, changedBytes int64
	err := r.overlay.Each(statedb.Rows, func(key, stored []byte) {
		changedRows, changedBytes = changedRows+1, changedBytes+apply.RowSize(key, stored)
	})
	if err != nil {
		return nil, err
	}
	// A merge may have turned the clock back within its Grain, which shows in no change.
	forgotten := r.forgotten()
	clock := max(calendar.Round(r.clock)-calendar.Grain+time.Millisecond, old.Within(r.span).Forgotten, forgotten)
	image.Meta = statedb.Meta{
		Range: image.Meta.Range, Clock: clock, Forgotten: forgotten, Horizon: old.Horizon, LastNonce: old.LastNonce,
		Reprieve: r.reprieve(), LostIn: old.LostIn, Gaps: old.Gaps,
		Format: old.Format, // a leader switches the range again, if the changes were of a later version
		// The floor can rise without a change. It was no higher than this, and to raise it is always safe.
		Logical: r.to, Floor: r.to, Trimmed: r.to, Sectors: old.Sectors, HasEmbedded: old.HasEmbedded || r.hasEmbedded,
		Bytes: max(old.Bytes, changedBytes), Estimated: old.Estimated || changedRows > 0 || r.span != old.Range.Span,
	}
	if r.skipping.IsPending() {
		image.Meta.Skipping = r.skipping
		image.Meta.Skipping.PaidTo = clock
	}
	if err := addHolds(image); err != nil {
		return nil, err
	}
	return image, addCarts(image)
}

// addHolds enters an image's live holds in its calendar.
func addHolds(image *statedb.Image) error {
	meta := &image.Meta
	return image.Each(statedb.IDs, meta.Clock, func(name, value []byte) error {
		timestamp, payload := dedup.Split(value)
		if !statedb.IsIDName(name) || timestamp == statedb.Forever {
			return nil
		}
		hold, err := holds.Decode(timestamp, payload, meta.Clock)
		if hold.Outcome.Fate == rules.Live {
			meta.Expiries.Add(hold.Expiry)
		}
		return err
	})
}

// addCarts enters an image's open carts in its calendar.
func addCarts(image *statedb.Image) error {
	var record carts.Scanner
	return image.Each(statedb.Carts, 0, func(name, value []byte) error {
		if !statedb.IsCartName(name) {
			return nil
		}
		_, encoded := statedb.SplitTimestamp(value)
		cart, _ := statedb.SplitName(name)
		err := record.Next(cart, wire.View(encoded))
		if expiry := record.Expiry(); expiry != 0 && !record.Adjustment {
			image.Meta.Expiries.Add(calendar.Round(expiry))
		}
		image.Meta.Expiries.Pass(image.Meta.Clock)
		return err
	})
}
