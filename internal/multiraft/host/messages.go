package host

import (
	"sync"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchkv/larch/internal/base/health"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/multiraft/replica"
	"github.com/larchkv/larch/internal/network/peer"
	"github.com/larchkv/larch/internal/storage/raftlog"
)

const (
	// maxInboxMessages bounds a group whose step is late. More are dropped.
	maxInboxMessages = 1024
)

var buffers = sync.Pool{New: func() any { return new([]byte) }}

func (h *Host) send(m *replica.Message) {
	if m.Node == 0 || m.Kind != replica.Removed && h.excuses.refuses(m.Range, m.From, m.To) {
		return
	}
	b := buffers.Get().(*[]byte)
	*b = h.encode((*b)[:0], m)
	h.cfg.Network.Send(m.Node, peer.Replica, *b)
	buffers.Put(b)
}

func (h *Host) encode(b []byte, m *replica.Message) []byte {
	m.Stamp = h.cfg.Fence.Stamp(m.Node)
	if m.Kind != replica.RecoveryRequest && m.Kind != replica.RecoveryResponse {
		m.Incarnations = nil
	}
	switch {
	case m.ChangesMembers():
		m.Incarnations = h.cfg.Fence.All() // the change may be an old one, and its members not ours
	case m.TellsIncarnations():
		if g := h.ranges.group(m.Range); g != nil {
			m.Incarnations = h.cfg.Fence.Of(g.desc.Load())
		}
	}
	return m.Append(b)
}

func (h *Host) receive(from keyspace.NodeID, data []byte) error {
	m, err := replica.Decode(from, data)
	switch f := h.cfg.Fence; {
	case err != nil:
	case m.Kind != replica.RecoveryRequest && m.Incarnations == nil:
		h.deliver(m)
	case f.Admit(from, m.Stamp):
		// The message is delivered only once the incarnations that it tells of are on disk, or a restart could let an
		// earlier incarnation back in. If there is no room for it to wait, it is lost, as on the network.
		f.LearnAll(m.Incarnations)
		f.WhenSaved(len(data), func() { h.deliver(m) })
	}
	return err
}

// deliver queues a message for its group's next step. It never waits: what the node has no room for is dropped, and
// Raft sends it again.
func (h *Host) deliver(m *replica.Message) {
	g := h.ranges.group(m.Range)
	switch {
	case m.Kind == replica.KeysWanted:
		h.tellKeysHeld(m)
		return
	case m.Kind == replica.KeysHeld && g != nil:
		g.departure.noteOffer(m.Descriptor)
		return
	case g != nil && g.self == m.To && g.departure.damaged && m.IsForWitness():
		g.post(func() { g.departure.testify(m) })
		return
	case g == nil || g.self != m.To || g.wasDismissed.Load():
		h.deliverToMissing(m, g)
		return
	}
	if t, needed := m.Raft.GetType(), m.Needed >= health.OnlyReserve; (t == pb.MsgApp || t == pb.MsgHeartbeat) && g.needed.Load() != needed {
		g.needed.Store(needed)
	}
	weight := raftlog.Weight(m.Raft.GetEntries())
	desc := g.desc.Load()
	if weight > 0 && (h.appendPressure().drops(g) || h.shouldPutOff(desc, m) || h.disk.Declines(desc, m)) {
		return
	}
	g.mu.Lock()
	if len(g.inbox.messages) < maxInboxMessages {
		g.inbox.messages = append(g.inbox.messages, m)
		g.inbox.weight += weight
		h.memory.noteUnstepped(weight)
	}
	g.mu.Unlock()
	g.stepper.Wake()
}

// deliverToMissing deals with a message for a replica that is not here. g is the one that is, if any.
func (h *Host) deliverToMissing(m *replica.Message, g *group) {
	if g == nil && m.Raft.GetType() == pb.MsgTimeoutNow { // for a child whose split has yet to be applied here
		h.keepEarly(m)
		return
	}
	if g == nil && m.Kind == replica.Missed {
		h.ahead.keep(m, h.cfg.MemoryBytes/aheadShare)
		return
	}
	if !m.ExpectsReply() {
		return
	}
	missing := m.Reply(replica.Missing) // once m is kept, a replica may take it and use its memory again
	if h.disk.Vacancy.IsFor(m.Range) {
		missing.Number = 1
	}
	if g == nil {
		h.cfg.Observer.Event(observe.ContactedEarly, m.Range)
		if h.keepEarly(m) {
			return
		}
	} else if g.self < m.To {
		g.post(g.remove)
	}
	h.send(&missing)
}

// keepEarly holds a message for a range that is not here. It reports whether that has arrived meanwhile.
func (h *Host) keepEarly(m *replica.Message) (delivered bool) {
	id := m.Range
	h.early.keep(m)
	if h.ranges.group(id) == nil {
		return false
	}
	for _, m := range h.early.take(id) {
		h.deliver(m)
	}
	return true
}

// take gives a message to the group, in its step.
func (g *group) take(m *replica.Message) {
	r := g.replica
	switch {
	case g.phase == stranded:
		g.takeStranded(m)
	case r == nil:
	case !g.host.cfg.Fence.Admit(m.Node, m.Stamp):
		// The fence is asked here, in the step, so that no message of an earlier incarnation is taken after the
		// replica has answered the recovery request of a later one.
	case m.Kind == replica.Removed:
		g.leave(m.Descriptor)
	case r.Range().Removed(m.From):
		if m.ExpectsReply() {
			g.Send(m.ReplyRemoved(r.Range()))
		}
	case g.host.excuses.refuses(g.id, g.self, m.From):
	case m.Kind == replica.Checksum:
		g.verifier.collect(m.End.Index, m.Node, m.Number)
	case m.Kind == replica.Checksumming:
		g.verifier.hearChecksumming(m.End.Index)
	case m.Kind == replica.ShortcutWanted:
		g.sendShortcut(m.From)
	case m.Kind == replica.Respite:
		g.respite.Store(&respite{term: m.Number, until: g.host.cfg.Runtime.Now() + replica.RespiteLasts})
	case m.Kind == replica.Diverged:
		g.quarantine()
	default:
		r.Step(m)
	}
}

// earlyMessages holds messages for ranges that are not here, for a moment. A split's
// child asks for votes at once, often before the voters have applied the split.
type earlyMessages struct {
	mu       sync.Mutex
	now, old map[keyspace.RangeID][]*replica.Message
}

const maxEarlyRanges, maxEarlyMessages, maxEarlyBytes = 4096, 4, 4 << 10

func (e *earlyMessages) keep(m *replica.Message) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.now == nil {
		e.now = map[keyspace.RangeID][]*replica.Message{}
	}
	if len(e.now) < maxEarlyRanges && len(e.now[m.Range]) < maxEarlyMessages && raftlog.Weight(m.Raft.GetEntries()) < maxEarlyBytes {
		e.now[m.Range] = append(e.now[m.Range], m)
	}
}

func (e *earlyMessages) take(id keyspace.RangeID) []*replica.Message {
	e.mu.Lock()
	defer e.mu.Unlock()
	messages := append(e.old[id], e.now[id]...)
	delete(e.old, id)
	delete(e.now, id)
	return messages
}

// age drops what has been kept since before the previous call.
func (e *earlyMessages) age() {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.old, e.now = e.now, nil
}
