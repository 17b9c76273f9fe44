package host

import (
	"sync"
	"sync/atomic"

	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/base/sched"
)

// flusher makes the state store durable, and tells those who were waiting for that.
type flusher struct {
	host   *Host
	serial *sched.Serial

	mu      sync.Mutex
	waiting []func()

	flushes   atomic.Uint64
	deferring atomic.Bool // the node is serving traffic
	deferred  atomic.Bool // a flush has been put off
}

func (f *flusher) start(h *Host) {
	f.host, f.serial = h, sched.NewSerial(h.cfg.Runtime.Pool("flush", 1), f.flush)
}

// eventually calls done, which must not block, once all that has been committed to the store so far is durable.
func (f *flusher) eventually(done func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.waiting = append(f.waiting, done)
}

// soon is like eventually, and asks for a flush now.
func (f *flusher) soon(done func()) {
	f.eventually(done)
	f.serial.Wake()
}

// shortly is like soon, except that under traffic it waits to share a flush.
// Each flush leaves a layer of tables, and when those are many the whole journal is rewritten.
func (f *flusher) shortly(done func()) {
	f.eventually(done)
	if f.deferring.Load() {
		f.deferred.Store(true)
	} else {
		f.serial.Wake()
	}
}

func (f *flusher) flush() {
	f.deferred.Store(false)
	f.mu.Lock()
	waiting := f.waiting
	f.waiting = nil
	f.mu.Unlock()
	cfg := &f.host.cfg
	started := cfg.Runtime.Now()
	if len(waiting) == 0 || f.host.failed(cfg.Store.State.Flush()) {
		return
	}
	cfg.Observer.Took(observe.Flush, cfg.Runtime.Now()-started)
	for _, done := range waiting {
		done()
	}
	f.flushes.Add(1)
}
