package yield_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/yield"
)

func TestWorkThatCanWaitStillGetsItsTurnInABusyProcess(t *testing.T) {
	var done atomic.Bool
	var others sync.WaitGroup
	for range 16 {
		others.Go(func() {
			for !done.Load() {
				for start := time.Now(); time.Since(start) < 100*time.Microsecond; {
				}
				yield.Now()
			}
		})
	}
	for range 20 {
		yield.WhileBusy(time.Millisecond)
	}
	done.Store(true)
	others.Wait()
}
