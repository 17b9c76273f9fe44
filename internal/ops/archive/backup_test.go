package archive

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestSweepsOfManyRangesLeaveTimeForABase(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &recorder{}
		rests := func(why string, took, want time.Duration) {
			began := time.Now()
			if r.makeWayForBase(took); time.Since(began) != want {
				t.Errorf("%s: rested for %v, not %v", why, time.Since(began), want)
			}
		}
		rests("no base is being copied", time.Minute, 0)
		r.copied = make(chan error, 1)
		rests("the history must not run out", time.Minute, 5*time.Second)
		rests("many ranges", time.Second, 3*time.Second)
		rests("many changes", time.Minute, 3*time.Second)
		time.AfterFunc(time.Second, func() { r.copied <- nil })
		if rests("the copying ends", time.Second, time.Second); len(r.copied) == 0 {
			t.Error("the end of the copying has been lost")
		}
	})
}
