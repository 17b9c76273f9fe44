package multiraft

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/sched"
)

const (
	// gapPerWrite is how long the gate stays shut for each write a second that a core is offered.
	gapPerWrite = 300 * time.Nanosecond
	// minGap is the shortest wait that a timer can keep to.
	minGap = time.Millisecond
	// ratePeriod is the time over which the gate measures the rate.
	ratePeriod = 50 * time.Millisecond
)

// gate lets writes through to their ranges in rounds. An entry costs Raft
// several times what a command costs to apply, and most ranges see one command
// at a time. So the busier the node, the longer writes gather, to share an
// entry, a frame and a sync. On a quiet node the gate stands open.
type gate struct {
	rt     sched.Runtime
	cores  int
	maxGap time.Duration
	writes *atomic.Uint64 // offered to the node so far

	mu       sync.Mutex
	waiting  []*group
	openedAt time.Duration
	gap      time.Duration

	countedAt time.Duration
	counted   uint64
}

// hold takes a group that has just been given its first call since the last round.
func (t *gate) hold(g *group) {
	t.mu.Lock()
	if len(t.waiting) > 0 {
		t.waiting = append(t.waiting, g)
		t.mu.Unlock()
		return
	}
	now := t.rt.Now()
	t.measure(now)
	wait := t.openedAt + t.gap - now
	if wait > 0 {
		t.waiting = append(t.waiting, g)
	} else {
		t.openedAt = now
	}
	t.mu.Unlock()
	if wait > 0 {
		t.rt.After(wait, t.open)
	} else {
		g.letIn()
	}
}

func (t *gate) measure(now time.Duration) {
	if elapsed := now - t.countedAt; elapsed >= ratePeriod {
		writes := t.writes.Load()
		perCore := float64(writes-t.counted) / elapsed.Seconds() / float64(t.cores)
		t.counted, t.countedAt = writes, now
		if t.gap = min(time.Duration(perCore)*gapPerWrite, t.maxGap); t.gap < minGap {
			t.gap = 0
		}
	}
}

func (t *gate) open() {
	t.mu.Lock()
	groups := t.waiting
	t.waiting, t.openedAt = make([]*group, 0, cap(groups)), t.rt.Now()
	t.mu.Unlock()
	for _, g := range groups {
		g.letIn()
	}
}

// letIn moves the calls that have gathered into the group's inbox.
func (g *group) letIn() {
	g.mu.Lock()
	g.inbox.calls, g.gathered = append(g.inbox.calls, g.gathered...), emptied(g.gathered)
	g.mu.Unlock()
	g.stepper.Wake()
}
