package budget

import (
	"container/list"
	"sync"
	"sync/atomic"
)

// Pool is memory that is granted in the order asked for, so that a large claim is not
// passed over for ever. One that is larger than the whole pool gets it to itself.
//
// Its queue has no bound of its own: each connection or peer has only a few claims in it.
type Pool struct {
	limit int
	turns atomic.Uint64

	mu      sync.Mutex
	used    int
	waiting list.List // of *Claim
}

// Claim is a part of a Pool, or a place in its queue.
type Claim struct {
	pool    *Pool
	granted func()

	// Under pool.mu.
	bytes int
	place *list.Element // nil unless it is waiting
}

// NewPool returns a Pool of that size.
func NewPool(bytes int) *Pool { return &Pool{limit: bytes} }

// Limit returns the pool's size.
func (p *Pool) Limit() int { return p.limit }

// Used returns the bytes that have been granted.
func (p *Pool) Used() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.used
}

// Waiting counts the claims that have yet to be granted.
func (p *Pool) Waiting() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.waiting.Len()
}

// Turns counts the claims that have been granted after a wait. While it grows, the queue is moving.
func (p *Pool) Turns() uint64 { return p.turns.Load() }

// Ask returns a claim, which may have been granted at once. If not, granted is called
// when it is. That happens under the locks of whoever released memory, so it may only signal.
func (p *Pool) Ask(bytes int, granted func()) *Claim {
	c := &Claim{pool: p, granted: granted, bytes: bytes}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.waiting.Len() == 0 && p.fits(bytes) {
		p.used += bytes
	} else {
		c.place = p.waiting.PushBack(c)
	}
	return c
}

// Await returns a claim once it has been granted, or nil if cancelled is closed first.
func (p *Pool) Await(bytes int, cancelled <-chan struct{}) *Claim {
	granted := make(chan struct{})
	c := p.Ask(bytes, func() { close(granted) })
	if c.Granted() {
		return c
	}
	select {
	case <-granted:
		return c
	case <-cancelled:
		c.Release()
		return nil
	}
}

func (p *Pool) fits(bytes int) bool { return p.used == 0 || p.used+bytes <= p.limit }

// Granted reports whether c is waiting no longer.
func (c *Claim) Granted() bool {
	c.pool.mu.Lock()
	defer c.pool.mu.Unlock()
	return c.place == nil
}

// Release gives up c, granted or not. It may be repeated, and c may be nil.
func (c *Claim) Release() { c.Keep(0) }

// Keep gives back all of a granted claim but that many bytes.
func (c *Claim) Keep(bytes int) {
	if c == nil {
		return
	}
	p := c.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	if c.place != nil {
		p.waiting.Remove(c.place)
		c.place, c.bytes = nil, 0
	} else if bytes < c.bytes {
		p.used, c.bytes = p.used-c.bytes+bytes, bytes
	}
	for p.waiting.Len() > 0 {
		next := p.waiting.Front().Value.(*Claim)
		if !p.fits(next.bytes) {
			return
		}
		p.waiting.Remove(next.place)
		p.used, next.place = p.used+next.bytes, nil
		p.turns.Add(1)
		next.granted()
	}
}
