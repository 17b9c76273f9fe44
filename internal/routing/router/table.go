package router

import (
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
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
			t.directory = succeed(t.directory, d)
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
		}
	}
	t.ranges.Put(d.Span, succeed(before, d))
	for _, p := range newer {
		t.ranges.Put(p.Span, p.to)
	}
}

// succeed makes the target for d. A leader usually outlasts a split or a change of members.
func succeed(before *target, d *keyspace.Descriptor) *target {
	to := &target{Descriptor: d}
	if before != nil {
		to.leader = before.leader
	}
	if !to.has(to.leader) {
		to.passOver(to.leader)
	}
	return to
}
