package clustertime

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
)

// Reading is a time that a node's clock has reached.
type Reading struct {
	Node keyspace.NodeID
	Time time.Duration
}

// Readings is how far each node's clock is known to have come. Neighbours pass that on, so that it reaches every node. Any goroutine may use it.
//
// A clock that was far behind when a write began could hide as long a standstill of the writer's machine, and nothing
// that is heard afterwards can show it. So only what had been heard by then vouches for the write's timestamp.
type Readings struct {
	Clock  *Clock
	Window time.Duration // the id window

	mu      sync.RWMutex
	nodes   map[keyspace.NodeID]known
	version uint64 // counts the changes
}

type known struct {
	time    time.Duration
	since   time.Duration // from when, by our clock, it has been within slack of that
	version uint64

	lapsed, resumed time.Duration // it was not, for timestamps between these; lapses within a window count as one
}

// slack is how late a timestamp may be. Ranges allow for a window, and a node that reboots may lose a quarter of one.
func (r *Readings) slack() time.Duration { return r.Window / 2 }

// Hear takes a reading, which our clock has observed. It is rounded down, so that each node is news only a few times in a window.
func (r *Readings) Hear(heard Reading) {
	heard.Time = heard.Time.Truncate(r.Window / 16)
	if heard.Time <= r.get(heard.Node).time {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	k := r.nodes[heard.Node]
	if now := r.Clock.Now(); now-k.time > r.slack() {
		if k.since = now; k.time != 0 {
			if k.resumed == 0 || now-k.resumed > r.Window+RangeLag {
				k.lapsed = k.time + r.slack()
			}
			k.resumed = now
		}
	}
	if r.version++; r.nodes == nil {
		r.nodes = map[keyspace.NodeID]known{}
	}
	k.time, k.version = max(k.time, heard.Time), r.version
	r.nodes[heard.Node] = k
}

func (r *Readings) get(node keyspace.NodeID) known {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.nodes[node]
}

// News returns the readings that have changed since a version and can still vouch for something, and the present version.
func (r *Readings) News(since uint64) (news []Reading, version uint64) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if since == r.version {
		return nil, since
	}
	oldest := r.Clock.Now() - r.slack()
	for node, k := range r.nodes {
		if k.version > since && k.time >= oldest {
			news = append(news, Reading{node, k.time})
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
	return k.since <= timestamp && timestamp <= k.time+r.slack()
}

// Behind reports whether the last that had been heard of a node's clock was far behind a timestamp when ours gave it.
// Unlike InStep, it holds nothing against the time before the node was first heard of, or before a lapse.
func (r *Readings) Behind(node keyspace.NodeID, timestamp time.Duration) bool {
	k := r.get(node)
	return timestamp > k.time+r.slack() || k.lapsed < timestamp && timestamp < k.resumed
}

// Steady reports whether a node is in step for every timestamp of the last window. Ranges refuse earlier ones.
func (r *Readings) Steady(node keyspace.NodeID) bool {
	now := r.Clock.Now()
	return r.InStep(node, max(now-r.Window-RangeLag, 0)) && r.InStep(node, now)
}
