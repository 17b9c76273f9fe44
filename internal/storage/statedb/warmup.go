package statedb

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/storage/bufferpool"
	"github.com/larchkv/larch/internal/storage/sortedrun"
)

// The warm-up reads the files of the ranges that are served from end to end: after a start, after an election, and
// after each compaction. Look-ups would bring the same pages into memory, but one at a time and for minutes.
//
// A file goes through three stages, the smallest runs first, since those have the busiest rows:
//
//   - Its index is loaded, since a look-up must wait for all of one.
//   - Its pages go to the kernel's page cache. That costs little CPU, and spares each look-up a wait for the disk.
//   - Its rows go to the buffer pool. That costs much CPU, and spares each look-up only a system call, so the caller
//     paces it. They take only the room that is free, so each file is tried just once. Carts and ids stay with the
//     kernel, since their pages are seldom read twice.
//
// A follower executes every write, and so looks up rows too. Nobody waits for it, so its files are not warmed, but the
// buffer pool takes the pages that it reads.

// warmStage is what a file needs next.
type warmStage int

const (
	warmIndex warmStage = iota
	warmKernel
	warmPool
	warmStages
)

// searchedPlans is for how many plans a tree counts as being searched, after it has made a Stack.
const searchedPlans = 20

type warmUp struct {
	plans atomic.Uint64 // counts the calls of PlanWarmUp

	mu     sync.Mutex
	queues [warmStages][]warmJob
	// kernelBytes is how much more the kernel may be asked to cache, until its stage has run out of files.
	kernelBytes int64

	// expected is the ranges that the last plan took for served, though they are not yet.
	expected []keyspace.RangeID

	planned []warmJob       // scratch of PlanWarmUp
	uses    []sortedrun.Use // likewise
}

// warmJob is what is left to do for one file.
type warmJob struct {
	run      *sortedrun.Run
	owner    keyspace.RangeID
	tree     Tree
	class    bufferpool.Class
	served   bool
	runBytes int64 // of all the files of its run
	offset   int64
}

// PlanWarmUp notes which files are in use, and queues those that are newly served for
// WarmIndex, WarmKernel and WarmPool.
// The ranges that are expected to be served, which must be in order, count as if they were.
// It should be called about twice a second, and when a range with files begins to be served. Calls must not overlap.
func (s *Store) PlanWarmUp(expected ...keyspace.RangeID) (queued bool) {
	w := &s.warmUp
	w.plans.Add(1)
	s.mu.Lock()
	for _, r := range s.ranges {
		_, isExpected := slices.BinarySearch(expected, r.id)
		if served := isExpected || r.served.Load(); served || slices.ContainsFunc(searchedTrees[:], r.isSearched) {
			w.planned = r.appendWarmJobs(w.planned, served)
		}
	}
	s.mu.Unlock()
	for _, job := range w.planned {
		w.uses = append(w.uses, sortedrun.Use{Run: job.run, Class: job.class, Served: job.served})
	}
	var added []warmJob
	s.folder.SetUses(w.uses, func(place int) { added = append(added, w.planned[place]) })
	clear(w.planned)
	clear(w.uses)
	w.planned, w.uses = w.planned[:0], w.uses[:0]
	s.cfg.BufferPool.Maintain()
	slices.SortStableFunc(added, func(a, b warmJob) int { return cmp.Compare(a.runBytes, b.runBytes) })

	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.queues[warmIndex])+len(w.queues[warmKernel]) == 0 {
		w.kernelBytes = 2 * s.cfg.MemoryBytes // the page cache is seldom larger
	}
	w.queues[warmIndex] = append(w.queues[warmIndex], added...)
	w.expected = expected
	return len(added) > 0
}

// Warmth says how far the warm-up is with a range that it has been told to expect: whether no look-up need wait for
// the disk, and whether the buffer pool has all the rows that it will take.
func (s *Store) Warmth(id keyspace.RangeID) (cached, pooled bool) {
	w := &s.warmUp
	w.mu.Lock()
	defer w.mu.Unlock()
	awaits := func(stage warmStage) bool {
		return slices.ContainsFunc(w.queues[stage], func(job warmJob) bool { return job.owner == id })
	}
	_, wasPlanned := slices.BinarySearch(w.expected, id)
	cached = wasPlanned && !awaits(warmIndex) && !awaits(warmKernel)
	return cached, cached && !awaits(warmPool)
}

