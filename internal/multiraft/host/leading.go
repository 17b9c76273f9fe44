package host

import (
	"slices"
	"sync"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/health"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/multiraft/replica"
	"github.com/larchkv/larch/internal/network/peer"
)

const (
	// A round's messages and its log record end once they have this many ranges, or this many bytes of entries.
	maxRoundRanges = 256
	maxRoundBytes  = 96 << 10
	// maxQueuedAcknowledgements bounds what waits for a main pool that has stalled. More from peers are dropped.
	maxQueuedAcknowledgements = 1 << 16
)

// leading runs the fast paths of all the ranges that are led here, as one task of the main pool. Each run takes the
// calls and the acknowledgements that have gathered, and visits each of their ranges once. It never waits for a range:
// whatever a fast path cannot take at once goes to that range's next step.
type leading struct {
	host   *Host
	serial *sched.Serial

	mu      sync.Mutex
	arrived leaderEvents

	// These belong to run.
	taken   leaderEvents
	groups  []*group           // those that the events are for, in the order of their first
	visits  []visit            // one for each of those
	calls   []*command.Call    // the memory of the visits
	acks    []*acknowledgement // likewise
	held    heldGroups
	round   replica.Round
	message []byte
}

type leaderEvents struct {
	calls []queuedCall // bounded by admission
	acks  []acknowledgement
}

// queuedCall is a call that has been charged to a group, on its way to the group's replica.
// It is a write, or a read that came while the replica had published no read state.
// Without a call, it asks for the entry that a step has left for a round to make.
type queuedCall struct {
	group *group
	call  *command.Call
}

type acknowledgement struct {
	replica.Item
	from  replica.Envelope // zero if it is from this node's own log
	group *group           // nil until the run has looked it up, or if there is none
}

func (a *acknowledgement) isOwn() bool { return a.From == a.To }

// visit is what a run has for one group.
type visit struct {
	calls []*command.Call
	acks  []*acknowledgement

	callCount, ackCount int // that it is to have
}

func (l *leading) start(h *Host) {
	l.host, l.serial = h, sched.NewSerial(h.pools.step, l.run)
	h.cfg.Mux.Handle(peer.RoundSynced, l.receive)
}

// enqueue has calls proposed, in order. It does not keep the slice.
func (h *Host) enqueue(calls []queuedCall) {
	if l := &h.leading; len(calls) > 0 {
		l.mu.Lock()
		l.arrived.calls = append(l.arrived.calls, calls...)
		l.mu.Unlock()
		l.serial.Wake()
	}
}

// receive takes a follower's acknowledgements of a round.
func (l *leading) receive(node keyspace.NodeID, message []byte) error {
	in := wire.Read(message)
	from, items := replica.ReadEnvelope(node, &in), make([]replica.Item, 0, maxRoundRanges)
	for in.More() && len(items) < maxRoundRanges {
		items = items[:len(items)+1]
		items[len(items)-1].Read(&in)
	}
	if in.More() || in.Err() != nil {
		return wire.ErrMalformed
	}
	l.acknowledge(from, items)
	return nil
}

func (l *leading) acknowledge(from replica.Envelope, items []replica.Item) {
	l.mu.Lock()
	for _, item := range items {
		ack := acknowledgement{Item: item, from: from}
		if ack.isOwn() || len(l.arrived.acks) < maxQueuedAcknowledgements {
			l.arrived.acks = append(l.arrived.acks, ack)
		}
	}
	l.mu.Unlock()
	l.serial.Wake()
}

func (l *leading) run() {
	l.mu.Lock()
	l.arrived, l.taken = l.taken, l.arrived
	l.mu.Unlock()

	l.sortByGroup()
	for first := 0; first < len(l.groups); first += maxRoundRanges {
		end := min(first+maxRoundRanges, len(l.groups))
		l.lead(l.groups[first:end], l.visits[first:end])
	}
	for _, g := range l.groups {
		g.visit = 0
	}
	const kept = 1 << 14 // a node has only one of each list
	l.groups, l.visits = emptiedWithin(l.groups, kept), emptiedWithin(l.visits, kept)
	l.calls, l.acks = emptiedWithin(l.calls, kept), emptiedWithin(l.acks, kept)
	l.taken = leaderEvents{emptiedWithin(l.taken.calls, kept), emptiedWithin(l.taken.acks, kept)}
}

