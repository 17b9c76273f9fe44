package directory

import (
	"sync"
	"time"
)

// strangersWithin is far longer than a node that misses us takes to dial again.
const strangersWithin = 3 * time.Second

// inquiry finds out whether the cache is the cluster's latest, for a node that has no majority to ask.
//
// A range with one member has nobody to answer its recovery request. But its disk may be a backup from before the range grew, and
// then all that knows better is nodes that this one has never heard of. Those are among its seeds, or have it among their neighbours.
type inquiry struct {
	mu                      sync.Mutex
	begun, answered, closed bool
	version                 uint64        // the latest that a seed has
	strangerAt              time.Duration // when a node that we do not know last dialled, or else when we started
}

// Current reports whether every seed has answered, the cache has all that they and the neighbours have, and no
// stranger has dialled lately. It does not turn false again. With one replica of each range there is nobody to know better.
func (d *Directory) Current() bool {
	q := &d.inquiry
	q.mu.Lock()
	defer q.mu.Unlock()
	q.begun = true
	if !q.closed && q.answered && d.cfg.Runtime.Now() >= q.strangerAt+strangersWithin {
		for _, n := range d.cfg.Liveness.All() {
			q.version = max(q.version, n.Directory)
		}
		q.closed = d.Version() >= q.version
	}
	return q.closed || d.Fleet().Replicas == 1
}

// AwaitsSeeds reports whether SeedsAnswered is wanted.
func (d *Directory) AwaitsSeeds() bool {
	d.inquiry.mu.Lock()
	defer d.inquiry.mu.Unlock()
	return d.inquiry.begun && !d.inquiry.answered
}

// SeedsAnswered is told the latest version among the node's seeds, once every one has answered.
func (d *Directory) SeedsAnswered(version uint64) {
	d.inquiry.mu.Lock()
	defer d.inquiry.mu.Unlock()
	d.inquiry.answered, d.inquiry.version = true, version
}

func (d *Directory) noteStranger() {
	d.inquiry.mu.Lock()
	defer d.inquiry.mu.Unlock()
	d.inquiry.strangerAt = d.cfg.Runtime.Now()
}
