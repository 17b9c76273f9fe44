package host

import (
	"sync"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchkv/larch/internal/base/health"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/base/sched"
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
		// Nobody acts on these while a restart could let an earlier incarnation back in. One that cannot wait is lost, as on the network.
		f.LearnAll(m.Incarnations)
		f.WhenSaved(len(data), func() { h.deliver(m) })
	}
	return err
}

func (h *Host) deliver(m *replica.Message) {
	g := h.ranges.group(m.Range)
	if g == nil || g.self != m.To {
		h.deliverToMissing(m, g)
		return
	}
	if t, needed := m.Raft.GetType(), m.Needed >= health.OnlyReserve; (t == pb.MsgApp || t == pb.MsgHeartbeat) && g.needed.Load() != needed {
		g.needed.Store(needed)
	}
	weight := raftlog.Weight(m.Raft.GetEntries())
	desc := g.desc.Load()
	if weight > 0 && (h.appendPressure().drops(g) || h.shouldPutOff(desc, m) || h.disk.declines(desc, m)) {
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

// appendPressure says which of a node's followers should take no more entries for now. Their
// leaders then go on with the others, and send the entries again later.
type appendPressure struct {
	onAll bool
	// The others bear only on a follower that has entries to apply.
	applyBehind   bool
	logOverBudget bool
}

func (h *Host) appendPressure() appendPressure {
	behind, full := h.backlogged()
	storeStalled := h.writeStalled() && !h.disk.isFull()
	return appendPressure{full || storeStalled || h.logBacklogged(), behind, h.janitor.logOverBudget.Load()}
}

func (p appendPressure) drops(g *group) bool {
	// Only a range that is far behind with applying can keep the log from being trimmed to its budget.
	pinsLog := p.logOverBudget && g.log.Pin() <= g.host.cfg.Store.Log.Tail()
	return p.onAll || (p.applyBehind || pinsLog) && g.applier.busy()
}

// shouldPutOff reports whether an append had better come again later. Catching up is work in bulk: it comes as fast as it is
// taken, and would keep the store's memory at its utmost. Nobody waits for it, so long as the others make a majority.
func (h *Host) shouldPutOff(d *keyspace.Descriptor, m *replica.Message) bool {
	committed := m.Raft.GetIndex()+uint64(len(m.Raft.Entries)) <= m.Raft.GetCommit()
	return committed && h.cfg.Store.State.CompactionBehind() && !h.disk.isFull() && h.othersSuffice(d)
}

func (h *Host) othersSuffice(d *keyspace.Descriptor) bool {
	return d.HasQuorum(func(m keyspace.Member) bool { return m.Node != h.self.Node && h.cfg.Liveness.Get(m.Node).Fit() })
}

func (a *applier) busy() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return len(a.jobs) > 0
}

// deliverToMissing deals with a message for a replica that is not here. g is the one that is, if any.
func (h *Host) deliverToMissing(m *replica.Message, g *group) {
	if !m.ExpectsReply() {
		return
	}
	missing := m.Reply(replica.Missing) // once m is kept, a replica may take it and use its memory again
	if h.disk.vacancy.isFor(m.Range) {
		missing.Number = 1
	}
	if g == nil {
		h.cfg.Observer.Event(observe.ContactedEarly, m.Range)
		h.early.keep(m)
		if h.ranges.group(missing.Range) != nil { // it has arrived meanwhile
			for _, m := range h.early.take(missing.Range) {
				h.deliver(m)
			}
			return
		}
	} else if g.self < m.To {
		g.post(g.remove)
	}
	h.send(&missing)
}

// take gives a message to the group, in its step.
func (g *group) take(m *replica.Message) {
	r := g.replica
	switch {
	case g.phase == stranded:
		g.takeStranded(m)
	case r == nil:
	case !g.host.cfg.Fence.Admit(m.Node, m.Stamp): // here, so that nothing of an earlier incarnation comes after we answer a later one's recovery request
	case m.Kind == replica.Removed:
		g.leave(m.Descriptor)
	case r.Range().Removed(m.From):
		if m.ExpectsReply() {
			g.Send(m.ReplyRemoved(r.Range()))
		}
	case g.host.excuses.refuses(g.id, g.self, m.From):
	case m.Kind == replica.Checksum:
		g.collect(m.End.Index, m.Node, m.Number)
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

// catchUp reads old entries from the log and sends them, at a bounded rate.
// Each follower has at most one message in its queue.
type catchUp struct {
	host  *Host
	line  *sched.Queue
	pacer sched.Pacer
	// The present spell of catching up began at one time, and last paced a message for the other.
	began, busyUntil time.Duration
}

// delay returns how long a message must wait for its turn.
//
// When a node returns, its leaders are still carrying its share, and the full pace would overload them. So a node that
// has callers goes slower, which is enough after a short absence. It does not keep that up, since a follower must be
// current within a minute however long it was away.
func (c *catchUp) delay(bytes int) time.Duration {
	const slowFor, slowTimes, spellGap = 12 * time.Second, 4, 5 * time.Second
	now := c.host.cfg.Runtime.Now()
	if c.busyUntil == 0 || now > c.busyUntil+spellGap {
		c.began = now
	}
	if max(now, c.busyUntil) < c.began+slowFor && c.host.flusher.deferring.Load() {
		bytes *= slowTimes
	}
	delay := c.pacer.Delay(now, bytes)
	c.busyUntil = now + delay
	return delay
}

// CatchUp implements replica.Host.
func (g *group) CatchUp(m replica.Message, fetch *raftlog.Fetch, pacedBytes int) {
	c, rt, sender := &g.host.catchUp, g.host.cfg.Runtime, g.replica
	send := func() {
		entries, err := fetch.Load()
		if c.host.failed(err) {
			return
		}
		m.Raft.Entries = entries
		// The replica must hear of this before it can hear the answer.
		g.do(func(r *replica.Replica) {
			if r == sender {
				r.CaughtUp(m.To)
			}
		})
		c.host.cfg.Network.Send(m.Node, peer.CatchUp, c.host.encode(nil, &m))
	}
	c.line.Do(func() {
		rt.After(c.delay(pacedBytes), func() { c.line.Do(send) })
	})
}
