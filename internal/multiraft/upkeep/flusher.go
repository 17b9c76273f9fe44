package upkeep

import (
	"sync"
	"sync/atomic"

	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/base/sched"
)

// Flusher makes the state store durable, and tells those who were waiting for that.
type Flusher struct {
	cfg    Config
	serial *sched.Serial

	mu      sync.Mutex
	waiting []func()

	flushes   atomic.Uint64
	deferring atomic.Bool // the node is serving traffic
	deferred  atomic.Bool // a flush has been put off
}

// NewFlusher returns a Flusher that flushes only when it is asked to.
func NewFlusher(cfg Config) *Flusher {
	f := &Flusher{cfg: cfg}
	f.serial = sched.NewSerial(cfg.Runtime.Pool("flush", 1), f.flush)
	return f
}

// Eventually calls done, which must not block, once all that has been committed to the store so far is durable.
func (f *Flusher) Eventually(done func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.waiting = append(f.waiting, done)
}

// Soon is like Eventually, and asks for a flush now.
func (f *Flusher) Soon(done func()) {
	f.Eventually(done)
	f.serial.Wake()
}

// Shortly is like Soon, except that under traffic it waits to share a flush.
// Each flush leaves a layer of tables, and when those are many the whole journal is rewritten.
func (f *Flusher) Shortly(done func()) {
	f.Eventually(done)
	if f.deferring.Load() {
		f.deferred.Store(true)
	} else {
		f.serial.Wake()
	}
}

// Wake asks for a flush now, if anybody is waiting for one.
func (f *Flusher) Wake() { f.serial.Wake() }

// ReviewDeferred is told periodically whether the node is serving traffic. It begins the flush that has been put off.
func (f *Flusher) ReviewDeferred(isServing bool) {
	f.deferring.Store(isServing)
	if f.deferred.Load() {
		f.serial.Wake()
	}
}

// Flushes counts those that have ended.
func (f *Flusher) Flushes() uint64 { return f.flushes.Load() }

func (f *Flusher) flush() {
	f.deferred.Store(false)
	f.mu.Lock()
	waiting := f.waiting
	f.waiting = nil
	f.mu.Unlock()
	cfg := &f.cfg
	started := cfg.Runtime.Now()
	if len(waiting) == 0 {
		return
	}
	if err := cfg.Store.State.Flush(); err != nil {
		cfg.Store.Fail(err)
		return
	}
	cfg.Observer.Took(observe.Flush, cfg.Runtime.Now()-started)
	for _, done := range waiting {
		done()
	}
	f.flushes.Add(1)
}
