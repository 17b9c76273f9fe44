package core

import (
	"slices"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/routing/cartaudit"
	"github.com/larchkv/larch/internal/routing/cartdriver"
)

// The driver of carts has one part in cartsShare of the node's memory, and at least leastCartBytes.
const cartsShare, leastCartBytes = 128, 4 << 20

// newCartDriver comes after the router is made, and before the host, which tells the driver of its ranges.
func (m *Member) newCartDriver(cfg Config) *cartdriver.Driver {
	return cartdriver.New(cartdriver.Config{
		Runtime: cfg.Runtime, Workers: m.Workers, Router: m.Router, RoundTrip: m.Liveness.Farthest,
		Backlogged: m.Router.Backlogged, MaxBytes: max(cfg.Host.MemoryBytes/cartsShare, leastCartBytes),
	})
}

// newMender comes after the host is opened.
func (m *Member) newMender(cfg Config) *cartaudit.Mender {
	return cartaudit.NewMender(cartaudit.MenderConfig{
		Runtime: m.rt, Router: m.Router, IsUnfinished: m.Directory.AwaitsMend,
		Leads:  func() bool { return m.leadsDirectory() && (cfg.DelaysMend == nil || !cfg.DelaysMend()) },
		Finish: m.Directory.FinishRecovery,
		Boundaries: func() (starts []string) {
			for _, d := range m.Directory.Ranges() {
				starts = append(starts, d.Start)
			}
			return starts
		},
		Report: func(differences []cartaudit.Difference, done func(error)) {
			if len(differences) == 0 {
				done(nil)
				return
			}
			for _, d := range differences {
				cfg.Logger.Info("mending a cart's line", "cart", d.Cart, "key", d.Key, "in_record", d.InRecord,
					"in_line", d.InLine, "key_lacks_sale", d.Unsold, "record_lacks_sale", d.LostSale)
			}
			m.Directory.UpdateMendReport(func(old string) string { return cartaudit.DecodeReport(old).With(differences) }, done)
		},
	})
}

// learnOfMend has the node go by whether its copy of the directory has a recovery that is unfinished.
func (m *Member) learnOfMend() {
	m.mu.Lock() // or an earlier reading could be stored last
	m.Host.SetMending(m.Directory.AwaitsMend())
	m.mu.Unlock()
	m.mender.Wake()
}

// keepsTicks reports whether the node is to advance the ticks. They stand still from the loss of a range's majority
// until any recovery has been mended. So no range forgets a cart of which that one may have lost a part.
func (m *Member) keepsTicks() bool {
	return m.leadsDirectory() && !m.Directory.AwaitsMend() && !m.seesRangeWithoutMajority() &&
		!m.rebalancer.HearsOfLeaderlessRange()
}

// seesRangeWithoutMajority reports whether most voters of some range are silent neighbours, or have been given up.
// It covers a range none of whose replicas is running, so that none can say that it has no leader.
func (m *Member) seesRangeWithoutMajority() bool {
	absent := m.Silent()
	for _, n := range m.Directory.Fleet().Nodes {
		if n.Gone && n.State != directory.Removed {
			absent = append(absent, n.ID)
		}
	}
	isPresent := func(voter keyspace.Member) bool { return !slices.Contains(absent, voter.Node) }
	lacksMajority := func(d *keyspace.Descriptor) bool { return !d.IsDirectory() && !d.HasQuorum(isPresent) }
	return len(absent) > 0 && slices.ContainsFunc(m.Directory.Ranges(), lacksMajority)
}
