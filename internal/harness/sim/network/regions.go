package network

import (
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
)

// route is two regions, in order of name.
type route [2]string

func routeBetween(a, b string) route { return route{min(a, b), max(a, b)} }

// Place puts a node in a region.
func (n *Network) Place(node keyspace.NodeID, region string) { n.regions[node] = region }

// SetRoundTrip sets the round trip between two regions, which comes on top of the Conditions. It is zero at first.
func (n *Network) SetRoundTrip(a, b string, roundTrip time.Duration) {
	n.roundTrips[routeBetween(a, b)] = roundTrip
}

// OneWay returns how much longer a message takes between two regions than within one.
func (n *Network) OneWay(a, b string) time.Duration { return n.roundTrips[routeBetween(a, b)] / 2 }

func (n *Network) distance(from, to keyspace.NodeID) time.Duration {
	return n.OneWay(n.regions[from], n.regions[to])
}
