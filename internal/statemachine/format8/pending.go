package format8

import (
	"time"

	"github.com/larchkv/larch/internal/statemachine/holds"
	"github.com/larchkv/larch/internal/statemachine/rules"
	"github.com/larchkv/larch/internal/storage/calendar"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// In format 8 a ttl ran from when its entry took effect, which only a later stamp could say. Until then the entry was
// pending, and its holds had its margin. If the clock regained time for which the entry had waited, they were postponed
// by as much. What they had not needed of a long margin was refunded.

const (
	keptMargin      = 500 * time.Millisecond // the longest that was not refunded
	maxPendingBytes = 1 << 20                // beyond it, the pending entries' timings were dropped
)

func (n holdName) stored() []byte { return statedb.Name(nil, n.key, n.id) }

// findHold returns the outcome of an id as of a time, which is the zero Hold if the id is unused.
func (r *replay) findHold(name holdName, asOf time.Duration) holds.Hold {
	found := r.find(name.stored(), asOf)
	if len(found.payload) == 0 {
		return holds.Hold{}
	}
	h, err := holds.Decode(found.timestamp, found.payload, r.Meta.Clock)
	r.ok(err)
	return h
}

// timeHold stores a live hold with the deadline of a reserve or an extension in the entry, unless it has a later one.
func (r *replay) timeHold(t timing, h *holds.Hold) {
	p := &r.pending[len(r.pending)-1]
	p.timings = append(p.timings, t)
	p.time(t, h)
	r.put(t.hold.stored(), h.AppendLong(nil), h.Expiry)
}

func (p *pending) time(t timing, h *holds.Hold) {
	h.Deadline, h.Expiry = max(h.Deadline, t.deadline+p.late), calendar.Round(max(t.floor, t.deadline+p.late+p.margin))
}

// notePending adds the entry, whose stamp has moved the clock on from a time.
func (r *replay) notePending(from time.Duration) {
	const fixedBytes = 16
	bytes := 0
	for _, p := range r.pending {
		bytes += fixedBytes
		for _, t := range p.timings {
			bytes += fixedBytes + len(t.hold.key) + len(t.hold.id)
		}
	}
	p := pending{index: r.Meta.Applied.Index, from: from, clock: r.Meta.Clock, margin: r.stamp.margin}
	if bytes > maxPendingBytes {
		p.from, p.partial, r.pending = r.pending[0].from, true, nil
	}
	r.pending = append(r.pending, p)
}

// pendingAfter returns the place of the first pending entry after an index.
func (r *replay) pendingAfter(index uint64) (place int) {
	for place < len(r.pending) && r.pending[place].index <= index {
		place++
	}
	return place
}

// reviewPending does what the stamp says of earlier entries, before the clock advances. It may take
// the regained time out of the stamp, and returns the time from which the range may have stalled.
func (r *replay) reviewPending() (stalled time.Duration) {
	s, stalled := &r.stamp, r.Meta.Clock
	waited, done := len(r.pending), r.pendingAfter(s.effective)
	if first := r.pendingAfter(s.settled); s.regained > 0 && first < len(r.pending) {
		if r.pending[first].partial { // its holds cannot be postponed
			s.elapsed, s.regained = s.elapsed-s.regained, 0
		} else {
			waited, stalled = first, r.pending[first].from
		}
	}
	r.retime(waited, done)
	r.pending = r.pending[done:]
	return stalled
}

// retime postpones the pending entries from one place on, and refunds those before another.
func (r *replay) retime(waited, done int) {
	var names []holdName
	moved, clock := map[holdName]holds.Hold{}, r.Meta.Clock+r.stamp.elapsed
	for i := range r.pending {
		p := &r.pending[i]
		postponed, refunded := i >= waited, i < done && p.margin > keptMargin
		if postponed {
			p.late += r.stamp.regained
		}
		if refunded {
			p.margin = min(p.margin, max(clock-r.stamp.ago-p.clock-p.late, 0))
		}
		for j := range p.timings {
			t := &p.timings[j]
			h, moves := moved[t.hold]
			switch isExtension := t.floor != 0; {
			case moves && isExtension:
				t.floor = h.Expiry
			case moves: // the name was another hold's
				h = holds.Hold{}
			case postponed || refunded:
				names = append(names, t.hold)
			default:
				continue
			}
			p.time(*t, &h)
			moved[t.hold] = h
		}
	}
	for _, name := range names {
		r.moveHold(name, moved[name], clock)
	}
}

// moveHold gives a hold other times, unless it has ended. A refund takes it back no further than to the clock.
func (r *replay) moveHold(name holdName, to holds.Hold, clock time.Duration) {
	before := r.findHold(name, r.Meta.Clock)
	if before.Outcome.Fate != rules.Live {
		return
	}
	after := holds.Hold{Outcome: before.Outcome, Deadline: max(before.Deadline, to.Deadline)}
	after.Expiry = calendar.Round(max(to.Expiry, after.Deadline, min(before.Expiry, clock)))
	r.put(name.stored(), after.AppendLong(nil), after.Expiry)
	old := r.row(name.key)
	row := old
	r.ok(r.holds.Move(name.key, &row, before, after))
	r.putRow(name.key, old, row)
}
