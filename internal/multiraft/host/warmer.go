package host

import (
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/storage/sortedrun"
)

// indexReaders make enough small reads at once to keep a disk busy.
const indexReaders = 4

// warmer brings the files of the ranges that the node leads into memory; see statedb.Store.PlanWarmUp.
// Pages have one reader, which takes at most a core. It has no low priority, since a busy node needs it most:
// a page that it loads costs a fifth of the CPU of a look-up that misses.
type warmer struct {
	planner *sched.Serial
	indexes [indexReaders]*sched.Serial
	pages   *sched.Serial
}

func (w *warmer) start(h *Host) {
	store, rt := h.cfg.Store.State, h.cfg.Runtime
	var memory sortedrun.Warmer
	w.pages = sched.NewSerial(rt.Pool("warm-pages", 1), func() {
		if store.WarmPages(&memory) {
			w.pages.Wake()
		}
	})
	pool := rt.DiskPool("warm-up", indexReaders+1)
	for i := range w.indexes {
		w.indexes[i] = sched.NewSerial(pool, func() {
			if store.WarmIndex() {
				w.indexes[i].Wake()
			} else {
				w.pages.Wake()
			}
		})
	}
	w.planner = sched.NewSerial(pool, func() {
		if hasWork := store.PlanWarmUp(); hasWork {
			for _, reader := range w.indexes {
				reader.Wake()
			}
		}
	})
}

// noteLeading tells the store whether the group's rows will be read here.
func (g *group) noteLeading(leading bool) {
	if g.rows.SetServed(leading); leading && g.rows.HasFiles() {
		g.host.warmer.planner.Wake()
	}
}
