package rebalancer

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/cluster/placement"
)

const (
	// sendBudgetBytes bounds the moves under way from one node, by their ranges' sizes on disk.
	sendBudgetBytes = 512 << 20
	// maxPlans bounds the moves that are planned in a round. The rest is found again in the next.
	maxPlans = 1024
	// A round looks at ranges until this many in a row had best stay, so an even cluster costs next to nothing.
	maxFruitless = 32
	// A leader that serves busyRate commands a second begins only one move for balance in a round.
	busyRate = 1000

	// pollPeriod is how often a move that waits for a follower looks again.
	pollPeriod   = 20 * time.Millisecond
	refusalPause = 100 * time.Millisecond
	// A move that makes no step in this time, and at this rate, is given up.
	stepTimeout     = time.Minute
	stepBytesPerSec = 1 << 20
	// restTime is how long a range is left alone after a transfer, or a move that came to nothing.
	restTime = time.Second
)

var errSpared = errors.New("the node is to have no replicas")

// mover takes ranges to other copysets and other leaders, a step at a time.
type mover struct {
	*Rebalancer
	plans        []*move // of this round, not yet begun
	moves        []*move // under way, or just ended
	sending      float64 // the cost of those under way
	polling      bool
	refusedUntil map[keyspace.NodeID]time.Duration // until when a node that refused an offer is not asked again
	inheriting   map[keyspace.RangeID]bool
}

// repair plans a move for each range that is not as it should be: first those
// that need no copying, then the directory and those in danger, then the rest.
func (v *mover) repair(led []*ledRange) {
	clear(v.refusedUntil)
	var ranked [3][]*move
	now := v.now()
	for _, w := range led {
		if w.busy() || now < w.restUntil || v.inheriting[w.ID] {
			continue
		}
		to := v.destinationOf(w)
		if to == nil {
			continue
		}
		switch next := v.view.Next(&w.Range, to); {
		case next.Verb == placement.Arrived, next.Verb == placement.Stuck:
			continue
		case w.lost && v.view.DropBroken(&w.Range).Verb == placement.Change:
			// A lost member leaves without waiting for its turn to be copied. Until then, no member that reboots can complete its recovery.
			to = v.view.Unbroken(&w.Range)
		}
		m, rank := v.newMove(w, to), 2
		m.endangered = v.view.Endangered(&w.Range)
		if m.copies == 0 {
			rank = 0
		} else if m.endangered || w.IsDirectory() {
			rank = 1
		}
		if len(ranked[rank]) < maxPlans {
			ranked[rank] = append(ranked[rank], m)
			v.view.Shift(&w.Range, to)
		}
	}
	v.plans = slices.Concat(ranked[:]...)
}

// destinationOf returns the copyset to which a range must move, or nil if it may stay. A repair never waits for a
// split. A move for a rule does, since it would take along keys that the rule does not match.
func (v *mover) destinationOf(w *ledRange) placement.Copyset {
	if v.view.Settled(&w.Range) {
		return v.view.Refuge(&w.Range)
	}
	if v.awaitsCut(w) && v.view.NeedsNoRepair(&w.Range) && v.view.Refuge(&w.Range) == nil {
		return nil
	}
	return v.view.Destination(&w.Range)
}

// scatter finds leaders for the new pieces of hot ranges, the busiest first, or failing that other copysets.
// Unlike other transfers and moves these wait neither for each other nor for splitting to end, which in a sale may take many seconds.
func (v *mover) scatter(led []*ledRange) {
	now := v.now()
	pieces := slices.DeleteFunc(slices.Clone(led), func(w *ledRange) bool {
		return now >= w.scatterUntil || now < w.restUntil || w.busy() || !v.view.Settled(&w.Range)
	})
	slices.SortStableFunc(pieces, func(a, b *ledRange) int { return cmp.Compare(b.meter.smooth, a.meter.smooth) })
	for _, w := range pieces {
		if transferee := v.balancer.Transfer(&w.Range); transferee != 0 {
			v.begin(newTransfer(w, v.cfg.Node, transferee, observe.TransferForBalance))
		} else if v.view.Sound(&w.Range) {
			v.planMove(w)
		}
	}
}

// planMove reports whether w had better be on another copyset, and plans its move if so.
func (v *mover) planMove(w *ledRange) bool {
	w.IsScattering = v.now() < w.scatterUntil
	to := v.balancer.Move(&w.Range)
	if to != nil {
		m := v.newMove(w, to)
		m.optional, v.plans = true, append(v.plans, m)
	}
	return to != nil
}

