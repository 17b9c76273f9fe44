package router

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/sys/prefetch"
)

const (
	// quickTries is how many copies of a call go out with no pause between them:
	// enough to miss a split, find a follower and be sent on.
	quickTries = 4
	// Pauses grow from minPause to maxPause, and jitter doubles them at most.
	minPause = 5 * time.Millisecond
	maxPause = 40 * time.Millisecond
	// Every anyNodePeriod-th copy goes to any node, in case the range has left all its known members.
	anyNodePeriod = 8
)

// outcome is how a call ends.
type outcome struct {
	status command.Status
	cause  command.Cause
	reason string
}

func (o outcome) fill(c *command.Call) {
	c.Reply = command.Reply{Status: o.status, Cause: o.cause, Results: c.Results, Reason: cmp.Or(o.reason, o.cause.String())}
}

func outcomeOf(a *attempt) outcome { return outcome{a.Status, a.Cause, a.Reason} }

// The refusals that a Router makes by itself.
var (
	overloaded   = outcome{status: command.Overloaded, cause: command.NodeLoad}
	tooManyCalls = outcome{command.Overloaded, command.Memory, "too many commands are waiting for an answer"}
	tooLarge     = outcome{command.Overloaded, command.Memory, "large values are being written faster than the node can take them"}
	closed       = outcome{status: command.Unavailable, reason: "shutting down"}
	heldUp       = outcome{status: command.Unavailable, reason: "the command may have been held up for too long"}
	unanswered   = outcome{status: command.Unavailable, reason: "no answer came in time"}
	removed      = outcome{status: command.Unavailable, reason: "this node was removed from the cluster; use another"}
)

// Flight is the memory that a Router needs for one call, from its start to its end. The zero Flight is ready for use.
type Flight struct {
	serial uint64 // counts its uses
	// spent means that a link or a queue may point here after the call has ended, so the memory is not used again.
	spent bool
	departure
	progress
	first attempt // is used for all copies, until one of them is abandoned
}

// Reusable reports whether f, whose call has been finished, may serve another call.
// Its Owner must not use it again either if it has passed the Ticket to Cancel.
func (f *Flight) Reusable() bool { return !f.spent }

// Owner is a command.Caller that brings the Flight for its call, in memory that its core has touched already.
type Owner interface {
	// Flight is called once when the call starts. It also says whether reviews are wanted.
	Flight() (f *Flight, reviewed bool)
	// Review is called at least once in each ReviewPeriod, until it returns false or the call ends.
	// The Router's lock is held, so it must neither block nor call the Router.
	Review(now time.Duration) (again bool)
}

// Withdrawer is a command.Caller that may lose interest in a call, and has no Ticket with which to Cancel it.
type Withdrawer interface {
	// Withdrawn is asked before a call is sent again, or after it has waited. If so, the call ends instead.
	// The Router's lock is held, so it must neither block nor call the Router.
	Withdrawn() bool
}

func (f *Flight) withdrawn() bool {
	caller, ok := f.call.Caller.(Withdrawer)
	return ok && caller.Withdrawn()
}

// departure is what is set in a Flight before the router's lock is taken.
type departure struct {
	call     *command.Call
	bytes    int
	pooled   bool  // it has no Owner
	reviewer Owner // for as long as that wants reviews
	timeout  time.Duration
	invalid  error
	guess    *target // of its range, for the first copy
	event    event
	arrival
}

// progress is the part of a Flight that the router's lock guards.
type progress struct {
	place    int // in Router.flights
	started  time.Duration
	deadline time.Duration

	attempt *attempt        // kept between copies, to be used again
	out     bool            // attempt is with the links
	sent    time.Duration   // when the last copy was
	asked   keyspace.NodeID // where that went
	replied time.Duration   // when that was answered, or zero
	due     time.Duration   // if not out: when to send the next copy
	awaits  *node           // if not nil, it is a large write in that one's queue
	hint    keyspace.NodeID
	forward bool // hint is not the leader, and is to pass the copy on
	tries   int
	retries int // after refusals
	inDoubt bool
	resumed bool // its time has run out once before, and its caller waits to hear that no copy can apply
	// patience is the least that a copy is waited for. It grows with each that is overdue, so that slow work is not repeated ever faster.
	patience time.Duration

	refusal  outcome           // the last one, which stands if time runs out
	deniedBy []keyspace.NodeID // the nodes that would not take its caller's access token
}

