package apply

import (
	"iter"
	"sync/atomic"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchkv/larch/internal/command"
	"github.com/larchkv/larch/internal/entry"
	"github.com/larchkv/larch/internal/state"
)

// LookAhead is a task that looks up the ids of some entries while they wait to be applied. Those look-ups
// are half of the work of a range that is busy, and the only part that another worker can share.
// The machine never waits for it, and no answer depends on it.
type LookAhead struct {
	shared  *Shared
	entries []*pb.Entry
	found   []atomic.Pointer[state.FoundIDs] // for each entry
	taken   atomic.Int64                     // the entries that the machine has come to
}

// LookAhead returns the task for some entries.
func (s *Shared) LookAhead(entries []*pb.Entry) *LookAhead {
	return &LookAhead{shared: s, entries: entries, found: make([]atomic.Pointer[state.FoundIDs], len(entries))}
}

// Run implements sched.Task.
func (a *LookAhead) Run() {
	for i, e := range a.entries {
		if a.awaited(i) {
			a.found[i].Store(a.shared.trees.FindIDs(a.names(i), len(e.Data)))
			a.shared.env.Runtime.GiveWay()
		}
	}
}

// awaited reports whether the machine has yet to come to an entry.
func (a *LookAhead) awaited(i int) bool { return int64(i) >= a.taken.Load() }

// names yields the names of an entry's ids, until it is too late.
func (a *LookAhead) names(i int) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		var q command.Request
		var name []byte
		e, _ := entry.Decode(a.entries[i]) // Apply will say what is wrong
		for e.Requests.More() && a.awaited(i) {
			q.Read(&e.Requests)
			for j := range q.Commands {
				if c := &q.Commands[j]; hasID(c) {
					name = state.Name(name[:0], q.Key, c.ID)
					if !yield(name) {
						return
					}
				}
			}
		}
	}
}

// ApplyWith is Apply of the next of a's entries, with whatever has been found for it by now. a may be nil.
func (m *Machine) ApplyWith(a *LookAhead, raw *pb.Entry, calls []*command.Call) (Effect, error) {
	if a != nil {
		m.trees.Rely(a.found[a.taken.Add(1)-1].Swap(nil))
		defer m.trees.Rely(nil)
	}
	return m.Apply(raw, calls)
}
