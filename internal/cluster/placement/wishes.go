package placement

import (
	"maps"
	"slices"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/cluster/directory"
)

// A wish is the fewest replicas that a range wants in each of its home regions.
type wish map[string]int

// grantingSets is how many of a node's sets should grant each wish, so that such ranges can be evened out.
const grantingSets = 3

// wishFor returns the wish of a range that has these homes.
func (d *draft) wishFor(homes []string) wish {
	nodesIn := func(region string) int { return d.countIn(d.pool, region) }
	return directory.PlacesAtHome(homes, nodesIn, d.perRegion, d.size)
}

func (d *draft) addWish(w wish) {
	if len(w) > 0 && !slices.ContainsFunc(d.wishes, func(other wish) bool { return maps.Equal(w, other) }) {
		d.wishes = append(d.wishes, w)
	}
}

func (d *draft) countIn(nodes []keyspace.NodeID, region string) (n int) {
	for _, id := range nodes {
		if d.region[id] == region {
			n++
		}
	}
	return n
}

// mayGrant reports whether a set grants a wish, or has enough places left to.
func (d *draft) mayGrant(set Copyset, w wish) bool {
	left := d.size - len(set)
	for region, places := range w {
		left -= max(0, places-d.countIn(set, region))
	}
	return left >= 0
}

// granting counts those of a node's sets that grant a wish.
func (d *draft) granting(id keyspace.NodeID, w wish) (n int) {
	for _, set := range d.of[id] {
		if d.mayGrant(*set, w) {
			n++
		}
	}
	return n
}

// grantWishes adds a set for each node that is in too few that grant a wish.
func (d *draft) grantWishes() (changed bool) {
	for _, w := range d.wishes {
		for _, id := range d.pool {
			if d.mayGrant(Copyset{id}, w) && d.granting(id, w) < grantingSets && d.complete(Copyset{id}, w) {
				changed = true
			}
		}
	}
	return changed
}

// isWishedFor reports whether a node would have too few sets that grant some wish, without this one.
func (d *draft) isWishedFor(set Copyset, id keyspace.NodeID) bool {
	return slices.ContainsFunc(d.wishes, func(w wish) bool { return d.mayGrant(set, w) && d.granting(id, w) <= grantingSets })
}
