package slowclient

import (
	"sync"
	"time"
)

// Throttle has the strangers on a port take turns, or a few hundred that are always busy would leave Raft nothing.
// The zero Throttle is ready.
type Throttle struct {
	// MaxWait, unless it is zero, bounds the queue, in which strangers that have gone would otherwise keep their turns without end.
	MaxWait time.Duration

	mu   sync.Mutex
	next time.Time // when all that has been asked for is over
}

// Reserve takes the next interval that is free, and returns how long it is until that begins.
func (t *Throttle) Reserve(interval time.Duration) (wait time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := time.Now()
	wait = max(t.next.Sub(now), 0)
	if t.MaxWait != 0 {
		wait = min(wait, t.MaxWait)
	}
	t.next = now.Add(wait + interval)
	return wait
}

// Wait sleeps as need be for the calls so far to have lain that far apart.
func (t *Throttle) Wait(interval time.Duration) {
	const shortestSleep = 2 * time.Millisecond
	if wait := t.Reserve(interval); wait >= shortestSleep {
		time.Sleep(wait)
	}
}
