package host

import (
	"slices"
	"sync"

	"github.com/larchkv/larch/internal/statemachine/apply"
)

// lookaheadWrites is about how many writes have their rows and ids looked up together. It is enough for their cache
// misses to overlap, and so few that what is found is still in the processor's cache when the writes are executed.
const lookaheadWrites = 96

// applyWorker is the scratch memory of one task of an apply pool.
type applyWorker struct {
	lookahead apply.Lookahead
	answers   answers
	batch     []*applier
	// inBatch says that the look-ups for the jobs in hand have been made.
	inBatch bool
}

var spareApplyWorkers = sync.Pool{New: func() any { return new(applyWorker) }}

// applyQueue is the leaders that have a few committed writes to apply, as nearly all have in each round.
// One task takes many of them through each stage together: looking up, executing and answering.
type applyQueue struct {
	host *Host

	mu    sync.Mutex
	ready []*applier // each at most once
	// submitted says that a task which has yet to take its batch is on its way to the pool, or in it.
	submitted bool
}

func (q *applyQueue) add(a *applier) {
	q.mu.Lock()
	q.ready = append(q.ready, a)
	first := !q.submitted
	q.submitted = true
	q.mu.Unlock()
	if first {
		q.host.cfg.Runtime.Defer(q) // the step workers have more ranges to commit
	}
}

// Wake implements sched.Waker.
func (q *applyQueue) Wake() { q.host.pools.apply.Submit(q) }

// take appends the next batch. If more are ready, it submits another task, which another worker may take meanwhile.
func (q *applyQueue) take(batch []*applier) []*applier {
	q.mu.Lock()
	n := 0
	for writes := 0; n < len(q.ready) && writes < lookaheadWrites; n++ {
		writes += q.ready[n].quickWrites
	}
	batch = append(batch, q.ready[:n]...)
	q.ready = slices.Delete(q.ready, 0, n)
	more := len(q.ready) > 0
	q.submitted = more
	q.mu.Unlock()
	if more {
		q.Wake()
	}
	return batch
}

// Run applies one batch.
func (q *applyQueue) Run() {
	w := spareApplyWorkers.Get().(*applyWorker)
	defer spareApplyWorkers.Put(w)
	w.batch, w.inBatch = q.take(w.batch), true
	for _, a := range w.batch {
		a.claimQuickJobs()
		a.lookAheadOfClaimed(&w.lookahead)
	}
	w.lookahead.Run()
	for _, a := range w.batch {
		// A range that must wait for the disk keeps its jobs, and so goes on by itself.
		if a.machine == nil || !w.lookahead.NeedsDisk(a.machine) {
			a.runClaimed(w)
		}
	}
	w.lookahead.Reset()
	w.answers.flush()
	for _, a := range w.batch {
		a.release()
	}
	w.batch, w.inBatch = emptied(w.batch), false
}
