package bench

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"
	"unsafe"

	"github.com/larchkv/larch/internal/base/command"
)

// A lane stalls if it moves many records at once, touches much fresh memory, or sets off a collection. All three
// show as growth of Go's heap, or of the table in one step, so this test needs neither a clock nor a long run.
func TestRecordsGrowInSmallStepsOutsideTheHeap(t *testing.T) {
	const keys, keysForAHold = 1 << 20, 16
	l := newShop(t, instant{}, Config{}).lanes[0]
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	var total, largestStep int
	for key := range int64(keys) {
		free := len(l.records.free)
		a := l.ledger.open(key * 977)
		a.base, a.sure.stray = span{key, key}, 0 // as a read would find
		if key%keysForAHold == 0 {
			l.openHold(a, key, 1, cartTTL)
		}
		l.ledger.leave(a)
		step := (free - len(l.records.free) + chunkBytes) % chunkBytes
		total, largestStep = total+step, max(largestStep, step)
	}
	runtime.ReadMemStats(&after)
	const holdBytes = int(unsafe.Sizeof(hold{}) + unsafe.Sizeof(account{}) + unsafe.Sizeof(entry[holdRef]{}))
	heap, bytesOfAKey := after.TotalAlloc-before.TotalAlloc, total/keys-holdBytes/keysForAHold
	if heap > keys/2 || largestStep > 1<<19 || bytesOfAKey > 22 {
		t.Errorf("the heap grew by %d bytes; the records by %d a key, and by %d at once", heap, bytesOfAKey, largestStep)
	}
}

// hindered is an instant target that does something first.
type hindered func(calls int)

func (h hindered) Submit(calls []*command.Call) {
	h(len(calls))
	instant{}.Submit(calls)
}

type stuckWatcher struct {
	unwatched
	freed chan struct{}
}

func (w stuckWatcher) Interval(Interval) { <-w.freed }

func TestLanesDoNotWaitForTheWatcherAndOwnUpToTheirStalls(t *testing.T) {
	const rate, stall = 2000, 100 * time.Millisecond
	watcher := stuckWatcher{freed: make(chan struct{})}
	free, stallOnce := sync.OnceFunc(func() { close(watcher.freed) }), sync.OnceFunc(func() { time.Sleep(stall) })
	var sent atomic.Int64
	b, err := New(hindered(func(calls int) {
		stallOnce()
		if sent.Add(int64(calls)) > rate*3/2 { // well after the first interval
			free()
		}
	}), Config{Catalogue: NewCatalogue(1000), Lanes: 1, Watcher: watcher})
	must(t, err)
	rescue := time.AfterFunc(10*time.Second, free)
	trial, err := b.Run(t.Context(), Plan{Rate: rate, Duration: 2 * time.Second})
	must(t, err)
	if !rescue.Stop() {
		t.Error("the lane waited for the watcher")
	}
	if trial.Lag.Max < float64(stall.Milliseconds())/2 {
		t.Errorf("after a stall of %v, the lag is %+v", stall, trial.Lag)
	}
}

func TestAWindowSettlesAtWhatTheStoreAnswersPromptly(t *testing.T) {
	w := newWindow(&Config{Profile: Larchmont, Lanes: 1})
	for _, capacity := range []int{20_000, 5000} {
		for range 200_000 {
			w.note(w.size() <= capacity)
		}
		if w.size() < capacity*9/10 || w.size() > capacity*11/10 {
			t.Errorf("the window is %d for a store that takes %d", w.size(), capacity)
		}
	}
}
