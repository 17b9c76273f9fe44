package apply

import (
	"fmt"
	"strings"

	"github.com/larchkv/larch/internal/statemachine/holds"
	"github.com/larchkv/larch/internal/statemachine/rules"
	"github.com/larchkv/larch/internal/storage/raftlog"
)

// assertNext checks that the applied index advances by one entry, and that its term does not go back.
// Package statedb checks the index again when it is saved, and that a split's halves tile their parent.
func (m *Machine) assertNext(id raftlog.EntryID) {
	if applied := m.meta.Applied; id.Index != applied.Index+1 || id.Term < applied.Term {
		panic(fmt.Sprintf("r%d: entry %+v follows applied %+v", m.meta.Range.ID, id, applied))
	}
}

// assertIsRow checks that a row which has been kept in memory is what a look-up would give.
func (m *Machine) assertIsRow(key string, kept rules.Row) {
	if row, err := m.row(key); err == nil && row != kept {
		panic(fmt.Sprintf("r%d: %q = %+v, but %+v has been kept", m.meta.Range.ID, key, row, kept))
	}
}

// checkHold checks a stored hold against its settled row. Both may have come in a snapshot, so that is no matter for a panic.
func (m *Machine) checkHold(key string, row rules.Row, h holds.Hold) error {
	if n := h.Outcome.N; h.Outcome.Fate == rules.Live && (n <= 0 || n > row.Expiring()) {
		return fmt.Errorf("r%d: entry %d finds a live hold of %d on %q = %+v", m.meta.Range.ID, m.meta.Applied.Index, n, key, row)
	}
	return nil
}

// checkRow checks a row that has been settled or is about to be written: it is the range's own, its counts are
// valid, and it says when its holds expire only if it has any. Every build checks, since going on would sell what is not there.
func (m *Machine) checkRow(key string, row rules.Row) error {
	expiry := row.Due >= m.meta.Clock
	if row.Expiring() == 0 {
		expiry = row.Due == 0 && !row.Indexed
	}
	if !m.meta.Range.Contains(key) || !row.CountsValid() || !expiry {
		return fmt.Errorf("r%d %v: entry %d leaves %q = %+v at %v", m.meta.Range.ID, m.meta.Range.Span, m.meta.Applied.Index, key, row, m.meta.Clock)
	}
	return nil
}

// assertOnlyChange checks that a key has had no other change at the present logical time. The history would keep just
// one of the two, and not the same on every replica.
func (m *Machine) assertOnlyChange(key string) {
	h := &m.history
	if h.keysOfTime == nil || h.change.Time != m.meta.Logical {
		h.keysOfTime = map[string]bool{}
	}
	if h.keysOfTime[key] {
		panic(fmt.Sprintf("r%d: entry %d changes %q twice at time %d", m.meta.Range.ID, m.meta.Applied.Index, key, m.meta.Logical))
	}
	h.keysOfTime[strings.Clone(key)] = true
}