// balance begins the transfers that even out the load, and then plans such moves, behind the repairs.
func (v *mover) balance(led []*ledRange) {
	repairs, plans, fruitless := len(v.plans), maxPlans, 0
	if v.receiver.current.Led[placement.Rate] >= busyRate {
		plans = 1
	}
	candidates := v.candidates(led)
	v.leaders.balance(candidates, len(led))
	// An import would have gone on to other ranges before a copy had arrived.
	candidates = slices.DeleteFunc(candidates, func(w *ledRange) bool { return w.busy() || v.now() < w.importUntil })
	for _, w := range candidates[:min(len(candidates), maxFruitless)] {
		if v.view.Sound(&w.Range) {
			v.balancer.Preview(&w.Range)
		}
	}
	for _, w := range candidates {
		fruitless++
		if fruitless > maxFruitless {
			break
		}
		if len(v.plans) < plans && !w.splitPending() && v.view.Sound(&w.Range) && v.planMove(w) {
			fruitless = 0
		}
	}
	v.nodePool.probe(len(v.plans) > repairs)
}

// candidates returns the ranges that may be moved for balance, from a random one on. The directory
// is not among them, so that all know where it is; nor is a range that is yet to be measured, or has just changed.
func (v *mover) candidates(led []*ledRange) []*ledRange {
	now, start := v.now(), v.cfg.Runtime.Random()%uint64(len(led))
	free := slices.DeleteFunc(slices.Concat(led[start:], led[:start]), func(w *ledRange) bool {
		unsettled := now < max(w.restUntil, w.summonedUntil) || w.meter.age == 0 || now < w.changed+v.period/2
		return w.busy() || w.IsDirectory() || unsettled || !v.view.Settled(&w.Range)
	})
	// A few busy ranges can make all the difference, and would seldom be drawn.
	if mean := v.receiver.current.Led[placement.Rate] / float64(len(led)); mean > 0 {
		for i, front := 0, 0; i < len(free) && front < maxFruitless/2; i++ {
			if free[i].meter.smooth > 4*mean {
				free[i], free[front] = free[front], free[i]
				front++
			}
		}
	}
	return free
}

func (v *mover) dropPlans(which func(*move) bool) { v.plans = slices.DeleteFunc(v.plans, which) }

// admit begins as many of the planned moves as its own budget and the receivers' allow.
func (v *mover) admit() {
	now, blocked := v.now(), false
	v.dropPlans(func(m *move) bool {
		blocked = blocked || !v.fitsBudget(m)
		if blocked {
			return false
		}
		if slices.ContainsFunc(m.parties, func(p party) bool { return p.role == take && now < v.refusedUntil[p.node] }) {
			return false
		}
		if !m.ledRange.busy() && m.ledRange.Epoch == m.epoch {
			v.begin(m)
		}
		return true
	})
}

// fitsBudget reports whether a move may begin. One that is alone always may, however large its range.
// The repair of a range in danger counts only its like, so that it never waits for a long move.
func (v *mover) fitsBudget(m *move) bool {
	sending := v.sending
	if m.endangered {
		sending = 0
		for _, other := range v.moves {
			if other.endangered && other.ledRange.move == other {
				sending += other.cost()
			}
		}
	}
	return sending == 0 || sending+m.cost() <= sendBudgetBytes
}

// isRepairing reports whether a range that is in danger is being copied from here.
func (v *mover) isRepairing() bool {
	return slices.ContainsFunc(v.moves, func(m *move) bool { return m.endangered && m.copies > 0 && m.agreed })
}

func (v *mover) begin(m *move) {
	m.ledRange.move, m.began, m.stepped = m, v.now(), v.now()
	m.scatters = m.optional && v.now() < m.ledRange.scatterUntil
	v.moves, v.sending = append(v.moves, m), v.sending+m.cost()
	v.offer(m)
	v.pollSoon()
}

func (v *mover) pollSoon() {
	if v.polling || len(v.moves)+len(v.plans) == 0 {
		return
	}
	v.polling = true
	v.after(pollPeriod, func() {
		v.polling = false
		for _, m := range v.moves {
			v.advance(m)
		}
		v.moves = slices.DeleteFunc(v.moves, func(m *move) bool { return m.ledRange.move != m })
		v.admit()
		v.pollSoon()
	})
}

