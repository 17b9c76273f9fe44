package budget

import (
	"container/list"
	"sync"
	"sync/atomic"
)

// Pool is memory that is granted in the order asked for, so that a large claim is not
// passed over for ever. One that is larger than the whole pool gets it to itself.
//
// A client that has stalled is found only once it has had its turn, and those that stall tend to do so together. So the
// claims that wait when one is found become doubted. They keep their order, but hold only half the pool between them.
//
// Its queue has no bound of its own: each connection or peer has only a few claims in it.
type Pool struct {
	limit int
	turns atomic.Uint64

	mu           sync.Mutex
	used         int
	waiting      list.List // of *Claim
	doubted      list.List // likewise, and all older
	doubtedBytes int       // of used
}

// Claim is a part of a Pool, or a place in its queue.
type Claim struct {
	pool    *Pool
	granted func()

	// Under pool.mu.
	bytes   int
	place   *list.Element // nil unless it is waiting
	doubted bool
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
	return p.waiting.Len() + p.doubted.Len()
}

// Turns counts the claims that have been granted after a wait. While it grows, the queue is moving.
func (p *Pool) Turns() uint64 { return p.turns.Load() }

// Ask returns a claim, which may have been granted at once. If not, granted is called
// when it is. That happens under the locks of whoever released memory, so it may only signal.
func (p *Pool) Ask(bytes int, granted func()) *Claim {
	c := &Claim{pool: p, granted: granted, bytes: bytes}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.next() == nil && p.fits(bytes) {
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
		c.queue().Remove(c.place)
		c.place, c.bytes = nil, 0
	} else if bytes < c.bytes {
		c.count(bytes - c.bytes)
		c.bytes = bytes
	}
	p.grant()
}

// Doubt says that the holder of a claim has been found to stall.
func (p *Pool) Doubt() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for p.waiting.Len() > 0 {
		c := p.waiting.Remove(p.waiting.Front()).(*Claim)
		c.doubted, c.place = true, p.doubted.PushBack(c)
	}
}

// next returns the claim whose turn it is, or nil.
func (p *Pool) next() *Claim {
	if first := p.doubted.Front(); first != nil {
		if c := first.Value.(*Claim); p.doubtedBytes == 0 || p.doubtedBytes+c.bytes <= p.limit/2 {
			return c
		}
	}
	if first := p.waiting.Front(); first != nil {
		return first.Value.(*Claim)
	}
	return nil
}

func (p *Pool) grant() {
	for c := p.next(); c != nil && p.fits(c.bytes); c = p.next() {
		c.queue().Remove(c.place)
		c.place = nil
		c.count(c.bytes)
		p.turns.Add(1)
		c.granted()
	}
}

func (c *Claim) queue() *list.List {
	if c.doubted {
		return &c.pool.doubted
	}
	return &c.pool.waiting
}

// count notes that c holds so many more bytes.
func (c *Claim) count(bytes int) {
	if c.pool.used += bytes; c.doubted {
		c.pool.doubtedBytes += bytes
	}
}
