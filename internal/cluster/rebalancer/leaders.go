package rebalancer

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/cluster/placement"
)

const (
	// maxTransfers bounds those that are begun in a round. The rest is found again in the next.
	maxTransfers = 512
	// A leader that serves busyRate transfers only one in busyShare of its ranges in a round, since a new leader has
	// none of a range's pages in its buffer pool.
	busyShare = 16
	// declineLasts is how long a node that has declined a leadership is offered none. Otherwise one that is catching
	// up, and leads nothing, would draw every offer, and the others would never even out their loads.
	declineLasts = time.Second
	// homeSteadyTime is how long a node must have been well before leaderships go home to it. They do not pay from its
	// budget, so this is what bounds the transfers to a region that comes and goes.
	homeSteadyTime = 5 * time.Second
)

// leaders begins the transfers that a node makes by choice. The mover carries them out, and transferee.go has the
// taker's part.
type leaders struct {
	*Rebalancer
	decliningUntil map[keyspace.NodeID]time.Duration
	restsAt        time.Duration // see placement.RestsAfter
}

func (l *leaders) hasCallers() bool { return l.receiver.current.Led[placement.Rate] >= servedRate }

// transfersPerRound is for a node that leads so many ranges.
func (l *leaders) transfersPerRound(ranges int) int {
	if l.receiver.current.Led[placement.Rate] >= busyRate {
		return 1 + ranges/busyShare
	}
	return maxTransfers
}

// round begins the transfers that come before balance.
func (l *leaders) round(led []*ledRange) {
	l.spareDeclining()
	if l.cfg.Host.Stats().Leaving {
		return
	}
	isSteady := func(id keyspace.NodeID) bool { return l.nodePool.wellFor(id) >= homeSteadyTime }
	left := l.transfersPerRound(len(led))
	for _, w := range led {
		if left == 0 || w.busy() || w.IsJoint() || l.now() < max(w.restUntil, w.summonedUntil) {
			continue
		}
		if transferee := l.balancer.Homeward(&w.Range, isSteady); transferee != 0 {
			l.mover.begin(newTransfer(w, l.cfg.Node, transferee, observe.TransferForHome))
			left--
		}
	}
}

// balance transfers some of the candidates, among so many ranges that are led here. Those that gain most go first, so
// that a gap is closed by few transfers.
func (l *leaders) balance(candidates []*ledRange, ranges int) {
	type choice struct {
		*ledRange
		gain float64
	}
	var choices []choice
	for i, fruitless := 0, 0; i < len(candidates) && fruitless < maxFruitless && len(choices) < maxTransfers; i++ {
		fruitless++
		if transferee, gain := l.balancer.BetterLeader(&candidates[i].Range); transferee != 0 {
			choices, fruitless = append(choices, choice{candidates[i], gain}), 0
		}
	}
	slices.SortStableFunc(choices, func(a, b choice) int { return cmp.Compare(b.gain, a.gain) })
	for left := l.transfersPerRound(ranges); left > 0 && len(choices) > 0; choices = choices[1:] {
		if transferee := l.balancer.Transfer(&choices[0].Range); transferee != 0 {
			l.mover.begin(newTransfer(choices[0].ledRange, l.cfg.Node, transferee, observe.TransferForBalance))
			left, l.restsAt = left-1, l.now()+placement.RestsAfter
		}
	}
}

func (l *leaders) noteDeclined(by keyspace.NodeID) { l.decliningUntil[by] = l.now() + declineLasts }

// spareDeclining keeps this round's transfers from the nodes that have lately declined a leadership.
func (l *leaders) spareDeclining() {
	maps.DeleteFunc(l.decliningUntil, func(_ keyspace.NodeID, until time.Duration) bool { return l.now() >= until })
	for id := range l.decliningUntil {
		if n := l.view.Nodes[id]; n != nil {
			n.Declining = true
		}
	}
}
