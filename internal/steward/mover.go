package steward

import (
	"maps"
	"slices"
	"time"

	"github.com/larchkv/larch/internal/keyspace"
	"github.com/larchkv/larch/internal/placement"
)

const (
	// sendBudgetBytes bounds the moves under way from one node, counted as a receiver counts them.
	sendBudgetBytes = 512 << 20
	// maxPlans bounds the moves planned in a round. The rest are found again in the next.
	maxPlans = 1024
	// pollPeriod is how often a move that waits for a follower looks again.
	pollPeriod = 20 * time.Millisecond

	offerPeriod   = 500 * time.Millisecond
	offerPatience = 2 * time.Second
	// A move that makes no step in this time, and at this rate, is given up.
	stepPatience    = time.Minute
	stepBytesPerSec = 1 << 20
	// restTime is how long a range whose move came to nothing is left alone.
	restTime = time.Second
)

// mover takes ranges to other copysets, a step at a time.
type mover struct {
	*Steward
	plans   []*move // of this round, not yet begun
	moves   []*move
	sending float64 // the cost of moves
	polling bool
	recent  []shift
}

// move is a range on its way to a copyset.
type move struct {
	ward       *ward
	to         placement.Copyset
	from       placement.Range // as it was when the move was planned
	endangered bool
	newcomers  []keyspace.NodeID
	stores     map[keyspace.NodeID]keyspace.StoreID // of the newcomers that have consented

	began, offered, stepped time.Duration
	changing                bool // a change of members awaits its outcome
}

func (m *move) cost() float64 {
	return copyOverheadBytes + float64(len(m.newcomers))*m.from.Weight[placement.Bytes]
}

func (v *mover) plan(w *ward, to placement.Copyset) *move {
	return &move{
		ward: w, to: to, from: placement.Range{Descriptor: w.Descriptor, Weight: w.Weight},
		endangered: v.view.Endangered(&w.Range), newcomers: placement.Newcomers(&w.Range, to),
	}
}

// repair plans a move for each range that is not as it should be: first those
// that need no copying, then the directory and those in danger, then the rest.
func (v *mover) repair(led []*ward) {
	v.recall()
	var ranked [3][]*move
	now := v.now()
	for _, w := range led {
		if w.busy() || now < w.restUntil || v.view.Settled(&w.Range) {
			continue
		}
		home := v.view.Home(&w.Range)
		if next := v.view.Next(&w.Range, home); next.Verb == placement.Arrived || next.Verb == placement.Stuck {
			continue
		}
		m, rank := v.plan(w, home), 2
		if len(m.newcomers) == 0 {
			rank = 0
		} else if m.endangered || w.IsDirectory() {
			rank = 1
		}
		if len(ranked[rank]) < maxPlans {
			ranked[rank] = append(ranked[rank], m)
			v.view.Shift(&w.Range, home, 1)
		}
	}
	v.plans = slices.Concat(ranked[:]...)
}

// admit begins as many of the planned moves as the budget allows.
func (v *mover) admit() {
	for len(v.plans) > 0 && (len(v.moves) == 0 || v.sending+v.plans[0].cost() <= sendBudgetBytes) {
		m := v.plans[0]
		v.plans = v.plans[1:]
		if m.ward.busy() || m.ward.Epoch != m.from.Epoch {
			continue
		}
		m.ward.move, m.stores = m, map[keyspace.NodeID]keyspace.StoreID{}
		m.began, m.stepped = v.now(), v.now()
		v.moves, v.sending = append(v.moves, m), v.sending+m.cost()
		v.offer(m)
		v.advance(m)
	}
	if len(v.moves) > 0 && !v.polling {
		v.polling = true
		v.after(pollPeriod, v.poll)
	}
}

func (v *mover) poll() {
	v.polling = false
	for _, m := range slices.Clone(v.moves) {
		v.advance(m)
	}
	v.admit()
}

func (v *mover) offer(m *move) {
	m.offered = v.now()
	for _, id := range m.newcomers {
		if _, agreed := m.stores[id]; !agreed {
			v.send(id, message{kind: offer, rangeID: m.from.ID, weight: m.from.Weight, yes: m.endangered})
		}
	}
}

func (v *mover) answered(from keyspace.NodeID, answer message) {
	w := v.wards[answer.rangeID]
	if w == nil || w.move == nil || !slices.Contains(w.move.newcomers, from) {
		return
	}
	m := w.move
	if _, agreed := m.stores[from]; agreed {
		return
	}
	if !answer.yes {
		v.abandon(m)
		// Its budget is spent, so the round's other plans for it would fare no better.
		v.plans = slices.DeleteFunc(v.plans, func(p *move) bool {
			return p.endangered == m.endangered && slices.Contains(p.newcomers, from)
		})
		return
	}
	m.stores[from] = answer.store
	v.advance(m)
}

// advance takes a move's next step, if it is ready for one.
func (v *mover) advance(m *move) {
	w := m.ward
	if w.move != m || m.changing || !v.agreed(m) {
		return
	}
	status, ok := v.cfg.Host.Replica(w.ID)
	if !ok || !status.Leading {
		v.finish(m)
		return
	}
	v.refresh(w, &status)
	patience := stepPatience + time.Duration(w.bytes()/stepBytesPerSec)*time.Second
	next := v.view.Next(&w.Range, m.to)
	store, agreed := m.stores[next.Node]
	switch {
	case next.Verb == placement.Arrived:
		v.finish(m)
	case next.Verb == placement.Stuck, next.Step == keyspace.AddLearner && !agreed, v.now()-m.stepped > patience:
		v.abandon(m)
	case next.Verb == placement.HandOver:
		v.cfg.Host.Transfer(w.ID, next.Node)
		v.finish(m)
		w.restUntil = v.now() + restTime + 2*v.period // lest it look half done, and be undone
	case next.Verb == placement.Change:
		v.change(m, keyspace.Change{Step: next.Step, Node: next.Node, Store: store})
	}
}

// agreed reports whether every newcomer has consented, and chases those that have not answered.
func (v *mover) agreed(m *move) bool {
	switch now := v.now(); {
	case len(m.stores) == len(m.newcomers):
		return true
	case now-m.began > offerPatience:
		for _, id := range m.newcomers {
			if _, agreed := m.stores[id]; !agreed {
				v.lookout.shun(id)
			}
		}
		v.abandon(m)
	case now-m.offered > offerPeriod:
		v.offer(m)
	}
	return false
}

func (v *mover) change(m *move, c keyspace.Change) {
	m.changing = true
	v.cfg.Host.Change(m.ward.ID, m.ward.Epoch, c, func(err error) {
		v.post(func() {
			m.changing = false
			if err == nil { // otherwise the next poll sees how things stand
				m.stepped = v.now()
				v.advance(m)
			}
		})
	})
}

func (v *mover) finish(m *move) {
	v.end(m)
	v.recent = append(v.recent, shift{move: m, until: v.now() + 2*v.period})
	v.cfg.Logger.Debug("moved a range", "range", m.ward.Descriptor, "to", m.to, "took", v.now()-m.began)
}

// abandon leaves a range as it is. If that is half-way, a later round finds its nearest home.
func (v *mover) abandon(m *move) {
	v.end(m)
	m.ward.restUntil = v.now() + restTime
	for _, id := range slices.Sorted(maps.Keys(m.stores)) {
		v.send(id, message{kind: withdraw, rangeID: m.from.ID})
	}
}

func (v *mover) end(m *move) {
	m.ward.move = nil
	v.moves = slices.DeleteFunc(v.moves, func(other *move) bool { return other == m })
	v.sending -= m.cost()
}
