// Package placement decides where ranges should be: which nodes share ranges,
// which of them hold and lead each one, and where a hot one is cut.
//
// It is pure: no clock, no chance, no I/O. Each node decides for the ranges
// that it leads, from a View of the few nodes that it has heard from. A wrong
// or stale view can waste a move but cannot harm a range, because Next never
// gives up a working voter before its successor votes, but for the one case in DropBroken.
package placement

import (
	"maps"
	"slices"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/cluster/directory"
)

// maxReplicas is the largest replication factor.
const maxReplicas = 5

// Copyset is nodes that may hold a range together, in ascending order.
type Copyset = directory.Copyset

// setKey is a Copyset that can key a map.
type setKey [maxReplicas]keyspace.NodeID

func keyOf(set Copyset) (k setKey) {
	copy(k[:], set)
	return k
}

// Layout is a fleet's copysets, indexed. It is immutable.
type Layout struct {
	Fleet *directory.Fleet
	// Sets are the published copysets or, if nodes have come or gone since,
	// those about to be published, which every node can work out for itself.
	Sets []Copyset

	valid  map[setKey]bool
	byNode map[keyspace.NodeID][]Copyset
	part   map[keyspace.NodeID]float64 // of all ranges, that a node holds when its zone or its region is even

	survivability *directory.Survivability
	regions       directory.Regions // nil unless they count
	wishes        map[string]wish   // by homesKey, for every list of homes in the rules
	isLocal       map[setKey]bool   // the sets that are only for ranges that are kept in one region
}

// NewLayout mends a fleet's copysets, and indexes them.
func NewLayout(f *directory.Fleet) *Layout {
	l := &Layout{Fleet: f, survivability: f.Survivability(), wishes: map[string]wish{}, isLocal: map[setKey]bool{}}
	l.regions = l.survivability.Regions()
	l.index(l.mendSets())
	l.apportion()
	return l
}

// mendSets returns the spread sets, and then each region's local ones.
func (l *Layout) mendSets() []Copyset {
	f, p := l.Fleet, poolsOf(l.Fleet, l.regions)
	old := slices.Clone(f.Copysets)
	var local []Copyset
	for _, region := range slices.Sorted(maps.Keys(p.local)) {
		if !slices.ContainsFunc(p.spread, func(n directory.Node) bool { return n.Region != region }) {
			p.spread = p.local[region] // all sets are in this region, so one kind does for all ranges
			continue
		}
		isOwn := func(set Copyset) bool { return l.countIn(set, region) == len(set) }
		own := slices.DeleteFunc(slices.Clone(old), func(set Copyset) bool { return !isOwn(set) })
		local, old = append(local, newDraft(f, p.local[region]).mend(own, f.Replicas)...), slices.DeleteFunc(old, isOwn)
	}
	for _, set := range local {
		l.isLocal[keyOf(set)] = true
	}
	spread := newDraft(f, p.spread)
	for _, r := range f.Rules.Rules() {
		if key := homesKey(r.Home); key != "" && l.wishes[key] == nil {
			l.wishes[key] = spread.wishFor(r.Home)
			spread.addWish(l.wishes[key])
		}
	}
	return append(spread.mend(old, f.Replicas), local...)
}

// Regions returns the fleet's.
func (l *Layout) Regions() directory.Regions { return l.regions }

// hasHomes reports whether any rule gives one.
func (l *Layout) hasHomes() bool { return len(l.wishes) > 0 }

func (l *Layout) index(sets []Copyset) {
	l.Sets, l.valid, l.byNode = sets, map[setKey]bool{}, map[keyspace.NodeID][]Copyset{}
	for _, set := range sets {
		l.valid[keyOf(set)] = true
		for _, id := range set {
			l.byNode[id] = append(l.byNode[id], set)
		}
	}
}

// apportion gives each zone the part of the ranges that it has of the places in copysets. Among several regions, a
// place is open to any zone of its region.
func (l *Layout) apportion() {
	domainOf := func(n directory.Node) string { return n.Zone }
	if len(l.regions) > 1 {
		domainOf = directory.Node.RegionName
	}
	places, sizes := map[string]int{}, map[string]int{}
	for _, n := range l.Fleet.Nodes {
		if sets := len(l.byNode[n.ID]); sets > 0 {
			places[domainOf(n)] += sets
			sizes[domainOf(n)]++
		}
	}
	l.part = map[keyspace.NodeID]float64{}
	for _, n := range l.Fleet.Nodes {
		if len(l.byNode[n.ID]) > 0 {
			l.part[n.ID] = float64(places[domainOf(n)]) / float64(len(l.Sets)*sizes[domainOf(n)])
		}
	}
}

// Published reports whether the directory has l's copysets.
func (l *Layout) Published() bool { return slices.EqualFunc(l.Sets, l.Fleet.Copysets, slices.Equal) }

// Of returns the copysets that a node is in.
func (l *Layout) Of(node keyspace.NodeID) []Copyset { return l.byNode[node] }

