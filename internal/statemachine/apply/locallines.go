package apply

import (
	"errors"
	"slices"
	"strings"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/statemachine/carts"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// This file has a record write to the lines in its own range, from format 11 on; see carts.Local.
//
// Invariant: a request's changes of the record and of its local keys all have one logical time, so no export or restore
// can part them. The history has a change for each key, so nothing of the cart may be put until its steps are taken.

// home is the range, as the record that was loaded last sees it.
type home struct {
	m    *Machine
	cart string
	// isClosed says that all the cart's lines are left to the driver.
	isClosed bool
	err      error
}

func (h *home) Contains(key string) bool { return !h.isClosed && h.m.meta.Range.Contains(key) }

func (h *home) Shelf(key string, embedded, inDoubt bool) carts.Shelf {
	shelf, err := h.m.shelf(key, h.cart, !embedded, !embedded || inDoubt)
	if err != nil {
		h.err = err
	}
	return shelf
}

// beginSteps starts a request on the record that was loaded last. wanted are the lines that it may add.
func (m *Machine) beginSteps(name string, wanted []command.Line) {
	s := &m.carts
	if s.local.Now = m.moment(); m.meta.Format >= formats.V11 {
		// The ids that a name with a hold keeps on its keys are written only by writeLine.
		s.home = home{m: m, cart: name, isClosed: command.HoldOf(name) != ""}
		s.local.Begin(&s.record, s.step, wanted, &s.home, m.moment())
	}
}

// advance must follow whatever may have begun a step of that record.
func (m *Machine) advance() {
	if m.meta.Format >= formats.V11 {
		m.carts.local.Advance(&m.carts.record)
	}
}

// expireCart ends that record, if it is due.
func (m *Machine) expireCart() {
	m.carts.record.Expire(m.carts.local.Now)
	m.advance()
}

// dateSteps gives the request its one logical time. A step that is left to the driver gets that time too, since a
// restore relies on each distant line's write being later than the change of its record.
func (m *Machine) dateSteps() {
	s := &m.carts
	m.meta.Logical = max(m.meta.Logical, s.local.Now.Time)
	if s.record.Step != s.step && !s.record.Settled() {
		s.record.Step = m.meta.Logical
	}
}

// storeLocalLines ends the change of a record that has just been stored, and makes one for each key that it has visited.
func (m *Machine) storeLocalLines(cart string) error {
	s := &m.carts
	m.record(cart)
	for i := range s.local.Visits {
		if v := &s.local.Visits[i]; v.Write.Step != 0 {
			m.storeLine(v.Key, cart, &v.Before, &v.After)
			m.storeCounts(v.Key, cart, v.Write, &v.Before, &v.After, false)
			m.record(v.Key)
		}
	}
	err := s.home.err
	// The keys lie in the entry, or in memory that the next record will use.
	m.forgetLastStored()
	clear(s.local.Visits)
	s.local.Visits, s.home = s.local.Visits[:0], home{}
	return err
}

// eachStraddler loads each embedded record that a boundary would part from one of its keys, has change act on it, and
// stores it with its lines.
func (m *Machine) eachStraddler(boundary string, change func(*carts.Record, carts.Moment)) error {
	if m.meta.Format < formats.V11 {
		return nil
	}
	var names []string
	var r carts.Record
	var malformed error
	err := m.trees.Scan(statedb.Carts, statedb.Carts.Bounds(m.meta.Range.Span), func(name, value []byte) bool {
		if _, encoded := statedb.SplitTimestamp(value); statedb.IsCartName(name) {
			cart, _ := statedb.SplitName(name)
			isParted := func(it carts.Item) bool { return it.Key < boundary != (cart < boundary) }
			if malformed = r.Decode(wire.View(encoded)); r.Embedded && slices.ContainsFunc(r.Items, isParted) {
				names = append(names, strings.Clone(cart))
			}
		}
		return malformed == nil
	})
	if err := errors.Join(err, malformed); err != nil {
		return err
	}
	for _, name := range names {
		m.meta.Logical++
		r, err := m.loadCart(name)
		if err != nil {
			return err
		}
		m.beginSteps(name, nil)
		change(r, m.carts.local.Now)
		m.advance()
		if err := m.storeCart(name, nil); err != nil {
			return err
		}
	}
	return nil
}
