package chaos

import (
	"fmt"
	"maps"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/harness/check"
)

// inventory is what some keys hold, now that nobody writes to them.
type inventory struct {
	rows      map[string]command.Item
	unsettled map[string]*unsettledKey
}

// unsettledKey is a key that a write of unknown outcome may still change. Meanwhile each scan
// must fit the key's history; after that it is held to what a scan has seen.
type unsettledKey struct {
	until, window time.Duration
	history       []check.Op
}

// see judges what a scan found under a key. A row without a key is none.
func (d *unsettledKey) see(key string, row command.Item, began, ended time.Duration) error {
	scan := check.Op{
		Key: key, Command: command.Command{Op: command.Scan, End: key + "\x00", N: 2},
		Status: command.Done, Call: began, Return: ended,
	}
	if row.Key != "" {
		scan.Result.Items = []command.Item{row}
	}
	d.history = append(d.history, scan)
	return check.History(d.history, check.Options{IDWindow: d.window}).Err()
}

func newInventory(rows []command.Item) *inventory {
	v := &inventory{rows: map[string]command.Item{}, unsettled: map[string]*unsettledKey{}}
	for _, row := range rows {
		v.rows[row.Key] = row
	}
	keepLasting(v.rows)
	return v
}

// keepLasting reduces rows to what no expiry changes: for stock, the count on hand less the shortfall, unless that is zero.
func keepLasting(rows map[string]command.Item) {
	for key, row := range rows {
		row.N, row.M, row.Shortfall = row.N-row.Shortfall, 0, 0
		if rows[key] = row; row.Stock && row.N == 0 {
			delete(rows, key)
		}
	}
}

func (v *inventory) add(other *inventory) {
	maps.Copy(v.rows, other.rows)
	maps.Copy(v.unsettled, other.unsettled)
}

// compare judges a scan that ran between two times.
func (v *inventory) compare(got []command.Item, began, ended time.Duration) error {
	var found []string
	seen := map[string]command.Item{}
	for _, row := range got {
		if _, twice := seen[row.Key]; twice {
			found = append(found, fmt.Sprintf("%q is there twice", row.Key))
		}
		seen[row.Key] = row
	}
	for key, d := range v.unsettled {
		if err := d.see(key, seen[key], began, ended); err != nil {
			found = append(found, err.Error())
		}
	}
	keepLasting(seen)
	v.settle(seen, began)
	for key, row := range seen {
		was, ok := v.rows[key]
		if !ok {
			found = append(found, fmt.Sprintf("%q should not be there", key))
		} else if was != row {
			found = append(found, fmt.Sprintf("%q was %d %.40q and is %d %.40q", key, was.N, was.Value, row.N, row.Value))
		}
	}
	for key := range v.rows {
		if _, ok := seen[key]; !ok {
			found = append(found, fmt.Sprintf("%q is lost", key))
		}
	}
	return problems(found)
}

func (v *inventory) settle(seen map[string]command.Item, began time.Duration) {
	for key, d := range v.unsettled {
		delete(v.rows, key)
		if seen[key].Key != "" {
			v.rows[key] = seen[key]
		}
		if d.until < began {
			delete(v.unsettled, key)
		}
	}
}
