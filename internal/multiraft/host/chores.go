package host

import (
	"time"

	"github.com/larchkv/larch/internal/base/chores"
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/sched"
)

// This file says which of a node's snapshots and calls are chores, and of what kind.

const (
	// loadRowTime is about what one row of a load costs its three replicas together. Each node follows about twice as
	// many loads as it leads, so a leader that charges for all three has charged for its node's own work.
	loadRowTime = 3 * time.Microsecond
	// longPageItems is the limit beyond which a page of a scan is a chore. A shorter page takes under 0.3 ms.
	longPageItems = 1000
	// busyPageItems ends a page early on a node that has callers, since the range's writes wait while it is read.
	busyPageItems = 2500

	// A call that would wait longer than this for its turn is refused. Its router would send another copy meanwhile,
	// and does so sooner for a read.
	maxWriteWait, maxReadWait = 2 * time.Second, 300 * time.Millisecond
)

func (h *Host) newChores() *chores.Budget {
	return chores.New(chores.Config{
		Runtime: h.cfg.Runtime, Cores: h.cfg.Cores, BytesPerSec: h.cfg.ChoreBytesPerSec, CPUTime: h.cfg.CPUTime,
		Commands: func() uint64 { return h.counts.commands() - h.counts.chores.Load() },
	})
}

// Chores returns the node's budget for the work that can wait.
func (h *Host) Chores() *chores.Budget { return h.chores }

// kindOfSnapshot ranks a member's snapshot. A range has an even number of voters only while it lacks one.
func (h *Host) kindOfSnapshot(d *keyspace.Descriptor, to keyspace.Member) chores.Kind {
	if !to.Learner {
		return chores.CatchUp
	}
	lacksVoter := d.Voters()%2 == 0 || d.Voters() == 1 && h.cfg.Replicated()
	for _, m := range d.Members {
		lacksVoter = lacksVoter || !m.Learner && m.Node != h.self.Node && !h.isLive(m.Node)
	}
	if lacksVoter {
		return chores.Repair
	}
	return chores.Move
}

// isChore reports whether a call is part of an import, or is a long page of a scan or an export.
func isChore(c *command.Call) bool {
	first := &c.Commands[0]
	scans := first.Op == command.Scan || first.Op == command.ScanAt || first.Op == command.CartScan
	return first.Op.HasRows() || scans && first.N > longPageItems
}

// holdsForTurn reports whether a call that is a chore has been set aside until its turn, or refused.
//
// A load is charged beforehand, since most of its cost falls on other workers and nodes. A read is charged afterwards,
// by chargeRead, since its limit says little of how many rows it will find.
func (b *batch) holdsForTurn(c *command.Call) bool {
	h, kind, cost, maxWait := b.host, chores.Scan, chores.Cost{}, maxReadWait
	if first := &c.Commands[0]; first.Op == command.StockLoad {
		kind, maxWait = chores.Import, maxWriteWait
		for range first.LoadRows() {
			cost.Time += loadRowTime
		}
	}
	switch {
	case b.hasTurn || h.chores.TakeTurn(kind, cost):
		h.counts.chores.Add(1)
		if first := &c.Commands[0]; !first.Op.HasRows() && h.chores.HasCallers() {
			first.N = min(first.N, busyPageItems)
		}
		return false
	case h.chores.Backlog(kind, cost) > maxWait:
		c.Reason = "the node is busy, and gives imports and long scans only what its other callers leave"
		b.refuse(c, command.Overloaded, command.Storage) // for NodeLoad, the router would hold back its other calls too
	default:
		submit := sched.Func(func() { (&batch{hasTurn: true}).run(h, []*command.Call{c}) })
		h.chores.Await(kind, cost, func() { h.pools.step.Submit(submit) })
	}
	return true
}

// chargeRead charges for the part of a read that has been done since a time. Its reply takes as long again to be sent.
func (h *Host) chargeRead(began time.Duration) {
	h.chores.Charge(chores.Scan, chores.Cost{Time: 2 * (h.cfg.Runtime.Now() - began)})
}
