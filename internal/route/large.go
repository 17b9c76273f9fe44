package route

import (
	"time"

	"github.com/larchkv/larch/internal/command"
)

// A node refuses writes once a few megabytes are waiting, and has to read each one to do
// that. So large values wait here, where they are in memory anyway, and go a few at a time.
const (
	largeBytes = 32 << 10
	// largeWindowBytes of them may be out to one node.
	largeWindowBytes = 1 << 20
	// largeReview is how often one that waits asks whether another node now leads its range.
	largeReview = 250 * time.Millisecond
)

// largeWrites is those that are out to one node, and those that wait for it.
type largeWrites struct {
	out     int      // bytes
	waiting []Ticket // oldest first; some may have gone elsewhere, or ended
}

// largeBytes returns what f counts towards a window. An import paces its loads for itself.
func (f *flight) largeBytes() int {
	if f.bytes < largeBytes || f.call.Commands[0].Op == command.StockLoad {
		return 0
	}
	return f.bytes
}

// holdBack reports whether f must wait before it is sent to n, and if so sees to that.
func (r *Router) holdBack(w *work, f *flight, n *node) bool {
	if f.largeBytes() == 0 || n.large.out < largeWindowBytes {
		f.awaits = nil
		return false
	}
	if f.awaits != n {
		f.awaits, n.large.waiting = n, append(n.large.waiting, Ticket{f, f.serial})
	}
	f.refusal = tooLarge
	f.due = r.now(w) + largeReview
	return true
}

// letGo sends what was waiting for the room that an answered copy had.
func (r *Router) letGo(w *work, a *attempt) {
	large := &a.node.large
	large.out, a.large = large.out-a.large, 0
	for len(large.waiting) > 0 && large.out < largeWindowBytes {
		next := large.waiting[0]
		large.waiting = large.waiting[1:]
		if f := next.flight; f.call != nil && f.serial == next.serial && f.awaits == a.node {
			f.awaits = nil
			r.dispatch(w, f)
		}
	}
}
