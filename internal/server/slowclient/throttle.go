package slowclient

import (
	"runtime"
	"sync"
	"time"
)

// Throttle has the strangers on a port take turns, where each has a goroutine. Go shares the processors
// out by goroutine, so a few hundred that are always busy would leave Raft nothing. The zero Throttle is ready.
type Throttle struct {
	// MaxWait, unless it is zero, bounds the queue, in which strangers that have gone would otherwise keep their turns without end.
	MaxWait time.Duration

	mu   sync.Mutex
	next time.Time // when all that has been asked for is over
}

// Wait sleeps as need be for the calls so far to have lain that far apart.
func (t *Throttle) Wait(interval time.Duration) {
	const shortestSleep = 2 * time.Millisecond
	t.mu.Lock()
	now := time.Now()
	wait := max(t.next.Sub(now), 0)
	if t.MaxWait != 0 {
		wait = min(wait, t.MaxWait)
	}
	t.next = now.Add(wait + interval)
	t.mu.Unlock()
	if wait >= shortestSleep {
		time.Sleep(wait)
	}
}

// Turnstile does the like for clients that are welcome, and so may have all the time that nothing else wants.
// However many are busy, only a few of their goroutines are ever ahead of Raft's.
type Turnstile chan struct{}

// NewTurnstile returns one with a place for each processor.
func NewTurnstile() Turnstile { return make(Turnstile, runtime.GOMAXPROCS(0)) }

// Pass ends a turn. It waits for a place, and there lets all go first that is ready to run.
func (t Turnstile) Pass() {
	t <- struct{}{}
	runtime.Gosched()
	<-t
}
