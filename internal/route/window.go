package route

import (
	"math"
	"time"

	"github.com/larchkv/larch/internal/command"
	"github.com/larchkv/larch/internal/sched"
)

const (
	// excess is how many calls a node is sent for each that it serves. Its refusals are how we learn that it has room again.
	excess = 1.5
	// benefit is how many refusals are put down to chance.
	benefit = 8
	// recall is the time in which an outcome loses all but 1/e of its weight.
	recall = 200 * time.Millisecond

	// A call that a node refuses is sent again at most maxRetries times. Each
	// retry costs the node's budget as much as retryCost answers bring in.
	maxRetries, retryCost, retryBudget = 2, 10, 1000

	// A node refuses writes once a few megabytes are waiting, and has to read each one to do that. So those
	// of largeBytes wait here, where they are in memory anyway, while largeWindowBytes of them are out.
	largeBytes, largeWindowBytes = 32 << 10, 1 << 20
	// largeReview is how often one that waits asks whether another node now leads its range.
	largeReview = 250 * time.Millisecond
)

// window is how much a Router may send one node. Its zero value allows everything.
//
// While the node refuses a good part of its calls for the load, the window refuses most of the excess on
// its behalf. That is the adaptive throttling of Google's "Site Reliability Engineering", with a much shorter memory.
type window struct {
	served, refused float64 // lately; the latter by the node or by us
	agedAt          time.Duration
	until           time.Duration // the throttling lapses unless the node goes on refusing, as one that has handed over its ranges does not
	spent           int           // of the budget for retries

	largeOut     int      // bytes
	largeWaiting []Ticket // oldest first; some may have gone elsewhere, or ended
}

func (win *window) noteServed() { win.served, win.spent = win.served+1, max(win.spent-1, 0) }

func (win *window) noteOverloaded(now time.Duration) {
	win.refused, win.until = win.refused+1, now+recall/2
}

func (win *window) allows(rt sched.Runtime, now time.Duration) bool {
	if elapsed := now - win.agedAt; elapsed >= recall/16 {
		kept := math.Exp(-float64(elapsed) / float64(recall))
		win.served, win.refused, win.agedAt = win.served*kept, win.refused*kept, now
	}
	if now >= win.until {
		win.refused = 0
	}
	asked, wanted := win.served+win.refused, excess*win.served+benefit
	if asked <= wanted || float64(rt.Random())/math.MaxUint64 < wanted/asked {
		return true
	}
	win.refused++
	return false
}

// mayRetry decides whether to send again what the node has refused. Retries are
// kept to a tenth of the useful work, so they ride out a burst but cannot feed an overload.
func (win *window) mayRetry(f *flight) bool {
	if f.retries == maxRetries || win.spent+retryCost > retryBudget {
		return false
	}
	f.retries++
	win.spent += retryCost
	return true
}

// largeBytes returns what f counts towards a window. An import paces its loads for itself.
func (f *flight) largeBytes() int {
	if f.bytes < largeBytes || f.call.Commands[0].Op == command.StockLoad {
		return 0
	}
	return f.bytes
}

// holdBack reports whether n's window has no room for f. If so it refuses f, or has it wait.
func (r *Router) holdBack(w *work, f *flight, n *node) bool {
	win := &n.window
	switch {
	case !f.doubt && !f.call.Urgent() && !win.allows(r.cfg.Runtime, r.now(w)):
		f.refusal = overloaded
		if f.call.Patient {
			r.pause(w, f)
		} else {
			r.giveUp(w, f)
		}
	case f.largeBytes() > 0 && win.largeOut >= largeWindowBytes:
		if f.awaits != n {
			f.awaits, win.largeWaiting = n, append(win.largeWaiting, Ticket{f, f.serial})
		}
		f.refusal, f.due = tooLarge, r.now(w)+largeReview
	default:
		f.awaits = nil
		return false
	}
	return true
}

// letGo sends what was waiting for the room that an answered copy had.
func (r *Router) letGo(w *work, a *attempt) {
	win := &a.node.window
	win.largeOut, a.large = win.largeOut-a.large, 0
	for len(win.largeWaiting) > 0 && win.largeOut < largeWindowBytes {
		next := win.largeWaiting[0]
		win.largeWaiting = win.largeWaiting[1:]
		if f := next.flight; f.serial == next.serial && f.awaits == a.node {
			f.awaits = nil
			r.dispatch(w, f)
		}
	}
}
