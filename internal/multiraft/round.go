package multiraft

import (
	"sync"

	"github.com/larchkv/larch/internal/confirm"
	"github.com/larchkv/larch/internal/pace"
)

// round is the work that waits for the node's next beat: groups that have been given
// calls, and reads that have their results and have yet to be confirmed.
//
// A write's entry then goes to the log and to the peers with all the others of its round, since both
// are written to only when the step workers have run out of work: see sched.Runtime.Defer.
type round struct {
	host *Host

	mu     sync.Mutex
	groups []*group
	reads  []confirm.Read
}

// Beat returns the node's, for those who serve its clients.
func (h *Host) Beat() *pace.Node { return h.beat }

// join adds to the next round.
func (r *round) join(groups []*group, reads []confirm.Read) {
	if r.host.beat.Period() == 0 {
		r.begin(groups, reads)
		return
	}
	r.mu.Lock()
	first := len(r.groups)+len(r.reads) == 0 && len(groups)+len(reads) > 0
	r.groups, r.reads = append(r.groups, groups...), append(r.reads, reads...)
	r.mu.Unlock()
	if first {
		r.host.beat.Next(r)
	}
}

// Wake implements sched.Waker, for the beat.
func (r *round) Wake() {
	r.mu.Lock()
	groups, reads := r.groups, r.reads
	r.groups, r.reads = make([]*group, 0, len(groups)*9/8), make([]confirm.Read, 0, len(reads)*9/8)
	r.mu.Unlock()
	r.begin(groups, reads)
}

func (r *round) begin(groups []*group, reads []confirm.Read) {
	for _, g := range groups {
		g.stepper.Wake()
	}
	r.host.confirm.Confirm(reads)
}
