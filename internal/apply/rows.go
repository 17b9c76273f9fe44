package apply

import (
	"slices"
	"strings"

	"github.com/larchkv/larch/internal/command"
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
		results = append(results, rules.Read(reads[i].Op, row))
	}
	return results
}

// rows is a range's values and stock records. A row is in the cache if it is
// small and busy, among the unsaved if it has changed, and otherwise in the store.
type rows struct {
	Cached
	store *state.Store
	meta  *state.Meta

	unsaved      []unsavedRow
	index        map[string]int // into unsaved
	unsavedBytes int
	scratch      []byte
}

type unsavedRow struct {
	key string
	row rules.Row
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
	if i, ok := rs.index[key]; ok {
		return rs.unsaved[i].row, nil
	}
	rs.scratch = state.RowKey(rs.scratch[:0], rs.meta.Range, key)
	err = rs.store.Get(rs.scratch, func(value []byte) (err error) {
		row, err = rules.DecodeRow(value)
		return err
	})
	return row, err
}

// put replaces the row old, which get returned.
func (rs *rows) put(key string, old, row rules.Row) {
	const overheadBytes = 96
	rs.meta.Bytes += row.Size(key) - old.Size(key)
	rs.cache.Put(rs.owner, key, row)
	row.Value = strings.Clone(row.Value)
	rs.unsavedBytes += len(row.Value)
	if i, ok := rs.index[key]; ok {
		rs.unsavedBytes -= len(rs.unsaved[i].row.Value)
		rs.unsaved[i].row = row
		return
	}
	if rs.index == nil {
		rs.index = map[string]int{}
	}
	key = strings.Clone(key)
	rs.index[key] = len(rs.unsaved)
	rs.unsaved = append(rs.unsaved, unsavedRow{key, row})
	rs.unsavedBytes += len(key) + overheadBytes
}

func (rs *rows) save(batch *state.Batch) {
	slices.SortFunc(rs.unsaved, func(a, b unsavedRow) int { return strings.Compare(a.key, b.key) })
	var value []byte
	for _, u := range rs.unsaved {
		rs.scratch = state.RowKey(rs.scratch[:0], rs.meta.Range, u.key)
		if u.row.Kind == rules.Missing {
			batch.Delete(rs.scratch)
		} else {
			value = u.row.Append(value[:0])
			batch.Set(rs.scratch, value)
		}
	}
	rs.unsaved, rs.index, rs.unsavedBytes = nil, nil, 0
}

// RowSize is the size of a stored row, as Meta.Bytes counts it.
func RowSize(key string, stored []byte) int64 {
	r := wire.Read(stored)
	return rules.Row{Kind: rules.Kind(r.Byte()), Value: wire.View(r.Rest())}.Size(key)
}
