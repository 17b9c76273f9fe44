package poller

import (
	"testing"
	"time"
)

func TestInputLooksAsOldAsItMayBeAndNoMoreThanTwice(t *testing.T) {
	now := time.Now()
	a := age{mark: now}
	for i := range 100 { // the socket always has as much to read again
		now = now.Add(time.Second)
		a.before(now, now, func() int { return 1000 })
		a.after(now, 100, false)
		if waited := now.Sub(a.arrived); waited < time.Duration(min(i+1, 10))*time.Second || waited > 20*time.Second {
			t.Fatalf("read %d, ten seconds behind, has waited %v", i, waited)
		}
	}
	a.after(now, 0, true)
	a.awaited = true
	for _, unheeded := range []time.Duration{0, time.Minute, 0} {
		now = now.Add(time.Hour)
		a.before(now, now.Add(-unheeded), func() int { return 100 })
		a.after(now, 100, true)
		if waited := now.Sub(a.arrived); waited != unheeded {
			t.Fatalf("what ended an idle hour %v ago has waited %v", unheeded, waited)
		}
	}
}
