package apply

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/statemachine/carts"
	"github.com/larchkv/larch/internal/statemachine/rules"
	"github.com/larchkv/larch/internal/storage/calendar"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// This file stores the records of carts. A record lies in the tree of carts until it is finished. It then moves to
// the dedup table, which keeps it for the id window. A leader thus finds its work without reading a day's carts.

// cartScratch is the record that a machine is working on. Its memory serves the next one too.
type cartScratch struct {
	record carts.Scanner
	stored []byte        // its encoding when it was loaded, in which its strings lie
	expiry time.Duration // its Expiry at that time
	listed bool          // it was in the tree of carts
	// unchecked says that the record has begun to check its lines as it was loaded, which has yet to be stored.
	unchecked bool
	// isFollowed says that the driver may be waiting to hear of the record.
	isFollowed bool
	encoded    []byte // what it has been stored as since
	lines      []command.Line
	partSale   []byte // the receipt of the part sale that it has just decided

	step  command.LogicalTime // as it was stored
	local carts.Local
	home  home
	// tail is nil unless a recovery is applying entries that may not be committed.
	tail *tailLedger

	// entryBytes is the size of the records that the entry at entryIndex has worked on so far.
	entryIndex uint64
	entryBytes int
}

func (m *Machine) moment(name string) carts.Moment {
	return carts.Moment{Clock: m.meta.Clock, Time: m.meta.Logical, Format: m.meta.Format, Skip: m.skipOfCart(name)}
}

// loadCart returns the record of a name. It is valid until the next is loaded.
func (m *Machine) loadCart(name string) (*carts.Record, error) {
	s := &m.carts
	m.name = statedb.CartName(m.name[:0], name)
	err := m.trees.Get(statedb.Carts, m.name, func(value []byte) error {
		_, encoded := statedb.SplitTimestamp(value)
		s.stored, s.listed = append(s.stored[:0], encoded...), len(encoded) > 0
		return nil
	})
	if err != nil {
		return nil, err
	}
	if !s.listed {
		finished, err := m.remembered(m.name)
		if err != nil {
			return nil, err
		}
		s.stored = append(s.stored, finished...)
	}
	if err := s.record.Next(name, wire.View(s.stored)); err != nil { // not a panic: it may have come in a snapshot
		return nil, fmt.Errorf("r%d: cart %q: %w", m.meta.Range.ID, name, err)
	}
	s.expiry, s.step, s.unchecked = s.record.Expiry(), s.record.Step, false
	s.isFollowed = !s.record.Settled()
	if m.meta.Format < formats.V11 {
		s.record.MayHaveLost(m.meta.LostAfter(name, s.record.Step))
	} else if doubt, isNew := newDoubt(&m.meta, name, &s.record.Record); isNew {
		s.unchecked = s.record.Distrust(doubt, m.moment(name))
	} else { // any doubt of format 10 was of a recovery that lost nothing
		s.record.LostAfter, s.record.HasLostSale = 0, false
	}
	return &s.record.Record, nil
}

// newDoubt returns what a stored record has yet to be told of the writes that its range may have lost.
//
// A gap concerns only a record whose last step is no later. One that has taken a later step has been told already,
// or began after the gap was spent, though a restore may have revived the gap. Format 10 had doubts of its own kind.
func newDoubt(meta *statedb.Meta, name string, r *carts.Record) (_ carts.Doubt, isNew bool) {
	after := meta.LostAfter(name, r.Step)
	if r.State == command.CartOpen { // it has had its name ever since, however long ago that was
		after = meta.FirstGapFrom(name, r.Step)
	}
	isNew = after != 0 || r.LostAfter != 0 && meta.LostIn != 0
	return carts.Doubt{After: after, Recovery: keyspace.GenerationOf(meta.Range.Epoch)}, isNew
}

