package host

import (
	"slices"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
)

// release ends a call's wait in the group.
func (g *group) release(c *command.Call) { g.host.admission.Release(&g.share, c) }

// Submit runs calls on the ranges led here, and redirects the rest. It validates them.
func (h *Host) Submit(calls []*command.Call) {
	b := spareBatches.Get().(*batch)
	defer spareBatches.Put(b)
	for part := range slices.Chunk(calls, maxBatchCalls) {
		b.run(h, part)
	}
}

// underWay counts each call once, whether it waits in a range, for its voters' confirmation, or for both.
func (h *Host) underWay() int64 {
	return h.admission.Charged() + max(0, h.readIndex.Waiting()-h.chargedUnconfirmed.Load())
}

// ExpectCalls tells admission of a range that is about to be led here; see admission.Controller.Expect.
func (h *Host) ExpectCalls(perSec float64) { h.admission.Expect(perSec) }

// awaitsNews reports whether calls to a group must wait, at a node that has been away.
func (h *Host) awaitsNews(g *group) bool {
	return !h.cfg.Abreast(g.desc.Load().Voters() == 1)
}

// takesDespiteCompactions reports whether a call can go ahead while compactions are behind.
func (h *Host) takesDespiteCompactions(c *command.Call) bool {
	switch {
	case c.Commands[0].Op == command.StockLoad:
		return false
	case c.System() || !c.Writes():
		return true
	case c.Grows():
		return !h.writeStalled()
	}
	// On a full disk, compactions wait for these writes to free some space, so these must not wait for compactions.
	return !h.cfg.Store.State.JournalFull() || h.disk.IsFull()
}

func (g *group) redirect(c *command.Call) {
	c.Range, c.Leader = g.desc.Load(), g.leaderNode()
	if c.Leader == g.host.self.Node {
		c.Leader = 0
	}
	c.Finish(command.Redirect)
}

// reroute takes a call whose key has left g. After a split it is most likely in g's child.
func (h *Host) reroute(g *group, c *command.Call) {
	calls, next := []*command.Call{c}, []*group{nil}
	h.ranges.locate(calls, next)
	if next[0] == g && !g.desc.Load().IsFrozen() {
		g.redirect(c) // g's state is being replaced or erased
	} else {
		h.Submit(calls)
	}
}

// Refuse implements replica.Host.
func (g *group) Refuse(calls []*command.Call, why command.Status) {
	for _, c := range calls {
		g.release(c)
		if why == command.Redirect {
			g.redirect(c)
		} else {
			g.host.admission.Refuse(c, why, command.NoCause)
		}
	}
}

// Reroute implements replica.Host.
func (g *group) Reroute(calls []*command.Call) {
	for _, c := range calls {
		g.release(c)
	}
	g.host.Submit(calls)
}

func (h *Host) denied(id keyspace.RangeID) {
	if g := h.ranges.group(id); g != nil {
		g.mu.Lock()
		g.denied = true
		g.mu.Unlock()
		g.stepper.Wake()
	}
}
