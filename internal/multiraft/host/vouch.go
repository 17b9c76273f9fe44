package host

import (
	"cmp"
	"slices"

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
	w.group.host.enqueue(b.queued)
	b.queued = cleared(b.queued)
	return taken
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
