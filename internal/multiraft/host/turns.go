package host

import "sync"

// turns runs long jobs one at a time, oldest first. A job must not block, and calls done when it has ended.
type turns struct {
	mu      sync.Mutex
	waiting []func(done func()) // beginning with the one that is under way
}

func (t *turns) add(job func(done func())) {
	t.mu.Lock()
	t.waiting = append(t.waiting, job)
	isFirst := len(t.waiting) == 1
	t.mu.Unlock()
	if isFirst {
		job(t.next)
	}
}

func (t *turns) next() {
	t.mu.Lock()
	t.waiting[0], t.waiting = nil, t.waiting[1:]
	rest := t.waiting
	t.mu.Unlock()
	if len(rest) > 0 {
		rest[0](t.next)
	}
}
