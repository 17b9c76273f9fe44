package core

import (
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/cluster/placement"
)

// learn passes the directory's changed records on to the parts that go by them.
func (m *Member) learn(records []command.Record) {
	m.learnNodes()
	m.LearnHistoryWindow()
	m.learnOfMend()
	for _, rec := range records {
		m.Ticker.Learn(rec)
		if d, ok := directory.ParseRange(rec); ok {
			m.learnRange(d)
		}
	}
}

// LearnHistoryWindow has the node's leaders go by the window in its copy of the directory, and returns that.
func (m *Member) LearnHistoryWindow() (window time.Duration, version int64) {
	m.mu.Lock() // or an earlier reading could be stored last
	defer m.mu.Unlock()
	window, version = m.Directory.HistoryWindow()
	m.history.Store(int64(window))
	return window, version
}

func (m *Member) learnRange(d *keyspace.Descriptor) {
	m.Router.Learn(d)
	m.Host.Learn(d)
}

func (m *Member) learnNodes() {
	m.mu.Lock()
	defer m.mu.Unlock()
	fleet := m.Directory.Fleet()
	if fleet == m.routed {
		return
	}
	m.routed = fleet
	self, _ := fleet.Node(m.Node)
	var ids, near []keyspace.NodeID
	for _, n := range fleet.Nodes {
		if n.State != directory.Removed {
			ids = append(ids, n.ID)
		}
		if n.SharesRegion(self) {
			near = append(near, n.ID)
		}
	}
	m.Router.SetNodes(ids)
	m.Router.SetNear(near)
}

// address is known of a removed node too, which may be the one that is waiting to hear of its removal.
func (m *Member) address(id keyspace.NodeID) string {
	n, _ := m.Directory.Fleet().Node(id)
	return n.Addr
}

// Removed reports whether a node is known to have left the cluster.
func (m *Member) Removed(id keyspace.NodeID) bool {
	n, _ := m.Directory.Fleet().Node(id)
	return n.State == directory.Removed
}

// vouch judges an access token that another node has accepted: Done, Unauthenticated if the token is revoked, or
// Unavailable if this node cannot say. See command.Credential.
func (m *Member) vouch(c command.Credential) command.Status {
	switch {
	case !c.Given():
	case m.Removed(m.Node): // it may hear of no further revocation, and none waits for it: see directory.Cache.Retired
		return command.Unavailable
	case !m.Directory.Informed(): // first, so that a record from before is never believed
		return command.Unavailable
	case m.Directory.Record(c.Record).Epoch > c.Epoch:
		return command.Unauthenticated
	}
	return command.Done
}

// compatriots returns the other nodes that are in service in this one's region, in order of id.
func (m *Member) compatriots() (nodes []keyspace.NodeID) {
	fleet := m.Directory.Fleet()
	self, _ := fleet.Node(m.Node)
	for _, n := range fleet.Nodes {
		if n.SharesRegion(self) && n.ID != m.Node && n.InService() {
			nodes = append(nodes, n.ID)
		}
	}
	return nodes
}

// belongs reports whether a node is in the cluster, as far as we know.
func (m *Member) belongs(id keyspace.NodeID) bool {
	n, known := m.Directory.Fleet().Node(id)
	return known && n.State != directory.Removed
}

// spared reports whether this node is to refuse the snapshot of a new replica. That is so only if ranges have one
// replica each. Among several, a learner must take its snapshot, so that it can answer the members that recover.
func (m *Member) spared() bool {
	fleet := m.Directory.Fleet()
	return fleet.Replicas == 1 && placement.Spares(fleet, m.Node)
}

func (m *Member) storeOf(id keyspace.NodeID) keyspace.StoreID {
	n, _ := m.Directory.Fleet().Node(id)
	return n.Store
}

func (m *Member) leadsDirectory() bool { return m.Host.Leads(keyspace.DirectoryRange) }
