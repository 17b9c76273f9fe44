package placement

import (
	"slices"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/cluster/directory"
)

// neighbours is about how many nodes each one shares ranges with. Fewer would
// slow a rebuild; more would thin out frames and let more triple failures lose a range.
const neighbours = 8

// leastQuota is the fewest sets a node can be in and still have its load evened out.
const leastQuota = 4

// A node that arrives alone is filled from this many donors, so that none misses what it gives.
// For that, it and its partners may have a few more neighbours and sets than usual.
const donors, extraNeighbours, extraSets = 8, 4, 2

// A node that leaves has up to this many heirs in each of its sets, as far as the others have room for more neighbours.
// An heir must take in its part beside its own work, so the part decides how long a rebuild takes.
const heirs = 3

// Copysets returns a fleet's copysets, mended for its present nodes and rules. Each is spread over as many regions and
// zones as can be, and every node in service is in a few. Ranges that are to stay in one region have sets of their own.
//
// A change costs a move of every range in the set, so there are as few as
// possible: a node that leaves is replaced in its sets by a few heirs, one that arrives gets
// twins of others' sets or takes places from those that have too many, and sets
// that are right stay as they are.
func Copysets(f *directory.Fleet) []Copyset { return NewLayout(f).Sets }

// mend returns the sets of the draft's nodes, given the old ones.
func (d *draft) mend(old []Copyset, replicas int) []Copyset {
	if d.size == 0 {
		return nil
	}
	d.adopt(d.divide(old, replicas))
	if lacking := slices.DeleteFunc(slices.Clone(d.pool), func(id keyspace.NodeID) bool { return len(d.of[id]) > 0 }); len(lacking) == 1 {
		d.addTwins(lacking[0])
	}
	for changed := true; changed; {
		changed = d.prune()
		for _, id := range d.pool {
			if len(d.of[id]) < d.quota && (d.takePlace(id) || d.addSet(id)) {
				changed = true
			}
		}
		changed = d.grantWishes() || changed
	}
	sets := make([]Copyset, len(d.sets))
	for i, s := range d.sets {
		sets[i] = *s
	}
	return sets
}

// draft is copysets being mended. Slices by node are indexed by its id.
type draft struct {
	pool      []keyspace.NodeID // the nodes that sets are made of
	zone      []int             // by node, from 1; zero if not in the pool
	region    []string          // by node
	size      int               // of a set
	perRegion int               // the most nodes of one region in a set
	perZone   []int             // by node: the most nodes of its zone in a set
	quota     int               // the sets that each node should be in
	wishes    []wish            // that some of each node's sets must grant

	sets []*Copyset
	of   [][]*Copyset // by node
}

// newDraft takes a pool of a fleet's nodes, whose regions are all empty if regions do not count.
func newDraft(f *directory.Fleet, nodes []directory.Node) *draft {
	if len(nodes) == 0 {
		return &draft{}
	}
	ids := int(f.Nodes[len(f.Nodes)-1].ID) + 1
	d := &draft{
		size: min(f.Replicas, len(nodes)), quota: 1,
		zone: make([]int, ids), region: make([]string, ids), perZone: make([]int, ids), of: make([][]*Copyset, ids),
	}
	if d.size > 1 {
		d.quota = max(neighbours/(d.size-1), leastQuota)
	}
	d.perRegion = directory.MostPerRegion(nodes, d.size)
	byRegion, perZone, numbers := map[string][]directory.Node{}, map[string]int{}, map[string]int{}
	for _, n := range nodes {
		byRegion[n.Region] = append(byRegion[n.Region], n)
	}
	for region, own := range byRegion {
		perZone[region] = directory.FewestPerDomain(own, directory.Node.FailureZone, min(d.perRegion, len(own)))
	}
	for _, n := range nodes {
		if numbers[n.FailureZone()] == 0 {
			numbers[n.FailureZone()] = len(numbers) + 1
		}
		d.pool = append(d.pool, n.ID)
		d.zone[n.ID], d.region[n.ID], d.perZone[n.ID] = numbers[n.FailureZone()], n.Region, perZone[n.Region]
	}
	return d
}