// storeCart writes back the record that was loaded last, if it has changed, and tells the driver of it.
func (m *Machine) storeCart(name string, waiter *command.Call) error {
	s := &m.carts
	r := &s.record.Record
	if m.meta.Format >= formats.V11 {
		m.dateSteps()
	}
	if s.tail != nil {
		s.tail.noteRecord(name, r)
	}
	if err := r.Check(); err != nil {
		panic(fmt.Sprintf("r%d: entry %d: cart %q: %v", m.meta.Range.ID, m.meta.Applied.Index, name, err))
	}
	isLive := !r.Finished() && !r.Void()
	if r.HasReceipts && isLive != s.listed {
		if err := m.moveReceipts(name, r, isLive); err != nil {
			return err
		}
	}
	listed := isLive || r.UndatedFrom != ""
	s.encoded, m.name = r.Append(s.encoded[:0], name, m.meta.Format), statedb.CartName(m.name[:0], name)
	switch {
	case string(s.encoded) == string(s.stored) && !r.Void(): // a void one must outlast its newest receipt
	case !listed:
		if r.Finished() {
			m.putFinished(r.HasReceipts)
			m.dedup.NoteNew(m.name)
		} else if r.HasReceipts { // there is no cart, but one that takes this name must find them
			void := carts.Record{HasReceipts: true}
			if r.LostAfter == 0 && r.Doubt == (carts.Doubt{}) { // no gap so far concerns this name; see newDoubt
				void.Step = m.meta.Logical
			}
			m.dedup.Put(m.name, void.Append(nil, name, m.meta.Format))
		}
		if s.listed {
			m.trees.Put(statedb.Carts, m.name, nil)
		}
	default:
		m.payload = append(statedb.AppendTimestamp(m.payload[:0], statedb.Forever), s.encoded...)
		m.trees.Put(statedb.Carts, m.name, m.payload)
	}
	if !r.Adjustment { // which is open only for a moment
		m.moveExpiry(s.expiry, r.Expiry())
	}
	m.reportStoredCart(name, waiter)
	// The keys may lie in an entry of megabytes.
	clear(r.Items[:cap(r.Items)])
	clear(s.lines[:cap(s.lines)])
	if m.meta.Format < formats.V11 {
		return nil
	}
	return m.storeLocalLines(name)
}

// moveExpiry keeps the tally of open carts, and the calendar by which an idle range knows to record its clock.
func (m *Machine) moveExpiry(from, to time.Duration) {
	if from == to {
		return
	}
	if from != 0 {
		m.news.tally.OpenCarts--
	}
	if from != 0 && calendar.Round(from) >= m.meta.Clock {
		m.meta.Expiries.Remove(calendar.Round(from))
	}
	if to != 0 {
		m.news.tally.OpenCarts++
		m.meta.Expiries.Add(calendar.Round(to))
	}
}

// writeCart runs a caller's write to a cart, unless another copy of the request has been answered.
func (m *Machine) writeCart(call *command.Call) error {
	if repeated, err := m.repeatIfAnswered(call); repeated || err != nil {
		return err
	}
	q, err := carts.NewRequest(&call.Commands[0], m.carts.lines)
	if err != nil {
		return m.unreadable(err)
	}
	m.carts.lines = q.Lines
	r, err := m.loadCart(call.Key)
	if err != nil {
		return err
	}
	if forbids(call, r) {
		m.barIfInDoubt(call)
		return nil
	}
	if m.putsOff(call) || m.refusesVersionlessAPI(call, r) {
		return nil
	}
	if m.diskFull && (r.State == command.NoCart || q.Op.Grows()) { // it would take space, and give none back
		call.Status = command.DiskFull
		m.barIfInDoubt(call)
		return nil
	}
	if err := m.readReceipts(call.Key, r, &q); err != nil {
		return err
	}
	m.beginSteps(call.Key, &q)
	m.expireCart()
	result, verdict := m.runOnCart(call, r, &q)
	var waiter *command.Call
	switch {
	case verdict == carts.Answered:
		carts.Answer(call, result)
		m.putNonce(call) // the record may keep no trace of this answer, and an earlier copy may still come
	case verdict == carts.Blocked:
		waiter, call.Status, call.Cause = call, command.Unavailable, command.Unsettled
	case r.Settled():
		carts.Answer(call, r.Outcome(q.Op))
	default:
		waiter, call.Status, call.Cause = call, command.Unknown, command.Unsettled
	}
	return m.storeCart(call.Key, waiter)
}

// refusesVersionlessAPI refuses what only the Go client's former cart API sent. The carts that it made can still be ended.
func (m *Machine) refusesVersionlessAPI(call *command.Call, r *carts.Record) bool {
	op := call.Commands[0].Op
	isNewName := r.State == command.NoCart && op.Grows()
	if m.meta.Format < formats.V11 || op != command.CartAbandon && !(isNewName && command.HoldOf(call.Key) != "") {
		return false
	}
	call.Status, call.Reason = command.Invalid, "since larch upgrade finalize, a new name may not end in "+
		command.HoldMark+"NAME; in Go, replace ReserveCart with CartReserve, which takes a name and a version"
	return true
}

// A command of a few bytes can rewrite a record of 260 KB, and set as much on its way to the lines. So an entry works
// on about maxRecordBytes of them and of their receipts at most. Beyond that it takes only those of up to
// smallRecordBytes, and from format 12 only if they have no receipts.
const maxRecordBytes, smallRecordBytes = 512 << 10, 512

// putsOff counts the record that was loaded last towards the entry's share, or refuses its call if that is used up.
// Every replica decides alike, since it goes only by the entry and the records.
func (m *Machine) putsOff(call *command.Call) bool {
	s := &m.carts
	if s.entryIndex != m.meta.Applied.Index {
		s.entryIndex, s.entryBytes = m.meta.Applied.Index, 0
	}
	bytes := len(s.stored) + s.record.UnpackedBytes()
	isSmall := bytes <= smallRecordBytes && !(s.record.HasReceipts && m.meta.Format >= formats.V12)
	if s.entryBytes >= maxRecordBytes && !isSmall {
		call.Status, call.Cause = command.Overloaded, command.Memory
		return true
	}
	s.entryBytes += bytes
	return false
}

