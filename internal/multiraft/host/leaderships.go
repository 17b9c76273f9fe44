package host

import (
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/multiraft/replica"
	"github.com/larchkv/larch/internal/multiraft/upkeep"
)

// leaderships counts the ranges that a node leads, prepares it for those that it is to lead, and gives them away.
// Packages leadership and rebalancer decide which ranges those are. Any goroutine may use it.
type leaderships struct {
	host   *Host
	warmer *upkeep.Warmer
	count  atomic.Int64
	// leaving says that the node takes no more, and handingOver that their next leaders are being chosen; see Leave.
	leaving, handingOver atomic.Bool
}

// note is told when a group begins or ceases to lead.
func (l *leaderships) note(g *group, leads bool) {
	if leads {
		l.count.Add(1)
	} else {
		l.count.Add(-1)
	}
	if g.rows.SetServed(leads); leads && g.rows.HasFiles() {
		l.warmer.Wake()
	}
}

// Leads reports whether this node believes that it leads a range.
func (l *leaderships) Leads(id keyspace.RangeID) bool {
	g := l.host.ranges.group(id)
	return g != nil && g.leaderNode() == l.host.self.Node
}

// PrepareToLead brings a range's files into memory, and reports whether they are there.
// The caller asks again until then.
func (l *leaderships) PrepareToLead(id keyspace.RangeID) (ready bool) {
	g := l.host.ranges.group(id)
	if g == nil {
		return true
	}
	rows := g.applier.shared.Load()
	return rows == nil || !rows.HasFiles() || l.warmer.Expect(id)
}

// Transfer hands a range's leadership to the voter on another node, if that one is current.
func (l *leaderships) Transfer(id keyspace.RangeID, to keyspace.NodeID) {
	if g := l.host.ranges.group(id); g != nil {
		g.do(func(r *replica.Replica) { r.Transfer(to) })
	}
}

// Leave transfers every leadership, takes no more, and calls done when none is left or time is up.
//
// First handOver has its turn, which chooses and prepares the next leaders, and says when it has ended. What is still
// led here then goes to any follower that can take it.
func (l *leaderships) Leave(handOver func(ended func()), done func()) {
	const patience, leastPatience = 3 * time.Second, time.Second
	began := l.host.cfg.Runtime.Now()
	l.handingOver.Store(true)
	l.leaving.Store(true)
	handOver(func() {
		l.handingOver.Store(false)
		l.shed(max(began+patience, l.host.cfg.Runtime.Now()+leastPatience), done)
	})
}

func (l *leaderships) shed(deadline time.Duration, done func()) {
	const period = 20 * time.Millisecond
	// A successor needs our vote, and our last writes their answers. On slow disks that takes a while.
	const successionSyncs, longestSuccession = 4, 2 * time.Second
	succession := min(successionSyncs*l.host.cfg.Store.Log.LastWrite(), longestSuccession)
	deadline += succession
	var check func()
	check = func() {
		if l.count.Load() == 0 || l.host.cfg.Runtime.Now() > deadline {
			l.host.cfg.Runtime.After(succession, done)
			return
		}
		l.wakeAll()
		l.host.cfg.Runtime.After(period, check)
	}
	check()
}

func (l *leaderships) wakeAll() {
	for _, g := range l.host.ranges.all() {
		if g.leaderNode() == l.host.self.Node {
			g.stepper.Wake()
		}
	}
}

// IsHandingOver implements replica.Host.
func (g *group) IsHandingOver() bool { return g.host.leaderships.handingOver.Load() }
