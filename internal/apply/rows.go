package apply

import (
	"bytes"

	"github.com/larchkv/larch/internal/rules"
	"github.com/larchkv/larch/internal/state"
	"github.com/larchkv/larch/internal/wire"
)

// rows is a range's values and stock records. A row is in the cache if it is
// small and busy, among the unsaved if it has changed, and otherwise in the store.
type rows struct {
	Shared
	source state.Source
	meta   *state.Meta

	unsaved state.Pending
	loaded  bool  // some of them by a load
	loose   int64 // about how many have been saved since the range was last folded
	deleted int64 // the size of the rows that have been deleted since then
	counted bool  // deleted includes those from before this machine was opened
	// ceiling, once known, is no lower than any stored key. Keys that arrive in
	// ascending order, as in an import, then need not be looked for.
	ceiling    []byte
	key, value []byte // scratch
}

func (rs *rows) get(key string) (rules.Row, error) {
	if row, ok := rs.env.Cache.Get(rs.owner, key); ok {
		return row, nil
	}
	row, err := rs.load(key)
	if err == nil {
		rs.env.Cache.Put(rs.owner, key, row)
	}
	return row, err
}

// plan tells p of the key that get would read from the store, if it would read one.
func (rs *rows) plan(p *state.Prefetch, key string) {
	if rs.Cached(key) {
		return
	}
	if _, known := rs.inMemory(key); !known {
		p.Want(rs.key)
	}
}

// inMemory returns what a row that is not cached holds, if the store is not needed for that. It sets rs.key.
func (rs *rows) inMemory(key string) (value []byte, known bool) {
	rs.key = state.RowKey(rs.key[:0], rs.meta.Range, key)
	if rs.ceiling != nil && bytes.Compare(rs.key, rs.ceiling) > 0 {
		return nil, true
	}
	if tag := tag(key); rs.current.Load().mayHaveChanged(tag) {
		return rs.unsaved.Find(tag, rs.key)
	}
	return nil, false
}

func (rs *rows) load(key string) (row rules.Row, err error) {
	value, known := rs.inMemory(key)
	if !known {
		return rs.stored()
	} else if len(value) == 0 {
		return row, nil
	}
	return rules.DecodeRow(value)
}

// stored reads the row of rs.key from the store.
func (rs *rows) stored() (row rules.Row, err error) {
	err = rs.source.Get(rs.key, func(value []byte) (err error) {
		row, err = rules.DecodeRow(value)
		return err
	})
	if row.Kind == rules.Missing && err == nil && rs.ceiling == nil && rs.unsaved.Bytes() == 0 {
		rs.ceiling, err = rs.env.Store.Ceiling(rs.meta.Range)
	}
	return row, err
}

// put replaces the row old, which get returned.
func (rs *rows) put(key string, old, row rules.Row) {
	rs.change(key, old, row)
	rs.env.Cache.Put(rs.owner, key, row)
}

// change is put without the cache, which the caller must then have forget the key.
func (rs *rows) change(key string, old, row rules.Row) {
	tag := tag(key)
	rs.current.Load().noteChange(tag)
	rs.meta.Bytes += row.Size(key) - old.Size(key)
	rs.key, rs.value = state.RowKey(rs.key[:0], rs.meta.Range, key), rs.value[:0]
	if row.Kind != rules.Missing {
		rs.value = row.Append(rs.value)
	} else {
		rs.deleted += old.Size(key)
	}
	rs.unsaved.Put(tag, rs.key, rs.value)
	if old.Kind == rules.Missing && rs.ceiling != nil && bytes.Compare(rs.key, rs.ceiling) > 0 {
		rs.ceiling = append(rs.ceiling[:0], rs.key...)
	}
}

func (rs *rows) save(batch *state.Batch) {
	rs.loose += int64(rs.unsaved.SaveRows(batch, rs.meta.Range, rs.loaded))
	rs.loaded = false
	rs.value = nil // it may have held a megabyte
}

// RowSize is the size of a stored row, as Meta.Bytes counts it.
func RowSize(key string, stored []byte) int64 {
	r := wire.Read(stored)
	return rules.Row{Kind: rules.Kind(r.Byte()), Value: wire.View(r.Rest())}.Size(key)
}
