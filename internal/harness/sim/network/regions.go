package network

import (
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
)

// Place puts a node in a region.
func (n *Network) Place(node keyspace.NodeID, region string) { n.regions[node] = region }

// distance returns how much longer a message takes between two nodes than within one region.
func (n *Network) distance(from, to keyspace.NodeID) time.Duration {
	return n.OneWay(n.regions[from], n.regions[to])
}

// leastResendTime is how long Linux waits for an acknowledgement, beyond the round trip, before it sends a packet again.
const leastResendTime = 200 * time.Millisecond

// resending draws the time for which TCP holds up a message, and all behind it, while it repeats a packet that was
// dropped between two regions. The first repeat follows the acknowledgements of later packets, or a probe, after two
// round trips at most. If that is dropped too, the sender is taken to wait for its timeout, which doubles each time.
func (n *Network) resending(from, to keyspace.NodeID) (held time.Duration) {
	roundTrip := 2 * n.distance(from, to)
	if roundTrip == 0 || n.Drops == 0 || !n.world.Chance(n.Drops) {
		return 0
	}
	held = n.world.Between(roundTrip, 2*roundTrip)
	for timeout := leastResendTime + roundTrip; n.world.Chance(n.Drops); timeout *= 2 {
		held += timeout
	}
	return held
}

// jitter draws a further delay for a message between two regions.
func (n *Network) jitter(from, to keyspace.NodeID) time.Duration {
	if n.Jitter == 0 || n.distance(from, to) == 0 {
		return 0
	}
	return n.world.Between(0, n.Jitter)
}
