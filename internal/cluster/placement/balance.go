package placement

import (
	"maps"
	"slices"

	"github.com/larchkv/larch/internal/base/keyspace"
)

// Balance lowers one number: the sum, over nodes and measures, of the square of
// a node's load in units of the mean. A range moves only if that sum falls by
// more than a friction, so moves cannot go round in circles and come to an end.
// It needs no totals and no notion of a zone's share: where copysets tie a
// zone's total, the least sum is the one in which the zone's nodes are equal.
var (
	// moveFriction is the gap, in means, that is left alone for each copy that closing it would take.
	// Rates are noisy and get a wider gap.
	moveFriction = Weight{Count: 0.04, Bytes: 0.04, Rate: 0.12}
	// leastUnit keeps trifles from being evened out.
	leastUnit = Weight{Count: 1, Bytes: 4 << 30, Rate: 1000}
)

// heavyShare is the part of a mean leader's rate, and of the excess that is to be relieved, from which a range is worth
// copying for its traffic. One hot key makes a gap that nothing can close. In the sum of squares that gap would magnify
// every flicker in the rate of every other range, and keep them all on the move.
const heavyShare = 1.0 / 40

// These are parts of a node's share of the replicas, or of the bytes.
const (
	// A light range is copied only for the sake of a node that is further than slack from
	// its share, and never from one that is: what that gave would only be made up again.
	slack = 0.1
	// A node above highWater has more than its neighbours can take.
	highWater = 1.15
	// leastShare is the fewest replicas of which such parts mean anything.
	leastShare = 10
)

// Party is a node that would gain or lose a replica by a move, and what it carries.
type Party struct {
	Node  keyspace.NodeID
	Takes bool
	Leads bool // the leadership comes or goes with the replica: see HeirAtHome
	Load
}

// Balancer makes one round of a node's decisions for the sake of balance. It writes them into its View.
//
// The View is a little old, and other leaders are looking at the same gaps, so
// a decision is only a proposal. It must be checked, with WorthMoving or
// WorthTransferring, against loads that count what the others have proposed.
type Balancer struct {
	*View
	heldUnit, ledUnit Weight
	meanRate          float64 // that a node serves
	meanCapacity      float64
	open              []Copyset // whose nodes are all in order
	oneCopyOnly       bool      // it makes no move of more than one copy
}

// NewBalancer starts a round.
func NewBalancer(v *View) *Balancer {
	b := &Balancer{View: v}
	var rates []float64
	var nearby Weight // what the nodes of this one's region lead
	compatriots := 0.0
	for _, id := range slices.Sorted(maps.Keys(v.Nodes)) {
		if v.accepts(id) {
			rates, b.meanCapacity = append(rates, v.Nodes[id].Led[Rate]), b.meanCapacity+v.Nodes[id].Capacity
			b.heldUnit, b.ledUnit = b.heldUnit.Plus(1, v.Nodes[id].Held), b.ledUnit.Plus(1, v.Nodes[id].Led)
			if v.hasHomes() && v.regionOf(id) == v.regionOf(v.Self) {
				nearby, compatriots = nearby.Plus(1, v.Nodes[id].Led), compatriots+1
			}
		}
		for _, set := range v.Of(id) {
			if set[0] == id && !slices.ContainsFunc(set, func(id keyspace.NodeID) bool { return !v.inOrder(id) }) {
				b.open = append(b.open, set)
			}
		}
	}
	serving := float64(max(len(rates), 1))
	b.meanCapacity /= serving
	for i, least := range leastUnit {
		b.heldUnit[i] = max(b.heldUnit[i]/serving, least)
		b.ledUnit[i] = max(b.ledUnit[i]/serving, least)
	}
	// Two leaders must weigh rates alike, or each will undo the other's transfers. By the mean, a hot key's neighbours would not.
	b.meanRate = b.ledUnit[Rate]
	if len(rates) > 0 {
		slices.Sort(rates)
		b.ledUnit[Rate] = max(rates[len(rates)/2], leastUnit[Rate])
	}
	// Regions that are nobody's home lead nothing, and beside them any gap would look vast.
	for i := range nearby {
		b.ledUnit[i] = max(b.ledUnit[i], nearby[i]/max(compatriots, 1))
	}
	return b
}