// attempt is one copy of a call. It shares no slice with the call, because the
// call may end, and its caller reuse it, while a slow link still has the copy.
type attempt struct {
	command.Call
	oneResult  [1]command.Result
	oneCommand [1]command.Command
	course
}

// course is what a Router notes about an attempt.
type course struct {
	router    *Router
	flight    *Flight // nil for a probe, or once the flight has stopped waiting for it
	late      Ticket  // in that case the flight, which its answer may still end
	node      *node
	target    *target // nil if the range is unknown
	sent      time.Duration
	waitsFrom time.Duration // sent, but later for the time in which its link has crawled
	ahead     int           // copies that were out to the node when it was sent
	large     int           // bytes of the node's window
	event     event
}

// prepare readies an attempt that is new, or that its last call has finished with.
func (a *attempt) prepare(r *Router) *attempt {
	if a.router == nil {
		a.Caller, a.event.answered, a.Commands, a.Results = a, a, a.oneCommand[:0], a.oneResult[:0]
	}
	a.router = r
	return a
}

// newFlight does all that a call's start needs no lock for.
func (r *Router) newFlight(c *command.Call, timeout time.Duration, arrived arrival) (f *Flight) {
	d := departure{call: c, bytes: c.Size(), timeout: timeout, invalid: c.Validate(), arrival: arrived}
	if d.invalid == nil {
		d.guess = r.table.guess(&c.Request)
	}
	if owner, owned := c.Caller.(Owner); owned {
		var reviewed bool
		if f, reviewed = owner.Flight(); reviewed {
			d.reviewer = owner
		}
	} else {
		f, d.pooled = r.spare.Get().(*Flight), true
		prefetch.Write(f)
	}
	f.departure, f.event.started = d, f
	return f
}

// resumes reports whether c is a write that has been submitted before.
func resumes(c *command.Call) bool {
	return c.Writes() && (c.Resent || c.Nonce != command.Nonce{} && !c.Forward)
}

func (r *Router) admit(w *work, f *Flight) {
	c := f.call
	bytes, arrived, resumed := f.bytes, f.arrival, resumes(c)
	if refusal := r.checkStart(f); refusal.status != command.Done {
		if resumed && refusal.status != command.Invalid {
			refusal.status = command.Unknown
		}
		w.finish(c, refusal)
		r.retire(f)
		return
	}
	now := r.now(w)
	f.arrival = arrival{}
	f.progress = progress{
		place: len(r.flights), started: now, deadline: now + min(f.timeout, never-now),
		attempt: f.first.prepare(r), inDoubt: resumed, resumed: resumed, refusal: outcome{status: command.Unavailable},
	}
	f.patience = time.Duration(f.largeBytes()) * patiencePerByte
	r.flights, r.bytes = append(r.flights, f), r.bytes+bytes
	if c.Writes() && c.Nonce == (command.Nonce{}) {
		r.nonce.Serial++
		c.Nonce = r.nonce
		if c.Stamp == 0 {
			c.Stamp, f.arrival = arrived.heard, arrived
		}
	}
	if len(r.flights) >= crowdCalls && !r.Crowded() {
		r.crowded.Store(true)
	}
	if f.reviewer != nil {
		r.tickBy(w, now+ReviewPeriod)
	}
	r.dispatch(w, f)
	r.tickBy(w, now+watchPeriod)
}

