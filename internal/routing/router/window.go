package router

import (
	"math"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/sched"
)

const (
	// excess is how many calls a node is sent for each that it serves. Its refusals are how we learn that it has capacity again.
	excess = 1.2
	// reserveOdds is how much likelier a throttle is to pass a reserve than a read, since it may be a sale.
	reserveOdds = 1.5
	// A throttle begins once the node has been refusing for queueGrace. Refusals that end sooner come from a burst or a
	// pause, and what the node has served just then is no measure of what it can.
	// A throttle lapses once the node has refused nothing for throttleLasts. Lifting it sooner would flood a node that
	// was keeping up only because of it. A node that serves nothing, as when it has stalled or has transferred its
	// leaderships, gives no rate to go by. Its throttle lapses after idleThrottleLasts.
	throttleLasts, idleThrottleLasts = 500 * time.Millisecond, 100 * time.Millisecond
	// toleratedRefusals is how many refusals are put down to chance.
	toleratedRefusals = 8
	// decayTime is the time in which an outcome loses all but 1/e of its weight.
	decayTime = 200 * time.Millisecond

	// queueTarget is how long calls may wait on their way to a node and back, when there are more than can be served.
	queueTarget = 50 * time.Millisecond
	// queueGrace is the period by which late answers are judged. No call is refused until a whole period's answers
	// have been late, and no earlier than those of the period before.
	// A burst, or the crowd that a pause leaves behind, should be served.
	queueGrace = 100 * time.Millisecond
	// leastOpen copies may be out to a node whose answers still find their callers waiting. But a node's queue is the
	// sum over all its clients, and with so many from each it can outlast every deadline. Then only narrowOpen may.
	leastOpen, narrowOpen = 8192, 128
	// limitLasts is for how long a limit outlives the node's answers. Refusals must not hide a silent node.
	limitLasts = 500 * time.Millisecond

	// A call that a node refuses is sent again at most maxRetries times. Each
	// retry costs the node's budget as much as retryCost answers bring in.
	maxRetries, retryCost, retryBudget = 2, 10, 1000
	// retryAge is the age from which a new call that is refused for the load is not sent again. It has stood in the
	// node's queue once, and its caller should hear of the refusal before it has done so again.
	retryAge = queueTarget / 2

	// A node refuses writes once a few megabytes are waiting, and has to read each one to do that. So those
	// of largeBytes wait here, where they are in memory anyway, while largeWindowBytes of them are out.
	largeBytes, largeWindowBytes = 32 << 10, 1 << 20
	// largeReview is how often one that waits asks whether another node now leads its range.
	largeReview = 250 * time.Millisecond
)

// window is how much a Router may send one node. Its zero value allows everything.
//
// It refuses the excess on the node's behalf, going by two signs. If the node refuses a good part of its calls for the load,
// it is sent little more than it serves: the adaptive throttling of Google's "Site Reliability Engineering", with a much
// shorter memory. But a queue can also stand where the node cannot see it: in a socket, or in this process. So if answers
// keep coming late, no more copies may be out than are answered in the time that one may take.
type window struct {
	served, refused float64 // lately; the latter by the node or by us
	agedAt          time.Duration
	// The node's present run of refusals began at refusingSince, and lapses at until.
	refusingSince, until time.Duration
	isThrottled          bool // the run has lasted

	open, maxOpen int           // copies that are out, whether or not their calls still wait for them
	base          time.Duration // what one takes when it meets no queue to speak of
	unqueued      time.Duration // the same, going only by answers to copies that had fewer than narrowOpen ahead
	answeredAt    time.Duration
	lateness      lateness
	limitedUntil  time.Duration // maxOpen is in force
	limited       bool          // it has refused a call since the last answer
	narrowUntil   time.Duration // maxOpen may be less than leastOpen

	spent int // of the budget for retries

	largeOut     int      // bytes
	largeWaiting []Ticket // oldest first; some may have gone elsewhere, or ended
}

// lateness follows a run of late answers, in periods of queueGrace.
type lateness struct {
	periodEnds             time.Duration // zero if the last answer was prompt
	slowest, slowestBefore time.Duration // in this period, and in the one before; the first has none to be compared with
}

// follow takes an answer, and reports whether it ends a period in which the queue has not shrunk.
func (l *lateness) follow(now, took time.Duration, isLate bool) (isStanding bool) {
	switch {
	case !isLate:
		*l = lateness{}
	case l.periodEnds == 0:
		*l = lateness{periodEnds: now + queueGrace, slowestBefore: math.MaxInt64}
	case now >= l.periodEnds:
		isStanding = l.slowest >= l.slowestBefore
		*l = lateness{periodEnds: now + queueGrace, slowestBefore: l.slowest}
	}
	l.slowest = max(l.slowest, took)
	return isStanding
}

func (win *window) noteServed() { win.served, win.spent = win.served+1, max(win.spent-1, 0) }

