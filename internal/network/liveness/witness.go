package liveness

import (
	"maps"
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
)

// A suspended machine's clock stands still, and it learns of that only when it hears a later cluster time. But nodes
// that were down meanwhile have lost as much of that time, and would hide as much of the standstill. So when this node meets a
// run of another that it did not know, the timestamps that it has given are in doubt until a *witness* has answered: a run
// that it knew before. Failing that, the clock leaps by as long as the other may have been down, and they are that much older.

// run is the latest run of another node's process that has been met.
type run struct {
	boot    uint64
	heardAt time.Duration
	witness bool // it was met before the present doubt, if there is one
}

// doubt is the wait for a witness.
type doubt struct {
	open    bool
	since   time.Duration // when a new run was last met
	silence time.Duration // the longest before one
}

// Meet notes that a run of a node has been heard from, in any way. It must come before any write is sent to that run.
func (t *Tracker) Meet(node keyspace.NodeID, boot uint64) {
	report := t.self.Report()
	t.mu.Lock()
	defer t.mu.Unlock()
	t.meet(node, boot, report, t.cfg.Runtime.Now())
}

func (t *Tracker) meet(node keyspace.NodeID, boot uint64, report Report, now time.Duration) {
	old, first := t.runs[node], len(t.runs) == 0 // a node takes no write before it has heard another, unless it can do without them
	t.runs[node] = run{boot, now, first || old.boot == boot && old.witness}
	if first || old.boot == boot {
		return
	}
	t.doubt = doubt{true, now, max(t.doubt.silence, now-old.heardAt)}
	t.cfg.Clock.Doubt()
	for _, node := range slices.Sorted(maps.Keys(t.links)) {
		if l := t.links[node]; t.mayWitness(l, now) {
			t.send(l, heartbeat{Report: report, stamp: now, hurry: true})
		}
	}
	t.reviewDoubt(now)
}

func (t *Tracker) mayWitness(l *link, now time.Duration) bool {
	r := t.runs[l.node]
	return r.witness && now < r.heardAt+gapLimit
}

// hearWitness ends the doubt if a heartbeat was sent by a witness since it began. Its time has been observed, and its run met.
func (t *Tracker) hearWitness(node keyspace.NodeID, b *heartbeat) {
	if t.doubt.open && t.runs[node].witness && b.echoBoot == t.boot && b.echo >= t.doubt.since {
		t.endDoubt()
	}
}

// reviewDoubt ends the doubt if no witness can be expected.
func (t *Tracker) reviewDoubt(now time.Duration) {
	if !t.doubt.open {
		return
	}
	for _, l := range t.links {
		if t.mayWitness(l, now) && now < t.doubt.since+echoLimit {
			return
		}
	}
	t.cfg.Clock.Leap(min(t.doubt.silence, t.self.IDWindow))
	t.endDoubt()
}

func (t *Tracker) endDoubt() {
	t.doubt = doubt{}
	t.cfg.Clock.Trust()
	for node, r := range t.runs {
		t.runs[node] = run{r.boot, r.heardAt, true}
	}
}
