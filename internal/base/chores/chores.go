// Package chores shares out what a node's callers leave of it, among the work that can wait.
//
// A chore works in pieces of about a millisecond. It awaits its turn before each piece, and is charged for it. The
// Budget spaces the turns so that all chores together take a share of the node:
//
//   - While the node has no callers, the share is all of it.
//   - Otherwise the share follows the processors' load, which it keeps at busyLoad if it can.
//   - The share never falls below a floor, so every chore ends.
//
// The kinds of chore that are under way divide the share by their weights. A turn only decides when a piece is done,
// and never what it does, so no answer depends on this package.
package chores

import (
	"sync"
	"time"

	"github.com/larchkv/larch/internal/base/sched"
)

// A Kind of chore has its own queue, so that no chore waits behind the many pieces of another.
type Kind uint8

// The kinds.
const (
	CatchUp Kind = iota // a voter is behind, and is sent entries or a snapshot
	Repair              // a range lacks a working voter, and a new member is sent a snapshot
	Move                // a sound range sends a new member a snapshot
	Import              // the loads of an import
	Scan                // the long pages of a scan or an export
	Backup
	Verify  // checksums that an operator awaits, or that settle a dispute between replicas
	Routine // the periodic checksums
	kinds
)

// claims has each kind's weight, and the least share of the node that chores have while that kind is under way.
// A scan's floor is higher than a backup's, since it has the use of only one node at a time, and an export must end
// while the history still reaches back to its beginning. journal/chores.md has the measurements behind the floors.
var claims = [kinds]struct{ weight, floor float64 }{
	CatchUp: {32, 1. / 8},
	Repair:  {32, 1. / 8},
	Move:    {4, 1. / 16},
	Import:  {4, 1. / 16},
	Scan:    {4, 1. / 8},
	Backup:  {4, 1. / 16},
	Verify:  {4, 1. / 16},
	Routine: {1, 1. / 64},
}

const (
	// busyLoad is the share of its processors up to which a node with callers takes on more than the floor.
	busyLoad = 0.6
	// The floors of bytes are byteFloorTimes those of time. Callers that fill the processors leave most of the network
	// and the disk, and a chore that only copies files takes little else.
	byteFloorTimes = 4
	// The kinds that restore a range's copies may move urgentByteTimes as many bytes, since a node must be whole within
	// a minute. Their link and their disk are guarded by a snapshot's window, and by package diskturns.
	urgentByteTimes = 4
	// A node has callers for callersLinger after it has served callersPerSec commands a second.
	callersPerSec, callersLinger = 100, time.Second
	// samplePeriod is how often the share is adjusted. A sample that is older than staleSample says nothing of now.
	samplePeriod, staleSample = 50 * time.Millisecond, time.Second

	// A kind counts as under way for activeLinger after its last turn.
	activeLinger = 250 * time.Millisecond
	// lateTimer is the lateness of a turn that the next turns may make up for.
	lateTimer = 2 * time.Millisecond
	// longestPiece bounds the time that is charged for a piece. One that took longer was waiting, and not computing.
	longestPiece = 20 * time.Millisecond

	// A voter must be current within a minute, however far behind it is. So once voters have been catching up for
	// catchUpPatience, with no pause as long as longPause, their turns come at once.
	catchUpPatience, longPause = 15 * time.Second, 5 * time.Second
)

// Config is what a Budget needs.
type Config struct {
	Runtime sched.Runtime
	Cores   int
	// BytesPerSec is what chores may send, or receive, if they have the whole node.
	BytesPerSec int64
	// CPUTime returns the processor time that the process has used. It must not block.
	CPUTime func() time.Duration
	// Commands counts the commands that the node has served, other than chores. It must not block.
	Commands func() uint64
}

// Cost is what a piece takes. It is charged for whichever of the two is the larger share of the node.
type Cost struct {
	Time  time.Duration // of one processor
	Bytes int
}

// Budget gives a node's chores their turns. Any goroutine may use it.
type Budget struct {
	cfg  Config
	pool sched.Pool // see Run

	mu       sync.Mutex
	accounts [kinds]account
	spare    float64 // the share of the node that callers leave
	last     sample
	// callersUntil is the time until which the node counts as having callers.
	callersUntil time.Duration
}

type sample struct {
	at, cpuTime time.Duration
	commands    uint64
}

