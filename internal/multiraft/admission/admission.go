// Package admission decides what a node refuses when it is offered more than it can do.
//
// A node has one Controller. It times how long tasks wait for the node's processors and workers, and while that is
// too long it limits the node's two queues: the calls under way, and the input that is unread. It makes room for what
// a pause has left in them, for as long as that shrinks. It also bounds the memory of the calls that wait in ranges.
// Whoever is refused for the load sends less: see package router.
// Commands are refused in the order of their command.Rank.
//
// It turns away only a copy of a call that has not been proposed, and that copy never will be. So the clock decides
// how much is refused, and never whether an answer is true. Refuse also counts what others turn away.
package admission

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/sched"
)

const (
	samplePeriod = 5 * time.Millisecond
	// mostRefusals for each call that is admitted are all that the wait of input can bring about; see WatchFront.
	// Callers who try three times bring about ten, if they offer four times what the node serves.
	mostRefusals = 12
)

// Stage is a place where calls are admitted. Each has its own count of them, and its own limit.
type Stage int

const (
	// Routing is the calls that the node takes from Redis and gRPC clients, for any leader. They need only its
	// processors. A port asks as soon as it knows a command's name, so that a refusal costs a small part of an answer.
	Routing Stage = iota
	// Serving is the calls to the ranges that it leads. They may need its disk too.
	Serving
	stages
)

// Config is what a Controller needs.
type Config struct {
	Runtime     sched.Runtime
	Cores       int
	MemoryBytes int64
	Main        sched.Pool // whose tasks wait for nothing but a processor
}

// Controller admits a node's calls. Any goroutine may use it.
type Controller struct {
	rt sched.Runtime
	memory
	limits   [stages]limit
	refused  [command.Forbidden + 1]atomic.Uint64 // by status
	sampleAt atomic.Int64
	delay    atomic.Int64

	mu                          sync.Mutex
	processorProbes, diskProbes probes
	front                       func() time.Duration // see WatchFront
	followersLag                func() float64       // see WatchRanges
	lastSync                    func() time.Duration // see WatchSyncs
	sampled                     time.Duration
	// surplusRefusals is by how many the recent refusals for the load have exceeded mostRefusals for each admitted call.
	surplusRefusals float64
	refusedThen     uint64 // at the last sample
}

// New returns a Controller that has refused nothing.
func New(cfg Config) *Controller {
	rt := cfg.Runtime
	c := &Controller{rt: rt, sampled: rt.Now(), followersLag: func() float64 { return 0 }}
	c.maxBytes = max(int64(max(4, cfg.Cores))*bytesPerCore, cfg.MemoryBytes/memoryShare)
	c.processorProbes = probes{{rt: rt, pool: processors{rt}}, {rt: rt, pool: cfg.Main}}
	for i := range c.limits {
		c.limits[i].share, c.limits[i].floorEndsAt = 1, floorEndsAt[i]
		c.limits[i].enforce(unbounded)
	}
	return c
}

// WatchRanges adds to the delay of Serving the waits in the pools whose tasks may wait for the disk. followersLag
// returns what the node's followers have yet to apply, as a multiple of that at which they compete for its processors.
// It must be cheap.
func (c *Controller) WatchRanges(followersLag func() float64, diskPools ...sched.Pool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.followersLag = followersLag
	for _, pool := range diskPools {
		c.diskProbes = append(c.diskProbes, &probe{rt: c.rt, pool: pool})
	}
}

// WatchSyncs leaves room in every stage for the calls that wait for the log's syncs, and so need no processor.
// lastSync returns how long the last one took, and must be cheap.
func (c *Controller) WatchSyncs(lastSync func() time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.lastSync = lastSync
}

// WatchFront adds to every stage's delay the time for which clients' connections wait to be read.
//
// A refusal cannot shorten that wait for a client that sends more as soon as it is answered, as one with a full
// pipeline does. The node would refuse ever more, and serve next to nothing. So input is refused for its wait only up
// to mostRefusals.
func (c *Controller) WatchFront(delay func() time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.front = delay
}

// Expect says that the node is about to lead a range which has so many calls a second. They are usual from the start,
// and would otherwise pass for a surge until the average had caught up with them.
func (c *Controller) Expect(callsPerSec float64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.limits[Serving].queue.usualRate += callsPerSec
}

// Delay is how long a task waits for all the pools, or zero if the node is quiet.
func (c *Controller) Delay() time.Duration {
	if c.rt.Now() > time.Duration(c.sampleAt.Load())+linger {
		return 0
	}
	return time.Duration(c.delay.Load())
}

// Refuse finishes a call that the node turns away, for whatever cause, and counts it.
func (c *Controller) Refuse(call *command.Call, status command.Status, cause command.Cause) {
	c.refused[status].Add(1)
	call.Fail(status, cause)
}

// RefuseAll is Refuse for calls whose Status and Cause have been set.
func (c *Controller) RefuseAll(calls []*command.Call) {
	var counts [len(c.refused)]uint64
	for _, call := range calls {
		counts[call.Status]++
	}
	for status, n := range counts {
		if n > 0 {
			c.refused[status].Add(n)
		}
	}
	command.FinishAll(calls)
}

// Refused counts the calls that were turned away with a status.
func (c *Controller) Refused(status command.Status) uint64 { return c.refused[status].Load() }

