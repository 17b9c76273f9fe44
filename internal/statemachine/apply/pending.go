package apply

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/statemachine/entry"
	"github.com/larchkv/larch/internal/statemachine/holds"
	"github.com/larchkv/larch/internal/statemachine/rules"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// A ttl runs from when its entry took effect, which only a later stamp can say. Until then the entry is *pending*, and
// its holds have its margin. If the clock regains time for which the entry waited, they are postponed by as much.
// And a margin is a guess, which on a slow range is seconds. So what was not needed of a long one is refunded.
//
// Meta.Pending has every reserve and extension since some point in the log. So a hold
// that is in it lasts until the latest of its timings there, and the Floor of the first.

const (
	// keptMargin is the longest margin that is not worth a refund.
	keptMargin = 500 * time.Millisecond
	// maxPendingBytes bounds Meta.Pending. Beyond it the holds are left out: they keep their margins, and no time is regained while they wait.
	maxPendingBytes = 1 << 20
	pendingBytes    = 16 // of an entry, or of a timing without its name
)

func sizeOf(pending []statedb.Pending) (bytes int) {
	for _, p := range pending {
		bytes += pendingBytes
		for _, t := range p.Holds {
			bytes += pendingBytes + len(t.Key) + len(t.ID)
		}
	}
	return bytes
}

func lends(p statedb.Pending) bool { return p.Margin > keptMargin && len(p.Holds) > 0 }

// awaitsRefund reports whether some hold has a long margin that it may not need.
func (m *Machine) awaitsRefund() bool { return slices.ContainsFunc(m.meta.Pending, lends) }

// pendingAfter returns the place of the first pending entry after an index.
func (m *Machine) pendingAfter(index uint64) (i int) {
	for i < len(m.meta.Pending) && m.meta.Pending[i].Index <= index {
		i++
	}
	return i
}

// notePending adds the entry that is being applied, whose stamp has moved the clock on from a time.
func (m *Machine) notePending(from time.Duration) {
	p := statedb.Pending{Index: m.meta.Applied.Index, From: from, Clock: m.meta.Clock, Margin: m.margin}
	if m.pendingBytes > maxPendingBytes {
		p.From, p.Partial = m.meta.Pending[0].From, true
		m.meta.Pending, m.pendingBytes = nil, 0
	}
	m.meta.Pending, m.pendingBytes = append(m.meta.Pending, p), m.pendingBytes+pendingBytes
}

// timeHold gives a live hold the deadline of a reserve or an extension in the entry that is being applied, unless it has a later one.
func (m *Machine) timeHold(t statedb.Timing, h *holds.Hold) {
	t.Key, t.ID = strings.Clone(t.Key), strings.Clone(t.ID)
	p := &m.meta.Pending[len(m.meta.Pending)-1]
	p.Holds, m.pendingBytes = append(p.Holds, t), m.pendingBytes+pendingBytes+len(t.Key)+len(t.ID)
	h.Deadline = max(h.Deadline, t.Deadline)
	h.Margin = max(t.Floor, t.Deadline+p.Margin) - h.Deadline
}

// takeStamp does what a stamp says of earlier entries, before the clock advances. It may take
// the regained time out of the stamp, and returns the time from which the range may have stalled.
func (m *Machine) takeStamp(s *entry.Stamp) (stalled time.Duration, err error) {
	pending, stalled := m.meta.Pending, m.meta.Clock
	waited, done := len(pending), m.pendingAfter(s.Effective)
	if s.Regained > 0 {
		waited = m.pendingAfter(s.Settled)
	}
	switch {
	case waited == len(pending):
	case pending[waited].Partial: // only the first can be
		s.Elapsed, s.Regained, waited = s.Elapsed-s.Regained, 0, len(pending)
	default:
		stalled = pending[waited].From
	}
	if waited < len(pending) || slices.ContainsFunc(pending[:done], lends) {
		err = m.retime(s, waited, done)
	}
	m.pendingBytes -= sizeOf(pending[:done])
	m.meta.Pending = slices.Delete(pending, 0, done)
	return stalled, err
}

// retime postpones the pending entries from one place on, and refunds those before another.
func (m *Machine) retime(s *entry.Stamp, waited, done int) error {
	type name struct{ key, id string }
	var names []name
	moved, clock := map[name]holds.Hold{}, m.meta.Clock+s.Elapsed
	for i := range m.meta.Pending {
		p := &m.meta.Pending[i]
		postponed, refunded := i >= waited, i < done && lends(*p)
		if postponed {
			p.Late += s.Regained
		}
		if refunded {
			p.Margin = min(p.Margin, max(clock-s.Ago-p.Clock-p.Late, 0))
		}
		for j := range p.Holds {
			t := &p.Holds[j]
			h, moves := moved[name{t.Key, t.ID}]
			switch {
			case moves && t.Floor != 0: // or it is a reserve, and the name was another hold's
				t.Floor = h.Expiry()
			case moves:
				h = holds.Hold{}
			case postponed || refunded:
				names = append(names, name{t.Key, t.ID})
			default:
				continue
			}
			h.Deadline = max(h.Deadline, t.Deadline+p.Late)
			h.Margin = max(t.Floor, t.Deadline+p.Late+p.Margin) - h.Deadline
			moved[name{t.Key, t.ID}] = h
		}
	}
	for _, n := range names {
		if err := m.moveHold(n.key, n.id, moved[n], clock); err != nil {
			return err
		}
	}
	return nil
}

// moveHold gives a hold other times, unless it has ended. A refund takes it back no further than to the clock, since reads have shown it until then.
func (m *Machine) moveHold(key, id string, to holds.Hold, clock time.Duration) error {
	m.name = statedb.Name(m.name[:0], key, id)
	before, err := m.findOutcome(m.meta.Clock)
	if err != nil || before.Outcome.Fate != rules.Live {
		return err
	}
	after := holds.Hold{Outcome: before.Outcome, Deadline: max(before.Deadline, to.Deadline)}
	after.Margin = max(to.Expiry(), after.Deadline, min(before.Expiry(), clock)) - after.Deadline
	m.putHold(after)
	old, err := m.row(key)
	if err := cmp.Or(err, m.checkHold(key, old, before)); err != nil {
		return err
	}
	row := old
	if err := m.holds.Move(key, &row, before, after); err != nil {
		return err
	}
	m.putRow(key, old, row)
	return nil
}

// pendingIn returns a copy of some pending entries for a range that has a part of their keys, and has applied its log up to an index.
func pendingIn(pending []statedb.Pending, span keyspace.Span, applied uint64) []statedb.Pending {
	pending = slices.Clone(pending)
	for i := range pending {
		p := &pending[i]
		p.Index = min(p.Index, applied)
		p.Holds = slices.DeleteFunc(slices.Clone(p.Holds), func(t statedb.Timing) bool { return !span.Contains(t.Key) })
	}
	return pending
}
