package multiraft

import (
	"sync/atomic"

	"github.com/larchkv/larch/internal/apply"
	"github.com/larchkv/larch/internal/command"
	"github.com/larchkv/larch/internal/confirm"
	"github.com/larchkv/larch/internal/keyspace"
	"github.com/larchkv/larch/internal/overload"
)

const (
	// admissionBytesPerCore bounds the memory of the calls that wait in groups, each
	// counted as callBytes at least. How long they wait is the concern of package overload.
	admissionBytesPerCore = 2 << 20
	callBytes             = 512
	// A write of largeCallBytes must leave a quarter of that. It, and a read whose
	// answer may be large, must also leave reserveBytes for stock commands.
	largeCallBytes, reserveBytes = 32 << 10, 256 << 10
)

type admission struct {
	limit   int64
	used    atomic.Int64
	calls   atomic.Int64 // that use it
	load    *overload.Limit
	routing *overload.Limit                      // of the calls that the node routes for its clients
	refused [command.Forbidden + 1]atomic.Uint64 // requests, by status

	reads, writes atomic.Uint64
}

func weight(c *command.Call) int64 { return callBytes + int64(c.Size()) }

// admit books room for a call. One range may have half of it, so that a stuck one cannot shut out the rest.
func (g *group) admit(c *command.Call) bool {
	a, w := &g.host.admission, weight(c)
	forNode, forRange := a.limit, a.limit/2
	switch op := c.Commands[0].Op; {
	case op.Bulky():
		forNode, forRange = forNode-reserveBytes, forRange-reserveBytes
	case w >= largeCallBytes && op != command.StockLoad:
		forNode, forRange = forNode*3/4-w, forRange-reserveBytes-w
	}
	if a.used.Load() >= forNode || g.admitted.Load() >= forRange {
		return false
	}
	a.calls.Add(1)
	a.used.Add(w)
	g.admitted.Add(w)
	return true
}

func (g *group) discharge(c *command.Call) {
	w := weight(c)
	g.host.admission.calls.Add(-1)
	g.host.admission.used.Add(-w)
	g.admitted.Add(-w)
}

// Submit runs calls on the ranges led here, and answers the rest Elsewhere. It validates them.
func (h *Host) Submit(calls []*command.Call) {
	const batch = 256
	var groups [batch]*group
	reads := make([]confirm.Read, 0, batch/2) // on the stack
	room := h.admission.load.Open(h.underWay())
	for len(calls) > 0 {
		n := min(len(calls), batch)
		h.locate(calls[:n], groups[:n])
		var served, written uint64
		for i, c := range calls[:n] {
			g := groups[i]
			if !h.accept(g, c, &room) {
				continue
			}
			if g.traffic.count(c); c.Writes() {
				written += uint64(len(c.Commands))
			} else {
				served += uint64(len(c.Commands))
			}
			if read := g.dispatch(c); read.Call != nil {
				reads = append(reads, read)
			}
		}
		h.admission.reads.Add(served)
		h.admission.writes.Add(written)
		calls = calls[n:]
	}
	room.Close()
	h.reads.add(reads)
}

func (h *Host) underWay() int64 {
	return h.admission.calls.Load() + h.reads.count.Load() + h.confirm.Waiting()
}

func (h *Host) locate(calls []*command.Call, groups []*group) {
	h.mu.RLock()
	defer h.mu.RUnlock()
	for i, c := range calls {
		if len(c.Commands) > 0 && c.System() {
			groups[i] = h.groups[keyspace.DirectoryRange]
		} else {
			groups[i], _ = h.byKey.Find(c.Key)
		}
	}
}

// accept reports whether a call has business with g. If not, it finishes the call.
func (h *Host) accept(g *group, c *command.Call, room *overload.Room) bool {
	if err := c.Validate(); err != nil {
		c.Reason = err.Error()
		c.Finish(command.Invalid)
	} else if g == nil {
		c.Range, c.Leader = nil, 0
		c.Finish(command.Elsewhere)
	} else if leader := g.leaderNode(); leader != 0 && leader != h.self.Node {
		g.redirect(c)
	} else if h.cfg.Store.State.Swamped() && !h.takesDespiteCompactions(c) {
		c.Cause = command.Storage
		h.turnAway(c, command.Overloaded)
	} else if c.Forsaken(h.cfg.Clock) {
		h.turnAway(c, command.Unavailable)
	} else if !room.Take(c.Urgent()) {
		h.shedCall(g, c)
	} else {
		return true
	}
	return false
}

