package apply

import (
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/statemachine/carts"
	"github.com/larchkv/larch/internal/statemachine/rules"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// This file keeps single holds and the lines of carts apart. A key lists both as holds, so from format 10 a name on a
// key stands for one or the other: whichever comes second is refused with Conflict. Otherwise a command could be
// answered for the one while its caller meant the other, as when a release says OK and frees nothing.

// namesLine reports whether a command, whose id the key does not know, takes a cart's line for a single hold.
func (m *Machine) namesLine(key string, c *command.Command, row rules.Row) (bool, error) {
	keepsApart := m.meta.Format >= formats.V10
	if keepsApart {
		if user, err := m.userOfDigest(key, c.ID); user.cart != "" || err != nil {
			return true, err
		}
	}
	if namesHold := c.Op.OnHold() || c.Op == command.Reserve && keepsApart; !namesHold {
		return false, nil
	}
	if isLine, err := m.pins(key, c.ID, row); isLine || err != nil || !keepsApart {
		if isLine && c.Op == command.Reserve { // its repeat must be refused too, however the cart ends
			m.rememberLine(key, c.ID)
		}
		return isLine, err
	}
	m.lineName = statedb.LineName(m.lineName[:0], key, c.ID)
	note, err := m.remembered(m.lineName)
	return note != nil, err
}

// userOfDigest returns the cart that uses a hold which is too long for its name, or the zero holdUser.
func (m *Machine) userOfDigest(key, hold string) (holdUser, error) {
	if digest := command.HoldInName(hold); digest != hold {
		if user, err := m.userOfHold(key, digest); user.cart != "" || err != nil {
			return user, err
		}
	}
	return holdUser{}, nil
}

// isNameOfSingleHold reports whether a write would give a cart a line under a name that a single hold has used.
func (m *Machine) isNameOfSingleHold(key, cart string, line carts.Line, w carts.Write) (bool, error) {
	beginsLine := line.Held == 0 && w.Hold > 0 && w.Cause != command.EventAdjust
	if !beginsLine || m.meta.Format < formats.V10 {
		return false, nil
	}
	user, err := m.userOfHold(key, cart)
	return user.outcome.Op == command.Reserve || user.outcome.Op == command.Release, err
}

// rememberSale notes for the id window that a cart has sold some of a key, since its line is soon forgotten.
// A cart whose name ends in a hold is known to its callers by that, which recordHold keeps.
func (m *Machine) rememberSale(key, cart string) {
	if m.meta.Format >= formats.V10 && command.HoldOf(cart) == "" {
		m.rememberLine(key, cart)
	}
}

// hasSold reports whether a key remembers a sale by a cart. Before format 10 it remembers none.
func (m *Machine) hasSold(key, cart string) (bool, error) {
	if m.meta.Format < formats.V10 {
		return false, nil
	}
	if hold := command.HoldOf(cart); hold != "" {
		user, err := m.userOfHold(key, hold)
		return user.cart == cart && user.outcome.Answer != 0, err
	}
	m.lineName = statedb.LineName(m.lineName[:0], key, cart)
	note, err := m.remembered(m.lineName)
	return note != nil, err
}

// rememberLine keeps single holds from a cart's name on a key, for the id window.
func (m *Machine) rememberLine(key, cart string) {
	m.name = statedb.LineName(m.name[:0], key, cart)
	m.dedup.Put(m.name, []byte{byte(rules.Committed)})
	m.dedup.NoteNew(m.name)
}
