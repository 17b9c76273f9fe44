package directory

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
)

const (
	// notableAbsence is less than larch recover takes to give up a node that stands still.
	notableAbsence = 2 * time.Second
	// newsWait is how long a node that has been away waits for its neighbours to answer. One that has not may be dead.
	newsWait = 2 * time.Second
	newsPoll = 20 * time.Millisecond
)

// absence has a node ask for news after a start or a standstill, before it serves.
//
// larch recover may have given it up meanwhile, with others that return at the same moment. They are a majority
// of their old ranges, and need nobody else to serve them. The directory has the descriptors that remove them.
type absence struct {
	d *Directory

	ranAt  atomic.Int64 // when the node was last seen to run; it moves only after asking has
	asking atomic.Bool

	mu       sync.Mutex
	since    time.Duration // when it came back
	answered bool          // every neighbour has, or has had its time
	latest   uint64        // the version that those had
	caughtUp bool          // at the last look
}

// Abreast reports whether the node knows what its neighbours did while it was away, as far as they have answered. It is cheap.
func (d *Directory) Abreast() bool {
	a := &d.absence
	return d.cfg.Runtime.Now()-time.Duration(a.ranAt.Load()) <= notableAbsence && !a.asking.Load()
}

func (a *absence) tick() {
	now := a.d.cfg.Runtime.Now()
	if now-time.Duration(a.ranAt.Load()) > notableAbsence {
		a.end(now)
	}
	a.ranAt.Store(int64(now))
}

func (a *absence) end(now time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.since, a.answered, a.latest, a.caughtUp = now, false, 0, false
	if !a.asking.Swap(true) {
		a.d.cfg.Runtime.After(newsPoll, a.look)
	}
}

func (a *absence) look() {
	a.mu.Lock()
	defer a.mu.Unlock()
	cfg := &a.d.cfg
	if a.caughtUp { // one look later, so that the replicas have had time to act on it
		a.asking.Store(false)
		return
	}
	if !a.answered {
		heard := map[keyspace.NodeID]bool{}
		for _, echo := range cfg.Liveness.Echoes() {
			heard[echo.Node], a.latest = echo.Sent >= a.since, max(a.latest, echo.Directory)
		}
		a.answered = true
		for id := range cfg.Liveness.All() {
			a.answered = a.answered && (heard[id] || cfg.Runtime.Now() >= a.since+newsWait)
		}
	}
	a.caughtUp = a.answered
	for _, n := range cfg.Liveness.All() {
		a.caughtUp = a.caughtUp && !(n.Live && a.d.Version() < min(n.Directory, a.latest))
	}
	cfg.Runtime.After(newsPoll, a.look)
}
