package liveness

import (
	"maps"
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
)

// A suspended machine's clock stands still, and it learns of that only when it hears a later cluster time. But nodes
// that were off or suspended before have lost as much of that time, and would hide as much of the standstill. So when this node meets a
// run of another that it did not know, or had long given up, the timestamps that it has given are in doubt until *witnesses* have answered: runs
// that it knew all along. Some may have been suspended with it, so they must make a majority of its neighbourhood, and leave the rest no range to serve.
// Failing that, the clock leaps by as long as the other may have been down, and the timestamps are that much older.

// run is the latest run of another node's process that has been met.
type run struct {
	boot    uint64
	heardAt time.Duration
	witness bool // it was met before the present doubt, if there is one
}

// doubt is the wait for witnesses.
type doubt struct {
	open    bool
	since   time.Duration            // when a new run was last met
	silence time.Duration            // the longest before one
	heard   map[keyspace.NodeID]bool // the witnesses that have answered since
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
	l := t.links[node]
	known := old.boot == boot && (l == nil || l.Live || now < max(l.Since, old.heardAt)+t.self.IDWindow/2)
	t.runs[node] = run{boot, now, first || known && old.witness}
	if first || known {
		return
	}
	silence := now - old.heardAt
	if (l == nil || l.Boot == 0) && t.Readings.Steady(node) { // it was no neighbour, but others have told of it
		silence = 0
	}
	t.doubt = doubt{true, now, max(t.doubt.silence, silence), map[keyspace.NodeID]bool{}}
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

// hearWitness counts a heartbeat that a witness has sent since the doubt began. Its time has been observed, and its run met.
func (t *Tracker) hearWitness(node keyspace.NodeID, b *heartbeat) {
	if t.doubt.open && t.runs[node].witness && b.echoBoot == t.boot && b.echo >= t.doubt.since {
		if t.doubt.heard[node] = true; t.enough(t.doubt.heard) {
			t.endDoubt()
		}
	}
}

// enough reports whether these witnesses, and this node, outnumber its other neighbours, and those can have served nothing without them.
func (t *Tracker) enough(witnesses map[keyspace.NodeID]bool) bool {
	other := func(node keyspace.NodeID) bool { return t.links[node] != nil && !witnesses[node] }
	hidden := func() bool { return t.longSilence() && t.self.CanServe != nil && t.self.CanServe(other) }
	return len(witnesses)+1 > len(t.links)-len(witnesses) && !hidden()
}

// longSilence reports whether the doubt is worth a leap. Ranges remember ids for long enough to allow for less.
func (t *Tracker) longSilence() bool { return t.doubt.silence > t.self.IDWindow/4 }

// reviewDoubt ends the doubt if too few witnesses can be expected.
func (t *Tracker) reviewDoubt(now time.Duration) {
	if !t.doubt.open {
		return
	}
	expected := map[keyspace.NodeID]bool{}
	for _, l := range t.links {
		if t.mayWitness(l, now) {
			expected[l.node] = true
		}
	}
	if len(expected) > 0 && t.enough(expected) && now < t.doubt.since+echoLimit {
		return
	}
	if t.longSilence() {
		t.cfg.Clock.Leap(min(t.doubt.silence, t.self.IDWindow))
	}
	t.endDoubt()
}

func (t *Tracker) endDoubt() {
	t.doubt = doubt{}
	t.cfg.Clock.Trust()
	for node, r := range t.runs {
		t.runs[node] = run{r.boot, r.heardAt, true}
	}
}
