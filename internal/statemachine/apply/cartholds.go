package apply

import (
	"math"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/statemachine/carts"
	"github.com/larchkv/larch/internal/statemachine/rules"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// This file keeps the ids of the carts whose names end in a hold; see command.HoldMark.
//
// Such a cart uses the hold as an id on a key from when its line there is first granted. Like that of a single hold,
// the id is remembered while the line holds anything, and for the id window after that.

// holdUser is what a key remembers under the hold of a cart.
type holdUser struct {
	// outcome has the op CartReserve if a cart uses the id, and then has in Answer what that has sold of the key.
	// Its N is usedBefore if the line holds units for a second time.
	outcome rules.Outcome
	cart    string
}

const usedBefore = 1

// bars reports whether the id is another's than the cart's.
func (u holdUser) bars(cart string) bool { return u.outcome.Op != 0 && u.cart != cart }

// userOfHold returns the zero holdUser if the hold is unused or empty.
func (m *Machine) userOfHold(key, hold string) (u holdUser, err error) {
	if hold == "" {
		return u, nil
	}
	m.lineName = statedb.Name(m.lineName[:0], key, hold) // the caller may have its own id in m.name
	record, err := m.dedup.Find(m.lineName)
	if record.Payload == nil || err != nil {
		return u, err
	}
	r := wire.Read(record.Payload)
	if u.outcome = rules.ReadOutcome(&r); u.outcome.Op == command.CartReserve {
		u.cart = string(r.Rest())
	}
	return u, r.Err()
}

// recordHold brings a key's id into line with what a write has done to a cart's line there.
func (m *Machine) recordHold(key, cart string, u holdUser, w carts.Write, before, after *carts.Shelf) {
	hold := command.HoldOf(cart)
	sellsByForce := after.Row.Count != before.Row.Count && m.meta.Format >= formats.V10 // as a mend may
	isUnchanged := after.Line.Held == before.Line.Held && !sellsByForce
	if hold == "" || u.bars(cart) || isUnchanged {
		return
	}
	outcome := rules.Outcome{Op: command.CartReserve, Answer: u.outcome.Answer + before.Row.Count - after.Row.Count}
	m.name = statedb.Name(m.name[:0], key, hold)
	isFirstUse := u.outcome.Fate == rules.NoHold && u.outcome.N != usedBefore
	switch {
	case after.Line.Held != 0:
		if !isFirstUse && m.meta.Format >= formats.V10 {
			outcome.N = usedBefore
		}
	case outcome.Answer != 0:
		outcome.Fate = rules.Committed
	case w.Withdraws && isFirstUse:
		m.trees.Put(statedb.IDs, m.name, nil)
		return
	case w.Cause == command.EventExpire && m.meta.Format >= formats.V10:
		outcome.Fate = rules.Expired
	default:
		outcome.Fate = rules.Released
	}
	m.payload = append(outcome.Append(m.payload[:0]), cart...)
	if after.Line.Held != 0 {
		m.dedup.PutUntil(m.name, m.payload, math.MaxInt64) // the line's last write will replace it
	} else {
		m.dedup.Put(m.name, m.payload)
	}
	if u.outcome.Op == 0 {
		m.dedup.NoteNew(m.name)
	}
}