// searchedTrees are those in which keys are looked up. The history is only ever scanned.
var searchedTrees = [...]Tree{Rows, IDs, Carts}

// appendWarmJobs appends one for each file of the searchedTrees.
func (r *Range) appendWarmJobs(jobs []warmJob, served bool) []warmJob {
	for _, t := range searchedTrees {
		for layers := r.trees[t].current(); len(layers) > 0; layers = layers[runLength(layers):] {
			if run := layers[:runLength(layers)]; run[0].InFile() {
				job := warmJob{owner: r.id, tree: t, served: served, runBytes: sum(run).bytes}
				job.class = t.classOfPages(len(run) == len(layers), served)
				for i := range run {
					job.run = run[i].Run
					jobs = append(jobs, job)
				}
			}
		}
	}
	return jobs
}

// classOfPages ranks a run's pages by how many reads of files each byte of the buffer pool would save.
//
// The newer runs of rows are small, and have the popular rows and those of the open carts, which every replica will
// write again. The oldest run has the rest, of which a leader reads three times as many as a follower.
func (t Tree) classOfPages(isOldest, served bool) bufferpool.Class {
	switch {
	case t == Rows && !isOldest:
		return bufferpool.Busy
	case t == Rows && served:
		return bufferpool.Lasting
	}
	return bufferpool.Passing
}

// HasFiles reports whether a warm-up would have anything to read for the range. Any goroutine may call it.
func (r *Range) HasFiles() bool { return len(r.appendWarmJobs(nil, true)) > 0 }

// WarmIndex loads one index, and reports whether any was due. Several calls may be under way at once.
func (s *Store) WarmIndex() (more bool) {
	w := &s.warmUp
	job, due := w.next(warmIndex)
	if !due {
		return false
	}
	job.run.WarmIndex(job.class)
	if job.served && !job.run.IsArchive() { // an archive's pages would crowd out those that are read more
		w.add(warmKernel, job)
	}
	return true
}

// WarmKernel has the kernel cache some pages, and reports whether any were due.
func (s *Store) WarmKernel(warmer *sortedrun.Warmer) (more bool) {
	w := &s.warmUp
	job, due := w.next(warmKernel)
	if !due {
		return false
	}
	if w.kernelTakes(min(sortedrun.WarmBytes, job.run.PageBytes()-job.offset)) {
		warmer.IntoKernel(job.run, job.offset)
	}
	if job.tree == Rows && job.isLastRead() {
		job.offset = 0
		w.add(warmPool, job)
	}
	return true
}

func (w *warmUp) kernelTakes(bytes int64) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.kernelBytes -= bytes
	return w.kernelBytes >= 0
}

// WarmPool loads some pages into the buffer pool, and reports whether any were due.
func (s *Store) WarmPool(warmer *sortedrun.Warmer) (more bool) {
	w := &s.warmUp
	job, due := w.next(warmPool)
	if due && !warmer.IntoPool(job.run, job.offset) {
		w.mu.Lock()
		w.queues[warmPool] = nil // the pool is full
		w.mu.Unlock()
	}
	return due
}

func (job *warmJob) isLastRead() bool { return job.offset+sortedrun.WarmBytes >= job.run.PageBytes() }

// next takes the first read out of a stage's queue.
func (w *warmUp) next(stage warmStage) (job warmJob, due bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.queues[stage]) == 0 {
		return job, false
	}
	first := &w.queues[stage][0]
	job = *first
	first.offset += sortedrun.WarmBytes
	if stage == warmIndex || job.isLastRead() || !job.run.IsServed() {
		*first, w.queues[stage] = warmJob{}, w.queues[stage][1:]
	}
	return job, true
}

func (w *warmUp) add(stage warmStage, job warmJob) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.queues[stage] = append(w.queues[stage], job)
}
