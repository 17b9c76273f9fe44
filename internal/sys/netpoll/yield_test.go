package netpoll_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/sys/netpoll"
)

func TestWorkThatCanWaitStillGetsItsTurnInABusyProcess(t *testing.T) {
	var done atomic.Bool
	var others sync.WaitGroup
	for range 16 {
		others.Go(func() {
			for !done.Load() {
				for start := time.Now(); time.Since(start) < 100*time.Microsecond; {
				}
				netpoll.Yield()
			}
		})
	}
	for range 20 {
		netpoll.YieldWhileBusy(time.Millisecond)
	}
	done.Store(true)
	others.Wait()
}

func BenchmarkYieldWhenNobodyWaits(b *testing.B) {
	for b.Loop() {
		netpoll.Yield()
	}
}