// adopt keeps what it can of each old set, and fills the gaps.
func (d *draft) adopt(old []Copyset) {
	var partial, bereft []Copyset // the latter have lost just one node
	for _, was := range old {
		var set Copyset
		for _, id := range was {
			if int(id) < len(d.zone) && len(set) < d.size && d.fits(set, id) {
				set = append(set, id)
			}
		}
		if len(set) == d.size {
			d.insert(set)
		} else if len(set) > 0 {
			partial = append(partial, set)
		}
		if len(was) == d.size && len(set) == d.size-1 && len(set) > 0 {
			bereft = append(bereft, set)
		}
	}
	for _, set := range partial {
		// Ranges on a set that lost a node need only one move if some set has the rest of it.
		if d.shared(set) == 0 {
			d.complete(set, nil)
		}
	}
	for range heirs - 1 {
		for _, rest := range bereft {
			d.addHeir(rest)
		}
	}
}

// addHeir gives the rest of a set one more node to which its ranges can go by a single copy, if there is room for that.
func (d *draft) addHeir(rest Copyset) {
	if d.shared(rest) >= heirs || !d.complete(rest, nil) {
		return
	}
	added := d.sets[len(d.sets)-1]
	isCrowded := func(id keyspace.NodeID) bool {
		return len(d.of[id]) > d.quota+extraSets || d.neighbours(id) > d.mostNeighbours()
	}
	if slices.ContainsFunc(*added, isCrowded) {
		d.remove(added)
	}
}

// addTwins gives a new node sets that each differ from an old one by a single
// donor, so that every range comes to it by one copy. The sets share their partners where they can.
func (d *draft) addTwins(id keyspace.NodeID) {
	var used []keyspace.NodeID
	for len(used) < donors {
		var best Copyset
		var donor keyspace.NodeID
		var bestRank [3]uint64
		for i, set := range d.sets {
			for _, other := range *set {
				rest := without(*set, other)
				if other == id || slices.Contains(used, other) || !d.fits(rest, id) || d.shared(with(rest, id)) > 0 {
					continue
				}
				strangers, busiest := d.strangers(rest, id)
				rank := [3]uint64{uint64(strangers), uint64(busiest), scramble(other, int(id)+i<<16)}
				allowed := busiest < d.mostNeighbours() && d.neighbours(id)+strangers <= d.mostNeighbours()
				allowed = allowed && !slices.ContainsFunc(rest, func(id keyspace.NodeID) bool { return len(d.of[id]) > d.quota+1 })
				if allowed && (best == nil || slices.Compare(rank[:], bestRank[:]) < 0) {
					best, donor, bestRank = with(rest, id), other, rank
				}
			}
		}
		if best == nil {
			return
		}
		d.insert(best)
		used = append(used, donor)
	}
}

// strangers counts those of some nodes that share no set with another, and the most neighbours that one of them has.
func (d *draft) strangers(nodes Copyset, id keyspace.NodeID) (count, busiest int) {
	for _, other := range nodes {
		if d.shared(Copyset{id, other}) == 0 {
			count, busiest = count+1, max(busiest, d.neighbours(other))
		}
	}
	return count, busiest
}

func (d *draft) neighbours(id keyspace.NodeID) int {
	known := make([]keyspace.NodeID, 0, 32)
	for _, set := range d.of[id] {
		for _, other := range *set {
			if other != id && !slices.Contains(known, other) {
				known = append(known, other)
			}
		}
	}
	return len(known)
}

func (d *draft) mostNeighbours() int { return d.quota*(d.size-1) + extraNeighbours }

// addSet makes a set for a node: with others that lack sets or else, so that
// ranges can come to it by a single copy, like an existing set but for one node.
func (d *draft) addSet(id keyspace.NodeID) bool {
	if slices.ContainsFunc(d.pool, func(other keyspace.NodeID) bool { return other != id && len(d.of[other]) < d.quota }) {
		return d.complete(Copyset{id}, nil)
	}
	var best Copyset
	var bestRank [3]uint64
	for i, set := range d.sets {
		for _, other := range *set {
			rest := without(*set, other)
			if !d.fits(rest, id) || d.shared(with(rest, id)) > 0 {
				continue
			}
			rank := [3]uint64{0, d.acquaintance(*set, id), scramble(other, int(id)+i<<16)}
			for _, kept := range rest {
				rank[0] += uint64(len(d.of[kept]))
			}
			if best == nil || slices.Compare(rank[:], bestRank[:]) < 0 {
				best, bestRank = with(rest, id), rank
			}
		}
	}
	if best == nil {
		return d.complete(Copyset{id}, nil)
	}
	return d.insert(best)
}