// checkStart returns why a call may not begin, or the status Done.
func (r *Router) checkStart(f *Flight) outcome {
	switch {
	case f.invalid != nil:
		return outcome{status: command.Invalid, reason: f.invalid.Error()}
	case r.closed:
		return closed
	case len(r.flights) >= r.cfg.MaxCalls || r.bytes+f.bytes > r.cfg.MaxBytes:
		return tooManyCalls
	}
	return outcome{status: command.Done}
}

// retire makes a flight spare. Any goroutine may then take it, so only its serial may be looked at again.
func (r *Router) retire(f *Flight) {
	f.call, f.refusal = nil, outcome{}
	f.serial++
	if f.pooled && f.Reusable() {
		r.spare.Put(f)
	}
}

// dispatch sends f's next copy, or has it wait if there is nobody to ask just now.
func (r *Router) dispatch(w *work, f *Flight) {
	if r.awaitsRefresh(w, f) {
		r.pause(w, f)
		return
	}
	to := r.table.confirm(&f.call.Request, f.guess)
	f.guess = nil
	if to != nil && !to.admits(r.now(w)) {
		r.awaitLeader(w, f)
		return
	}
	n := r.choose(w, f, to)
	if n == nil {
		r.awaitLeader(w, f)
		return
	}
	if n.jammed(r.now(w)) {
		n = cmp.Or(r.wayRound(w, f, to), n)
	}
	if r.holdBack(w, f, n) {
		return
	}
	if f.attempt == nil {
		f.attempt = new(attempt).prepare(r)
	}
	a := f.attempt
	commands := append(a.Commands[:0], f.call.Commands...)
	a.Request, a.Reply = f.call.Request, command.Reply{Results: a.Results[:0]}
	a.Commands, a.Resent, a.Deadline = commands, f.inDoubt, f.call.Deadline
	a.Spent, f.asked, f.replied = command.Spent{}, n.id, 0
	a.Forward = f.forward && n.id == f.hint || r.goesRound(n, to)
	a.flight, a.node, a.target, a.sent, a.waitsFrom = f, n, to, r.now(w), r.now(w)
	a.ahead, a.large = n.window.open, f.largeBytes()
	n.window.open, n.window.largeOut = a.ahead+1, n.window.largeOut+a.large
	f.out, f.sent, f.hint, f.forward = true, a.sent, 0, false
	f.tries++
	n.ask(a.sent)
	r.noteBacklog(n, a.sent)
	w.send(n.id, &a.Call)
}

func (r *Router) choose(w *work, f *Flight, to *target) *node {
	if n := r.usable(w, f.hint); n != nil {
		return n
	}
	if to != nil && f.tries == 0 && to.leader != 0 && r.nodes.get(to.leader).resigned() {
		to.passOver(to.leader) // another member knows who leads
	}
	if to != nil && f.tries%anyNodePeriod != anyNodePeriod-1 {
		for range len(to.Members) + 1 {
			if n := r.usable(w, to.leader); n != nil {
				return n
			}
			to.passOver(to.leader)
		}
	}
	return r.anyNode(w, to)
}

// Answer takes the reply to a copy.
func (a *attempt) Answer(*command.Call) { a.router.post(&a.event) }

// AnswerRun implements command.BatchCaller. The Router deals with the replies under one hold of its lock.
func (a *attempt) AnswerRun(calls []*command.Call) (taken int) {
	r := a.router
	for ; taken < len(calls); taken++ {
		next, ours := calls[taken].Caller.(*attempt)
		if !ours {
			break
		}
		prefetch.Write(&next.course)
	}
	var latest *event
	for i, c := range calls[:taken] {
		next := c.Caller.(*attempt)
		if next.router != r {
			taken = i
			break
		}
		next.event.next, latest = latest, &next.event
	}
	r.inbox.push(&a.event, latest)
	r.attend()
	return taken
}

