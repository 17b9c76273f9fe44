package reactor

import (
	"sync"

	"github.com/larchkv/larch/internal/base/sched"
)

// lane lets only so many tasks into a pool at once. The rest wait in order, and so in nobody else's way.
// A connection is one task at most, which bounds them.
type lane struct {
	pool sched.Pool

	mu      sync.Mutex
	free    int
	waiting []sched.Task
}

// Submit implements sched.Pool.
func (l *lane) Submit(t sched.Task) {
	l.mu.Lock()
	admitted := l.free > 0
	if admitted {
		l.free--
	} else {
		l.waiting = append(l.waiting, t)
	}
	l.mu.Unlock()
	if admitted {
		l.start(t)
	}
}

func (l *lane) start(t sched.Task) {
	l.pool.Submit(sched.Func(func() {
		t.Run()
		if next := l.next(); next != nil {
			l.start(next)
		}
	}))
}

// next returns the task to which a finished one's place goes, or nil.
func (l *lane) next() (t sched.Task) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.waiting) == 0 {
		l.free++
		return nil
	}
	t, l.waiting[0], l.waiting = l.waiting[0], nil, l.waiting[1:]
	return t
}
