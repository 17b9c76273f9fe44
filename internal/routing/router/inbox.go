package router

import (
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/sys/prefetch"
)

// Thousands of goroutines may each start or cancel one call, and a node's workers each answer one. If they all queued for the
// router's lock, one holder that was held up would stop them, and they would then pass it round for as long as there was
// traffic. So they leave their work in an inbox. Whoever finds the lock free does the work of all who have come, and nobody waits.

// New calls are refused once backlogCalls have lain in the inbox for backlogTime. Even to refuse a call takes the
// lock, so a router that is offered more than it can do would otherwise come to every call after its deadline.
// Calls of high priority are let in all the same, since refusing the others makes room for them.
const backlogCalls, backlogTime = 1024, 5 * time.Millisecond

// event is a call that has been started or cancelled, or a copy that has been answered.
type event struct {
	started   *Flight
	cancelled Ticket
	answered  *attempt
	next      *event
}

// inbox is a stack of events, the latest on top.
type inbox struct {
	top   atomic.Pointer[event]
	calls atomic.Int64 // roughly
	since atomic.Int64 // when there came to be backlogCalls
}

// backlogged counts a new call, and reports whether it should be refused.
func (in *inbox) backlogged(rt sched.Runtime) bool {
	if in.calls.Add(1) < backlogCalls {
		return false
	}
	now, since := int64(rt.Now()), in.since.Load()
	if since == 0 {
		in.since.CompareAndSwap(0, now)
	}
	return since != 0 && now > since+int64(backlogTime) && in.top.Load() != nil
}

// push adds a chain of events, which leads from the latest to the earliest.
func (in *inbox) push(earliest, latest *event) {
	for {
		top := in.top.Load()
		earliest.next = top
		if in.top.CompareAndSwap(top, latest) {
			return
		}
	}
}

// takeAll returns the events, the earliest first.
func (in *inbox) takeAll() (first *event) {
	in.calls.Store(0)
	in.since.Store(0)
	for e := in.top.Swap(nil); e != nil; {
		next := e.next
		e.next, first = first, e
		e = next
	}
	return first
}

func (r *Router) post(e *event) {
	r.inbox.push(e, e)
	r.attend()
}

// attend empties the inbox, unless another goroutine has the lock. That one will attend to it afterwards.
func (r *Router) attend() {
	for r.inbox.top.Load() != nil && r.mu.TryLock() {
		w := spareWork.Get().(*work)
		r.drain(w)
		r.unlockAndCarryOut(w)
	}
}

// warmUp asks for the memory that the next few events will touch, and returns the event after those.
// Another core has usually touched it last. An attempt leads to its flight, and only that to its call.
func warmUp(first *event) (rest *event) {
	const together = 16
	// Most callers keep a call's result right behind it.
	const callAndResultBytes = unsafe.Sizeof(command.Call{}) + unsafe.Sizeof(command.Result{})
	rest = first
	for n := 0; rest != nil && n < together; n, rest = n+1, rest.next {
		if a := rest.answered; a != nil && a.flight != nil {
			prefetch.Write(&a.flight.call)
			prefetch.Write(&a.flight.progress)
			prefetch.Write(a.target)
		} else if f := rest.started; f != nil && first.next != nil { // a lone call is this goroutine's own
			prefetch.Write(f)
			prefetch.Read(f.call)
			prefetch.Read(f.guess)
		}
	}
	for e := first; e != rest; e = e.next {
		if a := e.answered; a != nil && a.flight != nil {
			prefetch.WriteFrom(a.flight.call, callAndResultBytes)
		}
	}
	return rest
}

func (r *Router) drain(w *work) {
	e := r.inbox.takeAll()
	for cold := e; e != nil; {
		if e == cold {
			cold = warmUp(e)
		}
		this := *e // e may be used again as soon as it has been dealt with
		e.next, e = nil, this.next
		switch f := this.cancelled.flight; {
		case this.answered != nil:
			r.take(w, this.answered)
		case this.started != nil:
			r.admit(w, this.started)
		case f != nil && f.serial == this.cancelled.serial:
			r.giveUp(w, f)
		}
	}
}