func (r *Router) take(w *work, a *attempt) {
	if a.Cause == command.Unreachable {
		a.node.avoided = true
	} else {
		a.node.avoided, a.node.heard, a.node.owes = false, r.now(w), false
		r.answeredAt, a.node.missedGlance, a.node.deposed = r.now(w), false, false
		if a.Deadline != 0 && r.now(w) > a.Deadline {
			a.node.window.noteWasted(r.now(w))
		}
		a.node.meter.Observe(r.now(w), r.now(w)-a.sent)
		a.node.window.noteAnswer(r.now(w), a.sent, a.ahead)
	}
	if a.Cause == command.NodeLoad { // even if the call has ended: in the worst overloads, every refusal comes too late
		a.node.window.noteOverloaded(r.now(w), a.sent)
	}
	a.node.window.open--
	if a.large > 0 {
		r.sendWaitingLarge(w, a)
	}
	if a.Status == command.Done {
		a.noteLeader()
	}
	if f := a.flight; f != nil {
		f.out, f.replied = false, r.now(w)
		r.judge(w, f, a)
	} else if f := a.late.flight; f != nil && f.serial == a.late.serial && a.speaksForLater() {
		if f.out {
			f.abandon()
		}
		r.judge(w, f, a)
	}
}

// noteLeader learns from a copy that was served, even if its call has ended. A distant leader's answers to the calls
// that waited for its election may all come after their deadlines.
func (a *attempt) noteLeader() {
	if a.target == nil {
		return
	}
	a.node.redirects = 0
	a.target.noteServed(a.node.id, a.sent)
	if a.Forward && !a.target.has(a.node.id) { // it would never say when the leader is in reach again
		a.target.passOver(a.node.id)
	}
}

// speaksForLater reports whether the answer to a can stand, whatever becomes of the copies that were sent after it.
func (a *attempt) speaksForLater() bool {
	return a.Status == command.Done && (!a.Writes() || a.AnswerBinds())
}

func (r *Router) judge(w *work, f *Flight, a *attempt) {
	switch a.Status {
	case command.Done:
		a.node.window.noteServed()
		f.call.Results = append(f.call.Results[:0], a.Results...)
		f.call.Spent = a.Spent
		r.complete(w, f, outcome{status: command.Done})
	case command.Stale:
		r.judgeStale(w, f, a)
	case command.Unauthenticated:
		r.judgeDenied(w, f, a)
	case command.Invalid, command.Forbidden:
		if f.refusal = outcomeOf(a); a.Status == command.Invalid {
			f.refusal.reason = f.call.Commands[0].ExplainInvalid(a.Reason)
		}
		r.giveUp(w, f)
	case command.Overloaded, command.DiskFull:
		f.refusal = outcomeOf(a)
		// A cart that has been accepted is finished in any case. To stop asking would save nothing, and leave it in doubt.
		awaitsCart := f.inDoubt && f.call.Commands[0].Op.Cart()
		if a.Status == command.Overloaded && (f.call.WaitOnOverload || awaitsCart) || a.node.window.mayRetry(f, r.now(w)) {
			r.pause(w, f)
		} else {
			r.giveUp(w, f)
		}
	default:
		f.inDoubt = f.inDoubt || a.Status == command.Unknown && a.Writes()
		f.refusal = outcome{command.Unavailable, a.Cause, a.Reason}
		if a.Cause == command.Unsettled && a.target != nil { // only a leader that is serving says so
			a.target.noteServed(a.node.id, a.sent)
		}
		switch {
		case a.Cause == command.Unsettled && f.tries < quickTries: // the leader has done the waiting
			r.retry(w, f, nil)
		case a.Cause == command.Memory, a.Cause == command.Unsettled: // no other node would do better
			r.pause(w, f)
		default:
			r.retry(w, f, r.redirect(w, f, a))
		}
	}
}

