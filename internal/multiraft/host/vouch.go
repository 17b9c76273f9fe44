package host

import (
	"cmp"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/multiraft/readindex"
	"github.com/larchkv/larch/internal/multiraft/replica"
)

// maxVouchers are asked about a token, of whom one must answer.
const maxVouchers = 3

// unvouchedWrite stands in for the caller of a write, while a term check asks about its command.Credential.
// Its append could not ask: an entry that is in the leader's log may be committed whatever a follower says.
type unvouchedWrite struct {
	group  *group
	caller command.Caller
}

// Answer implements command.Caller.
func (w *unvouchedWrite) Answer(c *command.Call) { w.AnswerRun([]*command.Call{c}) }

// AnswerRun implements command.BatchCaller. The writes that have been vouched for go to their ranges together.
func (w *unvouchedWrite) AnswerRun(calls []*command.Call) (taken int) {
	b := spareBatches.Get().(*batch)
	defer spareBatches.Put(b)
	for ; taken < len(calls); taken++ {
		c := calls[taken]
		standIn, ok := c.Caller.(*unvouchedWrite)
		if !ok {
			break
		}
		if c.Caller = standIn.caller; c.Status == command.Done {
			c.Credential = command.Credential{}
			b.queued = append(b.queued, queuedCall{standIn.group, c})
		} else {
			standIn.group.Refuse([]*command.Call{c}, c.Status)
		}
	}
	w.group.host.chargedUnconfirmed.Add(-int64(taken))
	w.group.host.enqueue(b.queued)
	b.queued = cleared(b.queued)
	return taken
}

// nearVouchers are asked about a write's token in place of its range's voters, which may all be in other regions.
// The write then waits for a distant node only once, to commit. Any second node's word will do: see command.Credential.
type nearVouchers struct {
	chosen atomic.Pointer[replica.ReadState]
}

// state returns whom to ask. It is nil unless there are neighbours both in this node's region and in another.
func (v *nearVouchers) state() *replica.ReadState { return v.chosen.Load() }

// review chooses some nodes of this one's region, and the nearest of another in case those stop answering.
func (v *nearVouchers) review(h *Host) {
	compatriots, neighbours := h.cfg.Compatriots(), h.cfg.Liveness.All()
	cannotVouch := func(node keyspace.NodeID) bool {
		n := neighbours[node]
		return !n.Live || n.Boot == 0 || n.Uninformed || n.Leaving || h.cfg.Removed(node)
	}
	distant := slices.DeleteFunc(slices.Sorted(maps.Keys(neighbours)), func(node keyspace.NodeID) bool {
		return slices.Contains(compatriots, node) || cannotVouch(node)
	})
	var near []keyspace.NodeID
	if len(distant) > 0 {
		next, _ := slices.BinarySearch(compatriots, h.self.Node) // so that each node asks different ones
		near = slices.Concat(compatriots[next:], compatriots[:next])[:min(len(compatriots), maxVouchers-1)]
	}
	for _, node := range near {
		h.cfg.Liveness.Watch(node) // it may share no range with this node
	}
	if near = slices.DeleteFunc(near, cannotVouch); len(near) == 0 {
		v.chosen.Store(nil)
		return
	}
	byDistance := func(a, b keyspace.NodeID) int { return cmp.Compare(neighbours[a].RoundTrip, neighbours[b].RoundTrip) }
	s := &replica.ReadState{Range: new(keyspace.Descriptor), Need: keyspace.MajorityOf(1)}
	for _, node := range append(near, slices.MinFunc(distant, byDistance)) {
		s.Voters = append(s.Voters, keyspace.Member{Node: node})
	}
	v.chosen.Store(s)
}

// Vouch asks other nodes about an access token, for a request that this node would otherwise answer by itself. It tells
// done whether one of them knew of no revocation. See command.Credential for why a second node is needed.
func (h *Host) Vouch(token command.Credential, done func(vouched bool)) {
	c := &command.Call{Caller: command.CallerFunc(func(c *command.Call) { done(c.Status == command.Done) })}
	c.Credential = token
	h.readIndex.Confirm([]readindex.Read{{Call: c, State: new(replica.ReadState)}})
}

// vouchers returns a few nodes that are likely to answer Vouch. The directory's only voter needs none, since no token
// is revoked without it.
func (h *Host) vouchers() *replica.ReadState {
	s := &replica.ReadState{Range: new(keyspace.Descriptor)}
	if g := h.ranges.group(keyspace.DirectoryRange); g != nil {
		d := g.desc.Load()
		if self, member := d.Member(g.self); member && !self.Learner && d.Voters() == 1 {
			return s
		}
	}
	if near := h.nearVouchers.state(); near != nil {
		return near
	}
	neighbours := h.cfg.Liveness.All()
	for node, n := range neighbours {
		if n.Live && !h.cfg.Removed(node) {
			s.Voters = append(s.Voters, keyspace.Member{Node: node})
		}
	}
	// One that has never been heard has no Boot, and is only presumed live.
	slices.SortFunc(s.Voters, func(a, b keyspace.Member) int {
		return cmp.Or(cmp.Compare(neighbours[b.Node].Boot, neighbours[a.Node].Boot), cmp.Compare(a.Node, b.Node))
	})
	s.Voters, s.Need = s.Voters[:min(len(s.Voters), maxVouchers)], keyspace.MajorityOf(1)
	if d := h.cfg.RangeOf(keyspace.DirectoryRange); d != nil && len(s.Voters) == 0 { // a node without replicas may have no neighbour
		for _, m := range d.Members {
			if m.Node != h.self.Node && !h.cfg.Removed(m.Node) {
				h.cfg.Liveness.Watch(m.Node)
				s.Voters = append(s.Voters, keyspace.Member{Node: m.Node})
			}
		}
	}
	return s
}
