package placement

import (
	"maps"
	"slices"

	"github.com/larchkv/larch/internal/keyspace"
)

// Balance lowers one number: the sum, over nodes and measures, of the square of
// a node's load in units of the mean. A range moves only if that sum falls by
// more than a friction, so moves cannot go round in circles and come to an end.
// It needs no totals and no notion of a zone's share: where copysets tie a
// zone's total, the least sum is the one in which the zone's nodes are equal.
var (
	// A friction is the gap, in means, that is left alone. Rates are noisy and get more room.
	moveFriction     = Weight{Count: 0.05, Bytes: 0.05, Rate: 0.12}
	transferFriction = Weight{Count: 0.04, Rate: 0.06}
	// leastUnit keeps trifles from being evened out.
	leastUnit = Weight{Count: 1, Bytes: 16 << 20, Rate: 500}
)

// Balancer makes one round of a node's decisions for the sake of balance. It writes them into its View.
//
// The View is a little old, and other leaders are looking at the same gaps, so
// a decision is only a proposal. It must be checked, with WorthMoving or
// WorthTransferring, against loads that count what the others have proposed.
type Balancer struct {
	*View
	heldUnit, ledUnit Weight
	open              []Copyset // whose nodes are all known to accept replicas
}

// NewBalancer starts a round.
func NewBalancer(v *View) *Balancer {
	b := &Balancer{View: v}
	serving := 0.0
	for _, id := range slices.Sorted(maps.Keys(v.Nodes)) {
		if !v.accepts(id) {
			continue
		}
		serving++
		b.heldUnit, b.ledUnit = b.heldUnit.Plus(1, v.Nodes[id].Held), b.ledUnit.Plus(1, v.Nodes[id].Led)
		for _, set := range v.Of(id) {
			if set[0] == id && !slices.ContainsFunc(set, func(id keyspace.NodeID) bool { return !v.accepts(id) }) {
				b.open = append(b.open, set)
			}
		}
	}
	for i, least := range leastUnit {
		b.heldUnit[i] = max(b.heldUnit[i]/max(serving, 1), least)
		b.ledUnit[i] = max(b.ledUnit[i]/max(serving, 1), least)
	}
	return b
}

// gain is how much better it is to shift w, that many times, down a gap.
func gain(w Weight, times float64, gap, unit, friction Weight) (sum float64) {
	for i := range w {
		sum += w[i] / unit[i] * ((gap[i]-times*w[i])/unit[i] - friction[i])
	}
	return sum
}

// WorthMoving reports whether a range should change that many of its nodes,
// given by how much those that it leaves hold more than those that it enters.
func (b *Balancer) WorthMoving(w Weight, copies int, gap Weight) bool {
	return gain(w, float64(copies), gap, b.heldUnit, moveFriction) > 0
}

// WorthTransferring reports whether a range should go to a leader that leads gap less than its own.
func (b *Balancer) WorthTransferring(w Weight, gap Weight) bool {
	return gain(w.Leading(), 1, gap, b.ledUnit, transferFriction) > 0
}

// Move returns a copyset to which a Sound range had better move, or nil.
func (b *Balancer) Move(r *Range) (best Copyset) {
	var held Weight
	for _, m := range r.Members {
		if b.Nodes[m.Node] == nil {
			return nil
		}
		held = held.Plus(1, b.Nodes[m.Node].Held)
	}
	if b.filling(held[Count]) {
		return nil
	}
	bestGain := 0.0
	for _, set := range b.open {
		gap, copies := held, 0.0
		for _, id := range set {
			gap = gap.Plus(-1, b.Nodes[id].Held)
			if _, member := r.On(id); !member {
				copies++
			}
		}
		if g := gain(r.Weight, copies, gap, b.heldUnit, moveFriction); copies > 0 && g/copies > bestGain {
			best, bestGain = set, g/copies
		}
	}
	if best != nil {
		b.Shift(r, best)
	}
	return best
}

// filling reports whether a copyset's nodes, with that many replicas between them,
// are far short of their share. What they gave to emptier ones would only be made up again.
func (b *Balancer) filling(replicas float64) bool {
	const part, leastShare = 0.8, 10
	size := float64(len(b.Sets[0]))
	share := float64(b.Ranges) * size / float64(len(b.byNode))
	return share >= leastShare && replicas < part*share*size
}

// Shift counts a range on a copyset instead of on its members.
func (v *View) Shift(r *Range, to Copyset) {
	for _, m := range r.Members {
		if n := v.Nodes[m.Node]; n != nil {
			n.Held = n.Held.Plus(-1, r.Weight)
		}
	}
	for _, id := range to {
		if n := v.Nodes[id]; n != nil {
			n.Held = n.Held.Plus(1, r.Weight)
		}
	}
}

// Transfer returns a voter that had better lead a Settled range, or zero.
func (b *Balancer) Transfer(r *Range) (best keyspace.NodeID) {
	w, bestGain := r.Weight.Leading(), 0.0
	for _, m := range r.Members {
		if m.Node == b.Self || !b.accepts(m.Node) || !b.works(r, m.Node) {
			continue
		}
		gap := b.Nodes[b.Self].Led.Plus(-1, b.Nodes[m.Node].Led)
		if g := gain(w, 1, gap, b.ledUnit, transferFriction); g > bestGain {
			best, bestGain = m.Node, g
		}
	}
	if best != 0 {
		b.Nodes[b.Self].Led = b.Nodes[b.Self].Led.Plus(-1, w)
		b.Nodes[best].Led = b.Nodes[best].Led.Plus(1, w)
	}
	return best
}
