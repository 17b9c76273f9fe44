package apply

import (
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/statemachine/rules"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// A row is in the node's cache if it is small and busy, and in the range's tree in any case.
// Either copy may still count holds that have expired since it was put there.

// row returns a key's row as it stands now.
func (m *Machine) row(key string) (row rules.Row, err error) {
	row, cached := m.env.Cache.Get(m.shared.owner, key)
	if !cached {
		m.env.Lookups.Add(1)
		row, err = m.storedRow(key)
	}
	if err != nil {
		return row, err
	}
	settled, err := m.settle(key, row)
	if err == nil && (!cached || settled != row) {
		m.env.Cache.Put(m.shared.owner, key, settled)
	}
	return settled, err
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

// putRow replaces the row old.
func (m *Machine) putRow(key string, old, row rules.Row) {
	m.env.Cache.Put(m.shared.owner, key, m.changeRow(key, old, row))
}

// changeRow is putRow without the cache, which the caller must then have forget the key. It returns the stored row.
func (m *Machine) changeRow(key string, old, row rules.Row) rules.Row {
	m.listIfShort(key, old, &row)
	if err := m.checkRow(key, row); err != nil {
		panic(err)
	}
	m.shared.current.Load().noteChange(tag(key))
	growth := row.Size(key) - old.Size(key)
	m.meta.Bytes += growth
	if growth < 0 {
		m.trees.Free(-growth)
	}
	var small [64]byte
	m.trees.Put(statedb.Rows, wire.ViewBytes(key), row.Append(small[:0]))
	return row
}

// RowSize is the size of a stored row, as Meta.Bytes counts it.
func RowSize(key, stored []byte) int64 {
	r := wire.Read(stored)
	return rules.Row{Kind: rules.Kind(r.Byte()), Value: wire.View(r.Rest())}.Size(wire.View(key))
}
