package clustertime

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/sched"
)

const (
	// leadPeriod is long enough for some reading to arrive without delay.
	leadPeriod = 5 * time.Second
	// leadGrain keeps the delays of readings from adding up in the clock. Any id is remembered for longer than this beyond its window.
	leadGrain = 120 * time.Millisecond
)

// SurveyPeriod is how often a client must hear of every node, even while it is idle, for a silence to mean anything.
func SurveyPeriod(window time.Duration) time.Duration { return window / 8 }

// Follower has a client's clock gain at least as much as each node's, so that it leaps if the client's machine has stood still.
// Nodes do not adopt a client's time, so one that has outlived an outage stays ahead of them, and must allow for that.
type Follower struct {
	Runtime sched.Runtime
	Clock   *Clock

	servedAt atomic.Int64

	mu     sync.Mutex
	nodes  map[keyspace.NodeID]*followed
	latest followed // of the node that was last heard of; a new one is taken to be like it
	eras   []uint64 // that it has heard of
	leap   leap     // the last
}

// leap allowed for the time from since until at, and left the clock so far ahead of its reading.
type leap struct{ since, at, lead time.Duration }

// covers reports whether l has allowed for a node's silence too, and that node keeps the same time. So it is after a pause of the client's own.
func (l leap) covers(heardAt, lead, now, slack time.Duration) bool {
	return heardAt >= l.since-slack && now <= l.at+slack && (lead-l.lead).Abs() <= slack
}

// followed is how the client's clock stands to one node's.
type followed struct {
	heardAt     time.Duration
	lead, least time.Duration // over every reading: of the last period, and of this one
	periodEnds  time.Duration
}

// Served notes that a range has answered a command. The cluster was keeping time then.
func (f *Follower) Served() { f.servedAt.Store(int64(f.Runtime.Now())) }

// Hear takes a reading, its Era, and the nodes that keep that time.
//
// A new era may have lost all the time since the client was last served, and a node all the time for which it was not heard of.
// Either would hide as long a standstill of the client's machine. So the clock leaps by that, and the writes in hand are that much older.
func (f *Follower) Hear(era uint64, reading, window time.Duration, nodes ...keyspace.NodeID) {
	f.mu.Lock()
	defer f.mu.Unlock()
	now, lost := f.Runtime.Now(), time.Duration(0)
	if era != 0 && !slices.Contains(f.eras, era) {
		if f.eras = append(f.eras, era); len(f.eras) > 1 {
			lost = now - time.Duration(f.servedAt.Load())
		}
	}
	anew := lost > 0 // the leads that were known of these nodes no longer count
	for _, id := range nodes {
		n := f.node(id, now)
		f.Clock.Observe(reading + n.lead.Truncate(leadGrain))
		if silence := now - n.heardAt; silence > window/4 { // ranges remember ids for long enough to allow for less
			if anew = true; !f.leap.covers(n.heardAt, f.Clock.Now()-reading, now, window/12) { // the three slacks add up to that
				lost = max(lost, silence)
			}
		}
	}
	if by := min(lost, window); by > 0 {
		f.Clock.Leap(by)
		f.leap = leap{now - lost, now, f.Clock.Now() - reading}
		for _, n := range f.nodes {
			n.lead, n.least = n.lead+by, n.least+by
		}
	}
	lead := f.Clock.Now() - reading
	for _, id := range nodes {
		n := f.nodes[id]
		n.heardAt, n.least = now, min(n.least, lead)
		if anew {
			n.least = lead
		}
		if anew || now >= n.periodEnds {
			n.lead, n.least, n.periodEnds = n.least, lead, now+leadPeriod
		}
		f.latest = *n
	}
}

// Miss takes word that a node has been silent, which the client may be too new to know.
func (f *Follower) Miss(id keyspace.NodeID, silence time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.node(id, f.Runtime.Now()-silence)
}

// node finds a node, or adds one that was last heard of at a time.
func (f *Follower) node(id keyspace.NodeID, heardAt time.Duration) *followed {
	if f.nodes == nil {
		f.nodes = map[keyspace.NodeID]*followed{}
	}
	if f.nodes[id] == nil {
		f.nodes[id] = &followed{heardAt: heardAt, lead: f.latest.lead, least: f.latest.least}
	}
	return f.nodes[id]
}
