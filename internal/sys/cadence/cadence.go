// Package cadence has periodic chores share their wake-ups.
//
// Waking a Go process that sleeps costs far more than most chores do. So a node does them at the multiples of their
// periods by the wall clock. Its own chores then fall together, and its neighbours' heartbeats come while it is awake.
// The timers are package netpoll's: one of Go's would wake a thread twice, and the runtime's monitor thread as well.
//
// The wall clock gives only the phase. If it is wrong or is set, wake-ups are not shared, and one wait is shorter.
// Clients must not use this package, since thousands of them would write to a node at the same moment.
package cadence

import (
	"sync"
	"time"

	"github.com/larchkv/larch/internal/sys/netpoll"
)

// beat is the chores that wait for the next multiple of one period. If there are any, the timer is set.
type beat struct {
	timer   netpoll.Timer
	waiting []func()
}

var (
	mu    sync.Mutex
	beats = map[time.Duration]*beat{}
)

// After calls f on a goroutine of its own, at the next multiple of a period.
// Each period takes a descriptor for as long as the process lives, so periods should be constants.
func After(period time.Duration, f func()) {
	mu.Lock()
	defer mu.Unlock()
	b := beats[period]
	if b == nil {
		b = new(beat)
		b.timer, beats[period] = netpoll.NewTimer(b.fire), b
	}
	if b.waiting = append(b.waiting, f); len(b.waiting) == 1 {
		now := time.Now()
		b.timer.Set(now.Truncate(period).Add(period).Sub(now))
	}
}

func (b *beat) fire() {
	mu.Lock()
	defer mu.Unlock()
	for _, f := range b.waiting {
		go f()
	}
	clear(b.waiting)
	b.waiting = b.waiting[:0]
}

// Sleep waits for the next multiple of a period.
func Sleep(period time.Duration) {
	woken := make(chan struct{})
	After(period, func() { close(woken) })
	<-woken
}
