package host

import (
	"sync/atomic"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/multiraft/replica"
	"github.com/larchkv/larch/internal/statemachine/entry"
)

// upgradesAtOnce bounds the switches that one call of UpgradeRanges proposes. Each may wake an idle range.
const upgradesAtOnce = 256

// rangeFormat is what any goroutine may know of a replica's version.
type rangeFormat struct {
	applied   atomic.Uint32
	isKnown   atomic.Bool // applied has been read from the machine; until then it says V9
	switching atomic.Bool // an entry.Upgrade has been proposed here, and has not ended
}

// Format implements replica.Host.
func (g *group) Format() formats.Version { return formats.Version(g.applier.format.applied.Load()) }

// showFormat publishes the version of the machine's Meta. Every new leader comes here, since it applies an entry.
func (a *applier) showFormat(v formats.Version) {
	h := a.group.host
	if v != a.group.Format() {
		a.format.applied.Store(uint32(v))
	}
	if !a.format.isKnown.Load() {
		a.format.isKnown.Store(true)
	}
	if v < formats.Version(h.wantedFormat.Load()) && !h.mayHaveOldRanges.Load() {
		h.mayHaveOldRanges.Store(true)
	}
}

// refusesNewCommand refuses a call that some of its range's replicas may not know.
//
// If only an operator can change that, the refusal is definite, so that nobody waits. The call is to be tried again if the
// range is about to switch, or if it has yet to read its format, as the right half of a split may.
func (b *batch) refusesNewCommand(g *group, c *command.Call) bool {
	isKnown := g.applier.format.isKnown.Load() // first, so that the format is no older
	has, needs, reason := g.Format(), formats.V11, ""
	switch first := &c.Commands[0]; {
	case has >= formats.V11:
		return false
	case first.Op == command.CartAbandon && has < formats.V10:
		needs, reason = formats.V10, "the range has yet to switch to format 10"
	case first.Op == command.CartSource:
		reason = "sourcing needs format 11; run larch upgrade finalize once every node has this build"
	case first.Op == command.StockLoad && first.HasNegativeRow():
		reason = "a negative count needs format 11: run larch upgrade finalize"
	default:
		return false
	}
	if !isKnown || formats.Version(b.host.wantedFormat.Load()) >= needs {
		b.refuse(c, command.Unavailable, command.NoCause)
	} else {
		c.Reason = reason
		c.Finish(command.Invalid)
	}
	return true
}

// UpgradeRanges has some of the ranges led here switch to their next version, on the way to the cluster's active one.
// Call it again and again, since leaderships move and proposals fail. It is free once all here have switched.
func (h *Host) UpgradeRanges(to formats.Version) {
	isNews := h.wantedFormat.Swap(uint32(to)) != uint32(to)
	if !h.mayHaveOldRanges.Swap(false) && !isNews {
		return
	}
	proposed := 0
	for _, g := range h.ranges.all() {
		next := g.Format() + 1
		if next > to {
			continue
		}
		h.mayHaveOldRanges.Store(true)
		if proposed < upgradesAtOnce && g.leaderNode() == h.self.Node && !g.applier.format.switching.Swap(true) {
			proposed++
			done := func(error) { g.applier.format.switching.Store(false) }
			within(g, done, func(r *replica.Replica) {
				r.ProposeAdmin(entry.AdminCommand{Kind: entry.Upgrade, Epoch: r.Range().Epoch, Format: next}, done)
			})
		}
	}
}

// ReplicasBefore counts the replicas here that have yet to switch to a version.
func (h *Host) ReplicasBefore(v formats.Version) (count int) {
	for _, g := range h.ranges.all() {
		if g.Format() < v {
			count++
		}
	}
	return count
}
