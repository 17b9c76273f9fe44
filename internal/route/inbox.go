package route

import (
	"sync/atomic"

	"github.com/larchkv/larch/internal/admission"
)

// Thousands of goroutines may each start one call, and a node's workers each answer one. If they all queued for the
// router's lock, one holder that was held up would stop them, and they would then pass it round for as long as there was
// traffic. So they leave their work in an inbox. Only one that finds it empty waits, and then does the work of all who have come.

// event is a call that has been started, or a copy that has been answered.
type event struct {
	started  *flight
	answered *attempt
	next     *event
}

// inbox is a stack of events, the latest on top.
type inbox struct{ top atomic.Pointer[event] }

func (in *inbox) push(e *event) (wasEmpty bool) {
	for {
		top := in.top.Load()
		e.next = top
		if in.top.CompareAndSwap(top, e) {
			return top == nil
		}
	}
}

// takeAll returns the events, the earliest first.
func (in *inbox) takeAll() (first *event) {
	for e := in.top.Swap(nil); e != nil; {
		next := e.next
		e.next, first = first, e
		e = next
	}
	return first
}

func (r *Router) post(e *event) {
	if r.inbox.push(e) {
		w := r.begin()
		r.drain(w)
		r.end(w)
	}
}

func (r *Router) drain(w *work) {
	var quota admission.Quota
	for e, opened := r.inbox.takeAll(), false; e != nil; {
		this := *e // e may be used again as soon as it has been dealt with
		e.next = nil
		if this.started != nil && !opened {
			quota, opened = r.admission.Open(admission.Routing, int64(len(r.flights))), true
		}
		if this.started != nil {
			r.admit(w, this.started, &quota)
		} else {
			r.take(w, this.answered)
		}
		e = this.next
	}
	quota.Close()
}
