package host

import (
	"sync"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/multiraft/replica"
)

// following is the memory in which a network reader takes one leader's round.
type following struct {
	entries []replica.NextEntry
	groups  []*group // one for each of those, or nil
	held    heldGroups
	round   replica.Round
}

var spareFollowing = sync.Pool{New: func() any { return new(following) }}

// receiveRound appends a leader's entries to the log, on the network reader. That waits for neither a disk nor a range:
// an entry that its range's fast path cannot take at once is delivered as an ordinary message.
func (h *Host) receiveRound(node keyspace.NodeID, message []byte) error {
	f, in := spareFollowing.Get().(*following), wire.Read(message)
	defer f.recycle()
	from := replica.ReadEnvelope(node, &in)
	for in.More() && len(f.entries) < maxRoundRanges {
		f.entries = append(f.entries, replica.NextEntry{})
		f.entries[len(f.entries)-1].Read(&in)
	}
	if in.More() || in.Err() != nil {
		return wire.ErrMalformed
	}
	f.findGroups(h)

	replicas := f.held.hold(&h.cfg, f.groups)
	defer f.held.release(f.groups)
	f.round.BeginFollowing(h.cfg.Runtime.Now())
	for i, g := range f.groups {
		r, e := replicas[i], &f.entries[i]
		// Only deliver takes back a leader's word that the replica is needed.
		heard := r != nil && g.hears(&from, &e.Item) && !g.needed.Load()
		if !heard || !r.Follow(&f.round, &from, e) {
			h.deliver(e.Message(from))
		}
	}
	h.logRound(&f.round, node)
	return nil
}

// findGroups finds none for an entry that deliver might drop for want of space or memory.
func (f *following) findGroups(h *Host) {
	pressure, diskFull := h.appendPressure(), h.disk.IsFull()
	for i := range f.entries {
		g := h.ranges.group(f.entries[i].Range)
		if g == nil || diskFull || pressure.drops(g) {
			g = nil
		}
		g.prefetch()
		f.groups = append(f.groups, g)
	}
}

func (f *following) recycle() {
	f.entries, f.groups = emptied(f.entries), emptied(f.groups)
	spareFollowing.Put(f)
}
