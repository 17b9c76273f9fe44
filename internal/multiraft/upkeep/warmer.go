package upkeep

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/storage/sortedrun"
)

const (
	// indexReaders make enough small reads at once to keep a disk busy.
	indexReaders = 4

	// Loading the buffer pool may take one part in so many of a node's cores, and never more than one core. It is needed
	// just when they are scarce, as after another node's death, and takes some seconds to repay its cost.
	loadingShare, pressedLoadingShare = 4, 32
	// A node is pressed while its tasks wait for longer than this.
	pressedDelay = 2 * time.Millisecond
	// The loader works ahead of its share by up to loadingCredit, so as to need few timers. It rests for maxRest at most,
	// since work that took so long was waiting for something else than a processor.
	loadingCredit, maxRest = 2 * time.Millisecond, 500 * time.Millisecond

	// expectationLasts is for how long one call of Expect keeps a range warm.
	expectationLasts = 5 * time.Second
	// poolPatience is how long a leadership waits for the buffer pool. Its present node may need the relief.
	poolPatience = 900 * time.Millisecond
)

// Warmer brings the files of the ranges that the node leads, or is about to, into memory; see statedb.Store.PlanWarmUp.
type Warmer struct {
	cfg          Config
	planner      *sched.Serial
	indexes      [indexReaders]*sched.Serial
	kernel, pool *sched.Serial
	poolMemory   sortedrun.Warmer
	resting      atomic.Bool // a timer will wake the pool's loader

	mu sync.Mutex
	// paidAt is when the time that has gone into the buffer pool will be within its share.
	paidAt   time.Duration
	expected map[keyspace.RangeID]expectation
}

// expectation is when Expect was first and last called for a range.
type expectation struct{ first, last time.Duration }

// NewWarmer returns a Warmer that is idle.
func NewWarmer(cfg Config) *Warmer {
	store, rt := cfg.Store.State, cfg.Runtime
	w := &Warmer{cfg: cfg, expected: map[keyspace.RangeID]expectation{}}
	w.pool = sched.NewSerial(rt.Pool("warm-pages", 1), w.loadPool)

	disk := rt.DiskPool("warm-up", indexReaders+2)
	var kernelMemory sortedrun.Warmer
	w.kernel = sched.NewSerial(disk, func() {
		if store.WarmKernel(&kernelMemory) {
			w.kernel.Wake()
			w.pool.Wake()
		}
	})
	for i := range w.indexes {
		w.indexes[i] = sched.NewSerial(disk, func() {
			if store.WarmIndex() {
				w.indexes[i].Wake()
			} else {
				w.kernel.Wake()
			}
		})
	}
	w.planner = sched.NewSerial(disk, w.plan)
	return w
}

// Wake has the Warmer look again at what should be in memory.
func (w *Warmer) Wake() { w.planner.Wake() }

func (w *Warmer) plan() {
	began := w.cfg.Runtime.Now()
	w.mu.Lock()
	maps.DeleteFunc(w.expected, func(_ keyspace.RangeID, e expectation) bool { return began > e.last+expectationLasts })
	expected := slices.Sorted(maps.Keys(w.expected))
	w.mu.Unlock()
	if hasWork := w.cfg.Store.State.PlanWarmUp(expected...); hasWork {
		for _, reader := range w.indexes {
			reader.Wake()
		}
	}
	w.charge(began) // planning also makes the room that the loader will use
}

func (w *Warmer) loadPool() {
	rt := w.cfg.Runtime
	if began := rt.Now(); !w.resting.Load() && w.cfg.Store.State.WarmPool(&w.poolMemory) {
		rest := w.charge(began)
		if rest <= loadingCredit {
			w.pool.Wake()
			return
		}
		w.resting.Store(true)
		rt.After(rest, func() {
			w.resting.Store(false)
			w.pool.Wake()
		})
	}
}

// charge counts work on the buffer pool that began at a time and has just ended.
// It returns how long the loader must rest.
func (w *Warmer) charge(began time.Duration) (rest time.Duration) {
	share := time.Duration(loadingShare)
	if w.cfg.QueueDelay() > pressedDelay {
		share = pressedLoadingShare
	}
	now := w.cfg.Runtime.Now()
	w.mu.Lock()
	defer w.mu.Unlock()
	w.paidAt = min(max(w.paidAt, began)+(now-began)*share/time.Duration(max(1, w.cfg.Cores)), now+maxRest)
	return w.paidAt - now
}

// Expect warms a range that is about to be led here, and reports whether its leadership need wait no longer.
func (w *Warmer) Expect(id keyspace.RangeID) (ready bool) {
	now := w.cfg.Runtime.Now()
	w.mu.Lock()
	e, wasExpected := w.expected[id]
	if e.last = now; !wasExpected {
		e.first = now
	}
	w.expected[id] = e
	w.mu.Unlock()
	if !wasExpected {
		w.planner.Wake()
	}
	cached, pooled := w.cfg.Store.State.Warmth(id)
	return pooled || cached && now >= e.first+poolPatience
}
