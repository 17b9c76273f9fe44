package apply

import (
	"time"

	"github.com/larchkv/larch/internal/statemachine/rules"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// The tree of carts lists the keys that have a shortfall or single holds, each with the time when its first hold is due.
//
// A hold expires without a write, and every answer shows that at once. But the expiry needs its event, and may end a
// shortfall, which is counted from the list. So the range's leader has each listed key settled when it is due.
// A stored row says what the list has of it, so no write needs a look-up.

// relist brings the list into line with a row that is about to be stored in place of the stored row old.
func (m *Machine) relist(key string, old rules.Row, row *rules.Row) {
	row.Listed = row.Shortfall() > 0
	if row.Listed == old.Listed && row.Due == old.Due {
		return
	}
	if old.Listed {
		m.news.tally.ShortKeys--
	}
	if row.Listed {
		m.news.tally.ShortKeys++
	}
	var scratch [24]byte
	value := scratch[:0]
	if row.Listed || row.Due != 0 {
		value = statedb.AppendTimestamp(statedb.AppendTimestamp(value, statedb.Forever), row.Due)
	}
	if !row.Listed && row.Due != 0 {
		value = append(value, notShort)
	}
	m.lineName = statedb.ShortName(m.lineName[:0], key)
	m.trees.Put(statedb.Carts, m.lineName, value)
	if row.Listed != old.Listed || m.isSoon(old.Due) || m.isSoon(row.Due) {
		m.reportListedKey(key, row.Due)
	} else {
		m.reportLater(row.Due)
	}
}

// notShort ends the value of a key that is listed only for its holds.
const notShort = 1

// decodeListed reads what the list has of a key. The time is zero if the key has no single holds.
func decodeListed(value []byte) (due time.Duration, isShort bool) {
	_, encoded := statedb.SplitTimestamp(value)
	due, flags := statedb.SplitTimestamp(encoded)
	return due, len(flags) == 0
}

// settleListedKey stores a row without the holds that have expired.
func (m *Machine) settleListedKey(key string) error {
	row, err := m.rowToWrite(key)
	m.reportListedKey(key, row.Due)
	return err
}
