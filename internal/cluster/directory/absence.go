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
	// newsWait is how long a node that has been away waits for its neighbours to answer, once one has. One that has not may be dead.
	newsWait = 2 * time.Second
	newsPoll = 20 * time.Millisecond
	// longestNewsWait outlasts a doubt that was kept up for the directory's answer, and the dial that follows it.
	longestNewsWait = 4 * newsWait
	// notableSilence is how long after its last neighbour was given up a node counts as away. That makes about a notableAbsence.
	notableSilence = time.Second
)

// absence has a node ask for news after a start, a standstill or a time out of everybody's reach, before it serves.
//
// larch recover may have given it up meanwhile, with others that return at the same moment. They are a majority
// of their old ranges, and need nobody else to serve them. The directory has the descriptors that remove them.
//
// A neighbour that we keep out may have that news, or may be a copy, and only the directory can tell. So the directory's range
// is served first, and the others when it has answered or that neighbour has been heard.
type absence struct {
	d *Directory

	ranAt  atomic.Int64 // when the node was last seen to run; it moves only after asking has
	asking atomic.Bool
	alone  atomic.Bool // it has heard nobody for long enough to serve what needs nobody
	nearly atomic.Bool // it would be abreast, but for doubtTill

	mu        sync.Mutex
	since     time.Duration // when it came back
	heardAt   time.Duration // when the first neighbour answered, from which the others have their time; or zero
	heldTill  time.Duration // they have until then too, within another newsWait
	doubtTill time.Duration // and until then, within longestNewsWait, but the directory does not wait for that
	toldAt    time.Duration // see hearDirectory
	answered  bool          // every neighbour has, or has had its time
	latest    uint64        // the version that those had
	caughtUp  bool          // at the last look, but for doubtTill
}

// Abreast reports whether the node knows what its neighbours did while it was away, as far as they have answered. It is cheap.
// A node that hears nobody is never abreast, except for what it would do byItself, since it may hear nobody for good.
func (d *Directory) Abreast(byItself bool) bool {
	a := &d.absence
	return d.cfg.Runtime.Now()-time.Duration(a.ranAt.Load()) <= notableAbsence && (!a.asking.Load() || byItself && a.alone.Load())
}

// NearlyAbreast reports whether the node waits only for neighbours that it keeps out until the directory answers. It may then serve that.
func (d *Directory) NearlyAbreast() bool {
	a := &d.absence
	return d.cfg.Runtime.Now()-time.Duration(a.ranAt.Load()) <= notableAbsence && a.nearly.Load()
}

// prolong gives time to a neighbour that we are keeping out, and may soon believe. It must dial again before it can tell us anything.
// The directory does not wait if it may yet prove that neighbour a copy. Nor do other ranges once it has answered, since a proof may need their reads.
func (a *absence) prolong(provable bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	till := a.d.cfg.Runtime.Now() + newsWait/2
	if !provable {
		a.heldTill = till
	}
	if a.toldAt <= a.since {
		a.doubtTill = till
	}
}

// hearDirectory is told that the cache has all that the directory had at some time.
func (a *absence) hearDirectory(at time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.toldAt = max(a.toldAt, at)
}

func (a *absence) tick() {
	now := a.d.cfg.Runtime.Now()
	if now-time.Duration(a.ranAt.Load()) > notableAbsence {
		a.end(now, false)
	} else if !a.asking.Load() && a.cutOff(now) {
		a.end(now, true)
	}
	a.ranAt.Store(int64(now))
}

func (a *absence) cutOff(now time.Duration) bool {
	neighbours := a.d.cfg.Liveness.All()
	for _, n := range neighbours {
		if n.Live || now < n.Since+notableSilence {
			return false
		}
	}
	return len(neighbours) > 0
}

func (a *absence) end(now time.Duration, alone bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.since, a.heardAt, a.answered, a.latest, a.caughtUp = now, 0, false, 0, false
	a.nearly.Store(false)
	a.alone.Store(alone)
	if !a.asking.Swap(true) {
		a.d.cfg.Runtime.After(newsPoll, a.look)
	}
}

func (a *absence) look() {
	a.mu.Lock()
	defer a.mu.Unlock()
	cfg := &a.d.cfg
	if a.caughtUp && a.answered { // one look later, so that the replicas have had time to act on it
		a.asking.Store(false)
		return
	}
	a.nearly.Store(a.caughtUp)
	waited := a.answered
	if !a.answered {
		now, heard := cfg.Runtime.Now(), map[keyspace.NodeID]bool{}
		for _, echo := range cfg.Liveness.Echoes() {
			heard[echo.Node], a.latest = echo.Sent >= a.since, max(a.latest, echo.Directory)
			if heard[echo.Node] && a.heardAt == 0 {
				a.heardAt = now
			}
		}
		if a.heardAt == 0 && now >= a.since+newsWait {
			a.alone.Store(true)
		}
		all := true
		for id := range cfg.Liveness.All() {
			all = all && heard[id]
		}
		waited = all || a.heardAt != 0 && now >= a.heardAt+newsWait && now >= min(a.heldTill, a.heardAt+2*newsWait)
		a.answered = all || waited && now >= min(a.doubtTill, a.heardAt+longestNewsWait)
	}
	a.caughtUp = waited
	for _, n := range cfg.Liveness.All() {
		a.caughtUp = a.caughtUp && !(n.Live && a.d.Version() < min(n.Directory, a.latest))
	}
	cfg.Runtime.After(newsPoll, a.look)
}
