package apply

import (
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// status answers a StockStatus. Like any read of the key, it waits for the entry that expires an overdue hold.
func (m *Machine) status(key, id string, began time.Duration) (command.Result, error) {
	if _, err := m.shownRow(key, began); err != nil {
		return command.Result{}, err
	}
	m.name = statedb.Name(m.name[:0], key, id)
	h, err := m.findOutcome()
	return command.Result{N: int64(h.Outcome.Status())}, err
}
