package world

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/sched"
)

func TestEventsRunInOrderOfTime(t *testing.T) {
	w := New(1, nil)
	var times []time.Duration
	for range 1000 {
		w.After(w.Between(0, time.Second), func() { times = append(times, w.Now()) })
	}
	w.Run(time.Second)
	if len(times) != 1000 || !slices.IsSorted(times) {
		t.Fatalf("%d events ran, at %v", len(times), times)
	}
}

func TestTimersFollowTheProcessClock(t *testing.T) {
	w := New(1, nil)
	p := w.Spawn(-0.001)
	var firedAt time.Duration
	p.After(time.Second, func() { firedAt = p.Now() })
	p.FreezeClock(true)
	w.Run(5 * time.Second)
	p.FreezeClock(false)
	w.Run(time.Second)
	if firedAt != 0 {
		t.Fatalf("fired at %v, on a slow clock that stood still", firedAt)
	}
	w.Run(2 * time.Second)
	if firedAt < time.Second {
		t.Fatalf("fired at %v", firedAt)
	}
}

func TestWaitingTaskOccupiesOnlyItsWorker(t *testing.T) {
	w := New(1, nil)
	defer w.Close()
	pool := w.Spawn(0).Pool("p", 2)
	var order []string
	task := func(name string, d time.Duration) {
		pool.Submit(sched.Func(func() { w.Sleep(d); order = append(order, name) }))
	}
	task("slow", 5*time.Second)
	task("first", 2*time.Second)
	task("second", time.Second)
	w.Run(time.Minute)
	if want := []string{"first", "second", "slow"}; !slices.Equal(order, want) {
		t.Fatalf("got %v, want %v", order, want)
	}
}

func TestPauseDelaysAndKillDrops(t *testing.T) {
	w := New(1, nil)
	defer w.Close()
	p, ticks, ended, gone := w.Spawn(0), 0, false, false
	sched.Every(p, time.Second, func() { ticks++ })
	p.Pool("p", 1).Submit(sched.Func(func() { w.Wait(func(func()) {}); ended = true }))
	p.Pause()
	w.Run(time.Minute)
	p.Resume()
	w.Run(time.Second / 2)
	p.Kill(func() { gone = ended })
	w.Run(time.Minute)
	if ticks != 1 || !gone {
		t.Fatalf("%d ticks; task ended before the process was gone: %v", ticks, gone)
	}
}

func TestPanicIsAFailure(t *testing.T) {
	w := New(1, nil)
	defer w.Close()
	w.Spawn(0).Pool("p", 1).Submit(sched.Func(func() { panic("marks out of order") }))
	w.Run(time.Second)
	if err := w.Failure(); err == nil || !strings.Contains(err.Error(), "marks out of order") {
		t.Fatalf("failure: %v", err)
	}
}