// Around returns the copysets whose nodes a node should keep in touch with: its
// own and, if it may share none with the nodes that could take its ranges, a few others.
func (l *Layout) Around(node keyspace.NodeID) []Copyset {
	own := l.Of(node)
	if l.hasHomes() && len(own) > 0 {
		return slices.Concat(own, l.ofCompatriots(node))
	}
	if len(own) != 1 || len(own[0]) != 1 {
		return own
	}
	at, around := slices.IndexFunc(l.Sets, func(set Copyset) bool { return set[0] == node }), slices.Clone(own)
	for step := 1; step < len(l.Sets) && len(around) <= neighbours/2; step *= 3 {
		around = append(around, l.Sets[(at+step)%len(l.Sets)])
	}
	return around
}

// ofCompatriots returns a copyset for each of a few other nodes in a node's region. Only they can lead its ranges from
// home.
func (l *Layout) ofCompatriots(node keyspace.NodeID) (sets []Copyset) {
	const few = 3
	others := slices.DeleteFunc(slices.Clone(l.regions[l.regionOf(node)]), func(n directory.Node) bool { return len(l.Of(n.ID)) == 0 })
	at := slices.IndexFunc(others, func(n directory.Node) bool { return n.ID == node })
	for step := 1; step < len(others) && len(sets) < few; step *= 2 {
		sets = append(sets, l.Of(others[(at+step)%len(others)].ID)[0])
	}
	return sets
}

// Node is what one node has lately heard from another.
type Node struct {
	Down   bool // silent, or its disk is
	Closed bool // up, but to be given nothing just now: full, leaving or only just back
	Full   bool // its disk is
	Slow   bool // to be given nothing for the sake of balance; a repair may have no other choice
	// Declining means that it has just refused a leadership.
	Declining bool
	Load
}

// View is what a node knows when it decides.
type View struct {
	*Layout
	Self   keyspace.NodeID
	Ranges int                       // in the cluster
	Nodes  map[keyspace.NodeID]*Node // itself included; of the others nothing is known
	// IsResting says that the node has made no transfer for the sake of balance for RestsAfter.
	IsResting bool
	// DoubtsRates says that a node of the view has lately been Pressed. Refusals, retries and the leaderships that it
	// has shed then decide the rates that its neighbours measure.
	DoubtsRates bool
}

func (v *View) down(id keyspace.NodeID) bool { return v.Nodes[id] != nil && v.Nodes[id].Down }

func (v *View) removed(id keyspace.NodeID) bool {
	entry, _ := v.Fleet.Node(id)
	return entry.State == directory.Removed
}

// refuses reports whether a node is known to be unable to take on more.
func (v *View) refuses(id keyspace.NodeID) bool {
	n := v.Nodes[id]
	return n != nil && (n.Down || n.Closed)
}

func (v *View) isFull(id keyspace.NodeID) bool { return v.Nodes[id] != nil && v.Nodes[id].Full }

// pressed reports whether a node is known to have more to do than it can.
func (v *View) pressed(id keyspace.NodeID) bool {
	return v.Nodes[id] != nil && v.Nodes[id].Strain == Pressed
}

// inOrder reports whether a node is known to be able to keep what it has, and is meant to.
func (v *View) inOrder(id keyspace.NodeID) bool {
	entry, _ := v.Fleet.Node(id)
	return v.Nodes[id] != nil && !v.down(id) && !v.Nodes[id].Slow && entry.InService()
}

// accepts reports whether a node is known to be able to take on more, and is meant to.
func (v *View) accepts(id keyspace.NodeID) bool { return v.inOrder(id) && !v.refuses(id) }

// Range is a range as its leader sees it.
type Range struct {
	*keyspace.Descriptor
	Weight  Weight
	Lagging []keyspace.NodeID // members that are not keeping up through the log
	Broken  []keyspace.NodeID // members that never will
	// IsScattering says that it is a new piece of a hot range.
	IsScattering bool
}

// works reports whether a member can be counted on to acknowledge a write.
func (v *View) works(r *Range, id keyspace.NodeID) bool {
	return !v.down(id) && !slices.Contains(r.Lagging, id) && !slices.Contains(r.Broken, id)
}

// Settled reports whether r's members are the voters of a copyset that its rules allow, and none is broken.
func (v *View) Settled(r *Range) bool {
	k, isOn := v.copysetOf(r)
	return isOn && v.demandOf(r.Descriptor).allows(k[:len(r.Members)])
}

// NeedsNoRepair reports whether r's members are the voters of any copyset, and none is broken. If r is not Settled, it
// then has to move only for the sake of a rule.
func (v *View) NeedsNoRepair(r *Range) bool {
	_, isOn := v.copysetOf(r)
	return isOn
}

func (v *View) copysetOf(r *Range) (k setKey, isOn bool) {
	if len(r.Broken) > 0 || len(r.Members) > maxReplicas {
		return k, false
	}
	for i, m := range r.Members {
		if m.Vote() != keyspace.FullVote {
			return k, false
		}
		k[i] = m.Node
	}
	slices.Sort(k[:len(r.Members)])
	return k, v.valid[k]
}

// Sound reports whether r is settled and all its members work.
func (v *View) Sound(r *Range) bool {
	return v.Settled(r) && !slices.ContainsFunc(r.Members, func(m keyspace.Member) bool { return !v.works(r, m.Node) })
}
