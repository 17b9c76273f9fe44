// Package bell lets a goroutine sleep until another has news for it, and wakes many such sleepers cheaply.
//
// After a few milliseconds among thousands of others, nothing of a sleeper is in the cache of the core that wakes it.
// With a channel, its waking is some twenty misses in a row: the channel, its queue, the goroutine's descriptor, and
// one line of its stack after another. And a core that readies more than 256 goroutines spills them into Go's global
// queue, whose lock then limits the whole process to about two million wakings a second.
//
// So a Bell lies inside the struct that the news is about, and RingAll wakes its sleepers in chains. It readies only
// the first of each chain. Each sleeper, as it wakes, readies the next and prefetches those after that.
package bell

import (
	"sync"

	"github.com/larchkv/larch/internal/sys/prefetch"
)

const (
	// callersBytes is how much of its callers' frames a sleeper is expected to return through.
	callersBytes = 1280
	// chainLength bounds the wakings that a sleeper may have to wait for.
	chainLength = 16
)

// Bell must not be copied after its first use. The zero Bell has not rung.
//
// Whoever gives the first news to a bell that is asleep must see to a signal for it. Only such a bell joins a chain.
// Its sleeper is then sure to leave Wait, and passes the signal on before it does, so no chain ever breaks.
type Bell struct {
	mu      sync.Mutex
	news    uint8
	asleep  bool // a goroutine is in Wait
	ringing sync.Cond
	sleeper prefetch.Goroutine
	rest    chain // those that are woken after the sleeper
}

// chain is the first few of some sleepers that wake each other.
type chain struct {
	bells    [3]*Bell
	sleepers [2]prefetch.Goroutine
}

// wake signals the first sleeper. It takes each of the next ones a step further into the cache.
func (c *chain) wake() {
	if c.bells[0] == nil {
		return
	}
	if c.bells[2] != nil {
		prefetch.Write(c.bells[2])
	}
	c.sleepers[0].Descriptor()
	c.sleepers[1].Descriptor()
	if c.bells[1] != nil {
		prefetch.Pointees(&c.bells[1].ringing)
	}
	c.bells[0].ringing.Signal() // a sleeper that has taken the news already, and sleeps anew, goes back to sleep
}

// Ring adds some bits to the news, and wakes the sleeper. Any goroutine may call it, and it never waits for long.
func (b *Bell) Ring(news uint8) { RingAll([]*Bell{b}, news) }

// RingAll is Ring for several bells.
func RingAll(bells []*Bell, news uint8) {
	for i := 0; i < len(bells); i += chainLength {
		ringChain(bells[i:min(i+chainLength, len(bells))], news)
	}
}

func ringChain(bells []*Bell, news uint8) {
	for _, b := range bells {
		prefetch.Write(b)
	}
	var c chain
	for i := len(bells) - 1; i >= 0; i-- {
		b := bells[i]
		b.mu.Lock()
		if b.asleep && b.news == 0 {
			b.rest = c
			c = chain{[3]*Bell{b, c.bells[0], c.bells[1]}, [2]prefetch.Goroutine{b.sleeper, c.sleepers[0]}}
		}
		b.news |= news
		b.mu.Unlock()
	}
	c.wake()
}

// Wait returns all the bits that have been rung since it last returned, once there is one. Only one goroutine at
// a time may wait. It says about how much deeper its stack will go soon afterwards.
func (b *Bell) Wait(stackBytes uintptr) (news uint8) {
	b.mu.Lock()
	b.ringing.L, b.asleep, b.sleeper = &b.mu, true, prefetch.Self(callersBytes, stackBytes)
	for b.news == 0 {
		b.ringing.Wait()
	}
	b.sleeper.Stack()
	b.rest.wake()
	b.rest.sleepers[0].Stack()
	news, b.news, b.asleep, b.rest = b.news, 0, false, chain{}
	b.mu.Unlock()
	return news
}
