package directory

import (
	"sync"
	"time"
)

// strangersWithin is far longer than a node that misses us takes to dial again.
const strangersWithin = 3 * time.Second

// inquiry finds out whether the cache is the cluster's latest, for a node that has no majority to ask.
//
// A range with one voter has nobody to answer its recovery request, or to tell it of a later incarnation. But its folder may be from before the range
// grew, and then all that knows better is nodes that this one has never heard of. Those are among its seeds, or have it among their neighbours.
type inquiry struct {
	mu         sync.Mutex
	wanted     bool          // see AwaitsSeeds
	answered   bool          // every seed has
	caughtUp   bool          // with all that has been heard of
	version    uint64        // the latest of that
	strangerAt time.Duration // when a node that we do not know last dialled, or else when we started
}

// Current reports whether every seed has answered, the cache has all that they and the neighbours have, and no stranger has dialled lately.
// A mark does not spare a node this, since it may be on a machine that the node has left. With one replica of each range there is nobody to know better.
func (d *Directory) Current() bool {
	q := &d.inquiry
	q.mu.Lock()
	defer q.mu.Unlock()
	if d.Fleet().Replicas == 1 {
		return true
	}
	if !q.caughtUp && q.answered && d.cfg.Runtime.Now() >= q.strangerAt+strangersWithin {
		for _, n := range d.cfg.Liveness.All() {
			q.version = max(q.version, n.Directory)
		}
		q.caughtUp = d.Version() >= q.version
	}
	q.wanted = !q.answered
	return q.caughtUp
}

// AwaitsSeeds reports whether HearSeeds is wanted.
func (d *Directory) AwaitsSeeds() bool {
	d.inquiry.mu.Lock()
	defer d.inquiry.mu.Unlock()
	return d.inquiry.wanted
}

// HearSeeds is told the latest version among the seeds, once every one has answered and none has turned this node away.
func (d *Directory) HearSeeds(version uint64) {
	q := &d.inquiry
	q.mu.Lock()
	defer q.mu.Unlock()
	q.wanted, q.answered = false, true
	q.version, q.caughtUp = max(q.version, version), q.caughtUp && version <= d.Version()
}

func (d *Directory) noteStranger() {
	d.inquiry.mu.Lock()
	defer d.inquiry.mu.Unlock()
	d.inquiry.strangerAt = d.cfg.Runtime.Now()
}
