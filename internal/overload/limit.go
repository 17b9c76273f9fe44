// Package overload decides what to refuse when a node is offered more than it can do.
//
// A node keeps a Limit on the calls that it has under way, which follows the time
// that tasks wait for its workers. Whoever sends it calls keeps a Throttle, so that most
// of the excess is refused before it costs the node anything.
//
// Both act only on a copy of a call that has not been proposed, and never will be.
// So the clock decides how much is refused, and never whether an answer is true.
package overload

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/sched"
)

const (
	// target is the time that a task may wait for a processor and in all the pools together. A write waits in each more than once.
	target = 18 * time.Millisecond
	// hiccup is the longest stop whose crowd is served in full.
	hiccup = 90 * time.Millisecond
	// leastCalls may always be under way, so a few callers who each wait for their answer are never refused.
	leastCalls = 256
	// burstCalls may be under way on a node that has been idle, however long they wait at first.
	burstCalls = 1024

	samplePeriod = 5 * time.Millisecond
	// The limit changes by a factor of e in no less than response.
	response = 200 * time.Millisecond
	// memory is the time over which the usual traffic is averaged.
	memory = time.Second
	// linger is how long the limit stays in force after a refusal, though the queues be short.
	linger = 100 * time.Millisecond
)

// Limit bounds the calls that a node has under way.
//
// It is in force only while tasks wait for longer than the target. It then begins at
// what a hiccup would leave behind, shrinks for as long as they do, and grows while they
// do not. Time spent on the network or in a sync is no queue of this node's, and is not counted.
type Limit struct {
	rt       sched.Runtime
	calls    atomic.Int64 // in force
	sampleAt atomic.Int64
	admitted atomic.Int64  // since the last sample
	refused  atomic.Uint64 // in all
	delay    atomic.Int64

	mu         sync.Mutex
	probes     []probe
	sampled    time.Duration
	refusedAt  time.Duration
	refusals   uint64  // at the last sample
	share      float64 // of the ceiling
	open, rate float64 // usually: calls under way, and calls a second
}

// NewLimit returns a Limit that follows the wait for a processor, and in any pools.
func NewLimit(rt sched.Runtime, pools ...sched.Pool) *Limit {
	pools = append(pools, processors{rt})
	l := &Limit{rt: rt, probes: make([]probe, len(pools)), sampled: rt.Now(), refusedAt: rt.Now() - linger, share: 1}
	for i, pool := range pools {
		l.probes[i].rt, l.probes[i].pool = rt, pool
	}
	l.calls.Store(math.MaxInt32)
	return l
}

// Delay is how long a task waits for the pools, or zero if the node is quiet.
func (l *Limit) Delay() time.Duration {
	if l.rt.Now() > time.Duration(l.sampleAt.Load())+linger {
		return 0
	}
	return time.Duration(l.delay.Load())
}

// Refused counts the calls that found no room.
func (l *Limit) Refused() uint64 { return l.refused.Load() }

// Room is what a Limit has left for one batch of calls. It has no lock of its own.
type Room struct {
	limit                *Limit
	left, reserve, taken int64
	refused              uint64
}

// Open returns the room beside so many calls that are under way. It must be closed. A nil Limit has room for all.
func (l *Limit) Open(open int64) Room {
	if l == nil {
		return Room{left: math.MaxInt32}
	}
	if now := l.rt.Now(); int64(now) >= l.sampleAt.Load() && l.mu.TryLock() {
		l.sample(now, float64(open))
		l.mu.Unlock()
	}
	calls := l.calls.Load()
	return Room{limit: l, left: calls - open, reserve: calls / 2}
}

// Take reports whether one more call may begin. An urgent one may go beyond the limit by half.
func (r *Room) Take(urgent bool) bool {
	if r.left <= 0 && (!urgent || r.left+r.reserve <= 0) {
		r.refused++
		return false
	}
	r.left--
	r.taken++
	return true
}

// Close tells the Limit what was done with the room.
func (r *Room) Close() {
	if r.limit == nil {
		return
	}
	if r.limit.admitted.Add(r.taken); r.refused > 0 {
		r.limit.refused.Add(r.refused)
	}
}

func (l *Limit) sample(now time.Duration, open float64) {
	elapsed := max(now-l.sampled, 1)
	l.sampled = now
	l.sampleAt.Store(int64(now + samplePeriod))
	if refusals := l.Refused(); refusals != l.refusals {
		l.refusals, l.refusedAt = refusals, now
	}
	refusing := now < l.refusedAt+linger

	var delay time.Duration
	if open >= leastCalls/2 || refusing { // a quiet node's workers are left asleep
		for i := range l.probes {
			delay += l.probes[i].wait(now)
		}
	}
	l.delay.Store(int64(delay))

	weight := min(1, float64(elapsed)/float64(memory))
	l.rate += weight * (float64(l.admitted.Swap(0))/elapsed.Seconds() - l.rate)
	l.open += weight * (open - l.open)
	ceiling := max(burstCalls, l.open+l.rate*hiccup.Seconds())

	// If the process stood still, that time tells nothing of its queues.
	if delay > target {
		elapsed = min(elapsed, 4*samplePeriod)
	}
	ease := float64(target-delay) / float64(max(target, delay))
	l.share = min(1, max(leastCalls/ceiling, l.share*math.Exp(ease*float64(elapsed)/float64(response))))
	if delay > target || refusing {
		l.calls.Store(int64(l.share * ceiling))
	} else {
		l.calls.Store(math.MaxInt32)
	}
}

// processors shows the queue for the processors, which an idle pool's worker would jump when it is woken.
type processors struct{ rt sched.Runtime }

func (p processors) Submit(t sched.Task) { p.rt.AfterPoll(t.Run) }

// probe is a task that does nothing but wait its turn.
type probe struct {
	rt   sched.Runtime
	pool sched.Pool

	queued bool
	sent   time.Duration
	last   time.Duration // the wait of the one before
	ran    atomic.Int64  // when, or zero if it has yet to
}

// Run implements sched.Task.
func (p *probe) Run() { p.ran.Store(max(1, int64(p.rt.Now()))) }

// wait returns the pool's delay as far as it is known, and keeps one probe in its queue.
func (p *probe) wait(now time.Duration) time.Duration {
	ran := time.Duration(p.ran.Swap(0))
	if p.queued && ran == 0 {
		return max(p.last, now-p.sent)
	}
	if p.last = 0; p.queued && now < ran+linger {
		p.last = ran - p.sent
	}
	p.queued, p.sent = true, now
	p.pool.Submit(p)
	return p.last
}
