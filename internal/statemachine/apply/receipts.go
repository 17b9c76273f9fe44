package apply

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"strings"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/statemachine/carts"
	"github.com/larchkv/larch/internal/statemachine/dedup"
	"github.com/larchkv/larch/internal/storage/calendar"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// This file keeps those of a cart's answers that its record has no room for, since there may be any number of them.
//
// A receipt says that a part sale was made, that a sale was refused because it came too early, or that a claim was
// abandoned. It lies in the dedup table, under the cart's name.
//
// Invariant: a receipt is kept for good while its cart lives, and for the id window once that has finished. It never
// outlasts its record, or the next cart of that name would inherit it. So the record moves to the dedup table only when
// the last receipt has been dated. From format 12 that takes an entry for each receiptBytesPerChange.

// readReceipts tells a request what the cart has answered to it before.
func (m *Machine) readReceipts(cart string, r *carts.Record, q *carts.Request) error {
	if q.Op == command.CartSell { // whatever the record says, since format 9 did not mark it
		m.name = statedb.SaleName(m.name[:0], cart, q.N)
		sale, err := m.remembered(m.name)
		if err != nil {
			return err
		}
		in := wire.Read(sale)
		if q.Sale = carts.Digest(in.Fixed()); m.meta.Format >= formats.V12 && r.DisownsPartSale(&in) {
			q.Sale = 0 // no key is bound to have made it
		}
	}
	if mayBeBarred := q.Sells() || q.Claim != 0; !mayBeBarred || !r.HasReceipts {
		return nil
	}
	m.nameRefusal(cart, q)
	refusal, err := m.remembered(m.name)
	if len(refusal) > 0 && err == nil {
		q.Refusal, err = carts.DecodeCode(refusal)
	}
	return err
}

// nameRefusal puts in m.name the name of the receipt that refuses a sale, or the reserves that have a claim.
func (m *Machine) nameRefusal(cart string, q *carts.Request) {
	version, digest := q.N, q.Digest
	if q.Claim != 0 {
		version, digest = 0, q.Claim
	}
	m.name = statedb.RefusalName(m.name[:0], cart, version, uint64(digest))
}

func (m *Machine) putRefusal(cart string, r *carts.Record, q *carts.Request, code command.Code) {
	m.nameRefusal(cart, q)
	m.payload = append(m.payload[:0], byte(code))
	m.putReceipt(r)
}

// runOnCart runs a caller's write on the record that was loaded last, and stores what its repeats will need.
func (m *Machine) runOnCart(call *command.Call, r *carts.Record, q *carts.Request) (command.Result, carts.Verdict) {
	// Only a settled record has an answer for its asker, and only such a one tries another version.
	asker, tried, wasSettled, itsAnswer := r.Asker, r.Tried.Number, r.Settled(), command.Result{}
	if mayPassAsker := wasSettled && q.N > tried; mayPassAsker && asker.Sources {
		itsAnswer = r.Outcome(command.CartSource)
	} else if mayPassAsker {
		itsAnswer = r.Outcome(command.CartReserve)
	}
	s := &m.carts
	result, verdict := r.Run(q, s.local.Now)
	soldPart := verdict == carts.Accepted && q.Op == command.CartSell
	if soldPart {
		s.partSale = wire.Fixed(s.partSale[:0], q.Digest)
		if m.meta.Format >= formats.V10 { // the record forgets them, and a recovery may lose some
			s.partSale = r.AppendPartSale(s.partSale)
		}
	}
	if m.advance(); soldPart {
		m.name, m.payload = statedb.SaleName(m.name[:0], call.Key, q.N), append(m.payload[:0], s.partSale...)
		m.putReceipt(r)
	}
	if m.meta.Format < formats.V10 || verdict == carts.Blocked {
		return result, verdict
	}
	onlyAsks := result.Code == command.NoHold && q.IsInquiry() && m.meta.Format == formats.V10
	newlyRefused := result.Code != command.OK && q.Refusal == command.OK
	if newlyRefused && !onlyAsks && r.ForgetsRefusal(q, m.meta.Format) {
		m.putRefusal(call.Key, r, q, result.Code)
	}
	if q.Op == command.CartAbandon && q.Refusal == command.OK && !r.State.Ended() { // its reserve may be on its way
		m.putRefusal(call.Key, r, q, command.Released)
	}
	triesVersion := wasSettled && max(r.Tried.Number, r.Change.Number) > tried
	if triesVersion && r.State == command.CartOpen {
		m.answerAsker(call.Key, asker, itsAnswer)
		if r.Asker = (carts.Asker{}); q.Op.Reserves() && call.Nonce != (command.Nonce{}) {
			r.Asker = carts.Asker{Nonce: call.Nonce, Stamp: call.Stamp, Sources: q.Op == command.CartSource}
		}
	}
	return result, verdict
}

