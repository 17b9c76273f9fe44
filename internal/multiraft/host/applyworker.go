package host

import (
	"slices"
	"sync"
	"time"
	"unsafe"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/statemachine/apply"
	"github.com/larchkv/larch/internal/sys/prefetch"
)

// lookaheadWrites is about how many writes have their rows and ids looked up together. It is enough for their cache
// misses to overlap, and so few that what is found is still in the processor's cache when the writes are executed.
const lookaheadWrites = 96

// lowPriorityWrites replaces it on a follower, which may yield after so many.
const lowPriorityWrites = 16

// applyWorker is the scratch memory of one task of an apply pool.
type applyWorker struct {
	lookahead apply.Lookahead
	answers   answers
	batch     []*applier
	writes    []pendingWrite // whose look-ups are about to be made
	// inBatch says that the look-ups for the jobs in hand have been made.
	inBatch bool
	// scouted says the same of the one job that is being run.
	scouted bool
}

type pendingWrite struct {
	machine *apply.Machine
	call    *command.Call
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
		sched.SubmitLong(q.host.pools.apply, q)
	}
	return batch
}

// Run applies one batch.
func (q *applyQueue) Run() {
	w := spareApplyWorkers.Get().(*applyWorker)
	defer spareApplyWorkers.Put(w)
	w.batch, w.inBatch = q.take(w.batch), true
	began := q.host.cfg.Runtime.Now()
	w.claimBatch()
	w.lookAhead()
	for _, a := range w.batch {
		// A range that must wait for the disk keeps its jobs, and so goes on by itself.
		if a.machine == nil || !w.lookahead.NeedsDisk(a.machine) {
			a.runClaimed(w)
		}
	}
	w.lookahead.Reset()
	w.answers.flush()
	took := q.host.cfg.Runtime.Now() - began
	for _, a := range w.batch {
		a.effort.add(took / time.Duration(len(w.batch)))
		a.release()
	}
	w.batch, w.inBatch = emptied(w.batch), false
}

// claimBatch claims the quick jobs of the batch, and lists their writes. Each loop asks for the memory that the next
// one reads, so that the cache misses of all the ranges overlap.
func (w *applyWorker) claimBatch() {
	for _, a := range w.batch {
		prefetch.Write(a)
	}
	for _, a := range w.batch {
		a.nextWork.Prefetch()
		prefetch.Read(&a.group.host)
		prefetch.Write(&a.group.share)
		prefetch.WriteFrom(&a.group.mu, unsafe.Offsetof(a.group.stepper)-unsafe.Offsetof(a.group.mu))
		prefetch.Write(a.firstJob)
		prefetch.Write(unsafe.SliceData(a.claimed))
		a.prefetchMachine(0)
	}
	for _, a := range w.batch {
		a.nextWork.PrefetchEntry()
		a.prefetchMachine(1)
	}
	for _, a := range w.batch {
		a.prefetchMachine(2)
	}
	for _, a := range w.batch {
		a.claimQuickJobs()
		for i := range a.claimed {
			for _, p := range a.claimed[i].work.Proposals {
				w.expect(a.machine, p.Calls)
			}
		}
	}
}

func (a *applier) prefetchMachine(step int) {
	if a.machine != nil {
		a.machine.Prefetch(step)
	}
}

// expect lists the calls that a machine, which may be nil, is about to apply.
func (w *applyWorker) expect(machine *apply.Machine, calls []*command.Call) {
	if machine == nil {
		return
	}
	for _, call := range calls {
		prefetch.Write(call)
		w.writes = append(w.writes, pendingWrite{machine, call})
	}
}

// lookAhead makes the look-ups of the writes that have been listed. The caller must later Reset the Lookahead.
func (w *applyWorker) lookAhead() {
	for _, write := range w.writes {
		call := write.call
		prefetch.Read(unsafe.SliceData(call.Commands))
		prefetch.Write(unsafe.SliceData(call.Results))
		prefetch.Bytes(wire.ViewBytes(call.Key))
	}
	for _, write := range w.writes {
		prefetch.Bytes(wire.ViewBytes(write.call.Commands[0].ID))
	}
	for _, write := range w.writes {
		w.lookahead.Add(write.machine, write.call)
	}
	w.lookahead.Run()
	clear(w.writes)
	w.writes = w.writes[:0]
}