// forbids refuses a call if the cart has lines outside the prefix of the caller's token, which is in Expect.
// The API has checked the lines that the command names, but only the record knows the others.
func forbids(call *command.Call, r *carts.Record) bool {
	prefix := call.Commands[0].Expect
	if !slices.ContainsFunc(r.Items, func(it carts.Item) bool { return !strings.HasPrefix(it.Key, prefix) }) {
		return false
	}
	call.Status, call.Reason = command.Forbidden, "the cart has lines outside the prefix of the token"
	return true
}

// writeInternal runs a write that a node has sent.
func (m *Machine) writeInternal(call *command.Call) error {
	c := &call.Commands[0]
	call.Results = append(call.Results, command.Result{})
	switch c.Op {
	case command.CartLine:
		return m.writeLines(call)
	case command.StockSettle:
		return m.settleListedKey(call.Key)
	}
	r, err := m.loadCart(call.Key)
	if err != nil || m.putsOff(call) {
		return err
	}
	now := &m.carts.local.Now
	if m.carts.isFollowed = true; c.Op == command.CartMend {
		m.loseIfForgotten(call.Key, r, command.LogicalTime(c.N))
		r.StoreLines(m.moment(call.Key)) // before any step, which would take the lines for embedded until the request ends
	}
	switch m.beginSteps(call.Key, nil); c.Op {
	case command.CartNote:
		m.takeNote(call, r)
	case command.CartTend:
		r.Tend(c.N == command.LinesAreSilent, *now)
	case command.CartMend:
		r.StoreLines(*now) // a record without lines has just been embedded again
		r.Mend(c.Value, *now)
	}
	m.advance()
	m.expireCart()
	return m.storeCart(call.Key, nil)
}

// loseIfForgotten is for the mend of a line that was written at some time. If the range has lost nothing up to then and
// yet has no record, then the cart has ended and been forgotten. A recovery has set the key back to before that ending,
// and nobody can tell any more whether the key has sold.
func (m *Machine) loseIfForgotten(name string, r *carts.Record, writtenAt command.LogicalTime) {
	hadRecord := writtenAt != 0 && (r.Doubt == carts.Doubt{} || writtenAt <= r.Doubt.After)
	if r.State == command.NoCart && hadRecord && m.meta.Format >= formats.V12 {
		r.Lose(carts.Doubt{After: m.meta.Logical, Recovery: keyspace.GenerationOf(m.meta.Range.Epoch)}, m.moment(name))
	}
}

func (m *Machine) takeNote(call *command.Call, r *carts.Record) {
	note, err := carts.DecodeNote(call.Commands[0].Value)
	if err != nil {
		call.Status, call.Reason = command.Invalid, err.Error()
		return
	}
	if m.follow(note.Latest); note.TooOld && note.Step == r.Step {
		m.event(observe.CartStepTooOld)
	}
	if tail := m.carts.tail; tail != nil && note.Step == m.carts.step {
		tail.noteCommitted(note.Step)
	}
	now := &m.carts.local.Now
	now.Time = max(now.Time, m.meta.Logical)
	r.Take(&note, *now)
}

// readCart answers a CartGet that began at a local time. Like a write, it waits until the cart is settled.
func (m *Machine) readCart(call *command.Call, began time.Duration) (command.Result, error) {
	r, err := m.loadCart(call.Key)
	switch {
	case err != nil || r.State == command.NoCart || forbids(call, r):
		return command.Result{}, err
	case m.carts.unchecked: // the driver cannot take a waiter for a step that is not in the log
		call.Status, call.Cause = command.Overloaded, command.Unsettled
		m.reportUnchecked(call.Key)
		return command.Result{}, nil
	case !r.Settled():
		call.Status, call.Cause = command.Unavailable, command.Unsettled
		m.reportCart(call.Key, m.carts.stored, call)
		return command.Result{}, nil
	case r.Lost:
		return command.Result{Code: command.Lost}, nil
	case r.Expiry() != 0 && r.Expiry() < m.shared.overdue(began):
		return command.Result{}, errOverdue
	}
	cart := r.Show()
	cart.MillisLeft = rules.MillisLeft(m.skipOfCart(call.Key).Back(r.Expiry()), m.runningClock(), m.meta.Format)
	result := command.Result{Found: true, Value: wire.View(cart.Append(nil)), Items: r.Leftovers.Items()}
	if !call.Commands[0].Fits(result.Size()) {
		return command.Result{Found: true, More: true, N: int64(result.Size())}, nil
	}
	return result, nil
}
