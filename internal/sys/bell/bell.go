// Package bell lets one goroutine sleep until another has news for it.
//
// A channel would do the same, but it is an object of its own. Among thousands of sleepers, it is a cache miss for
// the waker and another for the sleeper. A Bell lies inside the struct that the news is about, which both touch anyway.
package bell

import "sync"

// Bell must not be copied after its first use. The zero Bell has not rung.
type Bell struct {
	mu      sync.Mutex
	news    uint8
	ringing sync.Cond
}

// Ring adds some bits to the news, and wakes the sleeper. Any goroutine may call it, and it never waits for long.
func (b *Bell) Ring(news uint8) {
	b.mu.Lock()
	b.news |= news
	b.mu.Unlock()
	b.ringing.Signal()
}

// Wait returns all the bits that have been rung since it last returned, once there is one.
// Only one goroutine at a time may wait.
func (b *Bell) Wait() (news uint8) {
	b.mu.Lock()
	b.ringing.L = &b.mu
	for b.news == 0 {
		b.ringing.Wait()
	}
	news, b.news = b.news, 0
	b.mu.Unlock()
	return news
}