// judgeDenied deals with a copy that was refused for its access token. A node that is cut off has not heard of a new one, so
// it speaks for itself alone. But a call with a Credential has been let in already, and is refused only on news of a revocation.
func (r *Router) judgeDenied(w *work, f *Flight, a *attempt) {
	if to := r.table.find(&a.Request); to != nil && !f.call.Credential.Given() {
		if !slices.Contains(f.deniedBy, a.node.id) {
			f.deniedBy = append(f.deniedBy, a.node.id)
		}
		to.passOver(a.node.id)
		if f.hint = r.secondOpinion(w, f, to); f.hint != 0 {
			r.retry(w, f, to)
			return
		}
	}
	f.refusal = outcomeOf(a)
	r.giveUp(w, f)
}

// secondOpinion returns a voter in reach that has not denied f, or zero if there is none, or if those that have not are no majority.
func (r *Router) secondOpinion(w *work, f *Flight, to *target) (next keyspace.NodeID) {
	lead := 0 // of those that have not
	for i := range to.Members {
		switch m := to.Members[(f.tries+i)%len(to.Members)]; {
		case m.Learner:
		case slices.Contains(f.deniedBy, m.Node):
			lead--
		default:
			if lead++; next == 0 && r.usable(w, m.Node) != nil {
				next = m.Node
			}
		}
	}
	if lead <= 0 {
		return 0
	}
	return next
}

// judgeStale deals with a copy that was below the horizon or was barred, after which no copy can apply.
//
// The call itself may be new, since a process that has been away stamps with an old tick. Its caller is then free to
// retry, unless we have ourselves held the call for the id window. One that has resumed it only waits for this news.
func (r *Router) judgeStale(w *work, f *Flight, a *attempt) {
	if r.heldForWindow(w, f) || f.resumed {
		r.complete(w, f, outcome{status: command.Stale})
		return
	}
	f.refusal = heldUp
	f.refusal.reason = cmp.Or(a.Reason, heldUp.reason)
	r.giveUp(w, f)
}

// heldForWindow reports whether this Router has itself held a call for the id window.
func (r *Router) heldForWindow(w *work, f *Flight) bool {
	return !f.call.Forward && r.now(w)-f.started >= r.cfg.Ticks.Reading().Window
}

// outOfTime reports whether f's deadline has passed.
//
// A write that was in doubt while this process stood still for the id window first gets its timeout once more. Its
// caller can no longer find out by repeating it, and only its range can answer, or say that no copy will apply.
func (r *Router) outOfTime(w *work, f *Flight) bool {
	now := r.now(w)
	if now < f.deadline {
		return false
	}
	overslept, mayApply := now-f.deadline > answerLimit/2, f.inDoubt || f.out && f.call.Writes()
	if overslept && mayApply && !f.resumed && r.heldForWindow(w, f) {
		f.resumed, f.deadline = true, now+f.timeout
	}
	return now >= f.deadline
}

// redirect learns what it can from a node that did not serve a copy, and
// returns the range as it is now known.
func (r *Router) redirect(w *work, f *Flight, a *attempt) *target {
	if a.Range != nil {
		r.table.learn(a.Range)
	}
	if a.Leader != a.node.id {
		f.hint = a.Leader
	}
	if f.hint != 0 && a.target != nil && a.target.served == a.node.id {
		a.node.redirects++
	}
	to := r.table.find(&a.Request)
	switch {
	case to == nil:
	case f.hint != 0 && r.usable(w, f.hint) != nil:
		to.leader = f.hint
		r.nodes.get(f.hint).redirects = 0
	case !a.Forward && r.needsForwarding(w, a, to):
		f.hint, f.forward = a.node.id, true
	default:
		to.passOver(a.node.id)
	}
	return to
}

// needsForwarding reports whether the leader that a node has named is cut off from us. One without a replica names none, and any member may lead.
func (r *Router) needsForwarding(w *work, a *attempt, to *target) bool {
	cutOff := func(m keyspace.Member) bool { return r.nodes.get(m.Node).cutOff(r.now(w)) }
	if a.Leader != 0 {
		return a.Leader != a.node.id && cutOff(keyspace.Member{Node: a.Leader})
	}
	return a.Status == command.Redirect && !to.has(a.node.id) && slices.ContainsFunc(to.Members, cutOff)
}