// takesDespiteCompactions reports whether a call can go ahead while the store is Swamped.
func (h *Host) takesDespiteCompactions(c *command.Call) bool {
	return c.Commands[0].Op != command.StockLoad && (!h.cfg.Store.State.Overdrawn() || !c.Grows() || c.System())
}

// shedCall refuses a call that there is no room for. If the range is passing to another node, its router should ask around.
func (h *Host) shedCall(g *group, c *command.Call) {
	if g.leaderNode() == 0 || g.Unfit() {
		h.turnAway(c, command.Unavailable)
		return
	}
	c.Cause = command.NodeLoad
	h.turnAway(c, command.Overloaded)
}

func (h *Host) turnAway(c *command.Call, why command.Status) {
	h.admission.refused[why].Add(1)
	c.Finish(why)
}

func (g *group) redirect(c *command.Call) {
	if c.Range, c.Leader = g.desc.Load(), g.leaderNode(); c.Leader == g.host.self.Node {
		c.Leader = 0
	}
	c.Finish(command.Elsewhere)
}

// dispatch sends a call on its way. A read of one row seldom visits the range's workers:
// it is returned to be confirmed, with its results unless the row must come from the disk.
func (g *group) dispatch(c *command.Call) confirm.Read {
	r, writes := g.reign.Load(), c.Writes()
	reigning := r != nil && r.Range.Contains(c.Key)
	outcome := apply.NeedsMachine
	// An error is met again by whoever looks next, and may wait for the disk to report it.
	switch {
	case !reigning || !apply.OfOneRow(c):
	case !writes:
		outcome, _ = r.rows.Read(c, false)
	case g.host.keeper.cold.Load():
		_, _, _ = r.rows.Fetch(c.Key, false) // the disk reads the row while the write is being replicated
	}
	switch {
	case outcome == apply.Found && g.reigns(r.Reign):
		return confirm.Read{Call: c, Reign: r.Reign}
	case !g.admit(c):
		c.Cause = command.Memory
		g.host.turnAway(c, command.Overloaded)
	case outcome == apply.NeedsDisk:
		return g.readCold(c, r)
	case reigning && !writes:
		g.applier.queue(job{read: confirm.Read{Call: c, Reign: r.Reign}})
	default:
		g.give(c)
	}
	return confirm.Read{}
}

// give puts a call into the group's inbox.
func (g *group) give(c *command.Call) {
	g.mu.Lock()
	g.inbox.calls = append(g.inbox.calls, c)
	first := len(g.inbox.calls) == 1
	g.mu.Unlock()
	if first {
		g.stepper.Wake()
	}
}

// finish answers calls that have been applied.
func (g *group) finish(calls []*command.Call) {
	for _, c := range calls {
		if g.discharge(c); c.Status == command.Elsewhere {
			g.host.reroute(g, c)
		} else if c.Status == command.DiskFull {
			g.host.turnAway(c, c.Status)
		} else {
			c.Finish(c.Status)
		}
	}
}

// reroute takes a call whose key has left g. After a split it is most likely next door.
func (h *Host) reroute(g *group, c *command.Call) {
	calls, next := []*command.Call{c}, []*group{nil}
	if h.locate(calls, next); next[0] == g {
		g.redirect(c) // g's state is being replaced or erased
	} else {
		h.Submit(calls)
	}
}

// Refuse implements replica.Host.
func (g *group) Refuse(calls []*command.Call, why command.Status) {
	for _, c := range calls {
		if g.discharge(c); why == command.Elsewhere {
			g.redirect(c)
		} else {
			g.host.turnAway(c, why)
		}
	}
}

// Reroute implements replica.Host.
func (g *group) Reroute(calls []*command.Call) {
	for _, c := range calls {
		g.discharge(c)
	}
	g.host.Submit(calls)
}

// checkClaims answers another node's leaders: see package confirm.
func (h *Host) checkClaims(b []byte, claims []confirm.Claim) []byte {
	h.mu.RLock()
	defer h.mu.RUnlock()
	for _, c := range claims {
		var term uint64
		if g := h.groups[c.Range]; g != nil && g.self == c.Replica {
			term = g.term.Load()
		}
		b = append(b, byte(c.Judge(term)))
	}
	return b
}

func (h *Host) denied(id keyspace.RangeID) {
	if g := h.group(id); g != nil {
		g.mu.Lock()
		g.denied = true
		g.mu.Unlock()
		g.stepper.Wake()
	}
}
