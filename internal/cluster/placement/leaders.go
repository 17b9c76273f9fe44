package placement

import (
	"math"
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
)

// This file chooses leaders. Transfers lower the sum, over nodes, of the square of what a node leads divided by its
// capacity. That sum is least when all lead in proportion to their capacities. Each transfer must lower it by more than
// a friction, so while loads and capacities stand still, transfers come to an end.

var (
	// transferFriction is the gap between two leaders, in means, that is left alone.
	transferFriction = Weight{Count: 0.04, Rate: 0.06}
	// restingFriction replaces it for a node that has come to rest. Without that margin, a transfer that was just not
	// worth making would be made sooner or later, when the rates happen to be measured in its favour.
	restingFriction = Weight{Count: 0.06, Rate: 0.12}
	// homeMoveFriction replaces it where a leadership can stay at home only if its replica moves too.
	homeMoveFriction = Weight{Count: 0.1, Rate: 0.1}
)

const (
	// RestsAfter is how long after its last transfer for the sake of balance a node counts as resting.
	RestsAfter = 5 * time.Second
	// maxUphill is how much more, in means, a node may serve than the one that it takes a leadership from.
	maxUphill = 0.25
	// leastCountWeight is how much the numbers of ranges matter beside their traffic, once there is plenty of that.
	// A node may lead only a few ranges, of which one has ten times the traffic of another.
	leastCountWeight = 0.25
)

// sizes returns the capacities of two nodes, in means. They count as equal if either does not say.
func (b *Balancer) sizes(from, to Load) (float64, float64) {
	if from.Capacity == 0 || to.Capacity == 0 || b.meanCapacity == 0 {
		return 1, 1
	}
	return from.Capacity / b.meanCapacity, to.Capacity / b.meanCapacity
}

func (b *Balancer) countWeight() float64 {
	return max(leastUnit[Rate]/b.ledUnit[Rate], leastCountWeight)
}

func (b *Balancer) friction() Weight {
	if b.IsResting {
		return restingFriction
	}
	return transferFriction
}

// transferGain is how much better it would be for one node to lead a range than for another, which leads it now.
func (b *Balancer) transferGain(w Weight, from, to Load, friction Weight) float64 {
	fromSize, toSize := b.sizes(from, to)
	isUphill := w[Rate] > 0 && from.Led[Rate]/fromSize-to.Led[Rate]/toSize < -maxUphill*b.ledUnit[Rate]
	gain := func(measure int, amount float64) float64 {
		gapHalfWay := (from.Led[measure]-amount/2)/fromSize - (to.Led[measure]+amount/2)/toSize
		return amount / b.ledUnit[measure] * (gapHalfWay/b.ledUnit[measure] - friction[measure])
	}
	// A rate is known only as well as some seconds of counting can tell. The transfer must do good
	// whether it is higher or lower, or a range that is a node's whole load would go to and fro.
	noise := math.Sqrt(w[Rate])
	sum := b.countWeight()*gain(Count, w[Count]) + min(gain(Rate, max(0, w[Rate]-noise)), gain(Rate, w[Rate]+noise))
	if isUphill {
		return min(sum, 0)
	}
	return sum
}

// WorthTransferring reports whether a range should go from its leader to a node, given their loads.
func (b *Balancer) WorthTransferring(w Weight, from, to Load) bool {
	return to.Strain != Pressed && b.transferGain(w, from, to, b.friction()) > 0
}

// mayLead reports whether another member could take over r just now.
func (v *View) mayLead(r *Range, m keyspace.Member) bool {
	return m.Node != v.Self && m.Stays() && v.accepts(m.Node) && !v.Nodes[m.Node].Declining && v.works(r, m.Node)
}

// Heir returns the voter that had best lead r if this node does not, among those that suit, and counts r as led by it.
// It is the one nearest to r's home, and then the one that would lead least for its capacity. It is zero if there is
// none.
func (b *Balancer) Heir(r *Range, suits func(keyspace.NodeID) bool) (best keyspace.NodeID) {
	var bestRank [2]float64
	for _, m := range r.Members {
		if !b.mayLead(r, m) || !suits(m.Node) {
			continue
		}
		n := b.Nodes[m.Node]
		_, size := b.sizes(b.Nodes[b.Self].Load, n.Load)
		led := n.Led.Plus(1, r.Weight)
		burden := (led[Rate]/b.ledUnit[Rate] + b.countWeight()*led[Count]/b.ledUnit[Count]) / size
		rank := [2]float64{float64(b.Fleet.HomeRank(r.Descriptor, m.Node)), burden}
		if best == 0 || slices.Compare(rank[:], bestRank[:]) < 0 {
			best, bestRank = m.Node, rank
		}
	}
	b.shiftLeader(r, best)
	return best
}

// Homeward is Heir, among the nodes that had better lead r than this one, have room, and are steady.
func (b *Balancer) Homeward(r *Range, isSteady func(keyspace.NodeID) bool) keyspace.NodeID {
	if !b.hasHomes() && !b.isKeptWhileDraining() {
		return 0
	}
	return b.Heir(r, func(id keyspace.NodeID) bool { return b.hadBetterLead(r, id) && !b.pressed(id) && isSteady(id) })
}

// BetterLeader returns the voter that had best lead a Settled range for the sake of balance, and how much that would
// gain. It returns zero if the range had better stay. No node that is pressed is chosen, so an overload that all nodes
// share moves nothing.
func (b *Balancer) BetterLeader(r *Range) (best keyspace.NodeID, bestGain float64) {
	for _, m := range r.Members {
		if !b.mayLead(r, m) || b.pressed(m.Node) || b.Fleet.HomeRank(r.Descriptor, m.Node) > b.Fleet.HomeRank(r.Descriptor, b.Self) {
			continue
		}
		if g := b.transferGain(r.Weight, b.Nodes[b.Self].Load, b.Nodes[m.Node].Load, b.friction()); g > bestGain {
			best, bestGain = m.Node, g
		}
	}
	return best, bestGain
}

// Transfer is BetterLeader, and counts the range as led by that node.
func (b *Balancer) Transfer(r *Range) keyspace.NodeID {
	best, _ := b.BetterLeader(r)
	b.shiftLeader(r, best)
	return best
}

// shiftLeader counts a range as led by another node, unless that is zero.
func (v *View) shiftLeader(r *Range, to keyspace.NodeID) {
	if to != 0 {
		v.Nodes[v.Self].Led = v.Nodes[v.Self].Led.Plus(-1, r.Weight.Leading())
		v.Nodes[to].Led = v.Nodes[to].Led.Plus(1, r.Weight.Leading())
	}
}
