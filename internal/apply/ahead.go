package apply

import (
	"math"
	"sync/atomic"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchkv/larch/internal/command"
	"github.com/larchkv/larch/internal/entry"
	"github.com/larchkv/larch/internal/sched"
	"github.com/larchkv/larch/internal/state"
)

const (
	// batchRequests is how many requests' ids are handed over together. The machine
	// does the first three alone, which takes about as long as waking a worker and making the fourth.
	batchRequests = 16
	// batchBytes suits usual keys and ids. A batch is cut short at four times as much.
	batchBytes = batchRequests * 96
)

// lookAhead looks up the ids of some entries on another worker, just ahead of the machine that applies them.
// Neither waits for the other: the machine does without a batch that is late.
//
// It reads only what has been saved, and the machine puts what has not on top of that. So its findings hold until the next save, which ends it.
type lookAhead struct {
	trees   *state.Range
	entries []*pb.Entry
	batches []atomic.Pointer[state.SavedIDs]
	begun   atomic.Int64 // the batches that the machine has begun
}

// LookAhead returns a task that does part of the work of the entries that are to be applied next,
// if another worker runs it meanwhile. No answer depends on it. EndLookAhead should follow them.
func (m *Machine) LookAhead(entries []*pb.Entry) sched.Task {
	const usualRequestBytes = 32 // or more
	bytes := 0
	for _, e := range entries {
		bytes += len(e.Data)
	}
	m.ahead = &lookAhead{trees: m.trees, entries: entries, batches: make([]atomic.Pointer[state.SavedIDs], bytes/usualRequestBytes/batchRequests+1)}
	m.aheadAt = 0
	return m.ahead
}

// EndLookAhead stops the task, and lets go of what it has found.
func (m *Machine) EndLookAhead() {
	if m.ahead != nil {
		m.ahead.begun.Store(math.MaxInt64)
		m.ahead = nil
		m.trees.Trust(nil)
	}
}

// followLookAhead comes before each request.
func (m *Machine) followLookAhead() {
	batch := m.aheadAt / batchRequests
	if m.aheadAt%batchRequests == 0 && batch < len(m.ahead.batches) {
		m.ahead.begun.Store(int64(batch + 1))
		m.trees.Trust(m.ahead.batches[batch].Swap(nil))
	}
	m.aheadAt++
}

// Run leaves any error for the machine to meet.
func (a *lookAhead) Run() {
	var q command.Request
	var name []byte
	var found *state.SavedIDs // nil in a batch that would be too late
	requests := 0
	for _, raw := range a.entries {
		e, _ := entry.Decode(raw)
		for ; e.Requests.More(); requests++ {
			batch := requests / batchRequests
			if requests%batchRequests == 0 {
				if found != nil {
					a.batches[batch-1].Store(found)
				}
				begun := a.begun.Load()
				if found = nil; batch >= len(a.batches) || begun == math.MaxInt64 {
					return
				} else if int64(batch) >= begun+2 {
					found = state.NewSavedIDs(batchRequests, batchBytes)
				}
			}
			q.Read(&e.Requests)
			for i := 0; i < len(q.Commands) && found != nil && found.Bytes() < 4*batchBytes; i++ {
				if c := &q.Commands[i]; c.Op.Writes() && !c.Op.Plain() {
					name = state.Name(name[:0], q.Key, c.ID)
					if a.trees.FindSavedID(name, found) != nil {
						return
					}
				}
			}
		}
	}
	if found != nil {
		a.batches[(requests-1)/batchRequests].Store(found)
	}
}
