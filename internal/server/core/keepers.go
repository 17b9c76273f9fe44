package core

import (
	"cmp"
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/cluster/loan"
	"github.com/larchkv/larch/internal/multiraft/host"
	"github.com/larchkv/larch/internal/network/liveness"
	"github.com/larchkv/larch/internal/storage/datadir"
)

// maxBystanders bounds a loan's. One that answers is enough.
const maxBystanders = 3

// PlaceTicket finds keepers for the mark of this node, which is about to stop. For done, see loan.Lender.Place.
func (m *Member) PlaceTicket(lender loan.Lender, done func(*datadir.Loan)) {
	lender.Place(m.Identity, m.keeperCandidates(), func(placed *datadir.Loan) {
		if placed != nil {
			placed.Bystanders = m.bystanders(placed.Keepers)
		}
		done(placed)
	})
}

func (m *Member) bystanders(keepers []datadir.Keeper) (others []datadir.Keeper) {
	for _, n := range m.Directory.Fleet().Nodes {
		other := datadir.Keeper{Node: n.ID, Addr: n.Addr}
		if n.ID != m.Node && n.State != directory.Removed && !slices.Contains(keepers, other) {
			others = append(others, other)
		}
	}
	return others[:min(len(others), maxBystanders)]
}

// keeperCandidates returns the nodes to which this one could lend its mark, the likeliest to outlast its reboot first:
// those in other zones, since a zone may be rebooted all at once, and then those that have been in touch the longest.
func (m *Member) keeperCandidates() (candidates []datadir.Keeper) {
	fleet, neighbours := m.Directory.Fleet(), m.Liveness.All()
	nodes := slices.DeleteFunc(slices.Clone(fleet.Nodes), func(n directory.Node) bool {
		heard := neighbours[n.ID].Live && neighbours[n.ID].Boot != 0
		return !heard || neighbours[n.ID].Leaving || n.State == directory.Removed
	})
	self, _ := fleet.Node(m.Node)
	zoneRank := func(n directory.Node) int {
		if n.FailureZone() == self.FailureZone() {
			return 1
		}
		return 0
	}
	slices.SortStableFunc(nodes, func(a, b directory.Node) int {
		return cmp.Or(zoneRank(a)-zoneRank(b), cmp.Compare(neighbours[a.ID].Since, neighbours[b.ID].Since))
	})
	for _, n := range nodes {
		candidates = append(candidates, datadir.Keeper{Node: n.ID, Addr: n.Addr})
	}
	return candidates
}

// acceptsTicket is false while this node is stopping, so the nodes of a cluster that stops as a whole keep their marks.
func (m *Member) acceptsTicket(lender keyspace.NodeID) bool {
	return m.belongs(lender) && !m.Host.Health().Leaving
}

// outwaitTicket begins the wait for a ticket that the folder has left unclaimed, if it has. See package loan.
func (c *Core) outwaitTicket() {
	keepers := c.store.UnclaimedTickets()
	if len(keepers) == 0 {
		return
	}
	c.ticketKeepers, c.ticketLapsedAt = keepers, c.openedAt+loan.LapsedAfter
	c.cfg.Runtime.After(loan.LapsedAfter, func() {
		c.labeller.Submit(sched.Func(func() { _ = c.store.ForgetUnclaimedTicket() })) // or the next start waits again
	})
}

// ticketLasts returns for how much longer the node may take no excuse. Once none of its replicas waits for a member,
// the ticket is harmless. The caller holds c.mu.
func (c *Core) ticketLasts(m *Member) time.Duration {
	left := c.ticketLapsedAt - c.cfg.Runtime.Now()
	if left <= 0 || !slices.ContainsFunc(m.Host.Replicas(), func(s host.Status) bool { return len(s.Waiting) > 0 }) {
		return 0
	}
	c.informKeepers(m)
	for _, keepers := range c.ticketKeepers {
		informed := 0
		for _, k := range keepers {
			if slices.Contains(c.informedKeepers, k.Node) {
				informed++
			}
		}
		if len(keepers) == 0 || informed < keyspace.MajorityOf(len(keepers)).Lacks() {
			return left
		}
	}
	return 0
}

// informKeepers notes the keepers of unclaimed tickets that have echoed a heartbeat, and has heartbeats sent to the
// rest. A keeper that shares no range with this node might otherwise never hear of its new incarnation.
func (c *Core) informKeepers(m *Member) {
	echoes := m.Liveness.Echoes()
	for _, k := range slices.Concat(c.ticketKeepers...) {
		switch {
		case slices.Contains(c.informedKeepers, k.Node):
		case slices.ContainsFunc(echoes, func(e liveness.Echo) bool { return e.Node == k.Node }):
			c.informedKeepers = append(c.informedKeepers, k.Node)
		case m.belongs(k.Node):
			m.Liveness.Watch(k.Node)
		}
	}
}