// gain is how much better it is to shift w, that many times, down a gap.
func gain(w Weight, times float64, gap, unit, friction Weight) (sum float64) {
	for i := range w {
		sum += w[i] / unit[i] * ((gap[i]-times*w[i])/unit[i] - times*friction[i])
	}
	return sum
}

// moveGain is the gain of a move for each copy that it takes, or zero if it is uncalled for.
//
// A copy costs its nodes much, and for long. So only a new piece of a hot range is copied while a repair needs any of
// those nodes, or for the sake of rates that are in doubt.
func (b *Balancer) moveGain(w Weight, parties []Party, isScattering bool) float64 {
	isRepairing := func(p Party) bool { return p.IsRepairing }
	leading := b.leadingGain(w, parties)
	switch whole := b.copyGain(w, leading, parties); {
	case isScattering:
		return whole
	case b.Nodes[b.Self].IsRepairing || slices.ContainsFunc(parties, isRepairing):
		return 0
	case b.DoubtsRates:
		w[Rate] = 0
		return min(whole, b.copyGain(w, leading, parties))
	default:
		return whole
	}
}

// copyGain is moveGain if nothing holds the move back, given the gain of the leadership that goes with it.
func (b *Balancer) copyGain(w Weight, leading float64, parties []Party) float64 {
	var gap Weight
	copies, busiest := 0.0, 0.0
	for _, p := range parties {
		if p.Takes {
			gap, copies = gap.Plus(-1, p.Held), copies+1
		} else {
			gap, busiest = gap.Plus(1, p.Held), max(busiest, p.Held[Rate])
		}
	}
	if w[Rate] < heavyShare*max(b.ledUnit[Rate], busiest-b.heldUnit[Rate]) {
		w[Rate] = 0
		if leading <= 0 && !b.calledFor(parties) {
			return 0
		}
	}
	return (leading + gain(w, copies, gap, b.heldUnit, moveFriction)) / max(copies, 1)
}

// HeirAtHome returns the node that must lead r after a move, if that takes r's only replica in a home region from this
// node to another. Otherwise it returns zero. With one replica in each region, only such moves can even out what a
// home's nodes lead, so they count as transfers too.
func (v *View) HeirAtHome(r *Range, to Copyset) keyspace.NodeID {
	if !v.hasHomes() || slices.Contains(to, v.Self) || len(v.Fleet.PlacementOf(r.Descriptor).Home) == 0 {
		return 0
	}
	region := v.regionOf(v.Self)
	heir := slices.IndexFunc(to, func(id keyspace.NodeID) bool { return v.regionOf(id) == region })
	if heir < 0 || v.countIn(r.StayingVoters(), region) > 1 {
		return 0
	}
	return to[heir]
}

// leadingGain is the gain of the leadership that goes with a move, if one does.
func (b *Balancer) leadingGain(w Weight, parties []Party) float64 {
	from := slices.IndexFunc(parties, func(p Party) bool { return p.Leads && !p.Takes })
	to := slices.IndexFunc(parties, func(p Party) bool { return p.Leads && p.Takes })
	if from < 0 || to < 0 {
		return 0
	}
	return b.transferGain(w, parties[from].Load, parties[to].Load, homeMoveFriction)
}

// calledFor reports whether some party is in need of a move, and none that is short gives.
func (b *Balancer) calledFor(parties []Party) (needed bool) {
	for _, p := range parties {
		share := b.share(p.Node)
		count, bytes := p.Held[Count]/share-1, 0.0
		if b.heldUnit[Bytes] > leastUnit[Bytes] {
			bytes = p.Held[Bytes]/b.heldUnit[Bytes] - 1
		}
		switch {
		case share < leastShare:
			needed = true
		case p.Takes:
			needed = needed || min(count, bytes) < -slack
		case count < -slack && bytes <= slack:
			return false
		default:
			needed = needed || max(count, bytes) > slack
		}
	}
	return needed
}

