package workload

import (
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/harness/sim/world"
	"github.com/larchkv/larch/internal/storage/calendar"
)

// lapsingHolds is how many of a quiet product's holds expire, one Grain after another, once its first ids are forgotten.
const lapsingHolds = 4

// Quiet puts a new product beside each key, and leaves it alone but for a few visits. Those come at or beside the
// moments at which its holds expire and its ids may be forgotten. It returns how soon the last will have been sent.
func (w *Workload) Quiet() time.Duration {
	window := w.c.Config.Host.IDWindow
	retention := ticks.Founding(window).Retention()
	idle := (retention + 3*time.Second).Truncate(time.Millisecond) // by when what came first has been forgotten
	end := idle + 2*time.Second
	for i, beside := range w.keys {
		k, delay := &key{name: beside.name + "/quiet", stock: true}, time.Duration(i)*time.Millisecond
		visit := func(at time.Duration, commands ...command.Command) {
			w.c.After(max(at, 0)+delay, func() { w.start(k, commands, nil) })
		}
		hold := func(quantity int64, ttl time.Duration) command.Command {
			return command.Command{Op: command.Reserve, ID: w.newID(), N: quantity, M: max(ttl.Milliseconds(), 1)}
		}
		brief := world.Pick(w.c.World, 0, calendar.Grain, time.Second) + w.near()
		first := []command.Command{{Op: command.StockAdd, ID: w.newID(), N: 1000}, hold(1, brief), hold(100, 2*end)}
		for j := range lapsingHolds {
			first = append(first, hold(2<<j, idle+time.Duration(j)*calendar.Grain))
		}
		visit(0, first...)

		if w.c.Chance(0.4) {
			sale := command.Command{Op: command.Commit, ID: first[1].ID}
			at := world.Pick(w.c.World, 0, brief) + world.Pick(w.c.World, 0, window, window, retention) + w.near()
			visit(at, world.Pick(w.c.World, k.read(), first[0], first[1], sale))
		}
		// Only the range knows where its Grains end, so these fall anywhere in one.
		at := idle + w.c.Between(0, lapsingHolds*calendar.Grain)
		last := first[len(first)-1].ID
		visit(at, world.Pick(w.c.World, k.read(), command.Command{Op: command.StockAdd, ID: w.newID(), N: 1},
			command.Command{Op: command.Commit, ID: last}, command.Command{Op: command.Extend, ID: last, M: 1}), k.read())
		visit(end, command.Command{Op: command.Commit, ID: first[2].ID}, k.read())
	}
	return end + time.Duration(len(w.keys))*time.Millisecond
}

// near draws an offset from a moment that matters.
func (w *Workload) near() time.Duration {
	return world.Pick(w.c.World, 0, time.Millisecond, calendar.Grain) * world.Pick[time.Duration](w.c.World, -1, 1)
}
