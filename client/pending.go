package client

import (
	"context"
	"sync"
	"time"
	"unsafe"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/routing/router"
	"github.com/larchkv/larch/internal/sys/bell"
	"github.com/larchkv/larch/internal/sys/prefetch"
)

// pending is a command on its way, with all the memory that it needs in one piece.
// It ends in done if that is set, and otherwise rings its bell.
type pending struct {
	bell bell.Bell
	pendingCall
	flight router.Flight
}

// pendingCall is the part of a pending that is cleared between uses.
type pendingCall struct {
	command.Call
	polled context.Context   // is set if the caller leaves its context to Review
	result [1]command.Result // where the router's prefetch expects it
	done   func(int, Result, error)
	client *Client  // if done is set
	next   *pending // was answered right after this one; only to be prefetched

	ticket router.Ticket
	// cancelled means that the router may yet look at the ticket, and so at the flight.
	cancelled bool
	command   [1]command.Command
}

// finishStackBytes is about how much stack a caller needs once it is answered.
const finishStackBytes = 320

// What a pending's bell can say.
const (
	answered  = 1 << iota
	mustWatch // the router polls the context no longer
)

var pendingPool = sync.Pool{New: func() any { return new(pending) }}

func newPending(op *Op) *pending {
	p := pendingPool.Get().(*pending)
	prefetch.Write(p)
	p.command[0] = op.command
	p.Key, p.Commands, p.Results, p.Caller = op.key, p.command[:], p.result[:0], p
	return p
}

func (p *pending) release() {
	if p.flight.Reusable() && !p.cancelled {
		p.pendingCall = pendingCall{}
		pendingPool.Put(p)
	}
}

// Flight implements router.Owner.
func (p *pending) Flight() (_ *router.Flight, reviewed bool) { return &p.flight, p.polled != nil }

// Review implements router.Owner. It wakes the caller if the context has ended, or may do so before the next review.
func (p *pending) Review(now time.Duration) (again bool) {
	if p.polled.Err() == nil && (p.Deadline == 0 || p.Deadline-now > nearDeadline) {
		return true
	}
	p.bell.Ring(mustWatch)
	return false
}

// nearDeadline is how long before its deadline a context is watched. It allows for a review that comes late.
const nearDeadline = 2 * router.ReviewPeriod

// await runs p, and releases it.
func (c *Client) await(ctx context.Context, p *pending, res *Result) error {
	if err := ctx.Err(); err != nil {
		defer p.release()
		p.Status = command.Unavailable
		return c.failure(&p.Call, err)
	}
	c.start(ctx, p)
	return c.finish(ctx, p, res)
}

// start sends p on its way. The caller must then finish it.
//
// To watch a context costs about as much as the rest of a call, and nearly every call is answered long before its
// context ends. So among many calls, the router's timer polls the context until its deadline is near.
func (c *Client) start(ctx context.Context, p *pending) {
	var timeout time.Duration
	timeout, p.Deadline, p.polled = c.limitsFor(ctx)
	p.ticket = c.router.Start(&p.Call, timeout)
}

// startAll is start for up to readsTogether calls, which then leave together.
func (c *Client) startAll(ctx context.Context, all []*pending) {
	var calls [readsTogether]*command.Call
	var tickets [readsTogether]router.Ticket
	timeout, deadline, polled := c.limitsFor(ctx)
	for i, p := range all {
		calls[i], p.Deadline, p.polled = &p.Call, deadline, polled
	}
	c.router.StartAll(calls[:len(all)], timeout, tickets[:len(all)])
	for i, p := range all {
		p.ticket = tickets[i]
	}
}

// limitsFor is timeFor, and also returns the context if the router's timer is to poll it.
func (c *Client) limitsFor(ctx context.Context) (timeout, deadline time.Duration, polled context.Context) {
	timeout, deadline = c.timeFor(ctx)
	if deadlineIsFar := deadline == 0 || timeout-contextLead > nearDeadline; deadlineIsFar && c.router.Crowded() {
		polled = ctx
	}
	return timeout, deadline, polled
}

// finish waits for p's answer, or cancels it when ctx ends. It fills res unless the call failed, and releases p.
func (c *Client) finish(ctx context.Context, p *pending, res *Result) (err error) {
	if p.polled == nil || p.bell.Wait(finishStackBytes)&answered == 0 {
		c.watch(ctx, p)
	}
	prefetch.Write(&p.pendingCall)
	if p.next != nil {
		prefetch.WriteFrom(p.next, unsafe.Offsetof(p.flight))
	}
	if p.succeeded() {
		res.fill(p.command[0].Op, &p.Results[0])
	} else {
		err = c.failure(&p.Call, ctx.Err())
	}
	p.release()
	return err
}

// watch waits for p's answer, which comes at once if ctx ends.
func (c *Client) watch(ctx context.Context, p *pending) {
	if ctx.Done() != nil {
		ticket := p.ticket
		stop := context.AfterFunc(ctx, func() { c.router.Cancel(ticket) })
		defer func() { p.cancelled = !stop() }()
	}
	for p.bell.Wait(finishStackBytes)&answered == 0 {
	}
}

func (p *pending) succeeded() bool {
	return p.Status == command.Done && p.Results[0].Code == command.OK
}

const (
	// maxTimeout keeps the sums of distant deadlines from overflowing.
	maxTimeout = 365 * 24 * time.Hour
	// contextLead is how long before its call's timeout a context ends, so that the error matches the context's.
	contextLead = time.Second
)

// timeFor returns a call's timeout and its Deadline.
func (c *Client) timeFor(ctx context.Context) (timeout, deadline time.Duration) {
	end, ok := ctx.Deadline()
	if !ok {
		return c.timeout, 0
	}
	left := min(time.Until(end), maxTimeout)
	return left + contextLead, c.runtime.Now() + left
}

// AnswerRun implements command.BatchCaller.
func (*pending) AnswerRun(calls []*command.Call) (taken int) {
	var bells [32]*bell.Bell
	var previous *pending
	for ; taken < min(len(calls), len(bells)); taken++ {
		p, ours := calls[taken].Caller.(*pending)
		if !ours || p.done != nil {
			break
		}
		if previous != nil {
			previous.next = p
		}
		previous, bells[taken] = p, &p.bell
	}
	if taken == 0 {
		prefetch.WriteFrom(calls[min(8, len(calls)-1)], unsafe.Sizeof(pendingCall{})) // for a later callback
		calls[0].Caller.Answer(calls[0])
		return 1
	}
	bell.RingAll(bells[:taken], answered)
	return taken
}

// Answer takes the call back from the router.
func (p *pending) Answer(*command.Call) {
	if p.done == nil {
		p.bell.Ring(answered)
	} else {
		p.callBack()
	}
}

func (p *pending) callBack() {
	var res Result
	done, i, err := p.done, int(p.Tag), p.client.failure(&p.Call, nil)
	if err == nil {
		res.fill(p.command[0].Op, &p.result[0])
	}
	// What fails without a node's answer may do so on the stack of GoAll, to which done may come straight back.
	nested := p.Status != command.Done && p.client.submitting.Load() > 0
	p.release()
	if nested {
		go done(i, res, err)
	} else {
		done(i, res, err)
	}
}
