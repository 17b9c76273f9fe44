package apply

import (
	"cmp"
	"strings"
	"time"

	"github.com/larchkv/larch/internal/statemachine/entry"
	"github.com/larchkv/larch/internal/statemachine/holds"
	"github.com/larchkv/larch/internal/statemachine/rules"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// A margin is a guess at how long an entry will wait, and on a slow range it is seconds. So a hold has a
// long one only on loan, and a later entry takes back what was not needed. A refund that is lost leaves it late, never early.

// keptMargin is the longest margin that is not worth a refund.
const keptMargin = 500 * time.Millisecond

// awaitRefund notes that the entry has made or extended a hold, and returns the hold's Entry.
func (m *Machine) awaitRefund(key, id string, floor time.Duration) uint64 {
	if m.margin <= keptMargin {
		return 0
	}
	index := m.meta.Applied.Index
	m.refunds = append(m.refunds, entry.Refund{
		Key: strings.Clone(key), ID: strings.Clone(id), Index: index, Clock: m.meta.Clock, Wait: m.margin, Floor: floor,
	})
	return index
}

// TakeRefunds returns, in order, the refunds that have become due since it was last called. The Wait of each is its whole margin.
func (m *Machine) TakeRefunds() (refunds []entry.Refund) {
	refunds, m.refunds = m.refunds, nil
	return refunds
}

// refund shortens a hold, unless that has since ended, been extended by another entry, or gone to a child.
func (m *Machine) refund(f entry.Refund) error {
	if !m.meta.Range.Contains(f.Key) {
		return nil
	}
	m.name = statedb.Name(m.name[:0], f.Key, f.ID)
	before, err := m.findOutcome(m.meta.Clock)
	if err != nil || before.Outcome.Fate != rules.Live || before.Entry != f.Index {
		return err
	}
	wait := min(f.Wait, m.meta.Clock-f.Clock)
	expiry := min(before.Expiry(), max(before.Deadline+max(wait, f.Floor), m.meta.Clock))
	return m.moveHold(f.Key, before, holds.Hold{Outcome: before.Outcome, Deadline: before.Deadline, Margin: expiry - before.Deadline})
}

// moveHold gives the live hold under m.name another expiry.
func (m *Machine) moveHold(key string, before, after holds.Hold) error {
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
