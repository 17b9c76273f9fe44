package apply

import (
	"time"

	"github.com/larchkv/larch/internal/statemachine/entry"
	"github.com/larchkv/larch/internal/statemachine/rules"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// postpone makes whatever is remembered under a name last longer, by as much as the clock is about to regain.
func (m *Machine) postpone(n entry.Name, by time.Duration) error {
	if !m.meta.Range.Contains(n.Key) {
		return nil
	}
	if n.ID == "" {
		m.name = statedb.TokenName(m.name[:0], n.Key, n.Token.Sender, n.Token.Serial)
		at, err := m.dedup.Postpone(m.name, by)
		m.tokenAt = max(m.tokenAt, at)
		return err
	}
	m.name = statedb.Name(m.name[:0], n.Key, n.ID)
	before, err := m.findOutcome(m.meta.Clock)
	switch {
	case err != nil:
		return err
	case before.Outcome.Fate != rules.Live:
		_, err = m.dedup.Postpone(m.name, by)
		return err
	}
	after := before
	after.Deadline += by
	return m.moveHold(n.Key, before, after)
}
