package clustertime

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
)

// Reading is a time that a node's clock has reached, once it is rounded down.
type Reading struct {
	Node keyspace.NodeID
	Time time.Duration
}

// Readings is how far each node's clock is known to have come. Neighbours pass that on, so that it reaches every node. Any goroutine may use it.
//
// A clock that was far behind when a write began could hide as long a standstill of the writer's machine, and nothing
// that is heard afterwards can show it. So only what had been heard by then vouches for the write's timestamp.
//
// A first copy can afford a timestamp that is a little late. But a repeat that was sent near the end of the
// window would then miss its id. So a copy is also made older by as much as our clock was ahead when it began.
type Readings struct {
	Clock  *Clock
	Window time.Duration // the id window

	mu      sync.RWMutex
	nodes   map[keyspace.NodeID]known
	version uint64 // counts the changes
}

type known struct {
	time    time.Duration
	version uint64

	lapsed, resumed time.Duration // it was not within slack of our clock between these; lapses within a window count as one

	last  sample
	leads []lead // of the last window, in order, and at most one for each step of it
}

// sample is a reading that has not been rounded, and the local time at which it came.
type sample struct{ reading, at time.Duration }

// lead says that our clock was up to so far ahead of a node's, from when that had reached a reading until ours gave another.
type lead struct{ by, from, until time.Duration }

// correct takes the lead out of a timestamp that was given while it lasted.
func (l lead) correct(timestamp time.Duration) time.Duration {
	if l.by <= leadGrain || timestamp >= l.until {
		return timestamp
	}
	return min(timestamp, max(timestamp-l.by, l.from))
}

// leadOver returns the present lead. A mere silence adds nothing to it: an id that settled
// before the sample is older by all of that, and one that settled later is within slack.
func (r *Readings) leadOver(s sample) lead {
	return lead{time.Duration(r.Clock.offset.Load()) - (s.reading - s.at), s.reading, math.MaxInt64}
}

// step is that to which readings are rounded.
func (r *Readings) step() time.Duration { return r.Window / 16 }

// slack is how late a timestamp may be. Ranges allow for a window, and a node that reboots may lose a quarter of one.
func (r *Readings) slack() time.Duration { return r.Window / 2 }

// Hear takes a reading, which our clock has observed. It is rounded down, so that each node is news only a few times in a window.
func (r *Readings) Hear(heard Reading) {
	rounded := heard.Time.Truncate(r.step())
	if k := r.get(heard.Node); rounded <= k.time && heard.Time <= k.last.reading+leadGrain {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	k, at := r.nodes[heard.Node], r.Clock.rt.Now()
	now := r.Clock.Now()
	if heard.Time > k.last.reading {
		k.leads, k.last = r.endLead(k, now), sample{heard.Time, at}
	}
	if rounded > k.time {
		if now-k.time > r.slack() {
			if k.resumed == 0 || now-k.resumed > r.Window+RangeLag {
				k.lapsed = k.time + r.slack()
			}
			k.resumed = now
		}
		r.version++
		k.time, k.version = rounded, r.version
	}
	if r.nodes == nil {
		r.nodes = map[keyspace.NodeID]known{}
	}
	r.nodes[heard.Node] = k
}

// endLead returns a node's leads with the present one. It does not change the old list, which others may be reading.
func (r *Readings) endLead(k known, now time.Duration) []lead {
	l, leads := r.leadOver(k.last), k.leads
	for len(leads) > 0 && now-leads[0].until > r.Window+RangeLag {
		leads = leads[1:]
	}
	if l.until = now; l.by <= leadGrain || k.last.reading == 0 {
		return leads
	}
	if n := len(leads) - 1; n >= 0 && leads[n].until >= now.Truncate(r.step()) {
		l.by, l.from, leads = max(l.by, leads[n].by), leads[n].from, leads[:n]
	}
	return append(slices.Clip(leads), l)
}

func (r *Readings) get(node keyspace.NodeID) known {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.nodes[node]
}

// News returns the readings that have changed since a version and can still vouch for something, and the present version.
// Each has run on since its sample, so that its age does not look like a lead. But it stays within the step that the node is known to have reached.
func (r *Readings) News(since uint64) (news []Reading, version uint64) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if since == r.version {
		return nil, since
	}
	oldest, at := r.Clock.Now()-r.slack(), r.Clock.rt.Now()
	for node, k := range r.nodes {
		if k.version > since && k.time >= oldest {
			news = append(news, Reading{node, min(k.last.reading+at-k.last.at, k.time+r.step()-1)})
		}
	}
	slices.SortFunc(news, func(a, b Reading) int { return cmp.Compare(a.Node, b.Node) })
	return news, r.version
}

// Lag returns how far a node's clock may be behind ours.
func (r *Readings) Lag(node keyspace.NodeID) time.Duration { return r.Clock.Now() - r.get(node).time }

// InStep reports whether a node's clock was known to be near ours when ours gave a timestamp.
func (r *Readings) InStep(node keyspace.NodeID, timestamp time.Duration) bool {
	k := r.get(node)
	return k.resumed <= timestamp && timestamp <= k.time+r.slack()
}

// Behind reports whether the last that had been heard of a node's clock was far behind a timestamp when ours gave it.
// So it is if nothing had been heard. Unlike InStep, it holds nothing against the time before a lapse.
func (r *Readings) Behind(node keyspace.NodeID, timestamp time.Duration) bool {
	k := r.get(node)
	return timestamp > k.time+r.slack() || k.lapsed < timestamp && timestamp < k.resumed
}

// Timestamp returns one of ours, less what our clock was then known to be ahead of a node's.
func (r *Readings) Timestamp(node keyspace.NodeID, timestamp time.Duration) time.Duration {
	k := r.get(node)
	for _, l := range k.leads {
		if timestamp < l.until {
			return l.correct(timestamp)
		}
	}
	return r.leadOver(k.last).correct(timestamp)
}

// Steady reports whether a node is in step for every timestamp of the last window. Ranges refuse earlier ones.
func (r *Readings) Steady(node keyspace.NodeID) bool {
	now := r.Clock.Now()
	return r.InStep(node, max(now-r.Window-RangeLag, 0)) && r.InStep(node, now)
}