// account is the turns of one kind.
type account struct {
	paidAt  time.Duration // when the pieces so far will have been paid for, and the next may begin
	waiting []turn        // bounded by the chores, each of which awaits one at a time
	// The kind has been under way from began, with no pause of longPause, and will count as such until activeUntil.
	began, activeUntil time.Duration

	running int    // jobs of Run
	queued  []Step // and those that wait for one to end
}

type turn struct {
	cost  Cost
	begin func()
}

// New returns a Budget with no chore under way.
func New(cfg Config) *Budget {
	cfg.Cores = max(1, cfg.Cores)
	b := &Budget{cfg: cfg}
	b.pool, b.last = cfg.Runtime.Pool("chores", b.jobsAtOnce(false)), b.sample(cfg.Runtime.Now())
	return b
}

// Await calls begin at a kind's next turn, which may be now. begin must not block. The cost is what is known of the
// piece beforehand, and any more is for Charge.
func (b *Budget) Await(k Kind, cost Cost, begin func()) {
	b.mu.Lock()
	a := &b.accounts[k]
	a.waiting = append(a.waiting, turn{cost, begin})
	isFirst := len(a.waiting) == 1
	if !isFirst { // whoever queued the first has seen to the timer
		b.mu.Unlock()
		return
	}
	b.giveTurns(k)
}

// giveTurns begins the pieces that are due, and sets a timer if more are waiting. It needs the lock, and releases it.
func (b *Budget) giveTurns(k Kind) {
	rt, a := b.cfg.Runtime, &b.accounts[k]
	now := rt.Now()
	var due []func()
	for a.noteActive(k, now); len(a.waiting) > 0 && a.paidAt <= now; a.noteActive(k, now) {
		b.charge(k, a.waiting[0].cost, now, now)
		due = append(due, a.waiting[0].begin)
		a.waiting[0], a.waiting = turn{}, a.waiting[1:]
	}
	isWaiting, wait := len(a.waiting) > 0, min(a.paidAt-now, activeLinger)
	b.mu.Unlock()
	if isWaiting {
		rt.After(wait, func() {
			b.mu.Lock()
			b.giveTurns(k)
		})
	}
	for _, begin := range due {
		begin()
	}
}

// TakeTurn is Await for a piece that can begin now. It reports false, and does nothing, if the piece must wait.
func (b *Budget) TakeTurn(k Kind, cost Cost) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	now, a := b.cfg.Runtime.Now(), &b.accounts[k]
	a.noteActive(k, now)
	isDue := len(a.waiting) == 0 && a.paidAt <= now
	if isDue {
		b.charge(k, cost, now, now)
	}
	return isDue
}

// goesOn reports whether the kind has been under way, with no pause of longPause since.
func (a *account) goesOn(now time.Duration) bool {
	return a.activeUntil != 0 && now <= a.activeUntil+longPause
}

// noteActive notes that a turn is wanted, and forgives what is owed by voters that have been behind for too long.
func (a *account) noteActive(k Kind, now time.Duration) {
	if !a.goesOn(now) {
		a.began = now
	}
	a.activeUntil = now + activeLinger
	if k == CatchUp && now >= a.began+catchUpPatience {
		a.paidAt = now - lateTimer
	}
}

// Charge adds the cost of a piece that has just ended.
func (b *Budget) Charge(k Kind, cost Cost) {
	b.mu.Lock()
	defer b.mu.Unlock()
	now := b.cfg.Runtime.Now()
	b.charge(k, cost, now-min(cost.Time, longestPiece), now)
}

// charge needs the lock.
func (b *Budget) charge(k Kind, cost Cost, began, now time.Duration) {
	b.adjustSpare(now)
	a := &b.accounts[k]
	a.paidAt = max(a.paidAt, began-lateTimer) + b.price(k, cost, now)
}

// price returns how long a piece puts off the next of its kind. It needs the lock.
func (b *Budget) price(k Kind, cost Cost, now time.Duration) time.Duration {
	seconds := float64(cost.Bytes) / float64(b.cfg.BytesPerSec) / b.share(k, now, byteFloorTimes)
	if k == CatchUp || k == Repair {
		seconds /= urgentByteTimes
	}
	// With the whole node the processors are their own limit, and a Time that is only an estimate must not lower it.
	if share := b.share(k, now, 1); share < 1 {
		seconds = max(seconds, min(cost.Time, longestPiece).Seconds()/float64(b.cfg.Cores)/share)
	}
	return time.Duration(seconds * float64(time.Second))
}