// WorthMoving reports whether a range should move between these nodes.
func (b *Balancer) WorthMoving(w Weight, parties []Party, isScattering bool) bool {
	return b.moveGain(w, parties, isScattering) > 0
}

// Surplus counts the replicas for which this node should look for homes beyond its neighbours.
func (v *View) Surplus() int {
	return max(0, int(v.Nodes[v.Self].Held[Count]-highWater*v.share(v.Self)))
}

// share is how many replicas a node would have if its zone or its region were even.
// How many a region has depends on the homes, if there are any. Its nodes that are known then stand for all.
func (v *View) share(id keyspace.NodeID) float64 {
	if !v.hasHomes() {
		return float64(v.Ranges) * v.part[id]
	}
	held, nodes, region := 0.0, 0.0, v.regionOf(id)
	for other, n := range v.Nodes { // the counts are whole numbers, so their order does not matter
		if (other == id || v.inOrder(other)) && v.regionOf(other) == region {
			held, nodes = held+n.Held[Count], nodes+1
		}
	}
	return held / max(nodes, 1)
}

// Preview shows the Balancer a range that it may be asked to Move. While any can do good by a single
// copy, none is moved by more: a newcomer would be filled sooner, but at twice the cost.
func (b *Balancer) Preview(r *Range) {
	if !b.oneCopyOnly && b.Surplus() == 0 {
		b.oneCopyOnly = b.bestSet(r, true) != nil
	}
}

// Move returns a copyset to which a Sound range had better move, or nil.
func (b *Balancer) Move(r *Range) Copyset {
	best := b.bestSet(r, b.oneCopyOnly)
	if best != nil {
		b.Shift(r, best)
	}
	return best
}

func (b *Balancer) bestSet(r *Range, oneCopy bool) (best Copyset) {
	if slices.ContainsFunc(r.Members, func(m keyspace.Member) bool { return b.Nodes[m.Node] == nil }) {
		return nil
	}
	bestGain, demand := 0.0, b.demandOf(r.Descriptor)
	parties := make([]Party, 0, 2*maxReplicas)
	for _, set := range b.open {
		if !demand.allows(set) {
			continue
		}
		parties = b.parties(parties[:0], r, set, func(id keyspace.NodeID) Load { return b.Nodes[id].Load })
		// Only the newcomers need room. Otherwise one new node could never relieve full ones.
		if slices.ContainsFunc(parties, func(p Party) bool { return p.Takes && (b.refuses(p.Node) || b.pressed(p.Node)) }) {
			continue
		}
		if g := b.moveGain(r.Weight, parties, r.IsScattering); g > bestGain && (!oneCopy || len(parties) == 2) {
			best, bestGain = set, g
		}
	}
	return best
}

// parties appends those of r's move to a copyset.
func (v *View) parties(parties []Party, r *Range, to Copyset, loadOf func(keyspace.NodeID) Load) []Party {
	heir := v.HeirAtHome(r, to)
	for _, id := range to {
		if _, member := r.On(id); !member {
			parties = append(parties, Party{Node: id, Takes: true, Leads: id == heir, Load: loadOf(id)})
		}
	}
	for _, m := range r.Members {
		if !slices.Contains(to, m.Node) {
			parties = append(parties, Party{Node: m.Node, Leads: heir != 0 && m.Node == v.Self, Load: loadOf(m.Node)})
		}
	}
	return parties
}

// Shift counts a range on a copyset instead of on its members.
func (v *View) Shift(r *Range, to Copyset) {
	if heir := v.HeirAtHome(r, to); v.Nodes[heir] != nil {
		v.shiftLeader(r, heir)
	}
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
