package apply

import (
	"bytes"
	"cmp"
	"math"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/statemachine/entry"
	"github.com/larchkv/larch/internal/statemachine/holds"
	"github.com/larchkv/larch/internal/statemachine/rules"
	"github.com/larchkv/larch/internal/storage/calendar"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// This file brings a range's clock forward ahead of a merge, while the range serves. A leap (leap.go) does that in one
// entry, which takes seconds if a store's carts are open.
//
// One entry announces that the clock will skip a stretch, some seconds from now. Until then, each entry takes a small
// step through the range's live holds and open carts, and moves the deadlines that lie beyond the stretch. A command
// that sets a deadline allows for the stretch too, if the steps have passed its name. So every deadline keeps its real
// time throughout: see statedb.Skipping.
//
// From format 12 no entry takes more than a step, whose bytes are bounded too. The steps first count their work, and
// the stretch is announced only then (skipsteps.go). If they are late all the same, as after an outage, the clock runs
// on into the stretch, and skips when they are done. A deadline that has been moved and falls due meanwhile is late.
//
// The steps follow from the entries' headers alone. They need no leader's memory, and go on in both halves of a split.

const (
	// The steps look at skipPairsPerSec pairs in a second of the range's clock. One that they move counts as movedPairs.
	// That takes about a quarter of a processor.
	skipPairsPerSec, movedPairs = 400_000, 8
	// A step does the work of the time since the last, which is at least skipPeriod, but of no more than longestStep.
	skipPeriod, longestStep = 10 * time.Millisecond, 100 * time.Millisecond
	// Steps that are late go so many times as fast, since holds may be waiting for them.
	lateHaste = 3
	// cartPairBytes is about the least that a pair of the Carts has.
	cartPairBytes = 64
)

// maxClock is as far as a skip may take a range's clock. It leaves 90 years before a deadline would overflow.
const maxClock = 200 * 365 * 24 * time.Hour

// CanSkip reports whether the range's clock has room to gain so much.
func (m *Machine) CanSkip(by time.Duration) bool { return by <= maxClock-m.meta.Clock }

// SkipCommand returns the command with which the range would gain so much on its clock, to the nearest Grain.
// Its At is an estimate, which only format 11 goes by.
func (m *Machine) SkipCommand(by time.Duration) entry.AdminCommand {
	pairs := int64(m.Holds())*movedPairs + m.shared.CartBytes()/cartPairBytes
	return entry.AdminCommand{
		Kind: entry.Skip, Epoch: m.meta.Range.Epoch,
		Skip: calendar.Skip{At: timeForSteps(pairs), By: by.Round(calendar.Grain)},
	}
}

// timeForSteps returns twice the time that the steps should need for so many pairs.
func timeForSteps(pairs int64) time.Duration {
	return time.Second + 2*time.Duration(pairs)*(time.Second/skipPairsPerSec)
}

// beginSkip takes an entry's Skip, whose At counts from now. It reports whether the range could.
func (m *Machine) beginSkip(s calendar.Skip) bool {
	isSound := s.At > 0 && s.By > 0 && s.By%calendar.Grain == 0
	if m.meta.Format >= formats.V12 { // before that, only its leader checks
		isSound = isSound && m.CanSkip(s.By) && s.At <= maxClock-m.meta.Clock-s.By
	}
	if !isSound || m.meta.Format < formats.V11 || m.meta.Skipping.IsPending() {
		return false
	}
	if s.At = calendar.Round(m.meta.Clock + s.At); m.meta.Format >= formats.V12 {
		s.At = statedb.Undecided
	}
	m.meta.Skipping = statedb.Skipping{Skip: s, Tree: statedb.IDs, PaidTo: m.meta.Clock}
	return true
}

// skipOfCart returns the Skip for which a cart's deadlines allow.
func (m *Machine) skipOfCart(name string) calendar.Skip {
	if !m.meta.Skipping.IsPending() {
		return calendar.Skip{}
	}
	return m.meta.Skipping.For(statedb.Carts, statedb.CartName(nil, name))
}

// holdDeadline returns the deadline that a command asks for, for the single hold whose name is in m.name.
func (m *Machine) holdDeadline(c *command.Command) time.Duration {
	return m.meta.Skipping.For(statedb.IDs, m.name).Over(rules.Deadline(c, m.meta.Clock, m.meta.Format))
}

// skipDue returns the time of the clock at which a pending Skip needs another entry.
func (m *Machine) skipDue() time.Duration {
	switch s := &m.meta.Skipping; {
	case s.HasPassedAll():
		return s.At + time.Millisecond
	case m.meta.Format >= formats.V12:
		return s.PaidTo + skipPeriod
	default:
		return min(s.PaidTo+skipPeriod, s.At+time.Millisecond)
	}
}

// goOnSkipping follows the advance of the clock by an entry, while a Skip is pending. It takes a step if one is due,
// and makes the Skip once its time has come and no step is left.
func (m *Machine) goOnSkipping() error {
	s := &m.meta.Skipping
	hasCome := m.meta.Clock > s.At
	pairs := m.payForStep(hasCome)
	if err := m.moveDeadlines(s, math.MaxInt64, pairs); err != nil {
		return err
	}
	if s.IsCounting() && s.HasPassedAll() {
		skip := calendar.Skip{At: calendar.Round(m.meta.Clock + timeForSteps(s.Counted)), By: s.By}
		*s = statedb.Skipping{Skip: skip, Tree: statedb.IDs, PaidTo: m.meta.Clock}
	}
	if !hasCome || !s.HasPassedAll() {
		if pairs > 0 {
			m.recordSkipping(*s)
		}
		return nil
	}
	m.recordSkipping(statedb.Skipping{})
	m.trees.Publish() // a reader must not judge a row that has yet to be moved by the new clock
	m.advanceClock(s.By)
	m.endSkip()
	return nil
}

// payForStep returns the pairs of the step that the present entry takes, which are none if it comes too soon.
func (m *Machine) payForStep(isLate bool) (pairs int) {
	s := &m.meta.Skipping
	owed := m.meta.Clock - s.PaidTo
	switch {
	case isLate && m.meta.Format < formats.V12:
		return math.MaxInt
	case owed < skipPeriod || s.HasPassedAll():
		return 0
	case isLate:
		owed = min(owed, longestStep) * lateHaste
	}
	s.PaidTo = m.meta.Clock
	return int(min(owed, longestStep) * skipPairsPerSec / time.Second)
}

// skipAtOnce makes a pending Skip early, for a merge that a leader has proposed without knowing of it. The deadlines
// that come before the stretch must then be moved as well.
func (m *Machine) skipAtOnce() error {
	s := &m.meta.Skipping
	if !s.IsPending() {
		return nil
	}
	m.recordSkipping(statedb.Skipping{})
	if s.IsCounting() { // nothing has been moved
		*s = statedb.Skipping{}
		return nil
	}
	earlier := statedb.Skipping{Skip: calendar.Skip{By: s.By}, Tree: statedb.IDs}
	if err := cmp.Or(m.moveDeadlines(s, math.MaxInt64, math.MaxInt), m.moveDeadlines(&earlier, s.At, math.MaxInt)); err != nil {
		return err
	}
	m.meta.Clock += s.By
	m.meta.Expiries.Pass(m.meta.Clock)
	m.endSkip()
	return nil
}

// recordSkipping tells the history how far a Skip has come, so that a restored range can finish it.
//
// Invariant: a notice follows the moves that it tells of, and the zero Skipping precedes the clock's gain. So wherever
// the history is cut, no restored range gains on a deadline that has not been moved, nor gains twice.
func (m *Machine) recordSkipping(s statedb.Skipping) {
	if span := m.meta.Range.Span; m.meta.Format >= formats.V12 {
		m.recordNotice(statedb.FirstKey(span), statedb.Notice{End: span.End, TellsOfSkip: true, Skipping: s})
	}
}

// endSkip tells the history of the new clock, which a restore would otherwise learn only from the next write.
func (m *Machine) endSkip() {
	m.meta.Skipping = statedb.Skipping{}
	m.meta.Logical++
	m.dateChanges()
	m.record(m.trees.NoteLeap(m.meta.Range.Span))
	m.event(observe.ClockSkipped)
}

// moveDeadlines advances s by about so many pairs. It moves the deadlines that are after s.At, and no later than upTo.
func (m *Machine) moveDeadlines(s *statedb.Skipping, upTo time.Duration, pairs int) error {
	defer m.forgetLastStored()
	over := func(deadline time.Duration) time.Duration {
		hasPassed := m.meta.Format >= formats.V12 && calendar.Round(deadline) < m.meta.Clock
		if deadline > upTo || hasPassed {
			return deadline
		}
		return s.Over(deadline)
	}
	find := m.findDeadlines
	if m.meta.Format < formats.V12 {
		find = m.findDeadlinesInFormat11
	}
	for pairs > 0 && !s.HasPassedAll() {
		found, next, err := find(s, &pairs)
		for i := 0; i < len(found) && err == nil; i++ {
			m.meta.Logical++
			if s.Tree == statedb.IDs {
				err = m.moveHold(found[i], over)
			} else {
				err = m.moveCart(found[i], over)
			}
		}
		if err != nil {
			return err
		}
		if s.From = next; next == "" {
			s.Tree++
		}
	}
	return nil
}

// A deadlined pair is a live hold, or the record of an unfinished cart.
type deadlined struct{ name, value []byte }

// findDeadlinesInFormat11 is findDeadlines without regard to bytes, or to the holds that have ended.
func (m *Machine) findDeadlinesInFormat11(s *statedb.Skipping, pairs *int) (found []deadlined, next string, err error) {
	bounds, since := s.Tree.Bounds(m.meta.Range.Span), max(m.meta.Clock, s.At+time.Millisecond)
	bounds.Lower = []byte(max(string(bounds.Lower), s.From))
	visit := func(name, value []byte) bool {
		timestamp, _ := statedb.SplitTimestamp(value)
		counts, hasDeadline := timestamp == statedb.Forever, statedb.IsCartName(name)
		if s.Tree == statedb.IDs {
			counts, hasDeadline = since <= timestamp && timestamp < statedb.Forever, statedb.IsIDName(name)
		}
		switch {
		case !counts:
		case *pairs <= 0:
			next = string(name)
		case hasDeadline:
			found, *pairs = append(found, deadlined{bytes.Clone(name), bytes.Clone(value)}), *pairs-movedPairs
		default:
			*pairs--
		}
		return next == ""
	}
	if s.Tree == statedb.IDs {
		err = m.trees.ScanSince(bounds, since, visit)
	} else {
		err = m.trees.Scan(s.Tree, bounds, visit)
	}
	return found, next, err
}

// moveHold gives a single hold another deadline, as an extension would.
func (m *Machine) moveHold(p deadlined, over func(time.Duration) time.Duration) error {
	expiry, payload := statedb.SplitTimestamp(p.value)
	before, err := holds.Decode(expiry, payload, m.meta.Clock)
	if err != nil || before.Outcome.Fate != rules.Live || over(expiry) == expiry {
		return err
	}
	key, _ := statedb.SplitName(p.name)
	old, err := m.rowToWrite(key)
	if err != nil {
		return err
	}
	row, after := old, before
	after.Deadline, after.Expiry = before.Deadline+over(expiry)-expiry, over(expiry)
	m.name = append(m.name[:0], p.name...)
	m.putHold(after)
	if err := m.holds.Move(key, &row, before, after); err != nil {
		return err
	}
	if row != old {
		m.changeRow(key, old, row)
	}
	m.record(key)
	return nil
}

// moveCart gives an open cart other deadlines.
func (m *Machine) moveCart(p deadlined, over func(time.Duration) time.Duration) error {
	name, _ := statedb.SplitName(p.name)
	_, encoded := statedb.SplitTimestamp(p.value)
	r := &m.carts.record
	if err := r.Next(name, wire.View(encoded)); err != nil || r.State != command.CartOpen {
		return err
	}
	expiry, deadlines := r.Expiry(), [2]time.Duration{r.Deadline, r.ChangeDeadline}
	r.Deadline, r.ChangeDeadline = over(r.Deadline), over(r.ChangeDeadline)
	if deadlines == [2]time.Duration{r.Deadline, r.ChangeDeadline} {
		return nil
	}
	if !r.Adjustment {
		m.moveExpiry(expiry, r.Expiry())
	}
	m.reportLater(r.TendAfter())
	m.payload = r.Append(statedb.AppendTimestamp(m.payload[:0], statedb.Forever), name, m.meta.Format)
	m.trees.Put(statedb.Carts, p.name, m.payload)
	m.record(name)
	return nil
}
