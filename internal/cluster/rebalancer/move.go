package rebalancer

import (
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/cluster/placement"
	"github.com/larchkv/larch/internal/multiraft/replica"
)

const (
	offerPeriod  = 500 * time.Millisecond
	offerTimeout = 2 * time.Second
)

// move is a range on its way to a copyset or, if transferee is set, to another leader.
// It begins with an offer to each node concerned. Nothing is done until they agree.
type move struct {
	ledRange   *ledRange
	epoch      uint64           // of the range, when the move was planned
	weight     placement.Weight // likewise
	diskBytes  float64          // likewise
	to         placement.Copyset
	transferee keyspace.NodeID
	cause      observe.Event // of the transfer
	optional   bool          // only for balance, and so only if the parties' own figures bear it out
	endangered bool
	scatters   bool // the range is a new piece of a hot one, which its next leader is told
	parties    []party
	copies     int // the parties that take a replica
	agreed     bool
	isOrdered  bool // the host has been told to make the transfer
	induction  induction

	began, offered, stepped time.Duration
	waited                  time.Duration // before began, for its transferee to prepare
	changing                bool          // a change of members awaits its outcome
	copyingAt               time.Duration // when it was last seen to wait for a learner whose node was up
}

// party is a node whose load a move changes.
type party struct {
	node     keyspace.NodeID
	role     role
	leads    bool // the leadership comes or goes with its replica
	answered bool
	added    bool // its consent is spent: if the learner is lost, the store that it named is no more
	store    keyspace.StoreID
	load     placement.Load
}

func (v *mover) newMove(w *ledRange, to placement.Copyset) *move {
	heir := v.view.HeirAtHome(&w.Range, to)
	m := &move{ledRange: w, epoch: w.Epoch, weight: w.Weight, diskBytes: w.diskBytes, to: to}
	for _, id := range placement.Newcomers(&w.Range, to) {
		m.parties = append(m.parties, party{node: id, role: take, leads: id == heir})
		m.copies++
	}
	for _, member := range w.Members {
		if !slices.Contains(to, member.Node) {
			m.parties = append(m.parties, party{node: member.Node, role: shed, leads: heir != 0 && member.Node == v.cfg.Node})
		}
	}
	return m
}

func newTransfer(w *ledRange, self, transferee keyspace.NodeID, cause observe.Event) *move {
	return &move{
		ledRange: w, epoch: w.Epoch, weight: w.Weight, transferee: transferee,
		cause: cause, optional: cause == observe.TransferForBalance,
		parties: []party{{node: transferee, role: lead}, {node: self, role: yield}},
	}
}

// outlastsSilence reports whether a move that is stuck on a learner should wait for it, since the learner's snapshot
// will go on where it was if its node is heard again. To begin anew would cost the time that the copying has had, so
// the move waits for as long again, and at most doubles the loss.
func (m *move) outlastsSilence(learner replica.Follower, now time.Duration) bool {
	return learner.GetsSnapshot && !learner.Lost && now-m.copyingAt < m.copyingAt-m.stepped
}

// cost is what m counts against the sender's budget.
func (m *move) cost() float64 {
	if m.transferee != 0 {
		return 0
	}
	return copyOverheadBytes + float64(m.copies)*m.diskBytes
}

func (m *move) party(id keyspace.NodeID) *party {
	if i := slices.IndexFunc(m.parties, func(p party) bool { return p.node == id }); i >= 0 {
		return &m.parties[i]
	}
	return nil
}

// awaits reports whether m cannot begin without p's answer. A repair does not
// wait for the nodes that it leaves, which are often the trouble.
func (m *move) awaits(p party) bool {
	return !p.answered && (m.optional || p.role == take || p.role == lead)
}

// worthwhile checks an optional move against the loads that its parties have just given.
func (m *move) worthwhile(b *placement.Balancer) bool {
	if m.transferee != 0 {
		transferee, self := m.parties[0].load, m.parties[1].load
		return b.WorthTransferring(m.weight, self, transferee)
	}
	var parties []placement.Party
	for _, p := range m.parties {
		parties = append(parties, placement.Party{Node: p.node, Takes: p.role == take, Leads: p.leads, Load: p.load})
	}
	return b.WorthMoving(m.weight, parties, m.scatters)
}

func (v *mover) offer(m *move) {
	m.offered = v.now()
	for _, p := range m.parties {
		if !p.answered {
			flagged := m.endangered || m.scatters && p.role == lead
			asked := message{kind: offer, rangeID: m.ledRange.ID, role: p.role, weight: m.weight, yes: flagged, leads: p.leads}
			asked.load.Held[placement.Bytes] = m.diskBytes
			v.send(p.node, asked)
		}
	}
}

func (v *mover) answered(from keyspace.NodeID, answer message) {
	w := v.ledRanges[answer.rangeID]
	if w == nil || w.move == nil {
		return
	}
	m := w.move
	p := m.party(from)
	if p == nil || p.answered || p.role != answer.role {
		return
	}
	if !answer.yes {
		v.abandon(m)
		if from == m.transferee {
			v.leaders.noteDeclined(from)
		}
		v.refusedUntil[from] = v.now() + refusalPause
		return
	}
	p.answered, p.store, p.load = true, answer.store, answer.load
	v.advance(m)
}

// negotiate sets m.agreed once it is so. Until then it chases the parties, or gives up.
func (v *mover) negotiate(m *move) {
	switch now, waiting := v.now(), slices.ContainsFunc(m.parties, m.awaits); {
	case !waiting && (!m.optional || m.worthwhile(v.balancer)):
		m.agreed = true
	case !waiting:
		v.abandon(m)
		v.dropPlans(func(plan *move) bool { return plan.optional && slices.Equal(plan.to, m.to) })
	case now-m.began > offerTimeout:
		for _, p := range m.parties {
			if m.awaits(p) {
				v.nodePool.markDown(p.node)
			}
		}
		v.abandon(m)
	case now-m.offered > offerPeriod:
		v.offer(m)
	}
}
