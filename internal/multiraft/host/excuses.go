package host

import (
	"maps"
	"slices"
	"sync/atomic"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/multiraft/readindex"
	"github.com/larchkv/larch/internal/multiraft/replica"
	"github.com/larchkv/larch/internal/storage/datadir"
)

// excuses is the members that an operator has told this node's replicas to do without. Package replica says why that is
// safe.
type excuses struct {
	host *Host
	// byRange is replaced, never changed, so that each message can look without a lock. It is nearly always empty.
	byRange atomic.Pointer[map[keyspace.RangeID][]datadir.Excuse]
}

// Excuse durably takes those of an operator's excuses that concern this node's replicas. It waits for the disk.
// Calls must not overlap.
func (h *Host) Excuse(given []keyspace.Excuse) error {
	given = slices.DeleteFunc(slices.Clone(given), func(e keyspace.Excuse) bool { return h.excuses.taker(e) == 0 })
	if len(given) == 0 {
		return nil
	}
	if err := h.cfg.Store.SaveExcuses(given, h.excuses.taker); err != nil {
		return err
	}
	h.cfg.Logger.Warn("going on without members that an operator has excused", "members", len(given))
	h.excuses.load()
	for _, e := range given {
		if g := h.ranges.group(e.Range); g != nil {
			g.do((*replica.Replica).Excused)
		}
	}
	return nil
}

func (x *excuses) load() {
	byRange := map[keyspace.RangeID][]datadir.Excuse{}
	for _, e := range x.host.cfg.Store.Excuses() {
		byRange[e.Range] = append(byRange[e.Range], e)
	}
	x.byRange.Store(&byRange)
}

func (x *excuses) of(id keyspace.RangeID) []datadir.Excuse { return (*x.byRange.Load())[id] }

// taker returns our replica that could hear an excused one, or zero.
func (x *excuses) taker(e keyspace.Excuse) keyspace.ReplicaID {
	g := x.host.ranges.group(e.Range)
	if g == nil || g.self == e.Replica || g.desc.Load().Removed(e.Replica) {
		return 0
	}
	return g.self
}

func (x *excuses) binds(e datadir.Excuse) bool { return x.taker(e.Excuse) == e.GivenTo }

// refuses reports whether a replica of ours has excused another, in whatever incarnation.
func (x *excuses) refuses(id keyspace.RangeID, ours, other keyspace.ReplicaID) bool {
	return slices.ContainsFunc(x.of(id), func(e datadir.Excuse) bool { return e.GivenTo == ours && e.Replica == other })
}

// Waived implements replica.Host.
func (g *group) Waived(other keyspace.ReplicaID) bool {
	return slices.ContainsFunc(g.host.excuses.of(g.id), func(e datadir.Excuse) bool {
		return e.Replica == other && e.GivenTo == g.self && e.GivenIn == g.host.self.Store.Incarnation
	})
}

// voidChecks has us abstain from the term checks of a node's excused replicas, by making them name no range.
func (x *excuses) voidChecks(from keyspace.NodeID, checks []readindex.TermCheck) {
	if len(*x.byRange.Load()) == 0 {
		return
	}
	for i := range checks {
		for _, e := range x.of(checks[i].Range) {
			if e.Node == from && x.binds(e) {
				checks[i].Range = 0
			}
		}
	}
}

// nextRemoval returns the next step in removing the excused members of a range, if it has any.
func (x *excuses) nextRemoval(d *keyspace.Descriptor) (keyspace.Change, bool) {
	var excused []keyspace.NodeID
	for _, e := range x.of(d.ID) {
		_, stillOurs := d.Member(e.GivenTo)
		if m, member := d.Member(e.Replica); member && stillOurs {
			excused = append(excused, m.Node)
		}
	}
	if len(excused) == 0 {
		return keyspace.Change{}, false
	}
	others := slices.DeleteFunc(d.StayingVoters(), func(n keyspace.NodeID) bool { return slices.Contains(excused, n) })
	switch {
	case d.IsJoint():
		return keyspace.Change{Step: keyspace.LeaveJoint}, true
	case len(others) < d.Voters():
		return keyspace.Change{Step: keyspace.EnterJoint, Voters: others}, true
	}
	return keyspace.Change{Step: keyspace.RemoveLearner, Node: excused[0]}, true
}

// comeBefore reports whether a change must wait for excused members to be removed. A new member would still hear them.
func (x *excuses) comeBefore(d *keyspace.Descriptor, c keyspace.Change) bool {
	removal, due := x.nextRemoval(d)
	isRemoval := c.Step == removal.Step && c.Node == removal.Node && slices.Equal(c.Voters, removal.Voters)
	return due && !isRemoval
}

// removeMembers takes the next step in each range that is led here. The janitor's next pass repeats any that fails.
func (x *excuses) removeMembers() {
	h := x.host
	for _, id := range slices.Sorted(maps.Keys(*x.byRange.Load())) {
		g := h.ranges.group(id)
		if g == nil || g.leaderNode() != h.self.Node {
			continue
		}
		d := g.desc.Load()
		if removal, due := x.nextRemoval(d); due {
			h.Change(id, d.Epoch, removal, func(error) {})
		}
	}
}