// noteOverloaded takes the refusal of a copy. It weighs as of when the copy was sent. A node that wakes refuses at once
// all that it was sent meanwhile, and would otherwise be left idle for that.
func (win *window) noteOverloaded(now, sent time.Duration) {
	if now >= win.until {
		win.refusingSince = now
	}
	win.refused += weightAfter(now - sent)
	win.until, win.isThrottled = now+throttleLasts, now >= win.refusingSince+queueGrace
	if win.served < 1 {
		win.until = now + idleThrottleLasts
	}
}

// noteWasted precedes noteAnswer if the answer came after its caller's deadline.
func (win *window) noteWasted(now time.Duration) {
	win.narrowUntil, win.base = now+limitLasts, win.unqueued // the base had followed the queue upwards
}

// noteAnswer takes any answer to a copy that was sent behind so many others. The node has served them all in that time.
func (win *window) noteAnswer(now, sent time.Duration, ahead int) {
	took, least := max(now-sent, time.Microsecond), leastOpen
	if now < win.narrowUntil {
		// What was served lately keeps one slow answer from shutting a busy client's window.
		least = min(max(narrowOpen, int(win.served/2)), leastOpen)
		if win.limited && took > win.base+queueTarget/2 { // refusals alone are no reason, since the narrowing causes them
			win.narrowUntil = now + limitLasts
		}
	}
	if ahead < narrowOpen || took < win.unqueued {
		win.unqueued = took
	}
	if ahead < least || took < win.base {
		win.base = took
	}
	allowed := win.base + queueTarget
	if hasPaused := now > win.answeredAt+queueGrace; hasPaused {
		win.lateness = lateness{} // no queue could shrink while the node or this process stood still
	}
	win.answeredAt = now
	isStanding := win.lateness.follow(now, took, took > allowed)
	win.maxOpen = max(least, int(time.Duration(ahead)*allowed/took))
	if win.limited || isStanding {
		win.limitedUntil, win.limited = now+limitLasts, false
	}
}

func weightAfter(age time.Duration) float64 { return math.Exp(-float64(age) / float64(decayTime)) }

// age lets the outcomes fade. What a node has served does not fade while it is silent, since a pause makes it no weaker.
func (win *window) age(now time.Duration) {
	if elapsed := now - win.agedAt; elapsed >= decayTime/16 {
		kept := weightAfter(elapsed)
		win.refused, win.agedAt = win.refused*kept, now
		if isSilent := win.open > 0 && now > win.answeredAt+queueTarget; !isSilent {
			win.served *= kept
		}
	}
}

func (win *window) allows(rt sched.Runtime, now time.Duration, rank command.Rank) bool {
	if now < win.limitedUntil && win.open >= win.maxOpen {
		win.limited = true
		return false
	}
	win.age(now)
	if now >= win.until {
		win.refused, win.isThrottled = 0, false
	}
	if !win.isThrottled {
		return true
	}
	asked, wanted := win.served+win.refused, excess*win.served+toleratedRefusals
	if rank == command.Reserving {
		wanted *= reserveOdds
	}
	if asked <= wanted || float64(rt.Random())/math.MaxUint64 < wanted/asked {
		return true
	}
	win.refused++
	return false
}

// mayRetry decides whether to send again what the node has refused. Retries are
// kept to a tenth of the useful work, so they ride out a burst but cannot feed an overload.
func (win *window) mayRetry(f *Flight, now time.Duration) bool {
	hasQueued := f.refusal.cause == command.NodeLoad && now-f.started >= retryAge
	if hasQueued && !f.inDoubt && !f.call.HighPriority() {
		return false
	}
	if f.refusal.cause == command.Mending { // that lasts for seconds, and its retries would use up those of checkout
		return false
	}
	if f.retries == maxRetries || win.spent+retryCost > retryBudget {
		return false
	}
	f.retries++
	win.spent += retryCost
	return true
}

// largeBytes returns what f counts towards a window. An import paces its loads for itself.
func (f *Flight) largeBytes() int {
	if f.bytes < largeBytes || f.call.Commands[0].Op.HasRows() {
		return 0
	}
	return f.bytes
}

// holdBack reports whether n's window is too full for f. If so it refuses f, or has it wait.
func (r *Router) holdBack(w *work, f *Flight, n *node) bool {
	win := &n.window
	switch {
	case !f.inDoubt && !f.call.HighPriority() && !win.allows(r.cfg.Runtime, r.now(w), f.call.Rank()):
		f.refusal = overloaded
		if f.call.WaitOnOverload {
			r.pause(w, f)
		} else {
			r.giveUp(w, f)
		}
	case f.largeBytes() > 0 && win.largeOut >= largeWindowBytes:
		if f.awaits != n {
			f.awaits, win.largeWaiting = n, append(win.largeWaiting, Ticket{f, f.serial})
			f.spent = true
		}
		f.refusal, f.due = tooLarge, r.now(w)+largeReview
	default:
		f.awaits = nil
		return false
	}
	return true
}

// sendWaitingLarge sends the large writes that were waiting for the part of the window that an answered copy had.
func (r *Router) sendWaitingLarge(w *work, a *attempt) {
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
