package directory

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// GiveUpAfter is for how long a node must have been silent before larch recover goes on without it.
	GiveUpAfter = 30 * time.Second
	// notableAbsence is the shortest absence after which a node asks for news. It leaves a wide margin.
	notableAbsence = GiveUpAfter * 2 / 3
	// newsWait is how long a node that has been away waits for its neighbours to answer, once one has. The rest may be
	// dead.
	newsWait = 2 * time.Second
	newsPoll = 20 * time.Millisecond
)

// absence has a node listen to its neighbours before it serves: after a start, a long pause or a long network
// partition.
//
// larch recover may have given the node up meanwhile, together with others that return at the same moment. If their
// machines have kept their marks, they are a majority of their old ranges, and could serve those without anybody else.
// Any survivor that they meet freezes them, and this wait gives that time to happen. It only limits the harm when the
// operator was wrong to say that they were switched off.
type absence struct {
	d *Directory

	ranAt  atomic.Int64 // when the node was last seen to run; it moves only after asking has
	asking atomic.Bool  // the node is waiting for its neighbours
	alone  atomic.Bool  // it has heard nobody for long enough to serve what needs nobody

	mu      sync.Mutex
	since   time.Duration // when it came back
	heardAt time.Duration // when the first neighbour answered, from which the others have their time; or zero
}

// Abreast reports whether the node may serve: it has no reason to think that its cluster has gone on without it, and
// its neighbours have had the time to give it one. It is cheap.
// A node that hears nobody is never abreast, except for what it would do byItself, since it may hear nobody for good.
func (d *Directory) Abreast(byItself bool) bool {
	a := &d.absence
	justWoken := d.cfg.Runtime.Now()-time.Duration(a.ranAt.Load()) > notableAbsence
	if justWoken || d.givenUp.Load() || d.Outnumbered() {
		return false
	}
	return !a.asking.Load() || byItself && a.alone.Load() && d.mayServeAlone()
}

// mayServeAlone reports whether a range's only voter may serve while it hears nobody. If another node is in service,
// the range may have grown on to that one since this folder last ran. larch recover can then give that node up.
func (d *Directory) mayServeAlone() bool {
	return d.Fleet().Replicas == 1 || d.isOnlyNode()
}

// isOnlyNode reports whether no other node is in service.
func (d *Directory) isOnlyNode() bool {
	return !slices.ContainsFunc(d.Fleet().Nodes, func(n Node) bool {
		return n.ID != d.cfg.Self.ID && n.InService()
	})
}

// Isolated reports whether the node has given up waiting to hear anybody, and may not serve alone.
func (d *Directory) Isolated() bool {
	return d.absence.asking.Load() && d.absence.alone.Load() && !d.mayServeAlone()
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

// cutOff reports whether every neighbour has been silent for a notable time.
func (a *absence) cutOff(now time.Duration) bool {
	neighbours := a.d.cfg.Liveness.All()
	for _, n := range neighbours {
		if n.Boot != 0 && (n.Live || now < n.Since+notableAbsence) {
			return false
		}
	}
	return len(neighbours) > 0
}

// end notes that an absence is over, and begins the wait for news.
func (a *absence) end(now time.Duration, alone bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.since, a.heardAt = now, 0
	a.alone.Store(alone)
	if !a.asking.Swap(true) {
		a.d.cfg.Runtime.After(newsPoll, a.look)
	}
}

func (a *absence) look() {
	a.mu.Lock()
	defer a.mu.Unlock()
	cfg := &a.d.cfg
	now, heard := cfg.Runtime.Now(), 0
	for _, echo := range cfg.Liveness.Echoes() {
		if echo.Sent >= a.since {
			heard++
		}
	}
	if heard > 0 && a.heardAt == 0 {
		a.heardAt = now
	}
	if a.heardAt == 0 && now >= a.since+newsWait {
		a.alone.Store(true)
	}
	// A node without neighbours can have news only from its seeds, unless its cluster is meant to have no second replica.
	heardAll := heard >= len(cfg.Liveness.All()) && (heard > 0 || a.d.Fleet().Replicas == 1)
	hasWaited := a.heardAt != 0 && now >= a.heardAt+newsWait
	if heardAll || hasWaited {
		a.asking.Store(false)
		return
	}
	cfg.Runtime.After(newsPoll, a.look)
}
