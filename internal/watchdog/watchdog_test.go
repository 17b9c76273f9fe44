package watchdog_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchkv/larch/internal/watchdog"
)

func TestAConnectionExpiresOnlyOnceItHasStoodStillForItsPatience(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const period, patience = time.Second, 5 * time.Second
		var progress atomic.Uint64
		var expired atomic.Bool
		stop := watchdog.New(period).Watch(func() (uint64, time.Duration) { return progress.Load(), patience }, func() { expired.Store(true) })
		time.Sleep(period / 2)
		for range 10 {
			progress.Add(1)
			time.Sleep(patience)
		}
		early := expired.Load()
		time.Sleep(period)
		if early || !expired.Load() {
			t.Errorf("within its patience it had expired: %v; a period later: %v", early, expired.Load())
		}
		stop()
		time.Sleep(2 * period) // for the watchdog's goroutine to end, which synctest requires
	})
}
