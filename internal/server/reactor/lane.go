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
}

// add queues a connection that is in no lane.
func (l *lane) add(c *Conn) {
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
	long := l.waiting > l.few && !l.longQueued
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

func (l *shortBatch) Run() {
	l.mu.Lock()
	needless := l.longQueued
	l.shortQueued = false
	l.mu.Unlock()
	if !needless {
		(*lane)(l).run(l.few)
	}
}

func (l *longBatch) Run() {
	l.mu.Lock()
	l.longQueued = false
	l.mu.Unlock()
	(*lane)(l).run(l.most - l.few)
}

// run gives up to so many connections their turns, and then submits the calls that they have read.
func (l *lane) run(turns int) {
	b := spareBatches.Get().(*batch)
	defer spareBatches.Put(b)
	now := time.Now()
	for ends := now.Add(maxBatchTime); turns > 0 && b.calls < maxBatchCalls && now.Before(ends); turns-- {
		c := l.take()
		if c == nil {
			break
		}
		b.turn(c, now)
		now = now.Add(time.Since(now)) // which reads one clock, where time.Now reads two
	}
	l.mu.Lock()
	l.scheduleAndUnlock()
	b.end()
}
