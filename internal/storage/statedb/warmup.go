package statedb

import (
	"cmp"
	"slices"
	"sync"

	"github.com/larchkv/larch/internal/storage/bufferpool"
	"github.com/larchkv/larch/internal/storage/sortedrun"
)

// The warm-up reads the files of the ranges that are served from end to end: after a start, after an election, and
// after each compaction. Look-ups would bring the same pages into memory, but one at a time and for minutes.
//
// Indexes come first, since a look-up must wait for all of one. Then rows go to the buffer pool, the smallest runs first,
// since those have the busiest rows. They take only the room that is free, so each file is tried just once.
// What finds none is left in the kernel's page cache, and so are carts and recent ids, whose pages are seldom read twice.

// warmStage is what a file needs next.
type warmStage int

const (
	warmIndex warmStage = iota
	warmPool
	warmKernel
	warmStages
)

type warmUp struct {
	mu     sync.Mutex
	queues [warmStages][]warmJob
	// kernelBytes is how much more the kernel may be asked to cache, until all the queues have been empty.
	kernelBytes int64

	planned []warmJob        // scratch of PlanWarmUp
	runs    []*sortedrun.Run // likewise
}

// warmJob is what is left to do for one file.
type warmJob struct {
	run      *sortedrun.Run
	tree     Tree
	runBytes int64 // of all the files of its run
	offset   int64
}

// PlanWarmUp notes which files are served, and queues the new ones for WarmIndex and WarmPages.
// It should be called about twice a second, and when a range with files begins to be served. Calls must not overlap.
func (s *Store) PlanWarmUp() (queued bool) {
	w := &s.warmUp
	s.mu.Lock()
	for _, r := range s.ranges {
		if r.served.Load() {
			w.planned = r.appendWarmJobs(w.planned)
		}
	}
	s.mu.Unlock()
	for i := range w.planned {
		w.runs = append(w.runs, w.planned[i].run)
	}
	var added []warmJob
	s.folder.Serve(w.runs, func(place int) { added = append(added, w.planned[place]) })
	clear(w.planned)
	clear(w.runs)
	w.planned, w.runs = w.planned[:0], w.runs[:0]
	s.cfg.BufferPool.Maintain()
	slices.SortStableFunc(added, func(a, b warmJob) int { return cmp.Compare(a.runBytes, b.runBytes) })

	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.queues[warmPool])+len(w.queues[warmKernel]) == 0 {
		w.kernelBytes = 2 * s.cfg.MemoryBytes // the page cache is seldom larger
	}
	w.queues[warmIndex] = append(w.queues[warmIndex], added...)
	return len(added) > 0
}

// appendWarmJobs appends one for each file in which keys are looked up. The history is only ever scanned.
func (r *Range) appendWarmJobs(jobs []warmJob) []warmJob {
	for _, t := range [...]Tree{Rows, IDs, Carts} {
		for layers := r.trees[t].current(); len(layers) > 0; layers = layers[runLength(layers):] {
			if run := layers[:runLength(layers)]; run[0].InFile() {
				runBytes := sum(run).bytes
				for i := range run {
					jobs = append(jobs, warmJob{run: run[i].Run, tree: t, runBytes: runBytes})
				}
			}
		}
	}
	return jobs
}

// HasFiles reports whether a warm-up would have anything to read for the range. Any goroutine may call it.
func (r *Range) HasFiles() bool { return len(r.appendWarmJobs(nil)) > 0 }

// WarmIndex loads one index, and reports whether any was due. Several calls may be under way at once.
func (s *Store) WarmIndex() (more bool) {
	w := &s.warmUp
	job, due := w.next(warmIndex)
	if !due {
		return false
	}
	if job.tree == Rows {
		job.run.WarmIndex(bufferpool.Lasting)
		w.add(warmPool, job)
		return true
	}
	job.run.WarmIndex(bufferpool.Passing)
	if !job.run.IsArchive() { // its pages would crowd out those that are read more
		w.add(warmKernel, job)
	}
	return true
}

// WarmPages makes one read of pages, and reports whether any was due.
func (s *Store) WarmPages(warmer *sortedrun.Warmer) (more bool) {
	w := &s.warmUp
	if job, due := w.next(warmPool); due {
		if hadRoom := warmer.IntoPool(job.run, job.offset); !hadRoom {
			w.leaveToKernel(job)
		}
		return true
	}
	job, due := w.next(warmKernel)
	if due {
		warmer.IntoKernel(job.run, job.offset)
	}
	return due
}

// next takes the first read out of a stage's queue.
func (w *warmUp) next(stage warmStage) (job warmJob, due bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.kernelBytes <= 0 {
		w.queues[warmKernel] = nil
	}
	if len(w.queues[stage]) == 0 {
		return job, false
	}
	first := &w.queues[stage][0]
	job = *first
	first.offset += sortedrun.WarmBytes
	if stage == warmIndex || first.offset >= job.run.PageBytes() || !job.run.IsServed() {
		*first, w.queues[stage] = warmJob{}, w.queues[stage][1:]
	}
	if stage == warmKernel {
		w.kernelBytes -= min(sortedrun.WarmBytes, job.run.PageBytes()-job.offset)
	}
	return job, true
}

func (w *warmUp) add(stage warmStage, job warmJob) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.queues[stage] = append(w.queues[stage], job)
}

// leaveToKernel gives up loading the pool, which had no room for a job.
func (w *warmUp) leaveToKernel(refused warmJob) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.queues[warmKernel] = append(append(w.queues[warmKernel], refused), w.queues[warmPool]...)
	w.queues[warmPool] = nil
}
