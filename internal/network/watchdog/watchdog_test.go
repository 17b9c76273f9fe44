package watchdog_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchkv/larch/internal/network/watchdog"
)

func TestAConnectionExpiresOnlyOnceItHasStoodStillForItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const period, timeout = time.Second, 5 * time.Second
		var progress atomic.Uint64
		var expired atomic.Bool
		stop := watchdog.New(period).Watch(func() (uint64, time.Duration) { return progress.Load(), timeout }, func() { expired.Store(true) })
		time.Sleep(period / 2)
		for range 10 {
			progress.Add(1)
			time.Sleep(timeout)
		}
		early := expired.Load()
		time.Sleep(period)
		if early || !expired.Load() {
			t.Errorf("within its timeout it had expired: %v; a period later: %v", early, expired.Load())
		}
		stop()
		time.Sleep(2 * period) // for the watchdog's goroutine to end, which synctest requires
	})
}

// A client that holds what others wait for has a shorter timeout. Whether it is ended must not depend on who is looked at first.
func TestEndingOneConnectionSparesNoOtherThatWasDue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const period, connections = time.Second, 3
		var ended atomic.Int64
		d := watchdog.New(period)
		look := func() (uint64, time.Duration) { return 0, period + time.Duration(ended.Load())*time.Hour }
		defer time.Sleep(2 * period) // for the watchdog's goroutine to end
		for range connections {
			defer d.Watch(look, func() { ended.Add(1) })()
		}
		time.Sleep(2*period + period/2)
		if ended.Load() != connections {
			t.Errorf("%d of %d connections that had stood still alike were ended", ended.Load(), connections)
		}
	})
}
