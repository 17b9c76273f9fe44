package core

import (
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/cluster/rebalancer"
)

// Split divides the range that holds key, if it is led here; see host.Host.Split.
func (m *Member) Split(key string, done func(error)) {
	m.Directory.NewRangeID(func(child keyspace.RangeID, err error) {
		if err != nil {
			done(err)
			return
		}
		m.Host.Split(key, child, false, done)
	})
}

// Merge removes the boundary at key, if the range that ends there is led here; see rebalancer.Rebalancer.Merge.
func (m *Member) Merge(key string, done func(error)) { m.rebalancer.Merge(key, done) }

// RuleProgress says which of the ranges that are led here follow the rules; see rebalancer.Rebalancer.RuleProgress.
func (m *Member) RuleProgress() *rebalancer.RuleProgress { return m.rebalancer.RuleProgress() }

// RecheckRules has the node hear of the latest rules, and look afresh at the ranges that it leads.
func (m *Member) RecheckRules(done func(error)) {
	m.Directory.CatchUpOnRules(func(err error) { m.rebalancer.Resurvey(func() { done(err) }) })
}

// SetState records an operator's wish that any node be drained, removed or active again.
func (m *Member) SetState(node keyspace.NodeID, state directory.State, done func(error)) {
	m.SetStateIf(directory.Guard{}, node, state, false, done)
}

// SetStateIf is SetState under a guard. It also records whether the node is directory.Node.Dispensable.
func (m *Member) SetStateIf(
	guard directory.Guard, node keyspace.NodeID, state directory.State, isDispensable bool, done func(error),
) {
	// A stale cache could show the node in that state already, and nothing would be written.
	m.Directory.CatchUp(func(err error) {
		if err != nil {
			done(err)
			return
		}
		change := func(n *directory.Node) { n.State, n.Dispensable = state, isDispensable }
		m.Directory.UpdateNodeIf(guard, node, change, done)
	})
}

// Leave transfers the node's leaderships, ahead of a shutdown.
func (m *Member) Leave(done func()) { m.Host.Leave(m.rebalancer.HandOver, done) }
