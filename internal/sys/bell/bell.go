// Package bell lets a goroutine sleep until another has news for it, and wakes many such sleepers cheaply.
//
// After a few milliseconds among thousands of others, nothing of a sleeper is in the cache of the core that wakes it.
// With a channel, its waking is a chain of some twenty misses: the channel, its queue, the goroutine's descriptor,
// and one line of its stack after another. A Bell lies inside the struct that the news is about. RingAll asks for what
// it needs of all the sleepers together. And each sleeper, as it wakes, asks for the stack of the one that is next.
package bell

import (
	"sync"

	"github.com/larchkv/larch/internal/sys/prefetch"
)

// callersBytes is how much of its callers' frames a sleeper is expected to return through.
const callersBytes = 1280

// Bell must not be copied after its first use. The zero Bell has not rung.
type Bell struct {
	mu      sync.Mutex
	news    uint8
	ringing sync.Cond
	sleeper prefetch.Goroutine
	next    prefetch.Goroutine // was woken right after the sleeper, and so is likely to follow it on its core
}

// Ring adds some bits to the news, and wakes the sleeper. Any goroutine may call it, and it never waits for long.
func (b *Bell) Ring(news uint8) { RingAll([]*Bell{b}, news) }

// RingAll is Ring for several bells, in order.
func RingAll(bells []*Bell, news uint8) {
	const together = 32
	for i := 0; i < len(bells); i += together {
		ringTogether(bells[i:min(i+together, len(bells))], news)
	}
}

func ringTogether(bells []*Bell, news uint8) {
	for _, b := range bells {
		prefetch.Write(b)
	}
	// Go runs first the goroutine that was woken last, and then the others in order.
	next := bells[0].whereabouts()
	for i := len(bells) - 1; i >= 0; i-- {
		b := bells[i]
		b.mu.Lock()
		b.news |= news
		b.next, next = next, b.sleeper
		b.mu.Unlock()
		prefetch.Pointees(&b.ringing)
		next.Descriptor()
	}
	for _, b := range bells {
		b.ringing.Signal() // a sleeper that has taken the news already, and sleeps anew, goes back to sleep
	}
}

func (b *Bell) whereabouts() prefetch.Goroutine {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.sleeper
}

// Wait returns all the bits that have been rung since it last returned, once there is one. Only one goroutine at
// a time may wait. It says about how much deeper its stack will go soon afterwards.
func (b *Bell) Wait(stackBytes uintptr) (news uint8) {
	b.mu.Lock()
	b.ringing.L, b.sleeper = &b.mu, prefetch.Self(callersBytes, stackBytes)
	for b.news == 0 {
		b.ringing.Wait()
	}
	b.sleeper.Stack()
	b.next.Descriptor()
	b.next.Stack()
	news, b.news = b.news, 0
	b.mu.Unlock()
	return news
}
