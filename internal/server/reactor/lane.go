package reactor

import (
	"sync"
	"time"

	"github.com/larchkv/larch/internal/base/sched"
)

const (
	// A batch takes no further turn once it has gathered maxBatchCalls, or has lasted for maxBatchTime.
	maxBatchCalls = 768
	maxBatchTime  = time.Millisecond
	// fewCalls take no longer to submit than a short task should.
	fewCalls = 64
	// maxUnsharedCalls are few enough for one worker to go on and propose their writes, which then share a frame with
	// the term checks of their reads. With more, another worker does that while the reads are looked up.
	maxUnsharedCalls = 256
)

// lane is connections that wait for their turns, in order. One task gives many of them theirs, as a batch.
//
// A lane has at most two tasks queued in its pool, which bounds the turns that are ahead of other work. While few
// connections wait it has a short task, which whoever is awake can run. Otherwise it has a long one.
type lane struct {
	pool      func() sched.Pool
	few, most int // the turns in a short task, and in that and a long one together

	mu                      sync.Mutex
	first, last             *Conn // linked by their next
	waiting                 int
	shortQueued, longQueued bool
	begun                   *batch // by a short task, for the long one that is queued to finish
}

// epoch is the time from which lanes count, since only the monotonic clock is then read.
var epoch = time.Now()

// delay returns for how long the first connection has waited.
func (l *lane) delay() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.first == nil {
		return 0
	}
	return time.Since(epoch) - l.first.queuedAt
}

// add queues a connection that is in no lane.
func (l *lane) add(c *Conn) {
	c.queuedAt = time.Since(epoch)
	l.mu.Lock()
	if l.last == nil {
		l.first = c
	} else {
		l.last.next = c
	}
	l.last = c
	l.waiting++
	l.scheduleAndUnlock()
}

// scheduleAndUnlock makes sure that a task is queued for the connections that wait.
func (l *lane) scheduleAndUnlock() {
	long := (l.waiting > l.few || l.begun != nil) && !l.longQueued
	short := l.waiting > 0 && !long && !l.longQueued && !l.shortQueued
	l.longQueued, l.shortQueued = l.longQueued || long, l.shortQueued || short
	l.mu.Unlock()
	if long {
		sched.SubmitLong(l.pool(), (*longBatch)(l))
	} else if short {
		l.pool().Submit((*shortBatch)(l))
	}
}

// take returns the connection that has waited longest, or nil.
func (l *lane) take() *Conn {
	l.mu.Lock()
	defer l.mu.Unlock()
	c := l.first
	if c != nil {
		l.waiting--
		if l.first, c.next = c.next, nil; l.first == nil {
			l.last = nil
		}
	}
	return c
}

// shortBatch and longBatch are a lane's tasks.
type (
	shortBatch lane
	longBatch  lane
)

// Run may be on a network reader, which must soon return to its socket. If the few connections turn out to
// have many calls, it leaves those to a long task.
func (s *shortBatch) Run() {
	l := (*lane)(s)
	l.mu.Lock()
	needless := l.longQueued
	l.shortQueued = false
	l.mu.Unlock()
	if needless {
		return
	}
	b := spareBatches.Get().(*batch)
	l.giveTurns(b, l.few, fewCalls)
	l.mu.Lock()
	leaves := b.calls > fewCalls && l.begun == nil
	if leaves {
		l.begun = b
	}
	if l.scheduleAndUnlock(); !leaves {
		b.Run()
	}
}

func (long *longBatch) Run() {
	l := (*lane)(long)
	l.mu.Lock()
	b := l.begun
	l.begun, l.longQueued = nil, false
	if needsHelp := l.waiting > l.most-l.few; needsHelp {
		l.scheduleAndUnlock()
	} else {
		l.mu.Unlock()
	}
	if b == nil {
		b = spareBatches.Get().(*batch)
	}
	l.giveTurns(b, l.most-l.few, maxBatchCalls)
	l.mu.Lock()
	l.scheduleAndUnlock()
	if b.calls > 0 && b.calls <= maxUnsharedCalls {
		sched.Join(l.pool(), b)
	} else {
		b.Run()
	}
}

// giveTurns gives up to so many connections their turns, until the batch has more than so many calls.
func (l *lane) giveTurns(b *batch, turns, calls int) {
	now := time.Now()
	for ends := now.Add(maxBatchTime); turns > 0 && b.calls <= calls && now.Before(ends); turns-- {
		c := l.take()
		if c == nil {
			return
		}
		b.turn(c, now)
		now = now.Add(time.Since(now)) // which reads one clock, where time.Now reads two
	}
}
