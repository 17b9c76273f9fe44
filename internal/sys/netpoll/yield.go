package netpoll

import (
	"runtime"
	"runtime/metrics"
	"sync"
	"time"
)

// stepAsideFor is a sleep that is just long enough for the sleeper's processor to look everywhere for other work.
const stepAsideFor = 20 * time.Microsecond

// Yield lets the goroutines run whose sockets are ready, and those queued on the caller's processor.
// If nobody is waiting, it returns at once and wakes no thread.
func Yield() {
	switch {
	case socketsMayWait():
		awaitPoll()
	case goroutinesWait():
		runtime.Gosched()
	}
}

// AwaitPoll returns once the network has been polled, and the caller has had its turn as if its socket were ready.
func AwaitPoll() { awaitPoll() }

// YieldWhileBusy gives up the processor for as long as others are waiting for one, up to a limit.
// Go has no priorities, and this is how work that can wait comes last.
//
// It sleeps, since a processor takes goroutines from the queues of others only when it has none of its own to run.
func YieldWhileBusy(limit time.Duration) {
	if socketsMayWait() {
		awaitPoll()
	}
	var began time.Time
	for goroutinesWait() {
		if began.IsZero() {
			began = time.Now()
		} else if time.Since(began) >= limit {
			return
		}
		time.Sleep(stepAsideFor)
	}
}

// runnable is for asking the runtime how many goroutines are ready to run, and have no processor.
var runnable = struct {
	sync.Mutex
	sample [1]metrics.Sample
}{sample: [1]metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}}

func goroutinesWait() bool {
	if !runnable.TryLock() {
		return false // whoever is asking will make way
	}
	defer runnable.Unlock()
	metrics.Read(runnable.sample[:])
	return runnable.sample[0].Value.Uint64() > 0
}