// answerAsker stores the answer to a reserve whose version is being passed. Its router asks again while the lines are
// slow, and would otherwise be told Mismatch of a change that was made. A change that was withdrawn has no answer.
func (m *Machine) answerAsker(cart string, asker carts.Asker, answer command.Result) {
	if asker == (carts.Asker{}) || asker.Stamp < m.meta.Horizon || answer.Code == command.NoSpace {
		return
	}
	m.name = statedb.NonceName(m.name[:0], cart, asker.Nonce.Sender, asker.Nonce.Serial)
	m.payload = answer.Append(m.payload[:0])
	m.dedup.PutUntil(m.name, m.payload, asker.Stamp)
	m.noteNonce(asker.Nonce, asker.Stamp)
}

// putReceipt stores m.payload under m.name, as a receipt of the record that was loaded last.
// In format 9 it lasts for the id window from now, whatever becomes of the cart.
func (m *Machine) putReceipt(r *carts.Record) {
	r.HasReceipts = m.meta.Format >= formats.V10
	m.dateReceipt(m.name, m.payload, r.HasReceipts && m.carts.listed)
	m.dedup.NoteNew(m.name)
}

func (m *Machine) dateReceipt(name, payload []byte, forGood bool) {
	if forGood {
		m.dedup.PutUntil(name, payload, math.MaxInt64)
	} else {
		m.dedup.Put(name, payload)
	}
}

// moveReceipts precedes the storing of a record that has begun to live, or has ceased to.
func (m *Machine) moveReceipts(cart string, r *carts.Record, isLive bool) (err error) {
	switch inSteps := m.meta.Format >= formats.V12 && r.State.Ended(); {
	case inSteps && isLive: // a mend has it write to a line again, which gives its callers no longer to repeat
	case inSteps:
		r.UndatedFrom, err = m.redateReceipts(cart, r.UndatedFrom, false, receiptBytesPerChange)
	default:
		r.UndatedFrom, err = m.redateReceipts(cart, "", isLive, math.MaxInt)
	}
	return err
}

// putFinished moves the record that was encoded last to the dedup table. One with receipts is dated at the end of the
// clock's Grain, since a merge or a restore may have turned the clock back within that since some were dated.
func (m *Machine) putFinished(hasReceipts bool) {
	if hasReceipts && m.meta.Format >= formats.V12 {
		m.dedup.PutAt(m.name, m.carts.encoded, calendar.Round(m.meta.Clock))
	} else {
		m.dedup.Put(m.name, m.carts.encoded)
	}
}

// Together with one more receipt, or with the cart's record, a change stays within statedb.MaxChangeBytes.
const receiptsPerChange, receiptBytesPerChange = 1024, 256 << 10

// redateReceipts keeps a cart's receipts for good, or for the id window from now. It begins at the one whose name ends
// in from, and stops after about maxBytes. It returns the end of the next one's name, if any is left.
func (m *Machine) redateReceipts(cart, from string, forGood bool, maxBytes int) (next string, _ error) {
	var names, payloads [][]byte
	bounds, total := statedb.ReceiptBounds(cart), 0
	prefixBytes := len(bounds.Lower)
	bounds.Lower = append(bounds.Lower, from...)
	err := m.trees.Scan(statedb.IDs, bounds, func(name, value []byte) bool {
		if !m.meta.Remembers(name, value) {
			return true
		}
		if total >= maxBytes {
			next = string(name[prefixBytes:])
			return false
		}
		_, payload := dedup.Split(value)
		names, payloads = append(names, bytes.Clone(name)), append(payloads, bytes.Clone(payload))
		total += len(name) + len(payload)
		return true
	})
	if m.meta.Format >= formats.V12 {
		m.carts.entryBytes += total
	}
	var receipts, size int // in the change that is being made
	for i, name := range names {
		m.dateReceipt(name, payloads[i], forGood)
		receipts, size = receipts+1, size+len(name)+len(payloads[i])
		if receipts == receiptsPerChange || size >= receiptBytesPerChange && m.meta.Format >= formats.V12 {
			m.recordPart(cart)
			receipts, size = 0, 0
		}
	}
	return next, err
}

// adoptReceipts is the migration to format 10: the part sales that live carts still remember become their receipts.
func (m *Machine) adoptReceipts() error {
	var changed []string // the carts that have had a second version
	var r carts.Scanner
	var malformed error
	span := keyspace.Span{Start: m.meta.Range.Start, End: m.meta.Range.End}
	err := m.trees.Scan(statedb.Carts, statedb.Carts.Bounds(span), func(name, value []byte) bool {
		if _, encoded := statedb.SplitTimestamp(value); statedb.IsCartName(name) {
			cart, _ := statedb.SplitName(name)
			if malformed = r.Next(cart, wire.View(encoded)); r.InForce.Number > 1 {
				changed = append(changed, strings.Clone(cart))
			}
		}
		return malformed == nil
	})
	if err := errors.Join(err, malformed); err != nil {
		return err
	}
	for _, cart := range changed {
		r, err := m.loadCart(cart)
		if err != nil {
			return err
		}
		m.meta.Logical++
		r.HasReceipts = true
		if err := cmp.Or(m.storeCart(cart, nil), m.moveReceipts(cart, r, true)); err != nil {
			return err
		}
		m.record(cart)
	}
	return nil
}
