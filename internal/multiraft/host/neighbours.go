package host

import (
	"slices"
	"sync"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/multiraft/replica"
)

// neighbourChanges tells replicas that a node which they work with has died, returned or been met.
//
// Finding them takes a pass over all groups, and a node that is giving ranges away
// meets hundreds of others in a second. So one pass serves all the changes that have
// gathered, and only one is queued or running: the other step workers stay free.
type neighbourChanges struct {
	host *Host

	mu      sync.Mutex
	changed map[keyspace.NodeID]bool // since the last pass began
	due     bool                     // a pass is queued or running
}

func (n *neighbourChanges) add(node keyspace.NodeID) {
	n.mu.Lock()
	if n.changed == nil {
		n.changed = map[keyspace.NodeID]bool{}
	}
	first := !n.due
	n.changed[node], n.due = true, true
	n.mu.Unlock()
	if first {
		n.host.pools.step.Submit(n)
	}
}

// Run makes one pass.
func (n *neighbourChanges) Run() {
	n.mu.Lock()
	changed := n.changed
	n.changed = nil
	n.mu.Unlock()

	isChanged := func(m keyspace.Member) bool { return changed[m.Node] }
	for _, g := range n.host.ranges.all() {
		if changed[g.leaderNode()] || slices.ContainsFunc(g.desc.Load().Members, isChanged) {
			g.do((*replica.Replica).NeighbourChanged)
		}
	}

	n.mu.Lock()
	again := n.changed != nil
	n.due = again
	n.mu.Unlock()
	if again {
		n.host.pools.step.Submit(n)
	}
}
