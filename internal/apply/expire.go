package apply

import (
	"strings"
	"time"

	"github.com/larchkv/larch/internal/holds"
	"github.com/larchkv/larch/internal/observe"
	"github.com/larchkv/larch/internal/rules"
)

// An entry may expire a hold for each expiryPace since the one before, within bounds.
// So a range with a backlog has room for its commands, whether its entries are many or few.
const (
	expiryPace                   = 2 * time.Microsecond
	fewestExpiries, mostExpiries = 16, 1024
)

// expire ends as many of the holds that are due as an entry may.
func (m *Machine) expire(elapsed time.Duration) error {
	var key string
	var freed int64 // of key, whose holds of one expiry come together
	err := m.holds.Sweep(int(min(max(elapsed/expiryPace, fewestExpiries), mostExpiries)), func(due holds.Due) error {
		if due.Key != key {
			if err := m.free(key, freed); err != nil {
				return err
			}
			key, freed = strings.Clone(due.Key), 0
		}
		freed += due.Quantity
		return m.expireReceipt(due)
	})
	if err != nil {
		return err
	}
	return m.free(key, freed)
}

// free takes a quantity out of what a key's row holds.
func (m *Machine) free(key string, quantity int64) error {
	if quantity == 0 {
		return nil
	}
	old, err := m.row(key)
	if err == nil {
		row := old
		row.Held -= quantity
		m.putRow(key, old, row)
		m.event(observe.HoldExpired)
	}
	return err
}

// expireReceipt leaves alone a receipt that has been forgotten or replaced, as it can be if the clock leaps.
func (m *Machine) expireReceipt(due holds.Due) error {
	r, err := m.receipts.Find(due.Name, due.Expiry)
	if err != nil || r.Payload == nil || r.Dated != due.Expiry {
		return err
	}
	h, err := holds.Decode(r.Dated, r.Payload)
	h.Receipt.Fate = rules.Expired
	m.payload = h.Receipt.Append(m.payload[:0])
	m.receipts.FileAt(due.Name, m.payload, due.Expiry)
	return err
}
