package workload

import (
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/command"
)

// maxLoadSpan is how many neighbouring keys a load is drawn from: enough to cross the end of a range often.
const maxLoadSpan = 6

// startLoad sends one stock-take for several keys from first on.
func (w *Workload) startLoad(first *key, viaNode func() command.Submitter) {
	c := command.Command{Op: command.StockLoad, ID: w.newID(), Force: w.c.Chance(0.5)}
	if w.c.Chance(0.2) {
		c.If = command.IfEqual
	}
	if w.c.Chance(0.5) && c.If == command.Always {
		c.If, c.M = command.IfInTime, (30 * 24 * time.Hour).Milliseconds() // a deadline like an import's
	}
	var keys []*key
	var rows []byte
	after := w.keys[slices.Index(w.keys, first):]
	for _, k := range after[:min(len(after), maxLoadSpan)] {
		ascends := k.name > c.End // as they do up to the hundredth
		if k == first || ascends && k.stock && k.unknown == 0 {
			keys, rows, c.End = append(keys, k), command.AppendLoadRow(rows, k.name, w.c.Int64N(200)), k.name
		}
	}
	c.Value = string(rows)
	w.startOn(keys, []command.Command{c}, viaNode)
}