// complete fills a set with the nodes that are in fewest, and adds it if it is new. It will grant the wish, if any.
func (d *draft) complete(set Copyset, w wish) bool {
	for len(set) < d.size {
		var best keyspace.NodeID
		var bestRank [3]uint64
		for _, id := range d.pool {
			if best != 0 && uint64(len(d.of[id])) > bestRank[0] || !d.fits(set, id) {
				continue
			}
			if w != nil && !d.mayGrant(with(set, id), w) {
				continue
			}
			if len(set)+1 == d.size && d.shared(with(set, id)) > 0 {
				continue
			}
			rank := [3]uint64{uint64(len(d.of[id])), d.acquaintance(set, id), scramble(id, len(d.sets))}
			if best == 0 || slices.Compare(rank[:], bestRank[:]) < 0 {
				best, bestRank = id, rank
			}
		}
		if best == 0 {
			return false
		}
		set = with(set, best)
	}
	return d.insert(set)
}

// takePlace puts a node into a set instead of one that is in more than its quota.
func (d *draft) takePlace(id keyspace.NodeID) bool {
	var best *Copyset
	var donor keyspace.NodeID
	var bestRank [3]uint64
	for _, other := range d.pool {
		if len(d.of[other]) <= d.quota {
			continue
		}
		for i, set := range d.of[other] {
			rest := without(*set, other)
			if !d.fits(rest, id) || d.shared(with(rest, id)) > 0 {
				continue
			}
			rank := [3]uint64{^uint64(len(d.of[other])), d.acquaintance(rest, id), scramble(other, int(id)+i<<16)}
			if best == nil || slices.Compare(rank[:], bestRank[:]) < 0 {
				best, donor, bestRank = set, other, rank
			}
		}
	}
	if best == nil {
		return false
	}
	d.remove(best)
	return d.insert(with(without(*best, donor), id))
}

// prune drops the sets that a shrinking cluster has left over.
func (d *draft) prune() (changed bool) {
	for _, set := range slices.Clone(d.sets) {
		isNeededBy := func(id keyspace.NodeID) bool {
			return len(d.of[id]) <= d.quota+extraSets || d.isWishedFor(*set, id)
		}
		if !slices.ContainsFunc(*set, isNeededBy) {
			d.remove(set)
			changed = true
		}
	}
	return changed
}

func (d *draft) insert(set Copyset) bool {
	if d.shared(set) > 0 {
		return false
	}
	d.sets = append(d.sets, &set)
	for _, id := range set {
		d.of[id] = append(d.of[id], &set)
	}
	return true
}

func (d *draft) remove(set *Copyset) {
	d.sets = without(d.sets, set)
	for _, id := range *set {
		d.of[id] = without(d.of[id], set)
	}
}

// fits reports whether a node may be added to a set.
func (d *draft) fits(set Copyset, id keyspace.NodeID) bool {
	sameZone, sameRegion := 0, 0
	for _, other := range set {
		if d.zone[other] == d.zone[id] {
			sameZone++
		}
		if d.region[other] == d.region[id] {
			sameRegion++
		}
	}
	return d.zone[id] != 0 && sameZone < d.perZone[id] && sameRegion < d.perRegion && !slices.Contains(set, id)
}

// shared counts the sets that have all these nodes.
func (d *draft) shared(nodes Copyset) (n uint64) {
	for _, set := range d.of[nodes[0]] {
		if !slices.ContainsFunc(nodes, func(id keyspace.NodeID) bool { return !slices.Contains(*set, id) }) {
			n++
		}
	}
	return n
}

// acquaintance counts how often a node already shares a set with each of some others.
func (d *draft) acquaintance(others Copyset, id keyspace.NodeID) (n uint64) {
	for _, other := range others {
		n += d.shared(Copyset{id, other})
	}
	return n
}

// scramble breaks ties in an order that looks random and is the same everywhere.
func scramble(id keyspace.NodeID, salt int) uint64 {
	x := (uint64(id)<<32 + uint64(salt)) * 0x9e3779b97f4a7c15
	x = (x ^ x>>31) * 0xd6e8feb86659fd93
	return x ^ x>>32
}

func with(set Copyset, id keyspace.NodeID) Copyset {
	i, _ := slices.BinarySearch(set, id)
	return slices.Insert(slices.Clone(set), i, id)
}

func without[T comparable](all []T, one T) []T {
	return slices.DeleteFunc(slices.Clone(all), func(t T) bool { return t == one })
}
