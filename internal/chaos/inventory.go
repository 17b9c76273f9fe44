package chaos

import (
	"fmt"
	"maps"
	"time"

	"github.com/larchkv/larch/internal/command"
)

// inventory is what some keys hold, now that nobody writes to them.
type inventory struct {
	rows map[string]command.Item
	// unsettled says until when a write of unknown outcome may still change a key.
	// Meanwhile only its history can judge it; after that it is held to what a scan has seen.
	unsettled map[string]time.Duration
}

func newInventory(rows []command.Item) *inventory {
	v := &inventory{rows: map[string]command.Item{}, unsettled: map[string]time.Duration{}}
	for _, row := range rows {
		v.rows[row.Key] = row
	}
	return v
}

func (v *inventory) add(other *inventory) {
	maps.Copy(v.rows, other.rows)
	maps.Copy(v.unsettled, other.unsettled)
}

// compare judges a scan that began at some time. It leaves aside what is held,
// which falls as holds expire, and stock records with nothing in them.
func (v *inventory) compare(got []command.Item, began time.Duration) error {
	var found []string
	seen := map[string]command.Item{}
	for _, row := range got {
		if _, twice := seen[row.Key]; twice {
			found = append(found, fmt.Sprintf("%q is there twice", row.Key))
		}
		seen[row.Key] = row
	}
	maps.DeleteFunc(seen, func(_ string, row command.Item) bool { return row.Stock && row.N == 0 })
	v.settle(seen, began)
	for key, row := range seen {
		was, ok := v.rows[key]
		if was.M = row.M; !ok {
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
	for key, until := range v.unsettled {
		if delete(v.rows, key); seen[key].Key != "" {
			v.rows[key] = seen[key]
		}
		if until < began {
			delete(v.unsettled, key)
		}
	}
}
