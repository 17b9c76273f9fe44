package host

import (
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/multiraft/admission"
	"github.com/larchkv/larch/internal/multiraft/readindex"
	"github.com/larchkv/larch/internal/statemachine/apply"
)

// release ends a call's wait in the group.
func (g *group) release(c *command.Call) { g.host.admission.Release(&g.share, c) }

// Submit runs calls on the ranges led here, and redirects the rest. It validates them.
func (h *Host) Submit(calls []*command.Call) {
	const batch = 256
	var groups [batch]*group
	reads := make([]readindex.Read, 0, batch/2) // on the stack
	quota, abreast := h.admission.Open(admission.Serving, h.underWay()), h.cfg.Abreast(false)
	for len(calls) > 0 {
		n := min(len(calls), batch)
		h.ranges.locate(calls[:n], groups[:n])
		var readCount, writeCount uint64
		for i, c := range calls[:n] {
			g := groups[i]
			if !h.accept(g, c, &quota, abreast) {
				continue
			}
			g.traffic.count(c)
			if c.Writes() {
				writeCount += uint64(len(c.Commands))
			} else {
				readCount += uint64(len(c.Commands))
			}
			if read := g.serve(c); read.Call != nil {
				reads = append(reads, read)
			}
		}
		h.counts.reads.Add(readCount)
		h.counts.writes.Add(writeCount)
		calls = calls[n:]
	}
	quota.Close()
	h.reads.add(reads)
}

func (h *Host) underWay() int64 {
	return h.admission.Charged() + h.reads.count.Load() + h.readIndex.Waiting()
}

// accept reports whether a call has business with g. If not, it finishes the call.
func (h *Host) accept(g *group, c *command.Call, quota *admission.Quota, abreast bool) bool {
	switch err := c.Validate(); {
	case err != nil:
		c.Reason = err.Error()
		c.Finish(command.Invalid)
	case g == nil:
		c.Range, c.Leader = nil, 0
		c.Finish(command.Redirect)
	case g.follows():
		g.redirect(c)
	case h.cfg.Store.State.CompactionBehind() && !h.takesDespiteCompactions(c):
		h.admission.Refuse(c, command.Overloaded, command.Storage)
	case !abreast && h.awaitsNews(g) || c.PastDeadline(h.cfg.Runtime):
		h.admission.Refuse(c, command.Unavailable, command.NoCause)
	case h.refusesCart(c):
	case quota.Take(c):
		return true
	case g.leaderNode() == 0 || h.Health().Unfit(): // the range is passing to another node, so its router should ask around
		h.admission.Refuse(c, command.Unavailable, command.NoCause)
	default:
		h.admission.Refuse(c, command.Overloaded, command.NodeLoad)
	}
	return false
}

// awaitsNews reports whether calls to a group must wait, at a node that has been away.
func (h *Host) awaitsNews(g *group) bool {
	return !h.cfg.Abreast(g.desc.Load().Voters() == 1)
}

// takesDespiteCompactions reports whether a call can go ahead while compactions are behind.
func (h *Host) takesDespiteCompactions(c *command.Call) bool {
	return c.Commands[0].Op != command.StockLoad && (!h.writeStalled() || !c.Grows() || c.System())
}

func (g *group) redirect(c *command.Call) {
	c.Range, c.Leader = g.desc.Load(), g.leaderNode()
	if c.Leader == g.host.self.Node {
		c.Leader = 0
	}
	c.Finish(command.Redirect)
}

// serve sends a call on its way. A read of one row seldom visits the range's workers:
// it is returned to be confirmed, with its results unless the row must come from the disk. So is a write that has yet to be vouched for.
func (g *group) serve(c *command.Call) readindex.Read {
	r, writes := g.reads.Load(), c.Writes()
	mayRead := r != nil && r.Range.Contains(c.Key)
	outcome := apply.NeedsMachine
	// An error is met again by whoever looks next, and may wait for the disk to report it.
	switch {
	case !mayRead:
	case !writes && apply.OfOneRow(c):
		outcome, _ = r.rows.Read(c, false)
	case writes && g.host.janitor.cold.Load():
		r.rows.Prefetch(c) // the disk reads while the write is being replicated
	}
	switch {
	case outcome == apply.Found && g.stillReads(r.ReadState):
		return readindex.Read{Call: c, State: r.ReadState}
	case !g.host.admission.Charge(&g.share, c):
		g.host.admission.Refuse(c, command.Overloaded, command.Memory)
	case outcome == apply.NeedsDisk:
		return g.readCold(c, r)
	case mayRead && !writes:
		g.applier.queueRead(readindex.Read{Call: c, State: r.ReadState})
	case mayRead && c.Credential.Given():
		c.Caller = &unvouchedWrite{g, c.Caller}
		return readindex.Read{Call: c, State: r.ReadState}
	default:
		g.host.enqueue([]queuedCall{{g, c}})
	}
	return readindex.Read{}
}

// reroute takes a call whose key has left g. After a split it is most likely in g's child.
func (h *Host) reroute(g *group, c *command.Call) {
	calls, next := []*command.Call{c}, []*group{nil}
	h.ranges.locate(calls, next)
	if next[0] == g {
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
