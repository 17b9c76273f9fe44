package rebalancer

import (
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/cluster/placement"
)

const (
	// settleTime is how long a node that has come back is left to catch up before it is given more.
	settleTime = 2 * time.Second
	// calmTime is how long balancing pauses when several neighbours fail or return at once.
	// If the cause is overload, moves would only add to it.
	calmTime = 3 * time.Second
	// multiplyTime is that pause while ranges are being split wholesale, when no two nodes' counts can be compared.
	multiplyTime = 1500 * time.Millisecond
	// lullTime is the longest such pause while traffic has stopped, lest a short lull undo all that was done for it.
	lullTime = 15 * time.Second
	// rushTime is how long new neighbours go ungreeted after several nodes have joined in one round.
	rushTime = time.Second
	// markedDownTime is how long a node that left an offer unanswered counts as down.
	markedDownTime = 20 * time.Second

	// Each distant node that is probed costs two connections for a while. So only while it has a surplus, and
	// finds moves to make, does a rebalancer ask after copysets in every round: this many at most.
	eagerProbes     = 8
	surplusPerProbe = 4
	eagerTime       = 5 * time.Second
	// Otherwise it asks after one now and then, in case all its neighbours are as overloaded as itself.
	idleProbePeriod = 20 * time.Second
)

// nodePool builds the rebalancer's view of other nodes, as CockroachDB's store pool does. It goes by the neighbours'
// heartbeats, and by probes of some distant nodes, drawn at random, which let a range go straight to a distant copyset
// instead of reaching it by many moves.
type nodePool struct {
	*Rebalancer
	layout     *placement.Layout
	probed     map[keyspace.NodeID]probed
	eagerUntil time.Duration
	nextProbe  time.Duration
	calmAt     time.Duration
	rushEnds   time.Duration
	lull       bool
	lullEnds   time.Duration // at the latest

	ratesSettleAt time.Duration // see View.DoubtsRates
}

// probed is what a distant node said of itself.
type probed struct {
	placement.Node
	until time.Duration
}

func (l *nodePool) buildView() *placement.View {
	l.followLayout()
	now := l.now()
	v := &placement.View{
		Layout: l.layout, Self: l.cfg.Node, Ranges: l.cfg.Directory.RangeCount(), Nodes: map[keyspace.NodeID]*placement.Node{},
	}
	v.IsResting = now >= l.leaders.restsAt
	for id, t := range l.probed {
		if now > t.until {
			delete(l.probed, id)
		} else {
			v.Nodes[id] = &t.Node
		}
	}
	upsets, own := 0, l.cfg.Host.Stats()
	for id, n := range l.cfg.Liveness.All() {
		if l.view != nil && l.view.Nodes[id] != nil && l.view.Nodes[id].Down == n.Fit() {
			upsets++
		}
		if load, ok := placement.ParseLoad(n.Load); ok || !n.Fit() {
			slow := n.Hampered() || n.SlowSync > 0 && own.SlowSync > 0 // among such disks, an election costs a range seconds
			v.Nodes[id] = &placement.Node{Down: !n.Fit(), Closed: n.Leaving || n.Full || l.justBack(id), Full: n.Full, Slow: slow, Load: load}
		}
	}
	if upsets > 1 {
		l.calmAt = max(l.calmAt, now+calmTime)
	}
	if l.view != nil {
		l.noteSplits(v.Ranges-l.view.Ranges, v.Ranges)
	}
	l.noteRate()
	v.Nodes[v.Self] = &placement.Node{Closed: !l.receiver.open(), Full: own.Full, Slow: own.Hampered(), Load: l.receiver.current}
	for _, n := range v.Nodes { // in any order
		if n.Strain == placement.Pressed && !n.Down {
			l.ratesSettleAt = now + rateMemory
		}
	}
	v.DoubtsRates = now < l.ratesSettleAt
	return v
}

// followLayout keeps in touch with the nodes of this one's copysets. While nodes join in a
// rush, each round has other copysets, and greeting them all would cost hundreds of connections.
func (l *nodePool) followLayout() {
	fleet, before := l.cfg.Directory.Fleet(), l.layout
	if before == nil || before.Fleet != fleet {
		l.layout = placement.NewLayout(fleet)
	}
	if before != nil && len(fleet.Nodes) > len(before.Fleet.Nodes)+1 {
		l.rushEnds = l.now() + rushTime
	}
	if l.now() < l.rushEnds {
		return
	}
	for _, set := range l.layout.Around(l.cfg.Node) {
		for _, id := range set {
			if id != l.cfg.Node {
				l.cfg.Liveness.Watch(id)
			}
		}
	}
}

// noteSplits pauses balancing if the last round's splits are many among some ranges.
func (l *nodePool) noteSplits(splits, ranges int) {
	if splits >= max(4, ranges/10) {
		l.calmAt = max(l.calmAt, l.now()+multiplyTime)
	}
}

// noteRate finds a lull, which lasts from when a busy node's traffic falls away until it is back. The directory's
// does not count: it comes in bursts, and one is over just when new ranges are to be spread.
func (l *nodePool) noteRate() {
	rate := l.receiver.current.Led[placement.Rate]
	if w := l.ledRanges[keyspace.DirectoryRange]; w != nil {
		rate -= w.Weight[placement.Rate]
	}
	if rate >= busyRate {
		l.lullEnds = l.now() + lullTime
	}
	l.lull = rate < busyRate/2 && l.now() < l.lullEnds
}

// justBack reports whether a node was down a moment ago. One that we have only just met was not.
func (l *nodePool) justBack(id keyspace.NodeID) bool {
	if l.view == nil || l.view.Nodes[id] == nil {
		return false
	}
	was := l.view.Nodes[id]
	return (was.Down || was.Closed) && l.wellFor(id) < settleTime
}

// wellFor returns for how long a neighbour has been live, if it is fit.
func (l *nodePool) wellFor(id keyspace.NodeID) time.Duration {
	if n := l.cfg.Liveness.Get(id); n.Fit() && !n.Full {
		return l.now() - n.Since
	}
	return 0
}

// probe asks distant nodes for their loads, for the next round.
func (l *nodePool) probe(moving bool) {
	now, sets := l.now(), 0
	if moving {
		l.eagerUntil = now + eagerTime
	}
	switch {
	case now < l.eagerUntil && l.view.Surplus() > 0:
		sets = min(eagerProbes, 1+l.view.Surplus()/surplusPerProbe)
	case now >= l.nextProbe:
		sets, l.nextProbe = 1, now+idleProbePeriod
	}
	for range sets {
		for _, id := range l.layout.Sets[l.cfg.Runtime.Random()%uint64(len(l.layout.Sets))] {
			if id != l.cfg.Node && l.cfg.Liveness.Get(id).Boot == 0 {
				l.send(id, message{kind: askLoad})
			}
		}
	}
}

func (l *nodePool) hear(id keyspace.NodeID, n placement.Node) {
	l.probed[id] = probed{Node: n, until: l.now() + l.period*5/4}
}

func (l *nodePool) markDown(id keyspace.NodeID) {
	l.probed[id] = probed{Node: placement.Node{Down: true}, until: l.now() + markedDownTime}
}
