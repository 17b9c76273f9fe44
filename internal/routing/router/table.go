package router

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/sys/prefetch"
)

// leaderlessPeriod is how often a leaderless range is asked whether it has a leader again.
const leaderlessPeriod = 20 * time.Millisecond

// A range is down once calls have asked around in vain for downAfter, which is longer than an election, and for downLasts after the last did.
const downAfter, downLasts = 2 * time.Second, 200 * time.Millisecond

// target is a range, and our guess at its leader.
type target struct {
	*keyspace.Descriptor
	leader keyspace.NodeID
	// served is the last node to serve a call, whereas leader may come from a redirect. That copy was sent at servedAt.
	served   keyspace.NodeID
	servedAt time.Duration
	// superseded means that a newer range has taken some of the keys that the table's index gives to this one.
	superseded bool

	// leaderless means that a call has asked around in vain. Until one succeeds,
	// only one call goes out in each leaderlessPeriod, so an election is not buried in retries.
	leaderless bool
	retryAt    time.Duration
	// Those calls began to fail at failingFrom, and have not let up for long until failedAt.
	failingFrom, failedAt time.Duration
}

// noteUnserved takes a call that has asked around in vain, the last time with a copy that was sent at a time.
func (t *target) noteUnserved(sent, now time.Duration) {
	if sent < t.servedAt {
		return
	}
	if !t.leaderless || now-t.failedAt > downAfter {
		t.failingFrom = now
	}
	t.leaderless, t.failedAt = true, now
}

func (t *target) down(now time.Duration) bool {
	return t != nil && t.leaderless && t.failedAt-t.failingFrom >= downAfter && now-t.failedAt < downLasts
}

// noteServed takes the answer to a copy that was sent at a time. A late one says nothing of who leads now.
func (t *target) noteServed(node keyspace.NodeID, sent time.Duration) {
	if sent >= t.servedAt {
		t.leader, t.served, t.servedAt, t.leaderless = node, node, sent, false
	}
}

func (t *target) has(node keyspace.NodeID) bool {
	_, member := t.On(node)
	return member
}

// admits reports whether a copy may be sent now.
func (t *target) admits(now time.Duration) bool {
	if t.leaderless {
		if now < t.retryAt {
			return false
		}
		t.retryAt = now + leaderlessPeriod
	}
	return true
}

// passOver moves the guess on to the next voter, if it is still node.
func (t *target) passOver(node keyspace.NodeID) {
	if t.leader != node {
		return
	}
	at := slices.IndexFunc(t.Members, func(m keyspace.Member) bool { return m.Node == node })
	for i := range t.Members {
		if m := t.Members[(at+1+i)%len(t.Members)]; !m.Learner {
			t.leader = m.Node
			return
		}
	}
}

// table maps each key to the newest range known to have held it.
type table struct {
	ranges    keyspace.Map[*target]
	directory *target
	near      []keyspace.NodeID // see Router.SetNear

	// index is a copy of ranges that is quick to search, and needs no lock. Wherever it is out of date, it gives nil
	// or a target that is superseded. It is made anew once such misses have cost about as much as that does.
	index   atomic.Pointer[index]
	changed bool // ranges has, since the index was made
	misses  int  // since then
}

type index struct {
	starts  keyspace.Index
	targets []*target // for each of the starts; nil where no range is known
}

// guess returns what the index has for q, which must then be confirmed. It needs no lock.
func (t *table) guess(q *command.Request) (to *target) {
	if x := t.index.Load(); x != nil && !q.System() {
		if i := x.starts.Find(q.Key); i >= 0 {
			to = x.targets[i]
			prefetch.Read(to)
		}
	}
	return to
}

// confirm is find, for a caller that may have a guess.
func (t *table) confirm(q *command.Request, guess *target) *target {
	if guess != nil && !guess.superseded {
		return guess
	}
	if t.changed && !q.System() {
		t.misses++
		if x := t.index.Load(); x == nil || t.misses > len(x.targets) {
			t.reindex()
		}
	}
	return t.find(q)
}

func (t *table) reindex() {
	var starts []string
	var targets []*target
	for span, to := range t.ranges.Overlapping(keyspace.Span{}) {
		if last := len(starts) - 1; last >= 0 && starts[last] == span.Start { // no gap follows the range before
			starts, targets = starts[:last], targets[:last]
		}
		starts, targets, to.superseded = append(starts, span.Start), append(targets, to), false
		if span.End != "" {
			starts, targets = append(starts, span.End), append(targets, nil)
		}
	}
	t.index.Store(&index{keyspace.NewIndex(starts), targets})
	t.changed, t.misses = false, 0
}

func (t *table) find(q *command.Request) *target {
	if q.System() {
		return t.directory
	}
	to, _ := t.ranges.Find(q.Key)
	return to
}

func (t *table) learn(d *keyspace.Descriptor) {
	if d.IsDirectory() {
		if t.directory == nil || t.directory.Epoch < d.Epoch {
			t.directory = t.succeed(t.directory, d)
		}
		return
	}
	before, _ := t.ranges.Find(d.Start)
	if before != nil && before.ID == d.ID && before.Epoch == d.Epoch || d.End != "" && d.End <= d.Start {
		return
	}
	type piece struct {
		keyspace.Span
		to *target
	}
	var newer []piece
	for span, to := range t.ranges.Overlapping(d.Span) {
		if to.Epoch >= d.Epoch {
			newer = append(newer, piece{span, to})
		} else {
			to.superseded = true
		}
	}
	t.changed = true
	t.ranges.Put(d.Span, t.succeed(before, d))
	for _, p := range newer {
		t.ranges.Put(p.Span, p.to)
	}
}

// succeed makes the target for d. A leader usually outlasts a split or a change of members.
func (t *table) succeed(before *target, d *keyspace.Descriptor) *target {
	to := &target{Descriptor: d}
	if before != nil {
		to.leader = before.leader
	}
	if to.has(to.leader) {
		return to
	}
	isNearVoter := func(m keyspace.Member) bool { return !m.Learner && slices.Contains(t.near, m.Node) }
	if i := slices.IndexFunc(d.Members, isNearVoter); i >= 0 {
		to.leader = d.Members[i].Node
	} else {
		to.passOver(to.leader)
	}
	return to
}
