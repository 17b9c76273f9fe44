package workload

import (
	"slices"

	"github.com/larchkv/larch/internal/check"
	"github.com/larchkv/larch/internal/command"
)

// maxLoadSpan is how many neighbouring keys a load is drawn from: enough to cross the end of a range often.
const maxLoadSpan = 6

// startLoad sends one stock-take for several keys from first on.
func (w *Workload) startLoad(first *key, door bool) {
	c := command.Command{Op: command.StockLoad, ID: w.newID()}
	if w.c.Chance(0.2) {
		c.If = command.IfEqual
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
	w.startOn(keys, []command.Command{c}, door)
}

// loadOps tells the checker of a load as what it promises to be: a stock-take,
// under its id, of each key that it took or may have taken.
func loadOps(load check.Op) (ops []check.Op) {
	for key, count := range load.Command.LoadRows() {
		op, i := load, len(ops)
		if load.Status == command.Done && int64(i) == load.Result.N {
			break
		}
		op.Key, op.Result = key, command.Result{Code: load.Result.RowCode(i)}
		op.Command = command.Command{Op: command.StockSet, ID: load.Command.ID, N: count, If: load.Command.If, M: load.Command.M}
		ops = append(ops, op)
	}
	return ops
}