// share returns the part of the node that a kind may take now, with floors so many times as high. It needs the lock.
func (b *Budget) share(k Kind, now time.Duration, floorTimes float64) float64 {
	all, weights := b.spare, 0.0
	if now >= b.callersUntil {
		all = 1
	}
	for other, claim := range claims {
		if Kind(other) == k || now < b.accounts[other].activeUntil {
			all, weights = max(all, floorTimes*claim.floor), weights+claim.weight
		}
	}
	return all * claims[k].weight / weights
}

// adjustSpare moves the spare share half of the way to where the load would be busyLoad. It goes by the whole
// process's load, so it also counts what chores cause later, such as compactions. It needs the lock.
func (b *Budget) adjustSpare(now time.Duration) {
	elapsed := now - b.last.at
	if elapsed < samplePeriod {
		return
	}
	before := b.last
	b.last = b.sample(now)
	if float64(int64(b.last.commands-before.commands)) >= callersPerSec*elapsed.Seconds() {
		b.callersUntil = now + callersLinger
	}
	if elapsed > staleSample {
		b.spare = 0
	}
	load := float64(b.last.cpuTime-before.cpuTime) / float64(elapsed) / float64(b.cfg.Cores)
	b.spare = min(max(b.spare+(busyLoad-load)/2, 0), busyLoad)
}

func (b *Budget) sample(now time.Duration) sample {
	return sample{now, b.cfg.CPUTime(), b.cfg.Commands()}
}

// HasCallers reports whether the node had callers when a chore last took a turn.
func (b *Budget) HasCallers() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.cfg.Runtime.Now() < b.callersUntil
}

// HasWholeNode reports whether a kind has lately been under way, on a node that has no callers.
func (b *Budget) HasWholeNode(k Kind) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	now := b.cfg.Runtime.Now()
	return now >= b.callersUntil && b.accounts[k].goesOn(now)
}

// Backlog returns about how long a piece of that cost would wait for its turn, if those that wait are like it.
func (b *Budget) Backlog(k Kind, cost Cost) time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	now, a := b.cfg.Runtime.Now(), &b.accounts[k]
	return max(a.paidAt-now, 0) + b.price(k, cost, now)*time.Duration(len(a.waiting))
}

// Time does a piece whose turn has come, after making way for any goroutine that waits, and charges for it.
// The piece returns the bytes that it has sent or received.
func (b *Budget) Time(k Kind, piece func() (bytes int)) {
	rt := b.cfg.Runtime
	rt.Yield()
	began := rt.Now()
	bytes := piece()
	b.Charge(k, Cost{rt.Now() - began, bytes})
}

// jobsAtOnce bounds the jobs of a kind that Run has begun. Each has its buffers, and can keep one processor busy.
// Their turns may all come together, so callers are left half of the processors.
func (b *Budget) jobsAtOnce(hasCallers bool) int {
	if hasCallers {
		return max(2, b.cfg.Cores/2)
	}
	return max(2, b.cfg.Cores)
}

// Run calls a job's step on a worker, once in each turn, until it reports that it was the last. A step may wait for
// the disk, and returns the bytes that it has sent. Jobs begin in the order given, and callers bound how many they give.
func (b *Budget) Run(k Kind, step Step) {
	b.mu.Lock()
	a := &b.accounts[k]
	a.queued = append(a.queued, step)
	b.beginJob(k)
}

// A Step does the next piece of a job.
type Step func() (bytes int, last bool)

// Do is Run for a job of one piece.
func (b *Budget) Do(k Kind, piece func() (bytes int)) {
	b.Run(k, func() (bytes int, last bool) { return piece(), true })
}

// beginJob begins the first of a kind's queued jobs, if there is a place for it. It needs the lock, and releases it.
func (b *Budget) beginJob(k Kind) {
	a, now := &b.accounts[k], b.cfg.Runtime.Now()
	b.adjustSpare(now)
	if len(a.queued) == 0 || a.running >= b.jobsAtOnce(now < b.callersUntil) {
		b.mu.Unlock()
		return
	}
	step := a.queued[0]
	a.queued[0], a.queued, a.running = nil, a.queued[1:], a.running+1
	b.mu.Unlock()
	b.continueJob(k, step)
}

func (b *Budget) continueJob(k Kind, step Step) {
	task := sched.Func(func() {
		last := false
		b.Time(k, func() (bytes int) {
			bytes, last = step()
			return bytes
		})
		if !last {
			b.continueJob(k, step)
			return
		}
		b.mu.Lock()
		b.accounts[k].running--
		b.beginJob(k)
	})
	b.Await(k, Cost{}, func() { b.pool.Submit(task) })
}
