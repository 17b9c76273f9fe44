package bench

import (
	"os"
	"runtime"
	"slices"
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

// accomplice answers each command at once from the ledger itself, and so needs no memory for a store.
type accomplice struct{ *lane }

func (t *accomplice) Submit(calls []*command.Call) {
	for _, c := range calls {
		if o := c.Caller.(*op); o.cart != nil {
			c.Results = append(c.Results, t.expectedOfCart(o))
		} else {
			c.Results = append(c.Results, expectedResult(o))
		}
		c.Finish(command.Done)
	}
}

func (t *accomplice) expectedOfCart(o *op) (res command.Result) {
	switch c := &o.command[0]; {
	case c.Op == command.CartCommit && o.cart.kind != shopped:
		res.Code = command.Expired
	case c.Op == command.CartReserve:
		t.eachLine(o.cart, func(a *account, quantity int64) {
			if onHand, held := expectedCounts(a); onHand-held < quantity {
				lines, _ := c.SummedLines(nil)
				place := slices.Index(lines, command.Line{Key: t.key(a.slot), Quantity: quantity})
				res.Code, res.Value = command.Insufficient, string(command.AppendShortage([]byte(res.Value), place, onHand-held))
			}
		})
	}
	return res
}

func expectedCounts(a *account) (onHand, held int64) {
	onHand = min(max(firstCount(larchmontSeed, a.slot), a.base.lo), a.base.hi)
	return onHand + a.sure.added - a.sure.taken - a.sure.sold, a.sure.reserved - a.sure.ended
}

// expectedResult is right if nothing else is in flight.
func expectedResult(o *op) command.Result {
	a, c := o.account, &o.command[0]
	if a == nil && o.want.ended {
		return command.Result{Code: command.Released}
	} else if a == nil {
		return command.Result{Code: o.want.code, N: o.want.n}
	}
	onHand, held := expectedCounts(a)
	switch {
	case c.Op == command.StockAdd && onHand+c.N < held, c.Op == command.Reserve && onHand-c.N < held:
		return command.Result{Code: command.Insufficient}
	case c.Op == command.Reserve:
		return command.Result{N: onHand - held - c.N}
	case c.Op == command.Commit && o.hold.kind != shopped:
		return command.Result{Code: command.Expired}
	}
	return command.Result{N: onHand + c.N, Held: held}
}

// BenchmarkALongRun takes one lane of ten through 40 minutes at 30,000 carts a second, by a clock that
// it moves itself. That needs a few minutes and 1.5 GB. It has no ledger file, and so learns every key that it reads.
func BenchmarkALongRun(b *testing.B) {
	const rate, length, step = 30_000 * CommandsPerCart, 40 * time.Minute, 10 * time.Millisecond
	defer func(real time.Time) { epoch = real }(epoch)
	for b.Loop() {
		cfg := Config{Profile: Larchmont, Catalogue: LarchmontCatalogue("", 900e6, 0), Lanes: 1, Shards: 10}
		store := new(accomplice)
		shop, _ := New(store, cfg)
		l, began := shop.lanes[0], clock()
		store.lane = l
		var slowest time.Duration
		for elapsed := step; elapsed <= length; elapsed += step {
			epoch = epoch.Add(min(0, clock()-began-elapsed))
			before := ownCPU()
			for range int(rate * l.shoppers.share() * step.Seconds()) {
				for l.shoppers.next(l.now, elapsed); l.inFlight > 0; l.collect() {
					l.flush(l.bulk)
				}
			}
			slowest = max(slowest, ownCPU()-before)
		}
		own, _ := processUsage(os.Getpid())
		b.ReportMetric(slowest.Seconds()*1000, "ms-of-CPU/slowest-step")
		b.ReportMetric(float64(own.PeakBytes)/1e9, "GB")
		b.ReportMetric(float64(l.ledger.rows.len()), "keys")
		b.ReportMetric(float64(l.carts.len()), "carts")
		var memory runtime.MemStats
		runtime.ReadMemStats(&memory)
		b.ReportMetric(float64(memory.HeapAlloc)/1e6, "MB-of-heap")
		if err := shop.Report().Ledger.Err(); err != nil {
			b.Error(err)
		}
	}
}
