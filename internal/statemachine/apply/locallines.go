package apply

import (
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/statemachine/carts"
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

// Contains leaves out the keys across a Seam. A recovery gives up a merge that no survivor knows to be committed, and
// applies the entries that follow it to the left range alone. Those must do to it what they did to the merged range.
func (h *home) Contains(key string) bool {
	return !h.isClosed && h.m.meta.Range.Contains(key) && !parts(h.m.meta.Seam, h.cart, key)
}

func (h *home) Embeds(key string) bool {
	return h.Contains(key) && !parts(h.m.meta.Parting.Key, h.cart, key)
}

// parts reports whether a boundary lies between two keys. The empty boundary parts none.
func parts(boundary, a, b string) bool { return a < boundary != (b < boundary) }

func (h *home) Shelf(key string, withLine, withSales bool) carts.Shelf {
	shelf, err := h.m.shelf(key, h.cart, withLine, withSales)
	if err != nil {
		h.err = err
	}
	return shelf
}

// beginSteps starts a request on the record that was loaded last. q is nil unless it is a caller's.
func (m *Machine) beginSteps(name string, q *carts.Request) {
	s := &m.carts
	if s.local.Now = m.moment(name); m.meta.Format >= formats.V11 {
		// The ids that a name with a hold keeps on its keys are written only by writeLine.
		s.home = home{m: m, cart: name, isClosed: command.HoldOf(name) != ""}
		s.local.Begin(&s.record.Record, s.step, q, &s.home, s.local.Now)
	} else { // a restore can give a range later records than its format, which it keeps until its leader switches it
		s.record.StoreLines(s.local.Now)
	}
}

// advance must follow whatever may have begun a step of that record.
func (m *Machine) advance() {
	if m.meta.Format >= formats.V11 {
		m.carts.local.Advance(&m.carts.record.Record)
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
	if s.record.Embedded && !m.meta.HasEmbedded {
		m.meta.HasEmbedded = true
		m.shared.hasEmbedded.Store(true)
	}
	visits := s.local.Visits
	// A key has one change at a time, so one that has the cart's name shares the record's.
	for i := range visits {
		if visits[i].Key == cart {
			m.storeVisit(cart, &visits[i])
		}
	}
	m.record(cart)
	for i := range visits {
		if visits[i].Key != cart {
			m.storeVisit(cart, &visits[i])
		}
	}
	err := s.home.err
	// The keys lie in the entry, or in memory that the next record will use.
	m.forgetLastStored()
	clear(s.local.Visits)
	s.local.Visits, s.home = s.local.Visits[:0], home{}
	return err
}

func (m *Machine) storeVisit(cart string, v *carts.Visit) {
	if v.Write.Step != 0 {
		m.storeLine(v.Key, cart, v.Write, &v.Before, &v.After)
		m.storeCounts(v.Key, cart, v.Write, &v.Before, &v.After, false)
		m.record(v.Key)
	}
}
