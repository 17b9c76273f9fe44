// Package watchdog finds the connections that have stopped making progress.
//
// It counts its own looks and reads no clock, so a pause of this process is not blamed on the other end.
package watchdog

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/larchkv/larch/internal/sys/cadence"
)

// Watchdog looks at connections once in each period. It has a goroutine only while it has any.
type Watchdog struct {
	period time.Duration
	sleep  func(time.Duration)

	mu      sync.Mutex
	watches map[*watch]struct{}
	running bool
}

type watch struct {
	look     func() (progress uint64, timeout time.Duration)
	expire   func()
	progress uint64
	still    time.Duration // for which it has not changed
}

// New returns a Watchdog with no connections.
func New(period time.Duration) *Watchdog {
	return &Watchdog{period: period, sleep: time.Sleep, watches: map[*watch]struct{}{}}
}

// NewOnNode is New for a Watchdog that shares its wake-ups with a node's other chores.
func NewOnNode(period time.Duration) *Watchdog {
	d := New(period)
	d.sleep = cadence.Sleep
	return d
}

// Watch follows a connection until stop. look returns a number that changes whenever the connection makes progress, and for how
// long it may stay the same. expire is called at each look after that. Neither may block, and either may be called once more after stop.
func (d *Watchdog) Watch(look func() (progress uint64, timeout time.Duration), expire func()) (stop func()) {
	w := &watch{look: look, expire: expire, still: -d.period} // the first look may come at once
	d.mu.Lock()
	defer d.mu.Unlock()
	d.watches[w] = struct{}{}
	if !d.running {
		d.running = true
		go d.run()
	}
	return func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		delete(d.watches, w)
	}
}

func (d *Watchdog) run() {
	for running := true; running; {
		d.sleep(d.period)
		d.mu.Lock()
		watches := slices.Collect(maps.Keys(d.watches))
		running = len(watches) > 0
		d.running = running
		d.mu.Unlock()
		// All are judged first, since to end one may lengthen the others' timeouts.
		for _, w := range slices.DeleteFunc(watches, d.alive) {
			w.expire()
		}
	}
}

func (d *Watchdog) alive(w *watch) bool {
	progress, timeout := w.look()
	w.still += d.period
	if progress != w.progress {
		w.progress, w.still = progress, 0
	}
	return w.still < timeout
}
