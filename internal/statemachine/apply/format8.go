package apply

import (
	"errors"
	"strings"

	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/statemachine/entry"
	"github.com/larchkv/larch/internal/statemachine/format8"
	"github.com/larchkv/larch/internal/statemachine/rules"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// replayFormat8 is advanceTime and writeAll, for an entry of disk format 8.
func (m *Machine) replayFormat8(e *entry.Entry) error {
	err := format8.Replay(format8.Range{
		Meta: &m.meta, Trees: m.trees, ShowClock: m.showClock, Row: m.row, Publish: m.publish,
		PutRow: func(key string, old, row rules.Row) { m.storeRow(key, old, row) },
	}, *e.Format8, e.Requests)
	m.trees.SkipRecord() // logical time has yet to begin, and so has the history
	if errors.Is(err, wire.ErrMalformed) {
		return m.unreadable(err)
	}
	return err
}

// listFormat8Holds lists the keys of the holds that are live when a range leaves that format, which had no such list.
// It comes before logical time begins, and so is no part of the history.
func (m *Machine) listFormat8Holds() error {
	if m.meta.Logical != 0 || len(m.meta.Expiries) == 0 {
		return nil
	}
	defer m.trees.SkipRecord()
	var listed string
	var failure error
	err := m.trees.ScanSince(statedb.IDs.Bounds(m.meta.Range.Span), m.meta.Clock, func(name, value []byte) bool {
		key, _ := statedb.SplitName(name)
		expiry, _ := statedb.SplitTimestamp(value)
		if isLive := expiry >= m.meta.Clock && expiry != statedb.Forever; !isLive || key == listed {
			return true
		}
		var row rules.Row
		listed = strings.Clone(key)
		row, failure = m.storedRow(listed)
		m.relist(listed, rules.Row{}, &row)
		return failure == nil
	})
	return errors.Join(err, failure)
}