func (r *Router) retry(w *work, f *Flight, to *target) {
	switch {
	case r.outOfTime(w, f), f.withdrawn():
		r.giveUp(w, f)
	case r.cfg.Removed != nil && r.cfg.Removed() && !f.call.System():
		f.refusal = removed
		r.giveUp(w, f)
	case f.tries < quickTries, f.hint != 0 && f.tries%2 == 1:
		// After a pause, one redirect is followed at once.
		r.dispatch(w, f)
	default:
		if to != nil {
			// The range's guess has taken in the hint, and will be the fresher after the pause.
			to.noteUnserved(f.sent, r.now(w))
			if !f.forward {
				f.hint = 0
			}
		}
		r.awaitLeader(w, f)
	}
}

// awaitLeader is for when there is nobody to ask just now.
// On a node, a large write holds memory that those of other ranges need, so it does not wait for one that is down.
func (r *Router) awaitLeader(w *work, f *Flight) {
	if f.call.Impatient || r.cfg.Self != 0 && f.largeBytes() > 0 && r.table.find(&f.call.Request).down(r.now(w)) {
		r.giveUp(w, f)
	} else {
		r.pause(w, f)
	}
}

// pause has f wait about a quarter as long as it has lived, within limits.
func (r *Router) pause(w *work, f *Flight) {
	now := r.now(w)
	f.due = now + sched.Jitter(r.cfg.Runtime, min(max((now-f.started)/4, minPause), maxPause))
	r.tickBy(w, now+retryPeriod)
}

// abandon stops counting on the copy that is out. The links still own it.
func (f *Flight) abandon() {
	f.inDoubt = f.inDoubt || f.call.Writes()
	f.refusal = unanswered
	f.attempt.flight, f.attempt.late = nil, Ticket{f, f.serial}
	f.attempt, f.out, f.spent = nil, false, true
}

func (r *Router) giveUp(w *work, f *Flight) {
	if f.out {
		f.abandon()
	}
	// A port calls the refusal of so old a write Stale, which is final. But its cart is still at work, perhaps on a copy.
	mayYetApply := f.refusal.cause == command.Unsettled && f.call.Writes() && r.heldForWindow(w, f)
	if f.inDoubt || mayYetApply {
		f.refusal.status = command.Unknown
	}
	r.complete(w, f, f.refusal)
}

// complete ends f, which has no copy out.
func (r *Router) complete(w *work, f *Flight, end outcome) {
	c := f.call
	c.Resent = end.status == command.Unknown
	if !c.Resent {
		c.Nonce, c.Stamp = command.Nonce{}, 0
	}
	f.noteSpent(r.now(w), end)
	w.finish(c, end)

	last := len(r.flights) - 1
	r.flights[last].place = f.place
	r.flights[f.place], r.flights[last] = r.flights[last], nil
	r.flights, r.bytes = r.flights[:last], r.bytes-f.bytes

	if a := f.attempt; a != nil { // let go of the buffers that its strings lie in
		a.Key, a.Reason = "", ""
		clear(a.Commands)
		clear(a.Results)
	}
	r.retire(f)
}

// noteSpent tells f's call, which is ending, where its time went.
func (f *Flight) noteSpent(now time.Duration, end outcome) {
	spent, routing := &f.call.Spent, now-f.started
	if end.status != command.Done { // otherwise it has the leader's part already
		*spent = command.Spent{}
	}
	if f.tries > 0 {
		routing -= cmp.Or(f.replied, now) - f.sent
	}
	spent.Leader, spent.Attempts, spent.Routing = f.asked, uint16(min(f.tries, math.MaxUint16)), command.MillisOf(routing)
}

func (w *work) finish(c *command.Call, end outcome) {
	end.fill(c)
	w.finished = append(w.finished, c)
}
