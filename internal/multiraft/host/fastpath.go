package host

import (
	"slices"
	"sync"
	"unsafe"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/multiraft/replica"
	"github.com/larchkv/larch/internal/network/peer"
	"github.com/larchkv/larch/internal/sys/prefetch"
)

// This file has what leading.go and following.go share.

// heldGroups keeps some groups from being stepped, for the length of a round.
// Their locks are only ever tried, so any number may be held at once, in any order.
type heldGroups struct {
	replicas []*replica.Replica // one for each group, or nil if it is not held
	held     []*replica.Replica // the same, without the nils
}

// hold returns the replica of each group. That is nil for a group that is nil, is being stepped, or is not running.
func (s *heldGroups) hold(cfg *Config, groups []*group) []*replica.Replica {
	for _, g := range groups {
		var r *replica.Replica
		contended := cfg.ContendOneIn != 0 && cfg.Runtime.Random()%cfg.ContendOneIn == 0
		if g != nil && !contended && g.stepping.TryLock() {
			if r = g.replica; r == nil {
				g.stepping.Unlock()
			} else {
				s.held = append(s.held, r)
			}
		}
		s.replicas = append(s.replicas, r)
	}
	replica.Prefetch(s.held)
	return s.replicas
}

// release follows hold, with the same groups.
func (s *heldGroups) release(groups []*group) {
	for i, r := range s.replicas {
		if r != nil {
			groups[i].stepping.Unlock()
		}
	}
	s.replicas, s.held = emptied(s.replicas), emptied(s.held)
}

// prefetch asks the processor for the part of a group that a round uses. g may be nil.
func (g *group) prefetch() { prefetch.Write((*[unsafe.Offsetof(g.adopted)]byte)(unsafe.Pointer(g))) }

// prefetchQueue does so for the part of an applier that takes a Work.
func (a *applier) prefetchQueue() {
	prefetch.Write((*[unsafe.Offsetof(a.worker)]byte)(unsafe.Pointer(a)))
}

// hears reports whether an item is for this very replica, from one that it may listen to. The group must be held:
// see take, which asks the same of a message.
func (g *group) hears(from *replica.Envelope, item *replica.Item) bool {
	h := g.host
	return item.To == g.self && h.cfg.Fence.Admit(from.Node, from.Stamp) && !h.excuses.refuses(g.id, g.self, item.From)
}

func (h *Host) appendEnvelope(b []byte, to keyspace.NodeID) []byte {
	envelope := replica.Envelope{Stamp: h.cfg.Fence.Stamp(to), Boot: h.settings.Boot}
	return envelope.Append(b)
}

// promises are the acknowledgements that a leader's node, which may be this one, is owed once a round has been synced.
type promises struct {
	host    *Host
	leader  keyspace.NodeID
	items   []replica.Item
	message []byte
}

var sparePromises = sync.Pool{New: func() any { return new(promises) }}

// logRound appends a round's entries to the log, and has them acknowledged to their leader once they are durable.
func (h *Host) logRound(round *replica.Round, leader keyspace.NodeID) {
	if len(round.Entries) == 0 {
		return
	}
	p := sparePromises.Get().(*promises)
	p.host, p.leader, p.items = h, leader, append(p.items[:0], round.Promises...)
	h.cfg.Store.Log.AppendRound(round.Entries, p)
}

// Synced implements raftlog.Waiter.
func (p *promises) Synced() {
	if h := p.host; p.leader == h.self.Node {
		h.leading.acknowledge(replica.Envelope{}, p.items)
	} else {
		p.send()
	}
	p.host = nil
	sparePromises.Put(p)
}

func (p *promises) send() {
	h := p.host
	excused := func(item replica.Item) bool { return h.excuses.refuses(item.Range, item.From, item.To) }
	p.message = h.appendEnvelope(p.message[:0], p.leader)
	for _, item := range slices.DeleteFunc(p.items, excused) {
		p.message = item.Append(p.message)
	}
	h.cfg.Network.Send(p.leader, peer.RoundSynced, p.message)
}
