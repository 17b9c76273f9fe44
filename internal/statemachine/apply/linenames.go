package apply

import (
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/statemachine/carts"
	"github.com/larchkv/larch/internal/statemachine/rules"
)

// This file keeps single holds and the lines of carts apart. A key lists both as holds, so in format 10 a name on a
// key stands for one or the other: whichever comes second is refused with Conflict. Otherwise a command could be
// answered for the one while its caller meant the other, as when a release says OK and frees nothing.
// From format 11 on they are separate namespaces, since a key does not know the names of its embedded lines.

// namesLine reports whether a command, whose id the key does not know, takes a cart's line for a single hold.
func (m *Machine) namesLine(key string, c *command.Command, row rules.Row) (bool, error) {
	keepsApart := m.meta.Format >= formats.V10
	if keepsApart {
		if user, err := m.userOfDigest(key, c.ID); user.cart != "" || err != nil {
			return true, err
		}
	}
	namesHold := c.Op.OnHold() || c.Op == command.Reserve && keepsApart
	if !namesHold || m.meta.Format >= formats.V11 {
		return false, nil
	}
	isLine, err := m.pins(key, c.ID, row)
	if err != nil {
		return false, err
	}
	memo, err := m.memoOfLine(key, c.ID)
	if isLine && c.Op == command.Reserve && err == nil { // its repeat must be refused too, however the cart ends
		memo.barsHolds = true
		m.putMemo(key, c.ID, memo)
	}
	return isLine || memo.barsHolds, err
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
	if !beginsLine || m.meta.Format != formats.V10 {
		return false, nil
	}
	user, err := m.userOfHold(key, cart)
	return user.outcome.Op == command.Reserve || user.outcome.Op == command.Release, err
}

// saleBarsHolds reports whether a sale keeps single holds from the cart's name on its key, for the id window.
// A cart whose name ends in a hold is known to its callers by that, which recordHold keeps.
func saleBarsHolds(cart string, w carts.Write) bool {
	return w.Cause != command.EventAdjust && command.HoldOf(cart) == ""
}
