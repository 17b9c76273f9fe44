package workload

import (
	"slices"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/harness/sim/cluster"
	"github.com/larchkv/larch/internal/harness/sim/world"
)

// KeyIn draws a key within a span, or any if it has none.
func (w *Workload) KeyIn(span keyspace.Span) string {
	within := slices.DeleteFunc(slices.Clone(w.keys), func(k *key) bool { return !span.Contains(k.name) })
	if len(within) == 0 {
		return w.AnyKey()
	}
	return world.Pick(w.c.World, within...).name
}

// ReadAt asks one machine's replica for a key, whatever its standing, as a client with an old map would.
func (w *Workload) ReadAt(m *cluster.Machine, name string) {
	k := w.named(name)
	w.startOn([]*key{k}, []command.Command{k.read()}, m.Host)
}

// WriteAt changes a key, by way of one machine's router.
func (w *Workload) WriteAt(m *cluster.Machine, name string) {
	k := w.named(name)
	c := command.Command{Op: command.Set, Value: w.newID()}
	if k.stock {
		c = command.Command{Op: command.StockAdd, ID: w.newID(), N: 1}
	}
	if k.unknown < maxUnknown {
		w.startOn([]*key{k}, []command.Command{c}, m.Router)
	}
}

// HoldIn asks for one unit of each product within a span, for as long as a hold may last.
func (w *Workload) HoldIn(span keyspace.Span) {
	for _, k := range w.keys {
		if k.stock && span.Contains(k.name) && k.unknown < maxUnknown {
			w.start(k, []command.Command{{Op: command.Reserve, ID: w.newID(), N: 1, M: LongestHold.Milliseconds()}}, nil)
		}
	}
}

func (w *Workload) named(name string) *key {
	return w.keys[slices.IndexFunc(w.keys, func(k *key) bool { return k.name == name })]
}
