package sched_test

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/harness/sim/world"
)

func system(t *testing.T) *sched.System {
	s := sched.NewSystem()
	t.Cleanup(s.Stop)
	return s
}

func TestASerialRunsAloneAndMissesNoWake(t *testing.T) {
	const wakers, wakes = 8, 2000
	var offered, running atomic.Int64
	done := make(chan struct{})
	finish := sync.OnceFunc(func() { close(done) })
	s := sched.NewSerial(system(t).Pool("test", 4), func() {
		if running.Add(1) > 1 {
			t.Error("two runs overlap")
		}
		if offered.Load() == wakers*wakes {
			finish()
		}
		running.Add(-1)
	})
	for range wakers {
		go func() {
			for range wakes {
				offered.Add(1)
				s.Wake()
			}
		}()
	}
	<-done
}

func TestAQueueKeepsItsOrder(t *testing.T) {
	queue, done := sched.NewQueue(system(t).Pool("test", 4)), make(chan struct{})
	var order []int
	for i := range 5000 {
		queue.Do(func() { order = append(order, i) })
	}
	queue.Do(func() { close(done) })
	<-done
	if len(order) != 5000 || !slices.IsSorted(order) {
		t.Error("the functions ran out of order")
	}
}

func TestATaskThatBlocksHoldsUpNoOther(t *testing.T) {
	const workers = 4
	pool := system(t).Pool("test", workers)
	for range 200 {
		var started, ended sync.WaitGroup
		started.Add(workers)
		ended.Add(workers)
		for range workers {
			pool.Submit(sched.Func(func() { started.Done(); started.Wait(); ended.Done() }))
		}
		ended.Wait()
	}
}

func TestStopWaitsForWhatRunsAndDropsTheRest(t *testing.T) {
	s, started := sched.NewSystem(), make(chan struct{})
	pool, finished := s.Pool("test", 1), false
	pool.Submit(sched.Func(func() {
		close(started)
		time.Sleep(20 * time.Millisecond)
		finished = true
	}))
	<-started
	s.Stop()
	if !finished {
		t.Error("Stop did not wait")
	}
	late := sched.Func(func() { t.Error("something ran after Stop") })
	pool.Submit(late)
	s.After(0, late)
	time.Sleep(20 * time.Millisecond)
}

func TestAWheelIsNeverEarlyAndAboutASlotLate(t *testing.T) {
	const slot = 50 * time.Millisecond
	w := world.New(1, nil)
	rt := w.Spawn(0)
	wheel, woken := sched.NewWheel(rt, slot), 0
	for range 200 {
		at := rt.Now() + w.Between(0, time.Second)
		wheel.At(at, sched.Func(func() {
			woken++
			if rt.Now() < at || rt.Now() > at+3*slot {
				t.Errorf("an alarm for %v rang at %v", at, rt.Now())
			}
		}))
		w.Run(w.Between(0, slot))
	}
	w.Run(2 * time.Second)
	if woken != 200 {
		t.Errorf("%d alarms rang", woken)
	}
}

func TestEveryShortTimerFiresOnceAndNoneEarly(t *testing.T) {
	s := sched.NewSystem()
	defer s.Stop()
	var fired sync.WaitGroup
	for i := range 1000 {
		d := time.Duration(i*37%12_000) * time.Microsecond
		due := s.Now() + d
		fired.Add(1)
		s.After(d, func() {
			if now := s.Now(); now < due {
				t.Errorf("one for %v fired at %v", due, now)
			}
			fired.Done()
		})
	}
	fired.Wait()
}

func TestWhatIsDeferredWaitsForTheMainPoolButNotForALongTask(t *testing.T) {
	s := sched.NewSystem()
	defer s.Stop()
	woken, release := make(chan struct{}, 1), make(chan struct{})
	wake := sched.Func(func() { woken <- struct{}{} })
	s.Defer(wake)
	<-woken // there is no pool to wait for
	pool := s.MainPool("main", 1)
	pool.Submit(sched.Func(func() {
		s.Defer(wake)
		<-release
		s.Defer(wake)
	}))
	<-woken
	close(release)
	<-woken
}

// busy is a Runtime on which yielding takes 10 ms.
type busy struct {
	sched.Runtime
	now time.Duration
}

func (b *busy) Now() time.Duration { return b.now }
func (b *busy) Yield()             { b.now += 10 * time.Millisecond }

func TestAnAwaitedTaskYieldsForAQuarterOfItsTime(t *testing.T) {
	rt := new(busy)
	yield := sched.YieldSparingly(rt)
	for range 3000 {
		yield()
		rt.now += time.Millisecond
	}
	if rt.now != 4*time.Second {
		t.Errorf("3 s of work took %v", rt.now)
	}
}

// settled returns a main pool whose workers have had time to fall asleep.
func settled(s *sched.System, workers int) sched.Pool {
	pool := s.MainPool("main", workers)
	time.Sleep(20 * time.Millisecond)
	return pool
}

// absorb keeps one of a pool's workers in a long task until the test ends.
func absorb(t *testing.T, pool sched.Pool) {
	begun := make(chan struct{})
	sched.SubmitLong(pool, sched.Func(func() {
		close(begun)
		<-t.Context().Done()
	}))
	<-begun
}

func TestAGuestRunsShortTasksAndThenWhatIsDeferred(t *testing.T) {
	s := system(t)
	pool := settled(s, 1)
	absorb(t, pool)
	var ran []string
	note := func(name string) sched.Func { return func() { ran = append(ran, name) } }
	sched.SubmitLong(pool, sched.Func(func() {
		if t.Context().Err() == nil {
			t.Error("a guest took a long task")
		}
	}))
	// A guest that loses its processor overstays, and rightly leaves its task to the next.
	for range 100 {
		ran = nil
		s.Join(sched.Func(func() {
			pool.Submit(sched.Func(func() {
				s.Defer(note("deferred"))
				note("task")()
			}))
		}))
		if slices.Equal(ran, []string{"task", "deferred"}) {
			return
		}
	}
	t.Errorf("the guest ran %q", ran)
}

func TestAGuestThatOverstaysLeavesItsTasksToAWorker(t *testing.T) {
	s, done := system(t), make(chan struct{})
	pool := settled(s, 1)
	s.Join(sched.Func(func() {
		pool.Submit(sched.Func(func() { done <- struct{}{} }))
		time.Sleep(time.Millisecond)
	}))
	<-done
}

func TestNothingDeferredWaitsForAWorkerInALongTask(t *testing.T) {
	s, woken := system(t), false
	absorb(t, settled(s, 1))
	s.Defer(sched.Func(func() { woken = true }))
	if !woken {
		t.Error("the waker was kept for a worker that is not looking")
	}
}

func TestAnAwaitedTaskKeepsToItsLongestTurn(t *testing.T) {
	rt := new(busy)
	yield := sched.YieldSparinglyWithin(rt, func() time.Duration { return 2 * time.Millisecond })
	for range 100 {
		yield()
		rt.now += time.Millisecond
	}
	if rt.now != 600*time.Millisecond {
		t.Errorf("100 ms of work took %v, and so did not yield 50 times", rt.now)
	}
}
