package netpoll_test

import (
	"testing"
	"time"

	"github.com/larchkv/larch/internal/sys/netpoll"
)

func TestATimerRunsOutOnceForItsLastSetting(t *testing.T) {
	fired := make(chan time.Time, 2)
	timer := netpoll.NewTimer(func() { fired <- time.Now() })
	defer timer.Close()
	for _, d := range []time.Duration{-time.Second, 0, 300 * time.Microsecond, 5 * time.Millisecond} {
		timer.Set(time.Hour)
		due := time.Now().Add(d)
		timer.Set(d)
		if at := <-fired; at.Before(due) {
			t.Errorf("one for %v fired %v early", d, due.Sub(at))
		}
	}
	time.Sleep(10 * time.Millisecond)
	if len(fired) > 0 {
		t.Error("it fired again")
	}
}
