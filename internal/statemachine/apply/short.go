package apply

import (
	"github.com/larchkv/larch/internal/statemachine/rules"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// The tree of carts lists the keys that have a shortfall, so that they can be counted without reading the rows.
//
// A hold expires without a write, and that can end a shortfall. So the list also has when each key's first hold is
// due, and the range's leader then has the key settled. A row says whether it is Listed, so no write needs a look-up.

// listIfShort brings the list into line with a row that is about to be stored in place of old.
func (m *Machine) listIfShort(key string, old rules.Row, row *rules.Row) {
	row.Listed = row.Shortfall() > 0
	if !row.Listed && !old.Listed {
		return
	}
	var value []byte
	if old.Listed {
		m.news.tally.ShortKeys--
	}
	expiry := row.Due
	if row.Listed {
		m.news.tally.ShortKeys++
		value = statedb.AppendTimestamp(statedb.AppendTimestamp(nil, statedb.Forever), expiry)
	} else {
		expiry = 0
	}
	m.trees.Put(statedb.Carts, statedb.ShortName(nil, key), value)
	m.reportShortKey(key, expiry)
}

// settleShortKey stores a listed row as it stands now.
func (m *Machine) settleShortKey(key string) error {
	row, err := m.row(key)
	if err == nil && row.Listed {
		m.putRow(key, row, row)
	} else {
		m.reportShortKey(key, 0)
	}
	return err
}
