package rebalancer

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/cluster/leadership"
	"github.com/larchkv/larch/internal/cluster/placement"
	"github.com/larchkv/larch/internal/multiraft/host"
)

const (
	// copyOverheadBytes is what sending a replica is taken to cost besides its size.
	copyOverheadBytes = 8 << 20
	// receiveBudgetBytes bounds the replicas on their way to a node, by their sizes on disk: one whole store, or about
	// ten of the usual size. Ranges in danger have four times that to themselves, since each keeps its share until a
	// flush and a promotion have followed its copying.
	receiveBudgetBytes = 256 << 20

	// A promise lapses if its replica has not come in this time, and at this rate.
	promiseTime        = 5 * time.Second
	promiseBytesPerSec = 4 << 20

	// A node with more than this waiting to be applied takes leaderships only from a neighbour in need.
	behindBytes = 256 << 10

	// maxShares keeps heartbeats small on a node that, for a while, follows many.
	maxShares = 24
)

// receiver keeps the node's own load, and answers offers. The load counts every
// change that the node has agreed to, so of two leaders that want to close the
// same gap, the second finds it closed.
type receiver struct {
	*Rebalancer
	current   placement.Load // as last weighed, with promises
	announced bool
	promises  map[keyspace.RangeID]promise // bounded by the budgets of the leaders that asked
	arriving  []keyspace.RangeID           // the promises to take
	budget    leadership.Budget

	repairingUntil time.Duration
}

type promise struct {
	role   role
	leads  bool // as in a party
	weight placement.Weight
	until  time.Duration
	// These are of a replica that is to be taken.
	diskBytes  float64
	endangered bool
	isPaid     bool // for, from the budget of leaderships
}

func (r *receiver) weigh(replicas []host.Status, led []*ledRange) {
	load := placement.Load{Ability: r.cfg.Governor.Outcome().Ability}
	for i := range replicas {
		load.Held = load.Held.Plus(1, placement.Weight{placement.Count: 1, placement.Bytes: float64(max(replicas[i].Bytes, 0))})
	}
	rates := map[keyspace.NodeID]float64{}
	for _, w := range led {
		load.Led = load.Led.Plus(1, w.Weight.Leading())
		if rate := w.Weight[placement.Rate]; rate > 0 {
			for _, m := range w.Members {
				rates[m.Node] += rate
			}
		}
	}
	delete(rates, r.cfg.Node)
	load.Held[placement.Rate] = load.Led[placement.Rate] + r.followedRate()
	for id, rate := range rates {
		load.Shares = append(load.Shares, placement.Share{Follower: id, Rate: rate})
	}
	slices.SortFunc(load.Shares, func(a, b placement.Share) int {
		return cmp.Or(cmp.Compare(b.Rate, a.Rate), cmp.Compare(a.Follower, b.Follower))
	})
	load.Shares = load.Shares[:min(len(load.Shares), maxShares)]
	r.current, r.announced = load, false
	r.recount(replicas)
	if r.mover.isRepairing() {
		r.noteRepair()
	}
	r.current.IsRepairing = r.now() < r.repairingUntil
}

// noteRepair keeps moves for balance away from the node, until it has had no part in a repair for calmTime.
func (r *receiver) noteRepair() { r.repairingUntil = r.now() + calmTime }

// followedRate adds up what the neighbours say of the ranges that they lead and this node follows.
func (r *receiver) followedRate() (rate float64) {
	neighbours := r.cfg.Liveness.All()
	for _, id := range slices.Sorted(maps.Keys(neighbours)) {
		load, _ := placement.ParseLoad(neighbours[id].Load)
		for _, share := range load.Shares {
			if share.Follower == r.cfg.Node && neighbours[id].Live {
				rate += share.Rate
			}
		}
	}
	return rate
}