// Quota is what a stage has left for one batch of calls. It has no lock of its own.
type Quota struct {
	controller       *Controller
	stage            Stage
	bounds           bounds
	underWay, taken  int64
	credit, favoured int64 // the limit's when the quota was opened, and the reserves that have used some
	refused, expired uint64
	isLate           bool // the stage's tasks, at the last sample
	isOverloaded     bool
}

// Open returns the quota beside so many calls that are under way. It must be closed. A nil Controller admits all.
func (c *Controller) Open(stage Stage, underWay int64) Quota {
	if c == nil {
		return Quota{bounds: unbounded}
	}
	l := &c.limits[stage]
	l.underWay.Store(underWay)
	now := c.rt.Now()
	if int64(now) >= c.sampleAt.Load() && c.mu.TryLock() {
		c.sample(now)
		c.mu.Unlock()
	}
	return Quota{
		controller: c, stage: stage, bounds: l.inForce(), underWay: underWay,
		credit: l.credit.Load(), isOverloaded: l.overloaded(now), isLate: l.isLate.Load(),
	}
}

// Arrival is what admission goes by, of a command that has come.
type Arrival struct {
	Rank command.Rank
	// BacklogMillis is for how long the node had been working through its connection's input when it came to the command.
	BacklogMillis uint16
	// Routed says that some node's Routing has admitted the command already, or that a node has made it.
	Routed bool
}

// Take reports whether a command may begin.
//
// A cart is admitted as a whole, when its caller's command is. The writes that its driver then makes are never refused
// for the load. They take the place of new commands, and so slow the node's intake. An ending is refused only behind
// far longer queues than a new command, and so are a few reserves: see callsPerFavour.
func (q *Quota) Take(a Arrival) bool {
	ahead, usual := q.underWay+q.taken, q.bounds
	if a.Routed {
		usual = usual.widened(routedFactor)
	}
	switch {
	case a.Rank == command.Owed, usual.allow(a.BacklogMillis, ahead):
	case a.Rank == command.Ending && usual.widened(endingFactor).allow(a.BacklogMillis, ahead):
	case a.Rank == command.Reserving && q.mayFavour() && usual.widened(endingFactor).allow(a.BacklogMillis, ahead):
		q.favoured++
	default:
		q.refused++
		return false
	}
	q.taken++
	return true
}

// NoteExpired takes a command whose deadline passed before the node came to it, and reports whether the stage is
// overloaded. A pause leaves one burst of such commands. If they keep coming, the queue is as long as callers wait.
//
// A command that has met no queue here has expired on its way, and says nothing of the node's load.
func (q *Quota) NoteExpired(backlogMillis uint16) (isOverloaded bool) {
	if q.isLate || int64(backlogMillis) > target.Milliseconds() {
		q.expired++
	}
	return q.isOverloaded
}

func (q *Quota) mayFavour() bool { return q.credit+q.taken >= (q.favoured+1)*callsPerFavour }

// Close tells the Controller what was done with the quota.
func (q *Quota) Close() {
	c := q.controller
	if c == nil {
		return
	}
	l := &c.limits[q.stage]
	l.admitted.Add(q.taken)
	if change := min(q.taken-q.favoured*callsPerFavour, mostCredit-q.credit); change != 0 {
		l.credit.Add(change)
	}
	if q.expired > 0 {
		l.expired.Add(int64(q.expired))
	}
	if q.refused == 0 {
		return
	}
	l.refused.Add(int64(q.refused))
	l.refusingUntil.Store(int64(c.rt.Now() + staysInForce))
	if q.stage == Routing { // a port words its refusals itself
		c.refused[command.Overloaded].Add(q.refused)
	}
}

func (c *Controller) sample(now time.Duration) {
	elapsed := max(now-c.sampled, 1)
	c.sampled = now
	c.sampleAt.Store(int64(now + samplePeriod))

	busy := false // a quiet node's workers are left asleep
	for i := range c.limits {
		l := &c.limits[i]
		busy = busy || max(l.underWay.Load(), int64(l.queue.arrears)) >= leastCalls/2 || l.refusing(now)
	}
	seen := reading{refusesEnough: c.weighRefusals(elapsed), followersLag: c.followersLag()}
	if busy && c.front != nil {
		seen.turnWait = c.front()
	}
	if c.lastSync != nil {
		seen.syncTime, seen.callsInRanges = c.lastSync(), c.Charged()
	}
	if busy {
		seen.processorWait = c.processorProbes.wait(now)
	}
	c.limits[Routing].adjust(now, elapsed, seen)
	if busy {
		seen.diskWait = c.diskProbes.wait(now)
	}
	c.limits[Serving].adjust(now, elapsed, seen)
	c.delay.Store(int64(seen.delay()))
}

// weighRefusals reports whether the node has lately refused more than mostRefusals for each call that it has admitted.
func (c *Controller) weighRefusals(elapsed time.Duration) bool {
	refused := c.Refused(command.Overloaded)
	admitted := max(c.limits[Routing].admitted.Load(), c.limits[Serving].admitted.Load())
	c.surplusRefusals *= max(0, 1-float64(elapsed)/float64(linger))
	c.surplusRefusals += float64(refused-c.refusedThen) - float64(mostRefusals*admitted)
	c.refusedThen = refused
	return c.surplusRefusals > 0
}
