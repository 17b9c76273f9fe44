package router

import (
	"slices"
	"sync"
	"time"

	"github.com/larchkv/larch/internal/base/command"
)

// A flight costs a read of one row more than its look-up does. So a caller with many keys to read may first glance at
// them: each read is sent once, with no flight, to the node that last served its range. A glance retries nothing and
// learns nothing. Its caller submits the reads that it has left unanswered, as calls.

const (
	// MaxGlanceKeys bounds the memory that a glance leaves with a silent node's link.
	MaxGlanceKeys = 1024
	// glancePatience is the longest that a glance delays the reads which it cannot answer.
	glancePatience = 50 * time.Millisecond
)

// Reads is reads of stock at which a Router may Glance. The Router calls one of its methods at a time, and none after Finish.
type Reads interface {
	Len() int // at most MaxGlanceKeys
	// Key returns a string that never changes, since a link may keep it after the glance.
	Key(i int) string
	// Take is given the result of a read that was answered. It must not keep the pointer.
	Take(i int, res *command.Result)
	// Finish ends the glance. It must not block.
	Finish()
}

// glance is the command.Caller of its copies.
type glance struct {
	router *Router
	copies []glanceCopy // one for each key

	mu     sync.Mutex
	serial uint64 // counts its uses
	reads  Reads  // nil once they have been finished
	out    int    // copies that the links have, and one more while they are being sent
}

type glanceCopy struct {
	command.Call
	oneCommand [1]command.Command
	oneResult  [1]command.Result
	target     *target
	node       *node // nil unless the links have it
}

var spareGlances = sync.Pool{New: func() any { return new(glance) }}

// Glance answers as many of the reads as one try can, and finishes them within about glancePatience.
func (r *Router) Glance(reads Reads, credential command.Credential) {
	g, keys := spareGlances.Get().(*glance), reads.Len()
	g.router, g.copies = r, slices.Grow(g.copies[:0], keys)[:keys]
	for i := range g.copies {
		c := &g.copies[i]
		c.oneCommand[0].Op = command.StockGet
		c.Key, c.Commands, c.Credential = reads.Key(i), c.oneCommand[:], credential
		c.Results, c.Caller, c.Tag = c.oneResult[:0], g, uint64(i)
		c.target = r.table.guess(&c.Request)
	}
	w, sent := r.begin(), 0
	for i := range g.copies {
		c := &g.copies[i]
		if c.node = r.nodeToGlanceAt(w, r.table.confirm(&c.Request, c.target)); c.node != nil {
			w.send(c.node.id, &c.Call)
			sent++
		}
	}
	// The reads that are served here go last, so that the other nodes look up theirs meanwhile.
	if own := slices.IndexFunc(w.batches, func(b batch) bool { return b.node == r.cfg.Self }); own >= 0 {
		last := len(w.batches) - 1
		w.batches[own], w.batches[last] = w.batches[last], w.batches[own]
	}
	g.mu.Lock()
	g.reads, g.out = reads, sent+1
	serial := g.serial
	g.mu.Unlock()
	r.end(w)
	r.cfg.Runtime.After(glancePatience, func() { g.giveUp(serial) })
	g.mu.Lock()
	g.countAndUnlock(1)
}

// nodeToGlanceAt returns a range's leader if that is known, near and well. Otherwise it returns nil.
func (r *Router) nodeToGlanceAt(w *work, to *target) *node {
	if r.closed || to == nil || to.leaderless || to.served == 0 || to.served != to.leader {
		return nil
	}
	n, now := r.nodes.get(to.leader), r.now(w)
	isTroubled := n.avoided || n.missedGlance || n.jammed(now) || now < max(n.window.until, n.window.limitedUntil)
	if isTroubled || n.meter.RoundTrip() > glancePatience/4 {
		return nil
	}
	return n
}

// Answer implements command.Caller.
func (g *glance) Answer(c *command.Call) { g.AnswerRun([]*command.Call{c}) }

// AnswerRun implements command.BatchCaller.
func (g *glance) AnswerRun(calls []*command.Call) (taken int) {
	g.mu.Lock()
	for ; taken < len(calls); taken++ {
		c := calls[taken]
		if from, _ := c.Caller.(*glance); from != g {
			break
		}
		if g.copies[c.Tag].node = nil; g.reads != nil && c.StatusOf(0) == command.Done {
			g.reads.Take(int(c.Tag), &c.Results[0])
		}
	}
	g.countAndUnlock(taken)
	return taken
}

// countAndUnlock counts copies that have come back. After the last, nobody else has the glance but its timer.
func (g *glance) countAndUnlock(returned int) {
	if g.out -= returned; g.out > 0 {
		g.mu.Unlock()
		return
	}
	reads := g.reads
	g.reads, g.serial = nil, g.serial+1
	g.mu.Unlock()
	if reads != nil {
		reads.Finish()
	}
	clear(g.copies)
	spareGlances.Put(g)
}

// giveUp finishes a glance that is still waiting. The nodes that owe it answers get no other until they have answered a call.
func (g *glance) giveUp(serial uint64) {
	g.mu.Lock()
	if g.serial != serial {
		g.mu.Unlock()
		return
	}
	var silent []*node
	for i := range g.copies {
		if n := g.copies[i].node; n != nil && !slices.Contains(silent, n) {
			silent = append(silent, n)
		}
	}
	r, reads := g.router, g.reads
	g.reads = nil
	g.mu.Unlock()

	w := r.begin()
	for _, n := range silent {
		n.missedGlance = true
	}
	r.end(w)
	reads.Finish()
}
