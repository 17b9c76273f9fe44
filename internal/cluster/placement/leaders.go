package placement

import (
	"math"

	"github.com/larchkv/larch/internal/base/keyspace"
)

// This file chooses leaders. Transfers lower the sum, over nodes, of the square of what a node leads divided by its
// capacity. That sum is least when all lead in proportion to their capacities. Each transfer must lower it by more than
// a friction, so while loads and capacities stand still, transfers come to an end.

// transferFriction is the gap between two leaders, in means, that is left alone.
var transferFriction = Weight{Count: 0.04, Rate: 0.06}

const (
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

// transferGain is how much better it would be for one node to lead a range than for another, which leads it now.
func (b *Balancer) transferGain(w Weight, from, to Load) float64 {
	fromSize, toSize := b.sizes(from, to)
	if w[Rate] > 0 && from.Led[Rate]/fromSize-to.Led[Rate]/toSize < -maxUphill*b.ledUnit[Rate] {
		return 0
	}
	gain := func(measure int, amount float64) float64 {
		gapHalfWay := (from.Led[measure]-amount/2)/fromSize - (to.Led[measure]+amount/2)/toSize
		return amount / b.ledUnit[measure] * (gapHalfWay/b.ledUnit[measure] - transferFriction[measure])
	}
	countWeight := max(leastUnit[Rate]/b.ledUnit[Rate], leastCountWeight)
	// A rate is known only as well as some seconds of counting can tell. The transfer must do good
	// whether it is higher or lower, or a range that is a node's whole load would go to and fro.
	noise := math.Sqrt(w[Rate])
	return countWeight*gain(Count, w[Count]) + min(gain(Rate, max(0, w[Rate]-noise)), gain(Rate, w[Rate]+noise))
}

// WorthTransferring reports whether a range should go from its leader to a node, given their loads.
func (b *Balancer) WorthTransferring(w Weight, from, to Load) bool {
	return to.Strain != Pressed && b.transferGain(w, from, to) > 0
}

// BetterLeader returns the voter that had best lead a Settled range for the sake of balance, and how much that would
// gain. It returns zero if the range had better stay. No node that is pressed is chosen, so an overload that all nodes
// share moves nothing.
func (b *Balancer) BetterLeader(r *Range) (best keyspace.NodeID, bestGain float64) {
	for _, m := range r.Members {
		if m.Node == b.Self || !b.accepts(m.Node) || b.pressed(m.Node) || b.Nodes[m.Node].Declining || !b.works(r, m.Node) {
			continue
		}
		if g := b.transferGain(r.Weight, b.Nodes[b.Self].Load, b.Nodes[m.Node].Load); g > bestGain {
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
