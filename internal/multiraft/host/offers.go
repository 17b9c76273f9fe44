package host

import (
	"cmp"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/multiraft/replica"
)

// This file has the exception to the rule of departure.go. A range may be unable to serve until this very node has taken
// its snapshot, for which a dismissed state must make way. While that state keeps a snapshot out, it is enough for each
// of its keys that a running replica has just offered a later state. A copy of ours is then kept aside.
//
// A range that sends this node no snapshot is asked for its word instead. Or two dismissed states could each keep a range
// from serving for which the other waits.

// pastOffers returns the first of d's keys, from one on, that has not been offered, unless all have been.
func (s *departure) pastOffers(d *keyspace.Descriptor, key string) (_ string, allOffered bool) {
	s.offers.Scan(func(_ string, offer *keyspace.Descriptor) bool {
		if offer.Contains(key) {
			key, allOffered = offer.End, offer.Covers(keyspace.Span{Start: key, End: d.End})
		}
		return !allOffered
	})
	return key, allOffered
}

// noteOffer tells a group that its state has kept out a snapshot. Any goroutine may call it.
func (s *departure) noteOffer(offer *keyspace.Descriptor) {
	g := s.group
	g.post(func() {
		if g.phase == dismissed && offer.Epoch >= g.desc.Load().Epoch {
			s.offers.Set(offer.Start, offer)
		}
	})
}

// gatherOffers asks other nodes for the state's keys, and runs then in the group's step once they have had time to
// answer. It does not ask unless a snapshot is being kept out, and the unserved key has yet to be offered.
func (s *departure) gatherOffers(unserved string, then func()) {
	g := s.group
	h, d := g.host, g.desc.Load()
	next, allOffered := s.pastOffers(d, unserved)
	if s.offers.Len() == 0 || allOffered || next != unserved {
		then()
		return
	}
	published := h.cfg.RangeBefore(&keyspace.Descriptor{Span: keyspace.Span{Start: unserved}})
	asked := map[keyspace.NodeID]bool{h.self.Node: true}
	for _, r := range append(s.offers.Values(), d, cmp.Or(published, d)) {
		for _, m := range r.Members {
			if !asked[m.Node] {
				asked[m.Node] = true
				h.send(&replica.Message{Kind: replica.KeysWanted, Node: m.Node, Range: g.id, From: g.self, Descriptor: d})
			}
		}
	}
	h.cfg.Runtime.After(probeTimeout, func() { g.post(then) })
}

// tellKeysHeld answers KeysWanted, once for each running replica that has any of those keys.
func (h *Host) tellKeysHeld(m *replica.Message) {
	for _, g := range h.ranges.overlapping(m.Descriptor.Span) {
		g.do(func(r *replica.Replica) {
			held := m.Reply(replica.KeysHeld)
			held.Descriptor = r.Range()
			h.send(&held)
		})
	}
}