// sortByGroup is a counting sort, which keeps each group's calls in order.
func (l *leading) sortByGroup() {
	acks, calls := l.taken.acks, l.taken.calls
	for i := range acks {
		acks[i].group = l.host.ranges.group(acks[i].Range)
		acks[i].group.prefetch()
	}
	for _, queued := range calls {
		queued.group.prefetch()
	}
	for i := range acks {
		if g := acks[i].group; g != nil {
			l.visitTo(g).ackCount++
		}
	}
	for _, queued := range calls {
		l.visitTo(queued.group).callCount++
	}
	l.shareOut(len(calls), len(acks))
	for i := range acks {
		if g := acks[i].group; g != nil {
			v := l.visitTo(g)
			v.acks = append(v.acks, &acks[i])
			g.applier.prefetchQueue()
		}
	}
	for _, queued := range calls {
		if v := l.visitTo(queued.group); queued.call != nil {
			v.calls = append(v.calls, queued.call)
		}
	}
}

func (l *leading) visitTo(g *group) *visit {
	if g.visit == 0 {
		l.groups, l.visits = append(l.groups, g), append(l.visits, visit{})
		g.visit = int32(len(l.visits))
	}
	return &l.visits[g.visit-1]
}

// shareOut gives each visit empty lists, with room for what has been counted.
func (l *leading) shareOut(callCount, ackCount int) {
	l.calls, l.acks = slices.Grow(l.calls, callCount)[:callCount], slices.Grow(l.acks, ackCount)[:ackCount]
	calls, acks := l.calls, l.acks
	for i := range l.visits {
		v := &l.visits[i]
		v.calls, calls = calls[:0:v.callCount], calls[v.callCount:]
		v.acks, acks = acks[:0:v.ackCount], acks[v.ackCount:]
	}
}

// lead makes the visits to some groups.
func (l *leading) lead(groups []*group, visits []visit) {
	replicas := l.held.hold(&l.host.cfg, groups)
	defer l.held.release(groups)
	l.beginRound()
	for i, g := range groups {
		r, v := replicas[i], &visits[i]
		for _, ack := range v.acks {
			l.count(ack, g, r)
		}
		if r == nil {
			g.postCalls(v.calls)
			continue
		}
		if r.Propose(&l.round, v.calls); l.round.Bytes >= maxRoundBytes {
			l.endRound()
			l.beginRound()
		}
	}
	l.endRound()
}

// count gives an acknowledgement to a group's fast path, or else to its next step. r is nil if the group is not held.
func (l *leading) count(ack *acknowledgement, g *group, r *replica.Replica) {
	switch id := ack.EntryID; {
	case ack.To != g.self:
	case r != nil && (ack.isOwn() || g.hears(&ack.from, &ack.Item)) && r.Acknowledge(&l.round, &ack.Item):
	case ack.isOwn():
		g.do(func(r *replica.Replica) { r.RoundSynced(id) })
	default:
		l.host.deliver(ack.Acknowledgement(ack.from))
	}
}

func (l *leading) beginRound() {
	l.round.BeginLeading(&l.host.settings, l.host.Health().Shortage() != health.NoShortage)
}

// endRound logs and sends the round's entries. Their groups are still held, so no step's later entry can overtake them.
func (l *leading) endRound() {
	h := l.host
	h.logRound(&l.round, h.self.Node)
	for _, out := range l.round.Outboxes {
		if len(out.Items) > 0 {
			l.message = append(h.appendEnvelope(l.message[:0], out.Node), out.Items...)
			h.cfg.Network.Send(out.Node, peer.Round, l.message)
		}
	}
}