// advance takes a move's next step, if it is ready for one.
func (v *mover) advance(m *move) {
	w := m.ledRange
	if w.move == m && !m.agreed {
		v.negotiate(m)
	}
	if w.move != m || !m.agreed || m.changing {
		return
	}
	status, ok := v.cfg.Host.Replica(w.ID)
	if !status.Leading && m.isOrdered {
		v.finish(m)
		return
	}
	if !ok || !status.Leading {
		v.abandon(m)
		return
	}
	v.refresh(w, &status)
	next := placement.TransferLeader.On(m.transferee)
	if m.transferee == 0 {
		next = v.view.Next(&w.Range, m.to)
	}
	p := m.party(next.Node)
	unasked := next.Step == keyspace.AddLearner && (p == nil || p.role != take || p.added)
	if next.Verb == placement.Wait {
		m.copyingAt = v.now()
	}
	switch {
	case next.Verb == placement.Arrived:
		v.finish(m)
	case next.Verb == placement.Stuck && m.outlastsSilence(follower(&status, next.Node), v.now()):
	case next.Verb == placement.Stuck, unasked, v.now()-m.stepped > stepTimeout+seconds(w.bytes()/stepBytesPerSec):
		v.abandon(m)
	case m.cause == observe.TransferForStop: // the heir may not be abreast just now, and there is no later round to wait for
		if v.cfg.Host.Transfer(w.ID, next.Node); !m.isOrdered {
			m.isOrdered = true
			v.cfg.Observer.Event(m.cause, w.ID)
		}
	case next.Verb == placement.TransferLeader:
		if m.transferee == 0 {
			v.send(next.Node, message{kind: finishMove, rangeID: w.ID, yes: m.scatters, weight: m.weight})
		}
		v.cfg.Host.Transfer(w.ID, next.Node)
		v.cfg.Observer.Event(cmp.Or(m.cause, observe.TransferForMove), w.ID)
		w.restUntil = v.now() + restTime // lest it look half done, and be undone
		v.finish(m)
	case next.Step == keyspace.AddLearner:
		v.change(m, keyspace.Change{Step: next.Step, Node: next.Node, Store: p.store})
	case next.Step == keyspace.EnterJoint && v.awaitsNewcomers(m, next.Voters):
		m.stepped = v.now() // that wait has a bound of its own
	case next.Verb == placement.Change:
		v.change(m, next.Change)
	}
}

// inherit finishes another node's move, as soon as that has transferred the leadership here.
func (v *mover) inherit(id keyspace.RangeID, deadline time.Duration) {
	delete(v.inheriting, id)
	status, ok := v.cfg.Host.Replica(id)
	if !ok || v.now() > deadline {
		return
	}
	if !status.Leading {
		v.inheriting[id] = true
		v.after(pollPeriod, func() { v.inherit(id, deadline) })
		return
	}
	if w := v.trackRange(&status); !w.busy() {
		v.begin(v.newMove(w, w.StayingVoters()))
	}
}

func (v *mover) change(m *move, c keyspace.Change) {
	m.changing = true
	v.propose(m.ledRange.Descriptor, c, func(err error) {
		v.post(func() {
			m.changing = false
			if errors.Is(err, errSpared) && m.ledRange.move == m {
				v.abandon(m)
			}
			if err == nil { // otherwise the next poll sees how things stand
				m.stepped = v.now()
				if c.Step == keyspace.AddLearner {
					m.party(c.Node).added = true
				}
				v.advance(m)
			}
		})
	})
}

// propose changes a range's members. If that makes any learner a voter, its node must not have been drained.
func (v *mover) propose(d *keyspace.Descriptor, c keyspace.Change, done func(error)) {
	var promoted []keyspace.NodeID
	for _, m := range d.Members {
		if m.Learner && slices.Contains(c.Voters, m.Node) {
			promoted = append(promoted, m.Node)
		}
	}
	if len(promoted) == 0 {
		v.cfg.Host.Change(d.ID, d.Epoch, c, done)
		return
	}
	isSpared := func(node keyspace.NodeID) bool { return placement.Spares(v.cfg.Directory.Fleet(), node) }
	v.cfg.Directory.AnnouncePromotion(d, promoted, func(err error) {
		switch {
		case err != nil:
			done(err)
		case slices.ContainsFunc(promoted, isSpared):
			done(errSpared)
		default:
			v.cfg.Host.Change(d.ID, d.Epoch, c, done)
		}
	})
}

func (v *mover) finish(m *move) {
	m.ledRange.move, v.sending = nil, v.sending-m.cost()
	if m.scatters {
		m.ledRange.scatterUntil = v.now() + scatterTime // its leadership may be next
		v.hurry()
	}
	v.cfg.Logger.Debug("moved a range", "range", m.ledRange.Descriptor, "to", m.to, "transferee", m.transferee, "took", v.now()-m.began)
}

// abandon leaves a range as it is. If that is half-way, a later round finds its nearest copyset.
func (v *mover) abandon(m *move) {
	m.ledRange.move, v.sending = nil, v.sending-m.cost()
	m.ledRange.restUntil = v.now() + restTime
	for _, p := range m.parties {
		v.send(p.node, message{kind: withdraw, rangeID: m.ledRange.ID})
	}
}
