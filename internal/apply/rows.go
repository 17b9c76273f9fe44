package apply

import (
	"bytes"

	"github.com/zeebo/xxh3"

	"github.com/larchkv/larch/internal/command"
	"github.com/larchkv/larch/internal/keyspace"
	"github.com/larchkv/larch/internal/rowcache"
	"github.com/larchkv/larch/internal/rules"
	"github.com/larchkv/larch/internal/state"
	"github.com/larchkv/larch/internal/wire"
)

// Cached is the part of a machine that any goroutine may read: its rows in the node's cache.
type Cached struct {
	cache *rowcache.Cache
	owner rowcache.Owner
}

// Cached returns the machine's handle on the cache.
func (m *Machine) Cached() Cached { return m.rows.Cached }

// Read answers a call of reads from the applied state, if the cache has its row.
func (c Cached) Read(call *command.Call) bool {
	if op := call.Commands[0].Op; op == command.Scan || op == command.Holds || op == command.Lookup {
		return false
	}
	row, ok := c.cache.Get(c.owner, call.Key)
	if ok {
		call.Results = readRow(call.Results[:0], call.Commands, row)
	}
	return ok
}

func readRow(results []command.Result, reads []command.Command, row rules.Row) []command.Result {
	for i := range reads {
		results = append(results, rules.Read(&reads[i], row))
	}
	return results
}

// rows is a range's values and stock records. A row is in the cache if it is
// small and busy, among the unsaved if it has changed, and otherwise in the store.
type rows struct {
	Cached
	store *state.Store
	meta  *state.Meta

	unsaved state.Pending
	reader  *state.Reader // of the store since the last save, or nil
	// ceiling, once known, is no lower than any stored key. Keys that arrive in
	// ascending order, as in an import, then need not be looked for.
	ceiling    []byte
	key, value []byte // scratch
}

func (rs *rows) get(key string) (rules.Row, error) {
	if row, ok := rs.cache.Get(rs.owner, key); ok {
		return row, nil
	}
	row, err := rs.load(key)
	if err == nil {
		rs.cache.Put(rs.owner, key, row)
	}
	return row, err
}

func (rs *rows) load(key string) (row rules.Row, err error) {
	d := rs.meta.Range
	rs.key = state.RowKey(rs.key[:0], d, key)
	if rs.ceiling != nil && bytes.Compare(rs.key, rs.ceiling) > 0 {
		return row, nil
	}
	value, ok := rs.unsaved.Find(tag(key), rs.key)
	if !ok {
		return rs.stored(d)
	} else if len(value) == 0 {
		return row, nil
	}
	return rules.DecodeRow(value)
}

// stored reads the row of rs.key from the store.
func (rs *rows) stored(d *keyspace.Descriptor) (row rules.Row, err error) {
	err = rs.storedReader().Get(rs.key, func(value []byte) (err error) {
		row, err = rules.DecodeRow(value)
		return err
	})
	if row.Kind == rules.Missing && err == nil && rs.ceiling == nil && rs.unsaved.Bytes() == 0 {
		rs.ceiling, err = rs.store.Ceiling(state.RowBounds(d, d.Span))
	}
	return row, err
}

func (rs *rows) storedReader() *state.Reader {
	if d := rs.meta.Range; rs.reader == nil {
		rs.reader = rs.store.NewReader(state.RowBounds(d, d.Span))
	}
	return rs.reader
}

func (rs *rows) closeReader() {
	if rs.reader != nil {
		rs.reader.Close()
		rs.reader = nil
	}
}

func tag(key string) uint32 { return uint32(xxh3.HashString(key)) }

// put replaces the row old, which get returned.
func (rs *rows) put(key string, old, row rules.Row) {
	rs.cache.Put(rs.owner, key, row)
	rs.change(key, old, row)
}

// change is put without the cache, which the caller must have forget the key.
func (rs *rows) change(key string, old, row rules.Row) {
	rs.meta.Bytes += row.Size(key) - old.Size(key)
	rs.key, rs.value = state.RowKey(rs.key[:0], rs.meta.Range, key), rs.value[:0]
	if row.Kind != rules.Missing {
		rs.value = row.Append(rs.value)
	}
	rs.unsaved.Put(tag(key), rs.key, rs.value)
	if old.Kind == rules.Missing && rs.ceiling != nil && bytes.Compare(rs.key, rs.ceiling) > 0 {
		rs.ceiling = append(rs.ceiling[:0], rs.key...)
	}
}

func (rs *rows) save(batch *state.Batch) {
	rs.closeReader()
	rs.unsaved.Save(batch, nil)
	rs.value = nil // it may have held a megabyte
}

// RowSize is the size of a stored row, as Meta.Bytes counts it.
func RowSize(key string, stored []byte) int64 {
	r := wire.Read(stored)
	return rules.Row{Kind: rules.Kind(r.Byte()), Value: wire.View(r.Rest())}.Size(key)
}
