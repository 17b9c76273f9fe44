package apply

import (
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/invariants"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/statemachine/rules"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// A stored row may still count holds that have expired since it was stored.

// row returns a key's row as it stands now.
func (m *Machine) row(key string) (rules.Row, error) {
	stored, err := m.storedRow(key)
	if err != nil {
		return stored, err
	}
	return m.settle(key, stored)
}

// lastStored is the row that the entry being applied has stored last, if key is not empty. That row is settled, since
// the clock moves only between entries. So a run of writes to one key finds, decodes and settles its row once.
type lastStored struct {
	key string
	row rules.Row
}

func (m *Machine) forgetLastStored() {
	if m.lastStored != nil {
		*m.lastStored = lastStored{}
	}
}

// rowToWrite is row for a write.
func (m *Machine) rowToWrite(key string) (rules.Row, error) {
	if last := m.lastStored; last != nil && last.key == key {
		if invariants.Enabled {
			m.assertIsRow(key, last.row)
		}
		return last.row, nil
	}
	stored, err := m.storedRow(key)
	if err != nil {
		return stored, err
	}
	return m.storeSettled(key, stored)
}

// storeSettled settles a stored row. If holds have expired, it stores the row without them, as a change of its own.
func (m *Machine) storeSettled(key string, stored rules.Row) (rules.Row, error) {
	row, err := m.settle(key, stored)
	if err != nil || row.Due == stored.Due {
		return row, err
	}
	row = m.changeRow(key, stored, row)
	if row.Held != stored.Held {
		m.noteEvent(command.EventExpire, "", &stored, &row)
	}
	m.recordPart(key)
	return row, nil
}

func (m *Machine) storedRow(key string) (row rules.Row, err error) {
	err = m.trees.Get(statedb.Rows, wire.ViewBytes(key), func(value []byte) (err error) {
		row, err = rules.DecodeRow(value)
		return err
	})
	return row, err
}

func (m *Machine) settle(key string, row rules.Row) (rules.Row, error) {
	if row.Expiring() == 0 {
		return row, nil
	}
	settled, err := m.holds.Settle(key, row)
	if err == nil && settled.Held != row.Held {
		err = m.checkRow(key, settled) // not a panic: the row and its index may have come in a snapshot
		m.event(observe.HoldExpired)
	}
	return settled, err
}

// changeRow replaces the stored row old, and returns the row as it is now stored.
func (m *Machine) changeRow(key string, old, row rules.Row) rules.Row {
	m.relist(key, old, &row)
	m.sumRow(key, &old, &row)
	return m.storeRow(key, old, row)
}

// storeRow is changeRow without the list of keys that the leader attends to.
func (m *Machine) storeRow(key string, old, row rules.Row) rules.Row {
	if err := m.checkRow(key, row); err != nil {
		panic(err)
	}
	growth := row.Size(key) - old.Size(key)
	m.meta.Bytes += growth
	if growth < 0 {
		m.trees.Free(-growth)
	}
	var small [64]byte
	m.trees.Put(statedb.Rows, wire.ViewBytes(key), row.Append(small[:0]))
	if last := m.lastStored; last != nil {
		last.key, last.row = key, row
	}
	return row
}

// RowSize is the size of a stored row, as Meta.Bytes counts it.
func RowSize(key, stored []byte) int64 {
	r := wire.Read(stored)
	return rules.Row{Kind: rules.Kind(r.Byte()), Value: wire.View(r.Rest())}.Size(wire.View(key))
}