// recount drops the promises that have been kept or have lapsed, and adds the rest to a fresh load.
func (r *receiver) recount(replicas []host.Status) {
	now := r.now()
	for _, id := range slices.Sorted(maps.Keys(r.promises)) {
		p := r.promises[id]
		i, held := slices.BinarySearchFunc(replicas, id, func(s host.Status, id keyspace.RangeID) int {
			return cmp.Compare(s.Range.ID, id)
		})
		led := held && replicas[i].Leading
		if p.leads && p.role == take && held { // the leadership is still to come
			p.role = lead
		}
		p.leads = p.leads && (p.role == take || p.role == shed && led)
		if r.promises[id] = p; p.endangered {
			r.noteRepair()
		}
		kept := p.role == take && held || p.role == shed && !held || p.role == lead && led || p.role == yield && !led
		if kept || now > p.until {
			delete(r.promises, id)
		} else {
			r.count(p, 1)
		}
	}
}

func (r *receiver) count(p promise, times float64) {
	if p.role == shed || p.role == yield {
		times = -times
	}
	if p.role == take || p.role == shed {
		r.current.Held = r.current.Held.Plus(times, p.weight)
	}
	if p.role == lead || p.role == yield || p.leads {
		r.current.Led = r.current.Led.Plus(times, p.weight.Leading())
	}
	r.announced = false
}

// announce makes the current load the one that heartbeats carry.
func (r *receiver) announce() {
	if !r.announced {
		encoded := string(r.current.Append(nil))
		r.report.Store(&encoded)
		r.announced = true
	}
}

// open reports whether the node takes on anything at all.
func (r *receiver) open() bool {
	h := r.cfg.Host.Stats()
	return !h.Stalled && !h.Leaving && !h.Full
}

// consider answers an offer, which replaces any earlier one about its range.
func (r *receiver) consider(from keyspace.NodeID, o message) message {
	r.forget(o.rangeID)
	answer := message{kind: consent, rangeID: o.rangeID, role: o.role, store: r.cfg.Store}
	answer.load = r.current.Totals()
	bytes := o.weight[placement.Bytes]
	h := r.cfg.Host.Stats()
	if o.role == take && (!r.open() || !r.fitsBudget(o.diskBytes(), o.yes)) {
		return answer
	}
	if o.role == lead && (!r.open() || h.Hampered() || r.isTooFarBehind(h, from)) {
		return answer
	}
	p := promise{role: o.role, leads: o.leads, weight: o.weight, until: r.now() + restTime, isPaid: o.role == lead && r.isForBalance(from, o)}
	if p.isPaid && !r.budget.Take(r.now(), r.current.Held[placement.Count], r.isPressed(from)) {
		return answer
	}
	if o.role == take || o.role == shed {
		p.until += promiseTime + seconds(bytes/promiseBytesPerSec)
	}
	if o.role == take {
		p.diskBytes, p.endangered = o.diskBytes(), o.yes
		r.arriving = append(r.arriving, o.rangeID)
	}
	if o.role == lead && o.yes {
		r.splitter.expect(o.rangeID, o.weight[placement.Rate]) // it may have further to go
	}
	r.promises[o.rangeID] = p
	r.count(p, 1)
	answer.yes = true
	return answer
}

// isTooFarBehind reports whether the node has too much to apply to take a leadership from a neighbour.
//
// A busy node often has over behindBytes, though it keeps up. Mere balance can wait for a calmer moment, but a pressed
// neighbour's callers cannot.
func (r *receiver) isTooFarBehind(h host.Stats, from keyspace.NodeID) bool {
	switch {
	case r.isStopping(from):
		return false
	case h.CatchingUp, h.FollowersCompete:
		return true
	}
	return h.ApplyBacklogBytes > behindBytes && !r.isPressed(from)
}

func (r *receiver) fitsBudget(bytes float64, endangered bool) bool {
	r.arriving = slices.DeleteFunc(r.arriving, func(id keyspace.RangeID) bool {
		_, come := r.cfg.Host.Replica(id)
		return come || r.promises[id].role != take
	})
	budget := float64(receiveBudgetBytes)
	if endangered {
		budget *= 4
	}
	arriving := 0.0
	for _, id := range r.arriving {
		if p := r.promises[id]; p.endangered || !endangered {
			arriving += p.diskBytes + copyOverheadBytes
		}
	}
	return arriving == 0 || arriving+bytes+copyOverheadBytes <= budget
}

func (r *receiver) forget(id keyspace.RangeID) {
	if p, ok := r.promises[id]; ok {
		r.count(p, -1)
		delete(r.promises, id)
		if p.isPaid {
			r.budget.Refund(r.current.Held[placement.Count])
		}
	}
}
