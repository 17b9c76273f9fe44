package host

import (
	"github.com/larchkv/larch/internal/base/fence"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/multiraft/replica"
	"github.com/larchkv/larch/internal/network/peer"
	"github.com/larchkv/larch/internal/statemachine/entry"
)

// mergeMessageKind says what a mergeMessage is. The numbers are part of the wire format.
type mergeMessageKind uint8

const (
	askReady  mergeMessageKind = iota + 1 // are your two replicas durably fit to merge?
	askFrozen                             // can your right replica come to its freeze by itself?
	confirmed                             // yes, to whichever of those has the same epochs
	askAbort                              // if you lead the left range, and are not about to merge, abort
)

// mergeMessage passes between the nodes of two neighbours. Any may be lost, and is then sent again.
type mergeMessage struct {
	kind            mergeMessageKind
	keyspace.Freeze // the left range and its epoch
	right           keyspace.RangeID
	rightEpoch      uint64
}

func (q mergeMessage) confirmation() mergeMessage {
	q.kind = confirmed
	return q
}

// describes reports whether two groups, which may be nil, are at the message's epochs.
func (q mergeMessage) describes(left, right *group) bool {
	return left != nil && right != nil && left.desc.Load().Epoch == q.Epoch && right.desc.Load().Epoch == q.rightEpoch
}

func (m *merger) send(to keyspace.NodeID, q mergeMessage) {
	if to == m.host.self.Node {
		m.handle(to, q)
		return
	}
	encoded := wire.Uint(wire.Uint(q.Freeze.Append([]byte{byte(q.kind)}), q.right), q.rightEpoch)
	m.host.cfg.Network.Send(to, peer.Merge, m.host.cfg.Fence.Stamp(to).Append(encoded))
}

func (m *merger) receive(from keyspace.NodeID, data []byte) error {
	r := wire.Read(data)
	q := mergeMessage{mergeMessageKind(r.Byte()), keyspace.ReadFreeze(&r), keyspace.RangeID(r.Uint()), r.Uint()}
	if stamp := fence.ReadStamp(&r); r.Err() == nil && m.host.cfg.Fence.Admit(from, stamp) {
		m.handle(from, q)
	}
	return r.Err()
}

// handle does not wait, and any goroutine may call it.
func (m *merger) handle(from keyspace.NodeID, q mergeMessage) {
	h := m.host
	left, right := h.ranges.group(q.Left), h.ranges.group(q.right)
	confirm := func() { m.send(from, q.confirmation()) }
	switch {
	case q.kind == confirmed:
		m.queue.Do(func() { m.noteConfirmed(from, q) })
	case q.kind == askAbort && left != nil:
		m.queue.Do(func() { m.abort(left, q.Freeze) })
	case !q.describes(left, right):
	case q.kind == askReady:
		h.pools.fetch.Submit(sched.Func(func() {
			if left.applier.shared.Load().CanAbsorb(right.applier.shared.Load(), right.desc.Load().Start) {
				h.flusher.Shortly(confirm)
			}
		}))
	case q.kind == askFrozen:
		// The record has the commit index, which has passed the freeze.
		right.do(func(*replica.Replica) { right.log.Append(nil, onceSynced(confirm)) })
	}
}

// onceSynced is a raftlog.Waiter.
type onceSynced func()

func (f onceSynced) Synced() { f() }

// abort has the left range leave the epoch for which its neighbour is frozen, if it is led here and is still at that.
func (m *merger) abort(left *group, f keyspace.Freeze) {
	if !m.mayCommit(f) {
		left.do(func(r *replica.Replica) {
			r.ProposeAdmin(entry.AdminCommand{Kind: entry.AbortMerge, Epoch: f.Epoch}, func(error) {})
		})
	}
}
